package termraft_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestJobRunsOnlyOnTheLeaderAndEndsWithItsTerm(t *testing.T) {
	var current atomic.Pointer[termraft.Term]
	var runningCount atomic.Int64
	runCluster(t, withJob(func(ctx context.Context, term *termraft.Term) error {
		current.Store(term)
		runningCount.Add(1)
		defer runningCount.Add(-1)
		<-ctx.Done()
		expectError(t, context.Cause(ctx), termraft.ErrTermEnded)
		result, err := term.Propose(context.Background(), nil)
		expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrTermEnded)
		return ctx.Err()
	}), func(t *testing.T, c *fixture) {
		for _, host := range []hostID{1, 2, 3, 1} {
			startedAt := time.Now()
			replica := c.setLeader(host)
			synctest.Wait()
			term := current.Load()
			expectEqual(t, "running jobs", runningCount.Load(), 1)
			expectEqual(t, "state machine of Group", term.Group().GetStateMachine(), replica.GetStateMachine())
			expectEqual(t, "Number", term.Number(), term.Status().Term)
			expectTrue(t, !term.StartedAt().Before(startedAt) && !term.StartedAt().After(time.Now()), "StartedAt is wrong")
		}
		time.Sleep(5 * electionTimeout)
		expectEqual(t, "job failures", c.sumStats(func(s termraft.Stats) uint64 { return s.JobFailures }), 0)
	})
}

func TestJobNeverOverlapsItselfAndSkipsEndedTerms(t *testing.T) {
	var latestTerm, runCount atomic.Uint64
	runCluster(t, options{newJobs: func(*machine) []termraft.Job {
		var isRunning atomic.Bool
		return makeJobs("slow exit", func(ctx context.Context, term *termraft.Term) error {
			expectTrue(t, !isRunning.Swap(true), "the job overlaps its earlier run")
			runCount.Add(1)
			latestTerm.Store(term.Number())
			term.Go("child", func(context.Context) error {
				defer isRunning.Store(false)
				<-ctx.Done()
				time.Sleep(electionTimeout / 2)
				return nil
			})
			return nil
		})
	}}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		for range 10 {
			c.FlapLeader(1)
		}
		time.Sleep(electionTimeout)
		expectEqual(t, "term of the last run", latestTerm.Load(), replica.Status().Term)
		expectTrue(t, runCount.Load() <= 4, "the job ran %d times, expected at most 4", runCount.Load())
	})
}

func TestStuckJobIsReportedAndItsGroupIsHandedOver(t *testing.T) {
	var stuckMachine atomic.Pointer[machine]
	var stuckRunCount, otherRunCount atomic.Int64
	o := options{expectsStuckJob: true, newJobs: func(m *machine) []termraft.Job {
		return []termraft.Job{{Name: "sleeper", Run: func(context.Context, *termraft.Term) error {
			if stuckMachine.Load() == m {
				stuckRunCount.Add(1)
				time.Sleep(20 * electionTimeout)
			}
			return nil
		}}, {Name: "other", Run: func(context.Context, *termraft.Term) error {
			otherRunCount.Add(1)
			return nil
		}}}
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(2)
		stuckMachine.Store(c.GetStateMachine(1, 1))
		c.setLeader(1)
		l, otherRunsBefore := c.startLoad(1), otherRunCount.Load()
		c.FlapLeader(1)
		c.waitWithin(4*electionTimeout, "host 1 has handed over", func() bool { return c.WaitForLeader(1) != 1 })
		c.expectLog("level=WARN", "sleeper", "job_test.go")
		expectMessage(t, c.getStatus(1).Err, "job is stuck")
		expectEqual(t, "StuckJobs", c.GetHost(1).Stats().StuckJobs, 1)
		jobs := c.getReplica(1).Jobs()
		expectEqual(t, "jobs", fmt.Sprintln(jobs[1].Name, jobs[1].State, jobs[2].Name, jobs[2].State),
			fmt.Sprintln("sleeper", termraft.JobStuck, "other", termraft.JobIdle))
		expectEqual(t, "runs of the stuck job", stuckRunCount.Load(), 1)
		expectEqual(t, "runs of the other job", otherRunCount.Load()-otherRunsBefore, 3)
		l.finishWithoutErrors(1, electionTimeout/2)
		stuckMachine.Store(nil)
		c.WaitUntil("the job has returned", func() bool { return c.GetHost(1).Stats().StuckJobs == 0 })
		c.setLeader(1)
	})
}

