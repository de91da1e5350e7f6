package termraft_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// changer is the membership API that Group and Term share.
type changer interface {
	AddMember(ctx context.Context, id hostID) error
	RemoveMember(ctx context.Context, id hostID) error
	ReplaceMember(ctx context.Context, old, replacement hostID) error
}

func TestMembershipChangesAreIdempotentAndLoseNoProposal(t *testing.T) {
	runCases(t, options{hostCount: 5, voterCount: 3, configure: addLatency}, map[string]func(*fixture) changer{
		"leader":   func(c *fixture) changer { return c.getReplica(1) },
		"follower": func(c *fixture) changer { return c.getReplica(2) },
		"term":     func(c *fixture) changer { return c.getTerm(1) },
	}, func(t *testing.T, c *fixture, getChanger func(*fixture) changer) {
		c.setLeader(1)
		l, group, ctx := c.startLoad(1, 2), getChanger(c), t.Context()
		for _, change := range []struct {
			call   func() error
			voters []hostID
		}{
			{func() error { return group.AddMember(ctx, 4) }, []hostID{1, 2, 3, 4}},
			{func() error { return group.RemoveMember(ctx, 3) }, []hostID{1, 2, 4}},
			{func() error { return group.ReplaceMember(ctx, 4, 5) }, []hostID{1, 2, 5}},
		} {
			for range 2 {
				requireNoError(t, change.call())
				c.waitForVoters(change.voters...)
			}
		}
		c.WaitUntil("hosts 3 and 4 are removed", func() bool { return c.getStatus(3).Removed && c.getStatus(4).Removed })
		l.finishWithoutErrors(1, electionTimeout/2)
		c.expectSameState(1, 2, 5)
	})
}

// The term's context ends as soon as the removal has committed, which must not turn the result into an error.
func TestLeaderRemovesItselfThroughItsTerm(t *testing.T) {
	phases := map[string]time.Duration{} // in some, a heartbeat falls within the joint membership
	for phase := time.Duration(0); phase < electionTimeout/10; phase += 2 * time.Millisecond {
		phases[phase.String()] = phase
	}
	runCases(t, options{hostCount: 5, configure: addLatency}, phases, func(t *testing.T, c *fixture, phase time.Duration) {
		c.setLeader(1)
		time.Sleep(phase)
		term, startedAt := c.getTerm(1), time.Now()
		requireNoError(t, term.RemoveMember(term.Context(), 1))
		c.expectWithin("the call", startedAt, electionTimeout/50)
		expectTrue(t, !c.getStatus(1).ChangingMembers, "the status is %+v", c.getStatus(1))
	})
}

// Host 2 is cut off as soon as it knows that the joint membership has committed, so it never sees the change finish.
func TestUnfinishedMembershipChangeEndsAtTheDeadlineOfAProposal(t *testing.T) {
	const timeout = 100 * time.Millisecond // short enough for the earlier deadline
	o := options{hostCount: 5, electionTimeout: timeout, configure: addLatency}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		follower, commit := c.getReplica(2), c.getStatus(2).CommitIndex
		go func() {
			if follower.WaitApplied(t.Context(), commit+1) == nil {
				c.IsolateHost(2)
			}
		}()
		startedAt := time.Now()
		expectError(t, follower.RemoveMember(t.Context(), 5), termraft.ErrApplyTimeout, termraft.ErrTimeout)
		c.expectWithin("the call", startedAt, timeout*1525/1000)
	})
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	runCluster(t, options{hostCount: 2, voterCount: 1}, func(t *testing.T, c *fixture) {
		group, ctx := c.setLeader(1), t.Context()
		for _, err := range []error{
			group.AddMember(ctx, 0), group.RemoveMember(ctx, 0), group.ReplaceMember(ctx, 0, 2), group.AddMember(ctx, 9),
			group.RemoveMember(ctx, 1), group.ReplaceMember(ctx, 1, 1),
		} {
			expectError(t, err, termraft.ErrNotLeader, termraft.ErrInvalidChange)
		}
		expectMessage(t, group.AddMember(ctx, 9), "host 9", "SetPeerAddress")
		c.waitForVoters(1)
	})
}

func TestLearnerDoesNotCountAndALaterLeaderFinishesTheReplacement(t *testing.T) {
	runCluster(t, options{hostCount: 4, voterCount: 3}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.StopHost(4)
		requireNoError(t, leader.ReplaceMember(t.Context(), 1, 4))
		members := leader.Status().Members
		expectTrue(t, len(members) == 4 && members[0].Voter && !members[3].Voter, "members are %+v", members)
		c.CrashHost(1)
		c.expectRecovery(2)
		c.StartHost(4)
		c.waitForVoters(2, 3, 4)
		c.expectSameState(4)
	})
}

