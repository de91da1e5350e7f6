package raft

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GetMajorityRoundTrip returns the round trip, without a queue, from this host to the nearest majority of the group's
// voters that answer. It is zero if there is no such majority.
func (r *Replica) GetMajorityRoundTrip() time.Duration {
	// The quorum's value is the highest that a majority has reached, so a shorter round trip needs a higher one.
	value := computeQuorumValue(r.membership, func(voter wire.Member) uint64 {
		if voter.Host == r.environment.Host {
			return math.MaxUint64
		}
		link := r.environment.linksByHost[voter.Host]
		if link == nil || link.Down || link.IsAbsent || link.Suspected {
			return 0
		}
		return math.MaxUint64 - uint64(link.RoundTrip)
	})
	if value == 0 {
		return 0
	}
	return time.Duration(math.MaxUint64 - value)
}