func TestFailingJobRestartsWithBackoffThenHandsOver(t *testing.T) {
	type run = func(context.Context, *termraft.Term) error
	inChild := func(fail run) run {
		return func(ctx context.Context, term *termraft.Term) error {
			term.Go("child", func(ctx context.Context) error { return fail(ctx, term) })
			<-ctx.Done()
			return nil
		}
	}
	returnError := func(context.Context, *termraft.Term) error { return errInjected }
	raisePanic := func(context.Context, *termraft.Term) error { panic(errInjected) }
	t.Parallel()
	for name, fail := range map[string]run{
		"error": returnError, "panic": raisePanic, "child error": inChild(returnError), "child panic": inChild(raisePanic),
		"goexit": func(context.Context, *termraft.Term) error {
			runtime.Goexit()
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			var failingTerm atomic.Uint64
			var startTimes []time.Time
			runCluster(t, withJob(func(ctx context.Context, term *termraft.Term) error {
				if failingTerm.CompareAndSwap(0, term.Number()); failingTerm.Load() != term.Number() {
					return nil
				}
				startTimes = append(startTimes, time.Now())
				return fail(ctx, term)
			}), func(t *testing.T, c *fixture) {
				first := c.WaitForLeader(1)
				c.WaitUntil("another host leads", func() bool { return c.WaitForLeader(1) != first })
				synctest.Wait()
				c.expectLog("level=WARN", "leader job failed", "subject")
				// A sixth run starts during the handover.
				failureCount := c.GetHost(first).Stats().JobFailures
				expectTrue(t, failureCount == 5 || failureCount == 6, "JobFailures is %d", failureCount)
				for i := 2; i < len(startTimes); i++ {
					expectEqual(t, "backoff", startTimes[i].Sub(startTimes[i-1]), 2*startTimes[i-1].Sub(startTimes[i-2]))
				}
				c.setLeader(first)
			})
		})
	}
}

func TestCurrentTermSupervisesChildrenUntilTheTermEnds(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		_, isLeader := c.getReplica(2).CurrentTerm()
		expectTrue(t, !isLeader, "a follower has a current term")
		var startCount, endCount atomic.Int64
		term := c.getTerm(1)
		child := func(ctx context.Context) error {
			defer endCount.Add(1)
			if startCount.Add(1) == 1 {
				return errInjected
			}
			<-ctx.Done()
			return nil
		}
		term.Go("child", child)
		time.Sleep(electionTimeout)
		expectEqual(t, "starts and ends", [2]int64{startCount.Load(), endCount.Load()}, [2]int64{2, 1})
		c.FlapLeader(1)
		term.Go("late child", child)
		time.Sleep(electionTimeout)
		expectEqual(t, "starts and ends", [2]int64{startCount.Load(), endCount.Load()}, [2]int64{2, 2})
	})
}

func TestTermKeepsCallOrderAndBarrierWaitsForIt(t *testing.T) {
	runCluster(t, options{configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		term, futures := c.getTerm(1), make([]*termraft.Future, 500)
		for i := range futures {
			futures[i] = term.ProposeAsync(newPayload(0))
		}
		requireNoError(t, term.Barrier(t.Context()))
		expectEqual(t, "applied entries", c.GetStateMachine(1, 1).getState().EntryCount, uint64(len(futures)))
		for i, future := range futures {
			result, _ := future.Wait()
			expectEqual(t, "value", result.Value, any(uint64(i+1)))
		}
		c.IsolateHost(1)
		expectError(t, term.Barrier(t.Context()), termraft.ErrOutcomeUnknown)
	})
}

func TestBarrierThatOutlastsItsTermHasAnOutcome(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader, term, release := c.setLeader(1), c.getTerm(1), c.blockApply(1, 1)
		result := make(chan error, 1)
		term.ProposeAsync(newPayload(0)) // the barrier waits for its Apply
		go func() { result <- term.Barrier(t.Context()) }()
		time.Sleep(electionTimeout / 10)
		requireNoError(t, leader.TransferLeadership(t.Context(), 2))
		release()
		expectError(t, <-result, termraft.ErrOutcomeUnknown, termraft.ErrTermEnded)
	})
}