func TestLeaderCanBeRemovedOrReplaced(t *testing.T) {
	runCases(t, options{hostCount: 4, voterCount: 3}, map[string][]hostID{"removed": {2, 3}, "replaced": {2, 3, 4}},
		func(t *testing.T, c *fixture, voters []hostID) {
			leader := c.setLeader(1)
			l, term := c.startLoad(2, 3), c.getTerm(1)
			if slices.Contains(voters, 4) {
				requireNoError(t, leader.ReplaceMember(t.Context(), 1, 4))
			} else {
				requireNoError(t, leader.RemoveMember(t.Context(), 1))
			}
			c.waitForVoters(voters...)
			c.WaitUntil("host 1 is removed", func() bool { return leader.Status().Removed && term.Context().Err() != nil })
			time.Sleep(electionTimeout)
			l.finishWithoutErrors(2, electionTimeout/2)
			c.RestartHost(1)
			c.WaitUntil("host 1 is still removed", func() bool { return c.getStatus(1).Removed })
		})
}

func TestGroupGrowsFromOneVoterAndShrinksToAnother(t *testing.T) {
	runCluster(t, options{voterCount: 1}, func(t *testing.T, c *fixture) {
		c.commit(10, 0)
		requireNoError(t, c.getReplica(1).AddMember(t.Context(), 2))
		requireNoError(t, c.getReplica(1).AddMember(t.Context(), 3))
		c.waitForVoters(1, 2, 3)
		requireNoError(t, c.getReplica(3).RemoveMember(t.Context(), 1))
		requireNoError(t, c.getReplica(3).RemoveMember(t.Context(), 2))
		c.CrashHost(1)
		c.CrashHost(2)
		c.RestartHost(3)
		expectEqual(t, "entry count", c.Propose(1, nil).Value, any(uint64(11)))
	})
}

func TestRemovalThatWouldLoseTheMajorityTimesOut(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		c.CrashHost(3)
		time.Sleep(2 * electionTimeout)
		l := c.startLoad(1)
		expectError(t, leader.RemoveMember(t.Context(), 2), termraft.ErrNotLeader, termraft.ErrTimeout)
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		l.finishWithoutErrors(1, electionTimeout/10)
		c.waitForVoters(1, 2)
	})
}

func TestOnUnknownGroupStartsAnAddedReplica(t *testing.T) {
	var cluster atomic.Pointer[fixture]
	var callCount atomic.Int64
	o := options{configure: func(config *termraft.Config) {
		host := config.HostID
		config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
			if id != 7 {
				return termraft.GroupConfig{}, false
			}
			switch callCount.Add(1) {
			case 1:
				return termraft.GroupConfig{}, false
			case 2:
				panic(errInjected)
			case 3:
				return termraft.GroupConfig{ID: 8}, true
			}
			group := cluster.Load().NewGroupConfig(host, id)
			group.ID, group.InitialVoters = 0, nil
			return group, true
		}
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		cluster.Store(c)
		config := c.NewGroupConfig(1, 7)
		config.InitialVoters = []hostID{1}
		group, err := c.GetHost(1).StartGroup(config)
		requireNoError(t, err)
		written := c.Propose(7, newPayload(0))
		requireNoError(t, group.AddMember(t.Context(), 2))
		c.WaitUntil("host 2 runs group 7", func() bool { return c.GetGroup(2, 7) != nil })
		requireNoError(t, c.GetGroup(2, 7).WaitApplied(t.Context(), written.Index))
		c.expectLog("level=ERROR", "OnUnknownGroup", errInjected.Error())
		c.expectLog("level=ERROR", "GroupConfig.ID is 8")
		requireNoError(t, c.GetGroup(2, 7).Stop(t.Context()))
		time.Sleep(5 * electionTimeout)
		expectEqual(t, "calls, since a stopped group stays stopped", callCount.Load(), 4)
	})
}

func TestGroupFormsOnlyWithAllInitialVotersInAgreement(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		startGroup := func(host hostID, voters ...hostID) *termraft.Group {
			config := c.NewGroupConfig(host, 2)
			config.InitialVoters = voters
			group, err := c.GetHost(host).StartGroup(config)
			requireNoError(t, err)
			return group
		}
		first := startGroup(1, 3, 2, 1)
		startGroup(2, 1, 2, 3)
		result, err := first.Propose(t.Context(), nil)
		expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrTimeout)
		mismatched := startGroup(3, 2, 3)
		c.expectLog("level=WARN", "InitialVoters")
		expectEqual(t, "leaders", first.Status().Leader+mismatched.Status().Leader, 0)
		requireNoError(t, mismatched.Stop(t.Context()))
		startGroup(3, 1, 2, 3)
		c.expectRecovery(1)
	})
}

