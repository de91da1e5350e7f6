package termraft_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// fillFollower makes host 1 lead, and fills the volume of host 3.
func (c *fixture) fillFollower() {
	c.limitVolumes()
	c.setLeader(1)
	c.takeFreeSpace(3)
	c.waitForFullDisks(3)
}

func TestFullFollowerRefusesOnlyTheReadsThatItCannotServe(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.fillFollower()
		requireNoError(t, c.getReplica(3).ReadBarrier(t.Context()))
		for range 3 {
			c.commit(1, 100)
			startedAt := time.Now()
			expectError(t, c.getReplica(3).ReadBarrier(t.Context()), termraft.ErrDiskFull)
			c.expectWithin("the refusal", startedAt, electionTimeout/10)
			time.Sleep(electionTimeout)
		}
		requireNoError(t, c.GetDisk(3).Remove(foreignPath))
		c.expectRecovery(3)
		requireNoError(t, c.getReplica(3).ReadBarrier(t.Context()))
	})
}

func TestFullFollowerReturnsTheOutcomesOfItsProposals(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.fillFollower()
		commitIndex := c.getStatus(3).CommitIndex
		for round, size := range []int{0, 100, 512 << 10, 0, 0, 100} {
			leader := hostID(round/3 + 1)
			requireNoError(t, c.getReplica(leader).TransferLeadership(t.Context(), leader))
			startedAt := time.Now()
			var futures []*termraft.Future
			for range 4 {
				futures = append(futures, c.getReplica(3).ProposeAsync(newPayload(size)))
			}
			var previousIndex uint64
			for _, future := range futures {
				result, err := future.Wait()
				expectOutcome(t, result, err, termraft.Committed, termraft.ErrApplyTimeout)
				expectTrue(t, !errors.Is(err, termraft.ErrDiskFull) && !termraft.IsRetryable(err), "%v looks like a refusal", err)
				expectTrue(t, result.Index > previousIndex, "index %d follows index %d", result.Index, previousIndex)
				previousIndex = result.Index
			}
			c.expectWithin("the outcomes", startedAt, electionTimeout/2)
			expectEqual(t, "the leader's commit index", c.getStatus(leader).CommitIndex, previousIndex)
			time.Sleep(electionTimeout)
		}
		expectEqual(t, "the commit index of host 3, which must not spend its reserve", c.getStatus(3).CommitIndex, commitIndex)
		requireNoError(t, c.GetDisk(3).Remove(foreignPath))
		c.expectRecovery(3)
		c.expectSameState(1, 2, 3)
	})
}

func TestFullFollowerReportsNoCommitOfAnEntryThatWasReplaced(t *testing.T) {
	runCluster(t, options{hostCount: 5, voterCount: 5}, func(t *testing.T, c *fixture) {
		c.fillFollower()
		term := c.getStatus(1).Term
		for _, host := range []hostID{2, 4, 5} {
			c.CutLink(1, host)
			c.CutLink(3, host)
		}
		future := c.getReplica(3).ProposeAsync(newPayload(0))
		c.WaitUntil("the majority has a leader", func() bool { return c.getStatus(2).Leader > 1 })
		c.HealNetwork()
		result, err := future.Wait()
		expectTrue(t, result.Outcome == termraft.Unknown || result.Outcome == termraft.Committed && result.Term > term,
			"the call of term %d has the result %+v and the error %v", term, result, err)
	})
}