func TestProposeBatchIsAdjacentAmongOtherProposals(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		l := c.newLoad()
		for _, host := range c.GetHostIDs() {
			l.addClient(host, 1, time.Millisecond, 0)
		}
		for range 20 {
			batch := [][]byte{newPayload(0), newPayload(300 << 10), newPayload(0)}
			results, err := c.getTerm(1).ProposeBatch(t.Context(), batch)
			requireNoError(t, err)
			for i, payload := range batch {
				applied, _ := c.ledger.find(payload)
				expectEqual(t, "indexes", [2]uint64{applied.index, results[i].Index - uint64(i)},
					[2]uint64{results[i].Index, results[0].Index})
			}
			time.Sleep(time.Millisecond)
		}
		results, err := c.getTerm(1).ProposeBatch(t.Context(), nil)
		expectTrue(t, len(results) == 0 && err == nil, "an empty batch returns %v and %v", results, err)
		l.finishWithoutErrors(1, electionTimeout)
	})
}

// The batch exceeds what a congested host admits for one group. Its refusals alone must not keep that limit in force.
func TestRetriedBatchIsAdmittedAfterCongestion(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		replica, batch := c.setLeader(1), make([][]byte, 16)
		for i := range batch {
			batch[i] = newPayload(256 << 10)
		}
		for _, host := range c.GetHostIDs() {
			c.delaySyncs(host, electionTimeout/5)
		}
		c.GetStateMachine(1, 1).setHook(stepApply, func() error {
			time.Sleep(10 * time.Millisecond)
			return nil
		})
		for range 200 {
			replica.ProposeAsync(newPayload(0))
		}
		c.waitWithin(electionTimeout, "congestion", func() bool { return c.GetHost(1).Stats().Congested })
		for _, host := range c.GetHostIDs() {
			c.delaySyncs(host, 0)
		}
		var err error
		for deadline := time.Now().Add(10 * electionTimeout); time.Now().Before(deadline); {
			if _, err = c.getTerm(1).ProposeBatch(t.Context(), batch); !termraft.IsRetryable(err) {
				break
			}
			time.Sleep(electionTimeout / 20)
		}
		requireNoError(t, err)
	})
}

func TestRefusedBatchAppendsNothing(t *testing.T) {
	type refusal struct {
		lastSize int
		timeout  time.Duration
		isEnded  bool
		cause    error
	}
	o := options{configure: func(config *termraft.Config) { config.MaxPendingBytes, config.MaxEntryBytes = 1<<20, 200<<10 }}
	runCases(t, o, map[string]refusal{
		"entry too large": {lastSize: 200<<10 + 1, timeout: time.Hour, cause: termraft.ErrTooLarge},
		"batch too large": {lastSize: 200 << 10, timeout: time.Hour, cause: termraft.ErrTooLarge},
		"context done":    {cause: context.DeadlineExceeded},
		"term ended":      {timeout: time.Hour, isEnded: true, cause: termraft.ErrTermEnded},
	}, func(t *testing.T, c *fixture, r refusal) {
		c.setLeader(1)
		term, batch := c.getTerm(1), [][]byte{newPayload(0), newPayload(56<<10 - 512), newPayload(r.lastSize)}
		if r.lastSize > 200<<10 {
			batch[1] = newPayload(0)
		}
		if r.isEnded {
			c.FlapLeader(1)
		}
		results, err := term.ProposeBatch(newTimeout(t, r.timeout), batch)
		expectEqual(t, "result count", len(results), len(batch))
		for _, result := range results {
			expectOutcome(t, result, err, termraft.NotLeader, r.cause)
		}
		c.expectRecovery(1)
		c.ledger.expectAbsent(batch...)
		expectEqual(t, "PendingBytes", c.GetHost(1).Stats().PendingBytes, 0)
	})
}

func TestMinAppVersionFollowsARollingUpgrade(t *testing.T) {
	versions := map[hostID]uint64{1: 2, 2: 1, 3: 1, 4: 5}
	o := options{hostCount: 4, voterCount: 3, configure: func(c *termraft.Config) { c.AppVersion = versions[c.HostID] }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		expectVersion := func(expected uint64) {
			t.Helper()
			time.Sleep(electionTimeout)
			expectEqual(t, "MinAppVersion", c.getTerm(c.WaitForLeader(1)).MinAppVersion(), expected)
		}
		c.setLeader(1)
		expectVersion(1)
		versions[2], versions[3] = 2, 2
		c.RestartHost(2)
		c.StopHost(3)
		expectVersion(1)
		c.StartHost(3)
		expectVersion(2)
		// The gate must close with the change itself, before the new member has been heard from.
		c.StopHost(4)
		versions[4] = 1
		requireNoError(t, c.getReplica(1).AddMember(t.Context(), 4))
		version := c.getTerm(1).MinAppVersion()
		expectTrue(t, version == 0 || version == 2, "MinAppVersion is %d", version)
		c.StartHost(4)
		expectVersion(1)
	})
}