// An isolated leader is asked to remove its peers one by one, which would make it a majority of its own.
func TestF21IsolatedLeaderCannotShrinkItsGroup(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader, payload := c.setLeader(1), newPayload(0)
		c.IsolateHost(1)
		for _, peer := range []hostID{2, 3} {
			expectTrue(t, leader.RemoveMember(newTimeout(t, electionTimeout/10), peer) != nil, "host %d was removed", peer)
		}
		_, err := leader.Propose(t.Context(), payload)
		expectError(t, err, termraft.ErrOutcomeUnknown)
		c.expectRecovery(2)
		c.RestartHost(1)
		c.HealNetwork()
		c.waitForVoters(1, 2, 3)
		c.expectRecovery(1)
		c.ledger.expectAbsent(payload)
	})
}

// Changes are requested on all hosts at once while leadership moves. They must take effect one at a time.
func TestF21ConcurrentChangesConverge(t *testing.T) {
	runCluster(t, options{hostCount: 6, voterCount: 3, configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		l := c.startLoad(1, 2, 3)
		results := make(chan error)
		for host := hostID(1); host <= 3; host++ {
			go func() { results <- c.getReplica(host).ReplaceMember(t.Context(), host, host+3) }()
		}
		c.ForceStepDown(1)
		for range 3 {
			requireNoError(t, <-results)
		}
		c.waitForVoters(4, 5, 6)
		l.finish(4)
		c.expectSameState(4, 5, 6)
	})
}

// A learner is cut off at each millisecond of its promotion, and the leader dies later. The remaining majority may need
// the vote of a replica that still takes itself for a learner.
func TestF22PromotedLearnerVotesWithoutKnowingIt(t *testing.T) {
	delays := make(map[string]time.Duration)
	for delay := time.Duration(0); delay < 10*time.Millisecond; delay += time.Millisecond {
		delays[delay.String()] = delay
	}
	runCases(t, options{hostCount: 4, voterCount: 3, configure: addLatency}, delays,
		func(t *testing.T, c *fixture, delay time.Duration) {
			leader := c.setLeader(1)
			requireNoError(t, leader.AddMember(t.Context(), 4))
			time.Sleep(delay)
			c.IsolateHost(4)
			time.Sleep(2 * electionTimeout)
			c.CrashHost(1)
			c.HealNetwork()
			c.expectRecovery(2)
			c.waitForVoters(1, 2, 3, 4)
		})
}

// A host is removed and added again within one term, with its old data or with none, while the network holds the
// acknowledgements of its earlier replica. It must really catch up before the group relies on it.
func TestF23HostIsAddedAgainAfterItsRemoval(t *testing.T) {
	runCases(t, options{disablesRelays: true}, map[string]func(*fixture){
		"data kept": func(*fixture) {},
		"restarted": func(c *fixture) { c.RestartHost(3) },
		"wiped":     func(c *fixture) { c.WipeHost(3) },
		"deleted": func(c *fixture) {
			requireNoError(c.t, c.GetHost(3).DeleteGroup(c.t.Context(), 1))
			_, err := c.GetHost(3).StartGroup(c.NewGroupConfig(3, 1))
			requireNoError(c.t, err)
		},
	}, func(t *testing.T, c *fixture, resetReplica func(*fixture)) {
		leader := c.setLeader(1)
		term := leader.Status().Term
		c.CutOneWay(3, 1)
		c.commit(100, 0)
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		c.commit(100, 0)
		resetReplica(c)
		requireNoError(t, leader.AddMember(t.Context(), 3))
		c.HealNetwork()
		c.waitForVoters(1, 2, 3)
		expectEqual(t, "term", leader.Status().Term, term)
		requireNoError(t, c.GetHost(3).WaitReady(t.Context()))
		c.CrashHost(1)
		c.expectRecovery(3)
		c.expectSameState(2, 3)
	})
}

// Two of three voters are replaced while they are cut off, and never learn of it. When they return, they must neither
// depose the leader nor form a majority of their own.
func TestF23RemovedReplicasCannotDisturbTheGroup(t *testing.T) {
	runCluster(t, options{disablesRelays: true, hostCount: 5, voterCount: 3}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		term := leader.Status().Term
		c.CrashHost(2)
		requireNoError(t, leader.ReplaceMember(t.Context(), 2, 4))
		c.waitForVoters(1, 3, 4)
		c.CrashHost(3)
		requireNoError(t, leader.ReplaceMember(t.Context(), 3, 5))
		c.waitForVoters(1, 4, 5)
		for _, member := range []hostID{1, 4, 5} {
			c.CutLink(member, 2)
			c.CutLink(member, 3)
		}
		c.StartHost(2)
		c.StartHost(3)
		removed := c.startLoad(2, 3)
		time.Sleep(5 * electionTimeout)
		c.HealNetwork()
		time.Sleep(5 * electionTimeout)
		expectEqual(t, "commits through removed hosts", removed.finish(1)[termraft.Committed], 0)
		expectEqual(t, "term", leader.Status().Term, term)
		expectTrue(t, c.getStatus(2).Removed && c.getStatus(3).Removed, "a removed host has not learned of its removal")
	})
}
