package termraft_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

type slowReport struct {
	termraft.SlowProposal
	traceID string
}

type traceIDKey struct{}

func withSlowProposalCallback(callback func(context.Context, termraft.SlowProposal)) options {
	return options{configure: func(config *termraft.Config) { config.OnSlowProposal = callback }}
}

// runWithSlowReports runs test on a cluster whose host 1 leads, and whose hosts send their slow proposals to reports.
func runWithSlowReports(t *testing.T, test func(t *testing.T, c *fixture, reports chan slowReport)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		reports := make(chan slowReport, 16)
		c := newFixture(t, withSlowProposalCallback(func(ctx context.Context, proposal termraft.SlowProposal) {
			traceID, _ := ctx.Value(traceIDKey{}).(string)
			expectEqual(t, "Duration", proposal.Duration, proposal.QueueTime+proposal.CommitTime+proposal.ApplyTime)
			reports <- slowReport{proposal, traceID}
		}))
		c.setLeader(1)
		c.commit(10, 0)
		test(t, c, reports)
		synctest.Wait()
		expectEqual(t, "count of further reports", len(reports), 0)
	})
}

const stageDelay = electionTimeout / 5

func delayApply(c *fixture, host hostID) {
	c.GetStateMachine(host, 1).setHook(stepApply, func() error {
		time.Sleep(stageDelay)
		return nil
	})
}

func TestSlowProposalHasCallerContextAndApplyTime(t *testing.T) {
	runWithSlowReports(t, func(t *testing.T, c *fixture, reports chan slowReport) {
		ctx := context.WithValue(t.Context(), traceIDKey{}, "trace")
		follower := c.getReplica(2)
		client, err := follower.RegisterClient(ctx, 1)
		requireNoError(t, err)
		expectReport := func(traceID string) func(termraft.Result, error) {
			return func(result termraft.Result, err error) {
				t.Helper()
				requireNoError(t, err)
				report := <-reports
				expectEqual(t, "trace id", report.traceID, traceID)
				expectTrue(t, report.Group == 1 && report.Outcome == termraft.Committed && report.Index == result.Index &&
					report.EntryBytes >= keyBytes && report.ApplyTime >= stageDelay &&
					report.QueueTime+report.CommitTime < stageDelay, "report = %+v, result = %+v", report, result)
			}
		}
		delayApply(c, 2)
		expectReport("trace")(follower.Propose(ctx, newPayload(0)))
		expectReport("trace")(follower.ProposeOnce(ctx, client, 1, newPayload(0)))
		expectReport("")(follower.ProposeAsync(newPayload(0)).Wait())
		expectEqual(t, "PendingBytes", c.GetHost(2).Stats().PendingBytes, 0)
		delayApply(c, 1)
		results, err := c.getTerm(1).ProposeBatch(ctx, [][]byte{newPayload(0)})
		expectReport("trace")(results[0], err)
	})
}

func TestSlowProposalCountsStalledDisksAsCommitTime(t *testing.T) {
	runWithSlowReports(t, func(t *testing.T, c *fixture, reports chan slowReport) {
		c.StallDisk(2)
		c.StallDisk(3)
		c.getReplica(1).ProposeAsync(newPayload(0))
		time.Sleep(stageDelay)
		c.RepairDisk(2)
		c.RepairDisk(3)
		report := <-reports
		expectTrue(t, report.Err == nil && report.CommitTime > stageDelay*9/10 &&
			report.QueueTime+report.ApplyTime < stageDelay/10, "report = %+v", report)
	})
}

func TestSlowProposalCountsMissingLeaderAsQueueTime(t *testing.T) {
	runWithSlowReports(t, func(t *testing.T, c *fixture, reports chan slowReport) {
		c.CrashHost(1)
		c.CrashHost(3)
		c.WaitUntil("host 2 knows no leader", func() bool { return c.getStatus(2).Leader == 0 })
		expectError(t, c.getReplica(2).ReadBarrier(t.Context()), termraft.ErrTimeout)
		_, err := c.getReplica(2).Propose(t.Context(), newPayload(0))
		expectError(t, err, termraft.ErrTimeout)
		report := <-reports
		expectError(t, report.Err, termraft.ErrTimeout)
		expectTrue(t, report.Outcome == termraft.NotLeader && report.QueueTime == report.Duration &&
			report.Duration > electionTimeout, "report = %+v", report)
	})
}

func TestFailingSlowProposalCallbackDoesNotAffectHost(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(){"panic": func() { panic("callback defect") }, "Goexit": runtime.Goexit} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const proposalCount = 300
				var callCount, droppedCount atomic.Uint64
				wait, open := newGate(t)
				c := newFixture(t, withSlowProposalCallback(func(_ context.Context, proposal termraft.SlowProposal) {
					callCount.Add(1)
					droppedCount.Add(proposal.DroppedCount)
					wait()
					fail()
				}))
				c.setLeader(1)
				applyAt := time.Now().Add(stageDelay)
				c.GetStateMachine(1, 1).setHook(stepApply, func() error {
					time.Sleep(time.Until(applyAt))
					return nil
				})
				c.commit(proposalCount, 0)
				c.expectRecovery(1)
				c.StopHost(1)
				expectEqual(t, "count of calls while the first blocks", callCount.Load(), 1)
				open()
				synctest.Wait()
				expectTrue(t, droppedCount.Load() > 0, "DroppedCount is always 0")
				expectEqual(t, "count of calls and dropped reports", callCount.Load()+droppedCount.Load(), proposalCount)
				c.expectLog("Config.OnSlowProposal panicked")
			})
		})
	}
}

func TestSlowProposalCountsTheWaitForASaturatedStateMachineAsApplyTime(t *testing.T) {
	var queueTime, applyTime atomic.Int64
	o := withSlowProposalCallback(func(_ context.Context, proposal termraft.SlowProposal) {
		queueTime.Add(int64(proposal.QueueTime))
		applyTime.Add(int64(proposal.ApplyTime))
	})
	runCluster(t, o, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.GetStateMachine(1, 1).setHook(stepApply, func() error {
			time.Sleep(2 * time.Millisecond)
			return nil
		})
		offerLoad := func() {
			for range 3000 {
				leader.ProposeAsync(newPayload(0))
				time.Sleep(time.Millisecond)
			}
		}
		offerLoad()
		queueTime.Store(0)
		applyTime.Store(0)
		offerLoad()
		expectTrue(t, applyTime.Load() > 10*queueTime.Load(), "the reports blame the queue for %v, and Apply for %v",
			time.Duration(queueTime.Load()), time.Duration(applyTime.Load()))
	})
}
