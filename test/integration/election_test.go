package termraft_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestStepDownAndTransferRefuseImpossibleRequests(t *testing.T) {
	runCluster(t, options{hostCount: 2, voterCount: 1}, func(t *testing.T, c *fixture) {
		leader, ctx := c.setLeader(1), t.Context()
		expectError(t, leader.StepDown(ctx), termraft.ErrNotLeader, termraft.ErrInvalidChange)
		expectError(t, c.getReplica(2).StepDown(ctx), termraft.ErrNotLeader)
		expectError(t, leader.TransferLeadership(ctx, 0), termraft.ErrNotLeader, termraft.ErrInvalidChange)
		expectMessage(t, leader.TransferLeadership(ctx, 9), "host 9 is not a voter")
		requireNoError(t, leader.TransferLeadership(ctx, 1))
		expectEqual(t, "elections", c.countElections(), 1)
	})
}

func TestStatusDescribesTheGroup(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(2)
		written := c.Propose(1, nil)
		time.Sleep(electionTimeout / 5) // later, the hosts are idle and refresh LastContact less often
		for _, host := range c.GetHostIDs() {
			s := c.getStatus(host)
			expectEqual(t, "is leader", s.Role == termraft.Leader, host == 2)
			expectEqual(t, "leader, term and indexes", [4]uint64{uint64(s.Leader), s.Term, s.CommitIndex, s.AppliedIndex},
				[4]uint64{2, written.Term, written.Index, written.Index})
			expectTrue(t, s.Err == nil && !s.Recovering && !s.Removed && len(s.Members) == 3, "status is %+v", s)
		}
		for i, member := range c.getStatus(2).Members {
			expectTrue(t, member.HostID == hostID(i+1) && member.Voter && member.MatchIndex == written.Index &&
				time.Since(member.LastContact) <= electionTimeout/5, "member is %+v", member)
		}
		s := c.GetHost(2).Stats()
		expectTrue(t, s.Groups == 1 && s.Leaders == 1 && s.LeaderChanges == 1 && s.ConnectedPeers == 2 && s.Syncs > 0 &&
			s.BytesSent > 0 && s.BytesReceived > 0 && s.DiskBytes > 0 && s.DiskErr == nil, "stats are %+v", s)
		time.Sleep(time.Minute)
		expectTrue(t, !containsAll(c.logs.String(), []string{"level=WARN"}), "a healthy cluster logs warnings")
	})
}

func TestWatchYieldsChangesAndEnds(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		var statuses []termraft.Status
		done := make(chan struct{})
		go func() {
			defer close(done)
			statuses = slices.Collect(replica.Watch(t.Context()))
		}()
		c.commit(10, 0)
		expectEqual(t, "statuses without a change", len(slices.Collect(replica.Watch(newTimeout(t, time.Minute)))), 1)
		for range replica.Watch(t.Context()) {
			break
		}
		c.setLeader(2)
		requireNoError(t, replica.RemoveMember(t.Context(), 3))
		synctest.Wait()
		requireNoError(t, replica.Stop(t.Context()))
		<-done
		expectEqual(t, "first role", statuses[0].Role, termraft.Leader)
		for _, memberCount := range []int{3, 2} {
			expectTrue(t, slices.ContainsFunc(statuses, func(s termraft.Status) bool {
				return s.Leader == 2 && len(s.Members) == memberCount
			}), "no status has leader 2 and %d members", memberCount)
		}
		expectError(t, statuses[len(statuses)-1].Err, termraft.ErrClosed)
	})
}

