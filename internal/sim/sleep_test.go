package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runSleepScript runs body once both groups, which host 1 leads, sleep on all hosts.
func runSleepScript(t *testing.T, hostCount int, body func(s *script)) {
	t.Helper()
	runBatchScript(t, getBatchSettings(hostCount), func(s *script) {
		s.waitForSleep(s.addressBook...)
		body(s)
	})
}

func (s *script) isAsleep(id wire.HostID) bool {
	return s.getHost(id).process.loop.IsAsleep(s.group.id)
}

func (s *script) waitForSleep(hosts ...wire.HostID) {
	s.waitUntil(10*electionTimeout, "the sleep of every group", func() bool {
		return !slices.ContainsFunc(s.groups, func(g *groupRecord) bool {
			return slices.ContainsFunc(hosts, func(id wire.HostID) bool { return !s.selectGroup(g.id).isAsleep(id) })
		})
	})
}

// forbidGroupMessages fails the script when a host sends a message of the group id.
func (s *script) forbidGroupMessages(id wire.GroupID) *hold {
	return s.observeMessages(func(m message) {
		if m.Group == id {
			s.fail("script", "host %d sends a message of kind %d of group %d", m.sender, m.Kind, id)
		}
	})
}

// endLeadershipSilently stops the leader's replica, and loses the messages with which it would name a successor.
func (s *script) endLeadershipSilently() {
	lost := s.holdFrames(func(m message) bool { return m.Group == s.group.id && m.sender == 1 })
	s.getHost(1).process.stopGroup(s.getReplica(1))
	s.runFor(commitDelay)
	lost.stop()
}

func (s *script) waitForSuccessor(timeout time.Duration) {
	s.waitUntil(timeout, "a successor of host 1", func() bool {
		return slices.ContainsFunc(s.addressBook[1:], func(id wire.HostID) bool { return s.getRaft(id).IsServingLeader() })
	})
}

func TestIdleGroupSendsNothingAndKeepsItsLeader(t *testing.T) {
	runSleepScript(t, 5, func(s *script) {
		defer s.forbidGroupMessages(s.group.id).stop()
		s.selectGroup(2).commitEntries(3, 5)
		s.selectGroup(2).transferLeadership(4)
		s.requireAlways(10*electionTimeout, "a sleeping group", func() bool { return s.isAsleep(1) && s.isAsleep(4) })
		for _, id := range []wire.HostID{1, 2} {
			progress := &s.getReplica(id).handle.GetView().Progress[2-id]
			age := s.getHost(id).process.getTime() - progress.GetContactTime()
			s.require(age < electionTimeout/2, "host %d reports a contact with host %d that is %v old", id, progress.Host, age)
		}
	})
}

// The data lane can deliver an acknowledgement from before the follower's replay after its heartbeat response.
func TestLeaderDoesNotSleepOnAnOutdatedCanApply(t *testing.T) {
	runSleepScript(t, 3, func(s *script) {
		sendMessage(s, 2, 1, wire.AppendResponse{Match: s.getLastIndex(2), Term: s.getRaft(2).GetTerm()})
		s.waitUntil(commitDelay, "the outdated response", func() bool { return s.getRaft(1).IsFollowerUnableToApply(2) })
		s.waitForSleep(s.addressBook...)
		s.require(!s.getRaft(1).IsFollowerUnableToApply(2), "host 1 sleeps, and takes host 2 for unable to apply")
	})
}

func TestCallsWakeAGroupAtOnce(t *testing.T) {
	runSleepScript(t, 5, func(s *script) {
		for _, host := range []wire.HostID{1, 2} {
			for _, c := range []func() *call{
				func() *call { return s.getReplica(host).propose(0) }, func() *call { return s.submitRead(host) },
			} {
				started := c()
				s.waitUntil(commitDelay, "the result", started.request.IsDone)
				s.waitForSuccess(started)
				s.waitForSleep(s.addressBook...)
			}
		}
		s.waitForSuccess(s.submitCall(3, request.KindCheckRedundancy))
	})
}

func TestSleepingGroupReplacesItsLeader(t *testing.T) {
	type failure struct {
		inject  func(s *script)
		timeout time.Duration
	}
	runBatchVariants(t, getBatchSettings(3), map[string]failure{
		"killed process":  {func(s *script) { s.getHost(1).crash(false) }, electionTimeout / 10},
		"stopped replica": {(*script).endLeadershipSilently, electionTimeout * 7 / 10},
		"paused process":  {func(s *script) { s.getHost(1).process.pause(2 * electionTimeout) }, electionTimeout * 11 / 10},
		"cut from it": {func(s *script) {
			s.getRoute(1, 2).cutUntil, s.getRoute(1, 3).cutUntil = s.now+time.Hour, s.now+time.Hour
		}, electionTimeout * 11 / 10},
		"cut to it": {func(s *script) {
			s.getRoute(2, 1).cutUntil, s.getRoute(3, 1).cutUntil = s.now+time.Hour, s.now+time.Hour
		}, electionTimeout * 14 / 10},
		"stuck job": {func(s *script) {
			s.getReplica(1).handle.JobsFaulty.Store(true)
			s.getHost(1).process.PostEvent(loop.WakeGroup{Group: s.getReplica(1).handle})
		}, electionTimeout * 7 / 10},
	}, func(s *script, f failure) {
		s.waitForSleep(s.addressBook...)
		leader := s.getReplica(1)
		f.inject(s)
		s.waitForSuccessor(f.timeout)
		leader.handle.JobsFaulty.Store(false)
	})
}

