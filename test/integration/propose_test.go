package termraft_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestProposeCommitsThroughEveryReplica(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		term := c.setLeader(2).Status().Term
		for _, host := range c.GetHostIDs() {
			payload := newPayload(0)
			result, err := c.getReplica(host).Propose(t.Context(), payload)
			requireNoError(t, err)
			index := c.GetStateMachine(host, 1).getState().LastIndex
			expectEqual(t, "result", result,
				termraft.Result{Outcome: termraft.Committed, Index: index, Term: term, Value: uint64(host), Leader: 2})
		}
	})
}

func TestProposeWaitsForTheFirstElection(t *testing.T) {
	runCases(t, options{}, map[string]int{"empty entry": 0, "largest entry": termraft.DefaultMaxEntryBytes},
		func(t *testing.T, c *fixture, size int) {
			_, err := c.getReplica(1).Propose(t.Context(), make([]byte, size))
			requireNoError(t, err)
			c.expectSameState(1, 2, 3)
		})
}

func TestProposeCopiesItsData(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		payload := newPayload(100)
		expected := crc32.ChecksumIEEE(payload)
		future := c.getReplica(1).ProposeAsync(payload)
		clear(payload)
		<-future.Done()
		first, err := future.Wait()
		requireNoError(t, err)
		second, _ := future.Wait()
		expectEqual(t, "second result", second, first)
		expectEqual(t, "checksum", c.GetStateMachine(1, 1).getState().Checksum, uint64(expected))
	})
}

func TestProposeReportsOutcomeAndCause(t *testing.T) {
	type failure struct {
		// prepare returns the context of a proposal on host 1, which leads when prepare is called.
		prepare     func(c *fixture) context.Context
		size        int
		outcome     termraft.Outcome
		cause       error
		isRetryable bool
	}
	withContext := func(prepare func(c *fixture)) func(c *fixture) context.Context {
		return func(c *fixture) context.Context {
			prepare(c)
			return c.t.Context()
		}
	}
	runCases(t, options{}, map[string]failure{
		"too large": {
			prepare: withContext(func(*fixture) {}), size: termraft.DefaultMaxEntryBytes + 1,
			outcome: termraft.NotLeader, cause: termraft.ErrTooLarge,
		},
		"context done before the call": {
			prepare: func(c *fixture) context.Context { return newTimeout(c.t, 0) },
			outcome: termraft.NotLeader, cause: context.DeadlineExceeded,
		},
		"context done after the append": {
			prepare: func(c *fixture) context.Context {
				c.IsolateHost(1)
				return newTimeout(c.t, time.Millisecond)
			},
			outcome: termraft.Unknown, cause: context.DeadlineExceeded,
		},
		"majority lost after the append": {
			prepare: withContext(func(c *fixture) { c.IsolateHost(1) }),
			outcome: termraft.Unknown, cause: termraft.ErrTimeout,
		},
		"no leader": {
			prepare: withContext(func(c *fixture) {
				c.IsolateHost(1)
				time.Sleep(callBound)
			}),
			outcome: termraft.NotLeader, cause: termraft.ErrTimeout, isRetryable: true,
		},
		"apply blocked": {
			prepare: withContext(func(c *fixture) { c.blockApply(1, 1) }),
			outcome: termraft.Committed, cause: termraft.ErrApplyTimeout,
		},
		"host closed": {
			prepare: withContext(func(c *fixture) { c.StopHost(1) }),
			outcome: termraft.NotLeader, cause: termraft.ErrClosed,
		},
		"group stopped": {
			prepare: withContext(func(c *fixture) { requireNoError(c.t, c.getReplica(1).Stop(c.t.Context())) }),
			outcome: termraft.NotLeader, cause: termraft.ErrClosed,
		},
		"host removed": {
			prepare: withContext(func(c *fixture) {
				requireNoError(c.t, c.getReplica(2).RemoveMember(c.t.Context(), 1))
				c.WaitUntil("host 1 is removed", func() bool { return c.getStatus(1).Removed })
			}),
			outcome: termraft.NotLeader, cause: termraft.ErrRemoved,
		},
	}, func(t *testing.T, c *fixture, f failure) {
		replica, payload := c.setLeader(1), newPayload(f.size)
		ctx, startedAt := f.prepare(c), time.Now()
		result, err := replica.Propose(ctx, payload)
		c.expectWithin("the call", startedAt, callBound)
		expectOutcome(t, result, err, f.outcome, f.cause)
		expectEqual(t, "IsRetryable", termraft.IsRetryable(err), f.isRetryable)
		c.HealNetwork()
		c.expectRecovery(2)
		if applied, _ := c.ledger.find(payload); f.outcome != termraft.Unknown {
			expectEqual(t, "applied position", applied, position{result.Index, result.Term})
		}
	})
}

func TestIsRetryableRejectsOtherErrors(t *testing.T) {
	for _, err := range []error{nil, errInjected, termraft.ErrOutcomeUnknown, termraft.ErrTimeout} {
		expectTrue(t, !termraft.IsRetryable(err), "IsRetryable(%v) is true", err)
	}
}

