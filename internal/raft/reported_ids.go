package raft

import (
	"cmp"
	"maps"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A leader must ask a learner or non-voter for its replica id. It keeps the answer for its later terms, which may be too
// short for that round trip. A replica that has taken another id since answers with a wire.Identity, as a voter does.

// getExpectedID returns the id to which a new leader addresses its messages for host, or zero if it knows none.
func (r *Replica) getExpectedID(host wire.HostID) wire.ReplicaID {
	return cmp.Or(findVoterID(r.membership, host), r.reportedIDs[host])
}

func (r *Replica) isMemberWithoutID(host wire.HostID) bool {
	return r.membership.HasHost(host) && findVoterID(r.membership, host) == 0
}

func (r *Replica) recordReportedID(host wire.HostID, id wire.ReplicaID) {
	if !r.isMemberWithoutID(host) {
		return
	}
	if r.reportedIDs == nil {
		r.reportedIDs = make(map[wire.HostID]wire.ReplicaID)
	}
	r.reportedIDs[host] = id
}

func (r *Replica) pruneReportedIDs() {
	maps.DeleteFunc(r.reportedIDs, func(host wire.HostID, _ wire.ReplicaID) bool { return !r.isMemberWithoutID(host) })
}