func TestFailoverTimes(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{50 * time.Millisecond, time.Second} {
		t.Run(timeout.String(), func(t *testing.T) {
			type failure struct {
				inject func(*fixture, hostID)
				bound  time.Duration
			}
			runCases(t, options{electionTimeout: timeout}, map[string]failure{
				"close": {(*fixture).StopHost, timeout / 4}, "crash": {(*fixture).CrashHost, timeout / 2},
				"silence": {(*fixture).IsolateHost, 2 * timeout},
			}, func(t *testing.T, c *fixture, f failure) {
				c.setLeader(1)
				l := c.startLoad(2, 3)
				time.Sleep(20 * timeout)
				startedAt := time.Now()
				f.inject(c, 1)
				c.Propose(1, nil)
				c.expectWithin("failover", startedAt, f.bound)
				l.finish(2)
				for _, finished := range l.calls {
					expectTrue(t, finished.latency <= 2*timeout, "a call took %v", finished.latency)
				}
			})
		})
	}
}

func (c *fixture) countLeaders() (counts []int) {
	for _, host := range c.GetHostIDs() {
		counts = append(counts, c.GetHost(host).Stats().Leaders)
	}
	return counts
}

func TestBalancingEvensOutLeadersAndThenRests(t *testing.T) {
	o := options{groupCount: 30, configure: func(config *termraft.Config) { config.DisableLeaderBalancing = false }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		requireNoError(t, c.GetHost(3).Drain(t.Context()))
		time.Sleep(10 * electionTimeout)
		expectEqual(t, "leaders on a drained host", c.countLeaders()[2], 0)
		c.SetLeader(1, 2)
		c.SetLeader(1, 1)
		c.GetHost(3).Undrain()
		c.WaitUntil("leaders are even", func() bool { return slices.Equal(c.countLeaders(), []int{10, 10, 10}) })
		electionCount := c.countElections()
		time.Sleep(20 * electionTimeout)
		expectEqual(t, "elections", c.countElections(), electionCount)
		expectEqual(t, "leader chosen by a transfer", c.WaitForLeader(1), 1)
	})
}

func TestDisabledBalancingMovesNothing(t *testing.T) {
	runCluster(t, options{groupCount: 9}, func(t *testing.T, c *fixture) {
		c.waitForLeaders()
		requireNoError(t, c.GetHost(3).Drain(t.Context()))
		c.GetHost(3).Undrain()
		time.Sleep(20 * electionTimeout)
		expectEqual(t, "leaders on host 3", c.countLeaders()[2], 0)
	})
}

// A leader is deposed and elected again during a transfer to an unreachable host, a read, a membership change or a
// snapshot send. The old call must return, and the new term must commit and finish the work as if nothing was pending.
func TestF09LeaderActivitiesEndWithTheirTerm(t *testing.T) {
	o := options{hostCount: 6, voterCount: 5, configure: limitBandwidth(6, 1<<20)}
	runCases(t, o, map[string]func(*termraft.Group) error{
		"transfer": func(g *termraft.Group) error { return g.TransferLeadership(context.Background(), 5) },
		"read":     func(g *termraft.Group) error { return g.ReadBarrier(context.Background()) },
		"removal":  func(g *termraft.Group) error { return g.RemoveMember(context.Background(), 4) },
	}, func(t *testing.T, c *fixture, activity func(*termraft.Group) error) {
		replica := c.setLeader(1)
		c.compactLog(4 << 20)
		requireNoError(t, replica.AddMember(t.Context(), 6))
		c.IsolateHost(5)
		c.commit(1, 0)
		time.Sleep(electionTimeout / 2)
		startedAt, done := time.Now(), make(chan struct{})
		go func() {
			defer close(done)
			_ = activity(replica) // any result is valid
			c.expectWithin("the call", startedAt, callBound)
		}()
		c.FlapLeader(1)
		c.FlapLeader(1)
		<-done
		c.SetLeader(1, 1)
		startedAt = time.Now()
		c.commit(10, 0)
		c.expectWithin("a commit in the new term", startedAt, electionTimeout/10)
		c.HealNetwork()
		c.expectSameState(5, 6)
	})
}