func TestEnumerationsHaveNames(t *testing.T) {
	expectEqual(t, "outcomes", fmt.Sprint(termraft.Outcome(0), termraft.NotLeader, termraft.Committed),
		"unknown not leader committed")
	expectEqual(t, "roles", fmt.Sprint(termraft.Follower, termraft.Candidate, termraft.Leader, termraft.Learner),
		"follower candidate leader learner")
}

func limitPendingBytes(config *termraft.Config) { config.MaxPendingBytes = 1 << 20 }

func TestOverloadedGroupDoesNotStarveOthers(t *testing.T) {
	runCluster(t, options{groupCount: 2, configure: limitPendingBytes}, func(t *testing.T, c *fixture) {
		stuck, l := c.setLeader(1), c.newLoad()
		release := c.blockApply(1, 1)
		for range 200 {
			l.submit(stuck.ProposeAsync, newPayload(16<<10))
		}
		startedAt := time.Now()
		result, err := stuck.Propose(t.Context(), newPayload(16<<10))
		c.expectWithin("the refusal", startedAt, 0)
		expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrOverloaded)
		expectTrue(t, termraft.IsRetryable(err), "%v is not retryable", err)
		_, err = c.GetGroup(1, 2).Propose(t.Context(), newPayload(16<<10))
		requireNoError(t, err)
		release()
		l.finish(1)
		expectEqual(t, "PendingBytes", c.GetHost(1).Stats().PendingBytes, 0)
	})
}

// The backlog is twice what a congested host admits for one group.
func TestCallsThatWaitForALeaderAreNotRefused(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		replica, l := c.setLeader(1), c.newLoad()
		c.IsolateHost(1)
		for range 40 {
			for range 25 {
				l.submit(replica.ProposeAsync, newPayload(3<<10))
			}
			time.Sleep(electionTimeout / 20)
		}
		expectEqual(t, "Refused", c.GetHost(1).Stats().Refused, 0)
		c.HealNetwork()
		l.finish(2)
	})
}

// The largest entry that a configuration allows must be admitted, or its ErrOverloaded would be retried for ever.
func TestLargestEntryFitsTheSmallestMemoryLimit(t *testing.T) {
	runCluster(t, options{groupCount: 2, configure: limitPendingBytes}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		for _, host := range []hostID{1, 2} {
			_, err := c.getReplica(host).Propose(t.Context(), newPayload(512<<10))
			requireNoError(t, err)
			time.Sleep(electionTimeout)
		}
	})
}

func TestForwardedProposalSurvivesTheLeadersCrash(t *testing.T) {
	runCluster(t, options{disablesRelays: true}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.CutOneWay(2, 1)
		future := c.getReplica(2).ProposeAsync(newPayload(0))
		synctest.Wait()
		c.CrashHost(1)
		result, err := future.Wait()
		requireNoError(t, err)
		expectEqual(t, "value", result.Value, any(uint64(1)))
	})
}

func TestReadBarrierWaitsForCommittedEntries(t *testing.T) {
	runCluster(t, options{hostCount: 4, voterCount: 4}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		release := c.blockApply(2, 1)
		written := c.Propose(1, newPayload(0))
		expectError(t, c.getReplica(2).ReadBarrier(t.Context()), termraft.ErrTimeout)
		future := c.getReplica(2).ReadBarrierAsync()
		time.AfterFunc(electionTimeout, release)
		result, err := future.Wait()
		requireNoError(t, err)
		expectEqual(t, "read index", result.Index, written.Index)
		for _, host := range c.GetHostIDs() {
			written = c.Propose(1, newPayload(0))
			requireNoError(t, c.getReplica(host).ReadBarrier(t.Context()))
			expectEqual(t, "last index", c.GetStateMachine(host, 1).getState().LastIndex, written.Index)
		}
	})
}

func TestWaitAppliedIsBoundedOnlyByItsContext(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader, follower := c.setLeader(1), c.getReplica(2)
		next := leader.Status().CommitIndex + 1
		requireNoError(t, follower.WaitApplied(t.Context(), next-1))
		expectError(t, follower.WaitApplied(newTimeout(t, 5*callBound), next), context.DeadlineExceeded)
		time.AfterFunc(5*callBound, func() { leader.ProposeAsync(nil) })
		requireNoError(t, follower.WaitApplied(t.Context(), next))
		expectEqual(t, "AppliedIndex", follower.Status().AppliedIndex, next)
	})
}