// A job is suspended while its host loses leadership, and then acts on what it saw before. Whether another host or the
// same one leads by then, none of its proposals or membership changes may be appended.
func TestF05DeposedJobCannotActThroughALaterLeader(t *testing.T) {
	runCases(t, options{hostCount: 4, voterCount: 3}, map[string]hostID{"other leader": 2, "same leader": 1},
		func(t *testing.T, c *fixture, laterLeader hostID) {
			c.setLeader(1)
			term, ctx := c.getTerm(1), t.Context()
			payloads := [][]byte{newPayload(0), newPayload(0), newPayload(0)}
			c.IsolateHost(1)
			unreplicated := term.ProposeAsync(payloads[0])
			c.WaitUntil("another host leads", func() bool { return c.WaitForLeader(1) != 1 })
			c.HealNetwork()
			c.setLeader(laterLeader)
			_, err := unreplicated.Wait()
			expectError(t, err, termraft.ErrOutcomeUnknown)
			_, proposeErr := term.Propose(ctx, payloads[1])
			_, batchErr := term.ProposeBatch(ctx, payloads[2:])
			for _, err := range []error{
				proposeErr, batchErr, term.Barrier(ctx),
				term.AddMember(ctx, 4), term.RemoveMember(ctx, 3), term.ReplaceMember(ctx, 3, 4),
			} {
				expectError(t, err, termraft.ErrNotLeader, termraft.ErrTermEnded)
				expectTrue(t, !termraft.IsRetryable(err), "%v is retryable", err)
			}
			c.expectRecovery(1)
			c.ledger.expectAbsent(payloads...)
			c.waitForVoters(1, 2, 3)
		})
}

// Jobs propose without pause while leadership moves. Whatever is applied must carry the term of the job that proposed it.
func TestF05ActionsCommitOnlyInTheirOwnTerm(t *testing.T) {
	type action struct {
		payload []byte
		term    uint64
	}
	actions := make(chan action, 100_000)
	o := withJob(func(ctx context.Context, term *termraft.Term) error {
		for ; ctx.Err() == nil; time.Sleep(300 * time.Microsecond) {
			payload := newPayload(0)
			actions <- action{payload, term.Number()}
			term.ProposeAsync(payload)
		}
		return nil
	})
	o.configure = addLatency
	runCluster(t, o, func(t *testing.T, c *fixture) {
		for range 30 {
			c.FlapLeader(1)
		}
		c.Close()
		close(actions)
		var terms []uint64
		for a := range actions {
			if applied, isApplied := c.ledger.find(a.payload); isApplied {
				expectEqual(t, "term of an action", applied.term, a.term)
				terms = append(terms, a.term)
			}
		}
		expectTrue(t, len(slices.Compact(terms)) >= 60, "actions of too few terms were applied")
	})
}

// All hosts restart with a backlog that takes seconds to apply. No job may start, and no read may return, on a state
// that lacks a committed write.
func TestF06NewLeaderActsOnlyOnCurrentState(t *testing.T) {
	var committedCount, runCount atomic.Uint64
	runCluster(t, options{newJobs: func(m *machine) []termraft.Job {
		return makeJobs("first look", func(context.Context, *termraft.Term) error {
			expectEqual(t, "entries at the job's start", m.getState().EntryCount, committedCount.Load())
			runCount.Add(1)
			return nil
		})
	}}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.commit(100, 0)
		committedCount.Store(100)
		for _, host := range c.GetHostIDs() {
			c.CrashHost(host)
		}
		runCount.Store(0)
		for _, host := range c.GetHostIDs() {
			c.startPrepared(host, func(m *machine) { m.setHook(stepApply, delayBy(30*time.Millisecond)) })
		}
		for _, host := range c.GetHostIDs() {
			c.WaitUntil("a read succeeds", func() bool { return c.getReplica(host).ReadBarrier(t.Context()) == nil })
			expectEqual(t, "entries after a read", c.GetStateMachine(host, 1).getState().EntryCount, 100)
		}
		c.WaitUntil("a job has run", func() bool { return runCount.Load() > 0 })
	})
}

func delayBy(delay time.Duration) func() error {
	return func() error {
		time.Sleep(delay)
		return nil
	}
}
