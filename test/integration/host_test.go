package termraft_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func expectGroups(t *testing.T, host *termraft.Host, running, stored []groupID) {
	t.Helper()
	var ids []groupID
	for _, group := range host.Groups() {
		ids = append(ids, group.ID())
	}
	expectEqual(t, "running and stored groups", fmt.Sprint(ids, host.StoredGroups()), fmt.Sprint(running, stored))
}

func TestStoppedGroupKeepsItsDataAndStartsAgain(t *testing.T) {
	runCluster(t, options{hostCount: 1, groupCount: 3}, func(t *testing.T, c *fixture) {
		c.commit(5, 0)
		host, stopped := c.GetHost(1), c.getReplica(1)
		expectEqual(t, "ID", host.ID(), 1)
		_, err := host.StartGroup(termraft.GroupConfig{ID: 1, StateMachine: &machine{}})
		expectMessage(t, err, "GroupConfig.ID is 1", "running")
		for range 2 {
			requireNoError(t, stopped.Stop(t.Context()))
		}
		expectGroups(t, host, []groupID{2, 3}, []groupID{1, 2, 3})
		_, err = host.StartGroup(c.NewGroupConfig(1, 1))
		requireNoError(t, err)
		expectEqual(t, "entry count", c.Propose(1, nil).Value, any(uint64(6)))
		_, err = stopped.Propose(t.Context(), nil)
		expectError(t, err, termraft.ErrClosed)
		c.StopHost(1)
		_, err = host.StartGroup(termraft.GroupConfig{ID: 4, StateMachine: &machine{}})
		expectError(t, err, termraft.ErrClosed)
	})
}

func TestStopWaitsForTheStateMachine(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		release := c.blockApply(1, 1)
		future := replica.ProposeAsync(nil)
		synctest.Wait()
		expectError(t, replica.Stop(newTimeout(t, electionTimeout)), context.DeadlineExceeded)
		result, err := future.Wait()
		expectOutcome(t, result, err, termraft.Committed, termraft.ErrClosed)
		_, err = c.GetHost(1).StartGroup(termraft.GroupConfig{ID: 1, StateMachine: &machine{}})
		expectError(t, err, termraft.ErrGroupRunning)
		release()
		requireNoError(t, replica.Stop(t.Context()))
	})
}

func TestDeletedGroupLeavesATombstone(t *testing.T) {
	runCluster(t, options{hostCount: 1, groupCount: 2}, func(t *testing.T, c *fixture) {
		c.compactLog(1 << 20)
		host := c.GetHost(1)
		requireNoError(t, host.DeleteGroup(t.Context(), 1))
		expectGroups(t, host, []groupID{2}, []groupID{2})
		expectMessage(t, host.DeleteGroup(t.Context(), 9), "group 9")
		synctest.Wait()
		expectEqual(t, "snapshot files", len(c.listFiles(1, "snapshots")), 0)
		c.RestartHost(1)
		time.Sleep(5 * electionTimeout)
		result, err := c.getReplica(1).Propose(t.Context(), nil)
		expectOutcome(t, result, err, termraft.NotLeader)
		expectEqual(t, "state", c.GetStateMachine(1, 1).getState(), state{})
		c.Propose(2, nil)
	})
}

func TestDrainedHostServesButDoesNotLead(t *testing.T) {
	runCluster(t, options{groupCount: 12, configure: addLatency}, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		c.setLeader(1)
		host, l := c.GetHost(1), c.startLoad(1, 2)
		requireNoError(t, host.Drain(t.Context()))
		expectEqual(t, "leaders", host.Stats().Leaders, 0)
		for range 5 {
			expectTrue(t, c.ForceStepDown(1) != 1, "a drained host leads")
		}
		l.finishWithoutErrors(1, electionTimeout/4)
		c.CrashHost(2)
		c.expectRecovery(1)
		time.Sleep(electionTimeout)
		expectEqual(t, "leaders after a failover", host.Stats().Leaders, 0)
		host.Undrain()
		c.setLeader(1)
	})
}

func TestGroupCommitsWhileAllHostsDrain(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.GetHost(host).Drain(newTimeout(t, callBound)))
		}
		c.expectRecovery(1)
		leader := c.WaitForLeader(1)
		c.CrashHost(leader)
		c.expectRecovery(leader%3 + 1)
	})
}

func TestRollingRestartLosesNoProposal(t *testing.T) {
	runCluster(t, options{groupCount: 6, configure: addLatency}, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		for _, id := range c.GetHostIDs() {
			l, other := c.newLoad(), id%3+1
			for group := range groupID(6) {
				l.addClient(other, group+1, 20*time.Millisecond, 0)
			}
			requireNoError(t, c.GetHost(id).CheckSafeToStop(t.Context()))
			host, future := c.GetHost(id), c.getReplica(id).ProposeAsync(newPayload(0))
			c.StopHost(id)
			_, err := future.Wait()
			requireNoError(t, err)
			requireNoError(t, host.Close())
			expectMessage(t, c.GetHost(other).CheckSafeToStop(t.Context()), "6 groups", fmt.Sprint("host ", other))
			c.StartHost(id)
			index := c.getStatus(other).CommitIndex
			requireNoError(t, c.GetHost(id).WaitReady(t.Context()))
			expectTrue(t, c.getStatus(id).AppliedIndex >= index, "host %d is ready but behind", id)
			l.finishWithoutErrors(id, electionTimeout/4)
		}
	})
}

