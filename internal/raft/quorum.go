package raft

import (
	"math"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// computeQuorumValue returns the highest value that a majority of the voters has reached. In a joint membership it is
// the lower of the two majorities' values.
func computeQuorumValue(membership *wire.Membership, getValue func(wire.Member) uint64) uint64 {
	value := computeMajorityValue(membership.Voters, getValue)
	if membership.IsJoint() {
		value = min(value, computeMajorityValue(membership.Outgoing, getValue))
	}
	return value
}

func computeMajorityValue(voters []wire.Member, getValue func(wire.Member) uint64) uint64 {
	if len(voters) == 0 {
		return 0
	}
	values := make([]uint64, 0, 8)
	for _, voter := range voters {
		values = append(values, getValue(voter))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// quorumIndexes holds the last entries that a majority has stored, that a fast quorum has stored, and that may commit.
// In a joint membership each is the lower of the two halves' indexes.
type quorumIndexes struct{ majority, fast, committable uint64 }

func computeQuorumIndexes(membership *wire.Membership, getIndexes func(wire.Member) (stored, sealed uint64)) quorumIndexes {
	indexes := computeHalfIndexes(membership.Voters, getIndexes)
	if membership.IsJoint() {
		old := computeHalfIndexes(membership.Outgoing, getIndexes)
		return quorumIndexes{min(indexes.majority, old.majority), min(indexes.fast, old.fast), min(indexes.committable, old.committable)}
	}
	return indexes
}

func computeHalfIndexes(voters []wire.Member, getIndexes func(wire.Member) (stored, sealed uint64)) (indexes quorumIndexes) {
	if len(voters) == 0 {
		return indexes
	}
	storedIndexes, sealedIndexes := make([]uint64, 0, 8), make([]uint64, 0, 8)
	for _, voter := range voters {
		stored, sealed := getIndexes(voter)
		storedIndexes, sealedIndexes = append(storedIndexes, stored), append(sealedIndexes, sealed)
	}
	slices.Sort(storedIndexes)
	slices.Sort(sealedIndexes)
	if len(voters) > 1 { // no other host could replace what a sole voter loses
		indexes.fast = storedIndexes[0]
	}
	indexes.majority = storedIndexes[(len(voters)-1)/2]
	indexes.committable = max(indexes.fast, sealedIndexes[(len(voters)-1)/2])
	return indexes
}

// getFastQuorumSize returns the most voters of which majoritySize are a majority. A batch does not state their exact number.
func getFastQuorumSize(majoritySize int) int { return 2*majoritySize - 1 }

// hasQuorum reports whether a quorum of the voters satisfies predicate.
func hasQuorum(membership *wire.Membership, predicate func(wire.Member) bool) bool {
	return computeQuorumValue(membership, func(voter wire.Member) uint64 {
		if predicate(voter) {
			return math.MaxUint64
		}
		return 0
	}) != 0
}

// findVoterID returns the replica id under which host votes, or zero.
func findVoterID(membership *wire.Membership, host wire.HostID) wire.ReplicaID {
	for _, voters := range [][]wire.Member{membership.Voters, membership.Outgoing} {
		if i := findHost(voters, host); i >= 0 {
			return voters[i].Replica
		}
	}
	return 0
}

func findHost(voters []wire.Member, host wire.HostID) int {
	return slices.IndexFunc(voters, func(voter wire.Member) bool { return voter.Host == host })
}