func TestWithdrawalOutlastsALostExchange(t *testing.T) {
	runSleepScript(t, 3, func(s *script) {
		lost := s.holdFrames(func(m message) bool { return m.Kind == wire.KindExchange && m.sender == 1 })
		s.endLeadershipSilently()
		s.waitForFrames(lost)
		s.runFor(commitDelay)
		lost.stop()
		s.waitForSuccessor(electionTimeout)
	})
}

func TestDelayedHeartbeatDoesNotOutlastItsWithdrawal(t *testing.T) {
	runSleepScript(t, 3, func(s *script) {
		delayed := s.holdMessages(wire.KindHeartbeat, 1, 2, 3)
		s.commitEntries(1, 1)
		s.waitForFrames(delayed).stop()
		votes := s.holdFrames(func(m message) bool { return m.Kind == wire.KindVoteRequest })
		s.endLeadershipSilently()
		s.runFor(electionTimeout)
		s.releaseFrames(delayed)
		s.runFor(commitDelay)
		votes.stop()
		s.waitForSuccessor(2 * electionTimeout)
	})
}

func TestSleepingLeaderResignsWithoutItsFollowers(t *testing.T) {
	runBatchVariants(t, getBatchSettings(3), map[string]func(*script){
		"stopped replicas": func(s *script) {
			for _, id := range []wire.HostID{2, 3} {
				s.getHost(id).process.stopGroup(s.getReplica(id))
			}
		},
		"new replica ids": func(s *script) {
			s.replaceReplicaID(2)
			s.cutRoutes(3, 1, 2)
		},
		"isolation": func(s *script) { s.cutRoutes(1, 2, 3) },
	}, func(s *script, inject func(*script)) {
		s.waitForSleep(s.addressBook...)
		inject(s)
		s.waitUntil(electionTimeout*17/10, "the resignation", func() bool { return !s.getRaft(1).IsLeader() })
	})
}

// Only host 1 notices a silence. Host 2 is paused meanwhile, and learns from a gap that its support was dropped.
func TestPausedFollowerLearnsOfALeadershipThatHasEnded(t *testing.T) {
	runSleepScript(t, 3, func(s *script) {
		s.getHost(3).isOffline = true
		s.getHost(3).crash(false)
		s.getHost(2).process.pause(3 * electionTimeout)
		lost := s.holdFrames(func(m message) bool { return m.sender == 1 && m.receiver == 2 })
		s.runFor(2 * electionTimeout)
		s.getHost(1).process.stopGroup(s.getReplica(1))
		s.runFor(electionTimeout / 2)
		lost.stop()
		s.waitUntil(2*electionTimeout, "a follower without a leader", func() bool { return s.getRaft(2).GetLeader() == 0 })
		s.getHost(3).isOffline = false
	})
}

func TestGroupSleepsWithoutAnAbsentFollowerAndWakesAtItsReturn(t *testing.T) {
	runSleepScript(t, 3, func(s *script) {
		s.cutRoutes(3, 1, 2)
		s.commitEntries(1, 3)
		s.waitForSleep(1, 2)
		defer s.holdFrames(func(m message) bool {
			return m.Group == s.group.id && m.sender == 3 && m.Kind != wire.KindHeartbeatResponse &&
				m.Kind != wire.KindAppendResponse && m.Kind != wire.KindAppendRejection
		}).stop()
		s.healNetwork()
		s.waitUntil(2*electionTimeout, "the catch-up", func() bool { return s.getApplied(3) == s.getApplied(1) })
	})
}

func TestSleepingLeaderLearnsOfAFollowersFault(t *testing.T) {
	runSleepScript(t, 3, func(s *script) {
		follower := s.getReplica(2).handle
		lost := s.holdMessages(wire.KindHeartbeatResponse, 2, 1)
		follower.JobsFaulty.Store(true)
		s.getHost(2).process.PostEvent(loop.WakeGroup{Group: follower})
		s.waitForFrames(lost).stop()
		s.waitUntil(electionTimeout, "an awake leader", func() bool { return !s.isAsleep(1) })
		follower.JobsFaulty.Store(false)
	})
}
