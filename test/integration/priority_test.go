package termraft_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// floodSlowGroup calls each of proposers 2,000 times a second for 6 s, in a group that applies 1,000 commands a second.
// It returns the futures of the last 4 s.
func floodSlowGroup(c *fixture, proposers ...func([]byte) *termraft.Future) [][]*termraft.Future {
	for _, host := range c.GetHostIDs() {
		c.GetStateMachine(host, 1).setHook(stepApply, func() error {
			time.Sleep(time.Millisecond)
			return nil
		})
	}
	futures := make([][]*termraft.Future, len(proposers))
	for step := range 12_000 {
		for i, propose := range proposers {
			if future := propose(newPayload(0)); step >= 4000 {
				futures[i] = append(futures[i], future)
			}
		}
		time.Sleep(500 * time.Microsecond)
	}
	return futures
}

// countOrderedCommits fails the test unless each future has committed after the earlier ones, or was refused.
func countOrderedCommits(t *testing.T, futures []*termraft.Future) (count int) {
	lastIndex := uint64(0)
	for _, future := range futures {
		result, err := future.Wait()
		if result.Outcome == termraft.NotLeader && errors.Is(err, termraft.ErrOverloaded) {
			continue
		}
		requireNoError(t, err)
		expectTrue(t, result.Index > lastIndex, "a call has committed at index %d, after one at %d", result.Index, lastIndex)
		lastIndex = result.Index
		count++
	}
	return count
}

func TestFloodsShareAGroupByPriorityAndCaller(t *testing.T) {
	runCases(t, options{}, map[string]hostID{"on the leader": 1, "on a follower": 2}, func(t *testing.T, c *fixture, host hostID) {
		c.setLeader(1)
		var proposers []func([]byte) *termraft.Future
		for _, callOptions := range []termraft.CallOptions{
			{Priority: termraft.PriorityHigh}, {Caller: 1}, {Caller: 2}, {Priority: termraft.PriorityLow},
		} {
			proposers = append(proposers, c.getReplica(host).WithOptions(callOptions).ProposeAsync)
		}
		for i, futures := range floodSlowGroup(c, proposers...) {
			expected, count := 4000*[]int{16, 2, 2, 1}[i]/21, countOrderedCommits(t, futures)
			expectTrue(t, count >= expected*8/10, "flood %d has committed %d proposals, expected about %d", i, count, expected)
		}
	})
}

func TestFencedFloodKeepsItsOrderAndLeavesAShare(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		time.Sleep(electionTimeout)
		term, _ := replica.CurrentTerm()
		callCount := 0
		futures := floodSlowGroup(c, replica.ProposeAsync, func(data []byte) *termraft.Future {
			callCount++
			callOptions := termraft.CallOptions{Priority: termraft.Priority(callCount % 5), Caller: uint32(callCount % 3)}
			return term.Group().WithOptions(callOptions).ProposeAsync(data)
		})
		normalCount, fencedCount := countOrderedCommits(t, futures[0]), countOrderedCommits(t, futures[1])
		expectTrue(t, normalCount >= 700 && fencedCount >= 2800,
			"%d normal and %d fenced proposals have committed, expected about 800 and 3,200", normalCount, fencedCount)
	})
}

func TestProposalWithTheContextOfATermIsNotRefusedInAFlood(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		time.Sleep(electionTimeout)
		term, _ := replica.CurrentTerm()
		ctx, cancel := context.WithTimeout(term.Context(), 5*time.Second)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			var err error
			for ; err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = replica.Propose(ctx, newPayload(0))
			}
			result <- err
		}()
		floodSlowGroup(c, replica.ProposeAsync)
		err := <-result
		expectTrue(t, errors.Is(err, context.DeadlineExceeded), "a fenced proposal has ended with %v", err)
	})
}