// Every kind of call is in progress when the majority disappears or the host closes. Each must return in time, and
// calls on a closed host must fail at once.
func TestF07CallsReturnAfterQuorumLossOrClose(t *testing.T) {
	runCases(t, options{hostCount: 4, voterCount: 3}, map[string]time.Duration{
		"close at once": 0, "close in progress": electionTimeout / 2, "close after the bound": 2 * callBound,
	}, func(t *testing.T, c *fixture, closeDelay time.Duration) {
		replica, term, host, ctx := c.setLeader(1), c.getTerm(1), c.GetHost(1), t.Context()
		dropResult := func(_ termraft.Result, err error) error { return err }
		boundedCalls := []func() error{
			func() error { return dropResult(replica.Propose(ctx, nil)) },
			func() error { return dropResult(term.Propose(ctx, nil)) },
			func() error { return dropResult(replica.ProposeAsync(nil).Wait()) },
			func() error {
				_, err := term.ProposeBatch(ctx, [][]byte{nil, nil})
				return err
			},
			func() error { return term.Barrier(ctx) },
			func() error { return replica.ReadBarrier(ctx) },
			func() error { return replica.StepDown(ctx) },
			func() error { return replica.TransferLeadership(ctx, 2) },
			func() error { return replica.AddMember(ctx, 4) },
			func() error { return replica.RemoveMember(ctx, 3) },
			func() error { return replica.ReplaceMember(ctx, 3, 4) },
		}
		allCalls := append(slices.Clone(boundedCalls), func() error { return replica.WaitApplied(ctx, 1000) })
		c.IsolateHost(1)
		startedAt, results := time.Now(), make(chan error)
		for i, call := range allCalls {
			go func() {
				err := call()
				if i < len(boundedCalls) {
					c.expectWithin(fmt.Sprint("call ", i), startedAt, callBound)
				}
				results <- err
			}()
		}
		time.Sleep(closeDelay)
		requireNoError(t, host.Close())
		c.expectWithin("Close", startedAt, closeDelay+5*electionTimeout)
		for range allCalls {
			expectTrue(t, <-results != nil, "a call succeeded without a majority")
		}
		startedAt = time.Now()
		for i, call := range append(allCalls,
			func() error { return host.Drain(ctx) }, func() error { return host.DeleteGroup(ctx, 1) },
			func() error { return host.WaitReady(ctx) }, func() error { return host.CheckSafeToStop(ctx) },
			func() error {
				_, err := replica.Snapshot(ctx)
				return err
			}) {
			expectTrue(t, call() != nil, "call %d succeeded on a closed host", i)
		}
		c.expectWithin("calls on a closed host", startedAt, 0)
	})
}

// injectRandomFault applies one fault to a random host for up to 2.5 s.
func (c *fixture) injectRandomFault(random *rand.Rand) {
	hosts := c.GetHostIDs()
	host, other := hosts[random.IntN(len(hosts))], hosts[random.IntN(len(hosts))]
	if random.IntN(2) == 0 {
		host = c.WaitForLeader(1)
	}
	faults := []func(hostID){
		c.IsolateHost, c.CrashHost, c.StopHost, c.FailDisk, c.StallDisk,
		func(hostID) { c.CutOneWay(host, other) }, func(hostID) { c.FlapLeader(1) },
	}
	faults[random.IntN(len(faults))](host)
	time.Sleep(time.Duration(random.Int64N(int64(2500 * time.Millisecond))))
	c.HealNetwork()
	c.RepairDisk(host)
	if c.GetHost(host) == nil {
		c.StartHost(host)
	}
}

// Leaders are cut off, crashed and deposed while every host takes unique proposals and reads. A payload answered "not
// leader" must never be applied, one answered "committed" must be at its index, and none may be applied twice (F08). An
// entry must not get a term that its leader does not own, which would make replicas differ (F11). A read must see every
// write that finished before it (F14), and no byte may stay accounted once the group is idle (F15).
func TestF08F11F14F15ResultsStayTrueUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			o := options{hostCount: 3 + 2*int(seed%2), seed: seed, configure: addLatency}
			runCluster(t, o, func(t *testing.T, c *fixture) {
				random, l := rand.New(rand.NewPCG(seed, 8)), c.newLoad()
				for _, host := range c.GetHostIDs() {
					l.addClient(host, 1, 47*time.Millisecond, 200)
					l.goroutines.Go(func() { l.checkReads(host) })
				}
				for range 20 {
					c.injectRandomFault(random)
				}
				counts := l.finish(1)
				expectTrue(t, counts[termraft.Committed] > 100, "outcome counts are %v", counts)
				c.expectSameState(c.GetHostIDs()...)
				c.WaitUntil("no byte is accounted", func() bool {
					return c.sumStats(func(s termraft.Stats) uint64 { return uint64(s.PendingBytes | s.LogMemoryBytes) }) == 0
				})
			})
		})
	}
}

// checkReads checks, until the load stops, that a read through host sees every write that finished before it.
func (l *load) checkReads(host hostID) {
	c, checkedCount, committedIndex := l.fixture, 0, uint64(0)
	for ; l.context.Err() == nil; time.Sleep(100 * time.Millisecond) {
		l.mutex.Lock()
		for _, finished := range l.calls[checkedCount:] {
			committedIndex = max(committedIndex, finished.result.Index)
		}
		checkedCount = len(l.calls)
		l.mutex.Unlock()
		if replica := c.getReplica(host); replica != nil && replica.ReadBarrier(l.context) == nil {
			applied := replica.Status().AppliedIndex
			expectTrue(c.t, applied >= committedIndex, "host %d read index %d after %d", host, applied, committedIndex)
		}
	}
}