// Leadership goes round the voters under load, and no proposal may fail.
func TestF10TransferSucceedsUnderLoad(t *testing.T) {
	runCluster(t, options{configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		l := c.newLoad()
		for _, host := range c.GetHostIDs() {
			l.addClient(host, 1, 500*time.Microsecond, 1000)
		}
		for i := range hostID(15) {
			time.Sleep(10 * time.Millisecond)
			caller, target := c.getReplica(i/3%3+1), (i+1)%3+1
			requireNoError(t, caller.TransferLeadership(t.Context(), target))
			expectEqual(t, "leader", caller.Status().Leader, target)
		}
		l.finishWithoutErrors(1, electionTimeout/4)
	})
}

// The target of a transfer is a learner, is down, hears nothing, or cannot send its vote requests. The call must fail in
// time, writes must go on, and the target must follow a leader again afterwards.
func TestF10TransferToABadTargetEnds(t *testing.T) {
	runCases(t, options{disablesRelays: true, hostCount: 4, voterCount: 3}, map[string]func(*fixture) hostID{
		"learner": func(c *fixture) hostID {
			c.StallDisk(4)
			requireNoError(c.t, c.getReplica(1).AddMember(c.t.Context(), 4))
			return 4
		},
		"down": func(c *fixture) hostID {
			c.CrashHost(3)
			return 3
		},
		"isolated": func(c *fixture) hostID {
			c.IsolateHost(3)
			return 3
		},
		"vote requests lost": func(c *fixture) hostID {
			c.CutOneWay(3, 1)
			c.CutOneWay(3, 2)
			return 3
		},
	}, func(t *testing.T, c *fixture, breakTarget func(*fixture) hostID) {
		leader := c.setLeader(1)
		time.Sleep(electionTimeout / 2)
		target, startedAt := breakTarget(c), time.Now()
		result := make(chan error)
		go func() { result <- leader.TransferLeadership(t.Context(), target) }()
		synctest.Wait()
		l := c.startLoad(1, 2)
		expectTrue(t, <-result != nil, "the transfer succeeded")
		c.expectWithin("the transfer", startedAt, callBound)
		time.Sleep(electionTimeout)
		l.finishWithoutErrors(1, electionTimeout)
		c.HealNetwork()
		c.RepairDisk(target)
		if c.GetHost(target) == nil {
			c.StartHost(target)
		}
		c.expectRecovery(target)
	})
}

// The only live majority consists of a replica with the longer log and one with the higher term.
func TestF17LongerLogAndHigherTermElectALeader(t *testing.T) {
	runCluster(t, options{disablesRelays: true}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		time.Sleep(electionTimeout / 2)
		c.Propose(1, nil) // an idle leader would wait for a heartbeat's answer before it hands over
		time.Sleep(time.Millisecond)
		c.CutLink(1, 2)
		c.CutOneWay(3, 1)
		c.CutOneWay(3, 2)
		expectTrue(t, leader.TransferLeadership(newTimeout(t, time.Millisecond), 3) != nil, "the transfer succeeded")
		c.CutLink(1, 3)
		c.CrashHost(2)
		leader.ProposeAsync(newPayload(0))
		time.Sleep(5 * electionTimeout)
		expectTrue(t, c.getStatus(3).Term > c.getStatus(1).Term, "host 3 does not have the higher term")
		c.HealNetwork()
		c.expectRecovery(3)
	})
}

// One follower cannot hear the leader, or anyone, for a minute. It must not depose the leader, then or on its return.
func TestF18BrokenLinkCausesNoElection(t *testing.T) {
	runCases(t, options{}, map[string]func(*fixture){
		"link to the leader": func(c *fixture) { c.CutLink(1, 3) },
		"isolated":           func(c *fixture) { c.IsolateHost(3) },
		"receives nothing": func(c *fixture) {
			c.CutOneWay(1, 3)
			c.CutOneWay(2, 3)
		},
	}, func(t *testing.T, c *fixture, cut func(*fixture)) {
		term := c.setLeader(1).Status().Term
		cut(c)
		time.Sleep(10 * time.Second) // while its log is current, the follower could win
		l := c.newLoad()
		l.addClient(1, 1, 200*time.Millisecond, 0)
		time.Sleep(50 * time.Second)
		c.HealNetwork()
		time.Sleep(recoveryBound)
		l.finishWithoutErrors(3, electionTimeout/10)
		expectEqual(t, "term", c.getStatus(3).Term, term)
	})
}