func TestCheckSafeToStopNeedsHealthyPeers(t *testing.T) {
	runCases(t, options{}, map[string]func(*fixture){
		"crashed":     func(c *fixture) { c.CrashHost(3) },
		"draining":    func(c *fixture) { requireNoError(c.t, c.GetHost(3).Drain(c.t.Context())) },
		"failed disk": func(c *fixture) { c.FailDisk(3) },
		"silent": func(c *fixture) {
			c.IsolateHost(3)
			time.Sleep(electionTimeout)
		},
	}, func(t *testing.T, c *fixture, breakPeer func(*fixture)) {
		c.setLeader(1)
		time.Sleep(electionTimeout)
		breakPeer(c)
		c.commit(1, 0)
		for _, host := range []hostID{2, 1} {
			expectMessage(t, c.GetHost(host).CheckSafeToStop(t.Context()), "no healthy majority", "[1]")
		}
	})
}

// No timer can have noticed the failure, and an idle group has no entry that the silent host could lack.
func TestCheckSafeToStopNoticesASilentFailureJustBeforeTheCall(t *testing.T) {
	type variant struct{ silent, caller hostID }
	runCases(t, options{}, map[string]variant{
		"follower, asked on the leader": {3, 1}, "follower, asked on a follower": {3, 2}, "leader": {1, 2},
	}, func(t *testing.T, c *fixture, v variant) {
		for step := range 6 { // at different phases of the heartbeats
			c.setLeader(1)
			time.Sleep(2*electionTimeout + time.Duration(step)*electionTimeout/20)
			requireNoError(t, c.GetHost(v.caller).CheckSafeToStop(t.Context()))
			c.IsolateHost(v.silent)
			expectMessage(t, c.GetHost(v.caller).CheckSafeToStop(t.Context()), "no healthy majority", "[1]")
			c.HealNetwork()
			time.Sleep(3 * electionTimeout)
		}
	})
}

func TestCheckSafeToStopToleratesASilentVoterOfFive(t *testing.T) {
	runCluster(t, options{hostCount: 5, configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.IsolateHost(5)
		var checks sync.WaitGroup
		for _, host := range []hostID{1, 1, 2, 2} {
			checks.Go(func() { expectEqual(t, "error", c.GetHost(host).CheckSafeToStop(t.Context()), nil) })
		}
		checks.Wait()
		c.IsolateHost(4)
		expectMessage(t, c.GetHost(2).CheckSafeToStop(t.Context()), "no healthy majority")
	})
}

// The leader commits on its followers' copies, and its own write has not yet lasted long enough to count as stalled.
func TestCheckSafeToStopDoesNotCountALeaderWhoseDiskLags(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		time.Sleep(electionTimeout)
		c.StallDisk(1)
		_, err := c.getReplica(2).Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
		expectMessage(t, c.GetHost(2).CheckSafeToStop(t.Context()), "no healthy majority", "[1]")
	})
}

func TestWaitReadyWaitsForPromotion(t *testing.T) {
	runCluster(t, options{hostCount: 2, voterCount: 1}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.commit(1, 16)
		release := c.blockApply(2, 1)
		requireNoError(t, leader.AddMember(t.Context(), 2))
		err := c.GetHost(2).WaitReady(newTimeout(t, callBound))
		expectError(t, err, context.DeadlineExceeded)
		expectMessage(t, err, "group 1")
		release()
		requireNoError(t, c.GetHost(2).WaitReady(t.Context()))
		expectTrue(t, !slices.ContainsFunc(c.getStatus(2).Members, func(m termraft.Member) bool { return !m.Voter }),
			"a ready host is a learner")
	})
}

// blockingHandler is a log handler that calls wait for each record.
type blockingHandler struct {
	slog.Handler
	wait func()
}

func (h blockingHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h blockingHandler) Handle(context.Context, slog.Record) error {
	h.wait()
	return nil
}

func TestCloseIsBoundedWhenSomethingIsStuck(t *testing.T) {
	t.Parallel()
	for _, stuck := range []string{"job", "state machine", "disk", "logger"} {
		t.Run(stuck, func(t *testing.T) {
			var waitInLogger atomic.Pointer[func()]
			o := options{configure: func(config *termraft.Config) {
				config.Logger = slog.New(blockingHandler{config.Logger.Handler(), func() {
					if wait := waitInLogger.Load(); wait != nil {
						(*wait)()
					}
				}})
			}}
			runCluster(t, o, func(t *testing.T, c *fixture) {
				replica := c.setLeader(1)
				wait, open := newGate(t)
				switch stuck {
				case "job":
					c.getTerm(1).Go("stuck", func(context.Context) error {
						wait()
						return nil
					})
				case "state machine":
					open = c.blockApply(1, 1)
				case "disk":
					c.StallDisk(1)
				case "logger":
					waitInLogger.Store(&wait)
					c.GetDisk(1).FailNextSync()
				}
				future, startedAt := replica.ProposeAsync(nil), time.Now()
				synctest.Wait()
				expectEqual(t, "Close reports an error", c.GetHost(1).Close() != nil, stuck != "logger") // it does not wait for that
				c.expectWithin("Close", startedAt, 6*electionTimeout)
				<-future.Done()
				open()
				c.CrashHost(1)
				c.expectRecovery(2)
			})
		})
	}
}
