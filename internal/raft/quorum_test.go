package raft

import (
	"math/rand/v2"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const modelHostCount = 10

func drawVoters(random *rand.Rand) (voters []wire.Member) {
	for _, i := range random.Perm(modelHostCount)[:random.IntN(modelHostCount+1)] {
		voters = append(voters, wire.Member{Host: wire.HostID(i), Replica: wire.ReplicaID(i + 100)})
	}
	return voters
}

func TestQuorumArithmeticMatchesCounting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20000 {
		membership := &wire.Membership{Voters: drawVoters(random), Learners: []wire.Learner{{Host: 1}}}
		if random.IntN(2) == 0 {
			membership.Outgoing = drawVoters(random)
		}
		var values [modelHostCount]uint64
		for i := range values {
			values[i] = random.Uint64N(6)
		}
		var expected uint64
		for threshold := uint64(1); threshold <= 6; threshold++ {
			hasReached := func(voter wire.Member) bool { return values[voter.Host] >= threshold }
			isQuorum := isMajority(membership.Voters, hasReached) &&
				(len(membership.Outgoing) == 0 || isMajority(membership.Outgoing, hasReached))
			if hasQuorum(membership, hasReached) != isQuorum {
				t.Fatalf("hasQuorum of %+v with values %v at least %d is not %v",
					*membership, values, threshold, isQuorum)
			}
			if isQuorum {
				expected = threshold
			}
		}
		actual := computeQuorumValue(membership, func(voter wire.Member) uint64 { return values[voter.Host] })
		if actual != expected {
			t.Fatalf("computeQuorumValue of %+v with values %v = %d, expected %d",
				*membership, values, actual, expected)
		}
	}
}

func isMajority(voters []wire.Member, predicate func(wire.Member) bool) bool {
	margin := 0
	for _, voter := range voters {
		if predicate(voter) {
			margin++
		} else {
			margin--
		}
	}
	return margin > 0
}