// The leader's heartbeats arrive, but it has no majority: no reply returns, or only one follower's links survive. It
// must step down and cancel its jobs, and the others, or that follower, must take over.
func TestF19LeaderWithoutQuorumReleasesItsFollowers(t *testing.T) {
	runCases(t, options{disablesRelays: true, hostCount: 5}, map[string]func(c *fixture, from, to hostID){
		"no replies": func(c *fixture, from, to hostID) {
			if to == 1 {
				c.CutOneWay(from, to)
			}
		},
		"only the hub's links": func(c *fixture, from, to hostID) {
			if from != 2 && to != 2 {
				c.CutOneWay(from, to)
			}
		},
	}, func(_ *testing.T, c *fixture, cut func(c *fixture, from, to hostID)) {
		c.setLeader(1)
		term := c.getTerm(1)
		for _, from := range c.GetHostIDs() {
			for _, to := range c.GetHostIDs() {
				cut(c, from, to)
			}
		}
		c.waitWithin(callBound, "the term has ended", func() bool { return term.Context().Err() != nil })
		c.expectRecovery(2)
	})
}

// A leader takes 10,000 entries that never leave it, and stays cut off for a minute. After the heal the majority needs
// it, so the connections must return and its log must be replaced within five seconds.
func TestF20RecoversQuicklyAfterALongCut(t *testing.T) {
	runCluster(t, options{configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		term := c.getTerm(1)
		c.IsolateHost(1)
		for range 10_000 {
			term.ProposeAsync(nil)
		}
		time.Sleep(30 * time.Second)
		c.SetLeader(1, 2)
		c.commit(10_000, 0)
		time.Sleep(30 * time.Second)
		c.CrashHost(3)
		c.HealNetwork()
		c.expectRecovery(2)
		c.expectSameState(1)
		expectEqual(t, "entry count", c.GetStateMachine(1, 1).getState().EntryCount, 10_001)
	})
}

func TestF20RestartOfAFollowerKeepsTheLeader(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		term := c.setLeader(1).Status().Term
		l := c.startLoad(1)
		for i := range hostID(6) {
			c.RestartHost(i%2 + 2)
			time.Sleep(2 * electionTimeout)
		}
		l.finishWithoutErrors(1, electionTimeout/10)
		expectEqual(t, "term", c.getStatus(1).Term, term)
	})
}

// No client is active when the leader is cut off, and one follower has an old log. The other must take over and run its
// jobs, and the old follower's return must not depose it.
func TestF33IdleGroupElectsALeader(t *testing.T) {
	var latestTerm atomic.Uint64
	o := withJob(func(_ context.Context, term *termraft.Term) error {
		latestTerm.Store(term.Number())
		return nil
	})
	o.disablesRelays = true
	runCluster(t, o, func(t *testing.T, c *fixture) {
		term := c.setLeader(1).Status().Term
		c.CutLink(1, 3)
		c.commit(10, 0)
		time.Sleep(time.Minute)
		c.IsolateHost(1)
		c.waitWithin(recoveryBound, "a job of a later term has run", func() bool { return latestTerm.Load() > term })
		term = latestTerm.Load()
		c.HealNetwork()
		time.Sleep(time.Minute)
		expectEqual(t, "leader and term", [2]uint64{uint64(c.WaitForLeader(1)), latestTerm.Load()}, [2]uint64{2, term})
	})
}
