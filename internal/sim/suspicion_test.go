package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestSilentLeaderIsReplacedWithinRoundTrips(t *testing.T) {
	variants := map[string]func(*host, time.Duration){
		"pause": onProcess((*process).pause),
		"cut":   (*host).isolate,
		"outbound data lane": func(h *host, duration time.Duration) {
			h.forEachRoute(func(out, _ *route) { out.stallDataLane(h.world.now + duration) })
		},
		"inbound data lane": func(h *host, duration time.Duration) {
			h.forEachRoute(func(_, in *route) { in.stallDataLane(h.world.now + duration) })
		},
	}
	runVariants(t, getScriptSettings(5), 10, variants, func(s *script, inject func(*host, time.Duration)) {
		s.startProposals(new([]*call), func(h *host) bool { return h.id != 1 })
		s.runFor(electionTimeout + s.drawDuration(electionTimeout/10))
		inject(s.getHost(1), electionTimeout)
		c := s.getReplica(2).propose(0)
		s.waitForSuccess(c)
		s.require(c.endedAt-c.startedAt < 150*time.Millisecond, "call %d took %v", c.id, c.endedAt-c.startedAt)
	})
}

func TestSuspicionOfAMinorityCausesNoElection(t *testing.T) {
	runScript(t, getScriptSettings(5), 10, func(s *script) {
		s.startClients()
		electionCount := s.getElectionCount()
		for range 10 {
			for _, h := range s.hosts[1:3] {
				h.process.suspectHost(s.getHost(1), electionTimeout/10)
			}
			s.runFor(electionTimeout / 4)
		}
		s.require(s.getStats(2).Suspicions.Load() >= 10, "%d suspicions", s.getStats(2).Suspicions.Load())
		s.require(s.getElectionCount() == electionCount, "%d elections", s.getElectionCount()-electionCount)
	})
}

func TestHostThatPausesRepeatedlyLosesItsGroupsOnce(t *testing.T) {
	runScript(t, getBalancedSettings(15), 3, func(s *script) {
		s.startProposals(new([]*call), func(h *host) bool { return h.id != 2 })
		s.runFor(5 * electionTimeout)
		s.getHost(2).process.pause(electionTimeout * 7 / 10)
		s.runFor(2 * electionTimeout)
		for range 4 {
			s.getHost(2).process.pause(electionTimeout * 7 / 10)
			s.requireAlways(2*electionTimeout, "host 2 leads no group", func() bool {
				return s.getStats(2).Leaders.Load() == 0
			})
		}
	})
}

// The host runs long enough between its stalls for its least round trip to be normal.
func TestPenaltyLastsWhileAHostStalls(t *testing.T) {
	runScript(t, getBalancedSettings(15), 3, func(s *script) {
		s.startProposals(new([]*call), func(h *host) bool { return h.id != 2 })
		s.runFor(electionTimeout)
		p := s.getHost(2).process
		p.pause(electionTimeout / 2)
		s.runFor(electionTimeout)
		for range 200 {
			p.pause(45 * time.Millisecond)
			s.requireAlways(48*time.Millisecond, "host 2 leads no group", func() bool {
				return s.getStats(2).Leaders.Load() == 0
			})
		}
	})
}

// The seed selects the phase of the stall between two heartbeats.
func TestHeartbeatsDoNotDelayASuspicion(t *testing.T) {
	runScript(t, getScriptSettings(5), 10, func(s *script) {
		s.startProposals(new([]*call), func(h *host) bool { return h.id != 1 })
		s.runFor(electionTimeout + time.Duration(s.seed)*electionTimeout/100)
		s.getHost(1).forEachRoute(func(out, _ *route) { out.stallDataLane(s.now + electionTimeout) })
		s.getReplica(2).propose(0)
		suspicionCount := s.getStats(2).Suspicions.Load()
		s.waitUntil(75*time.Millisecond, "the suspicion", func() bool {
			// Once a majority has suspected and replaced the leader, host 2 has nothing left to probe it for.
			return s.getStats(2).Suspicions.Load() > suspicionCount || s.getRaft(2).GetLeader() > 1
		})
	})
}

func TestRefusedPreVoteIsGrantedOnceTheLeaderIsSuspected(t *testing.T) {
	runScript(t, getScriptSettings(3), 10, func(s *script) {
		s.runFor(electionTimeout / 5) // an answer in flight would end the suspicion
		term := s.getRaft(2).GetTerm()
		isRefused := false
		s.holdFrames(func(m message) bool {
			isRefused = isRefused || m.sender == 3 && m.Kind == wire.KindVoteResponse && m.Group == s.group.id
			return isRefused && m.Kind == wire.KindVoteRequest
		})
		s.getHost(2).process.suspectHost(s.getHost(1), electionTimeout/2)
		s.waitUntil(electionTimeout/10, "the refusal", func() bool { return isRefused })
		s.getHost(3).process.suspectHost(s.getHost(1), electionTimeout/2)
		s.waitUntil(electionTimeout/100, "host 2 wins the pre-vote", func() bool {
			return s.getRaft(2).GetTerm() > term
		})
	})
}

// The followers get their answers, as they do where each new connection passes small frames only.
func TestLeaderResignsWhenAnEntryStallsTwice(t *testing.T) {
	runScript(t, getScriptSettings(3), 5, func(s *script) {
		s.runFor(electionTimeout / 5)
		term := s.getRaft(1).GetTerm()
		s.holdFrames(func(m message) bool {
			return m.sender == 1 && (m.Kind == wire.KindAppend || m.Kind == wire.KindBatch)
		})
		c := s.getReplica(1).propose(0)
		for range 2 {
			s.runFor(electionTimeout / 10)
			s.require(s.getRaft(1).IsLeader(), "host 1 has resigned before the second stall")
			for _, h := range s.hosts[1:] {
				s.getHost(1).process.suspectHost(h, electionTimeout/100)
			}
		}
		leader := s.waitForLeader(electionTimeout/10, term).getHostID()
		s.require(leader != 1, "host 1 leads again")
		s.waitForSuccess(c)
	})
}

func TestSlowHostHandsNoGroupToARecoveringOne(t *testing.T) {
	runScript(t, getBalancedSettings(15), 5, func(s *script) {
		s.startProposals(new([]*call), func(h *host) bool { return h.id > 2 })
		s.runFor(electionTimeout)
		s.getHost(1).process.pause(electionTimeout / 4)
		s.runFor(electionTimeout / 2)
		s.delayRoutes(s.getHost(2), 3*electionTimeout)
		s.requireAlways(2*electionTimeout, "host 1 leads no group", func() bool { return s.getStats(1).Leaders.Load() == 0 })
		s.require(s.getStats(2).Leaders.Load() == 0, "host 2 leads %d groups", s.getStats(2).Leaders.Load())
	})
}

func TestBalancerMovesTheBusyGroupsFirst(t *testing.T) {
	const busyGroupCount = 10
	runScript(t, getBalancedSettings(60), 1, func(s *script) {
		s.runFor(5 * electionTimeout)
		busyGroups := slices.DeleteFunc(slices.Clone(s.groups), func(g *groupRecord) bool {
			return s.findLeader(g).getHostID() != 1
		})[:busyGroupCount]
		electionCount := s.getElectionCount()
		for range 12_000 {
			s.getHost(1).getReplica(pick(s.random, busyGroups...)).propose(0)
		}
		s.waitUntil(electionTimeout, "a transfer", func() bool { return s.getElectionCount() > electionCount })
		s.require(slices.ContainsFunc(busyGroups, func(g *groupRecord) bool {
			return s.findLeader(g).getHostID() != 1 // host 1 may not have heard of its successor yet
		}), "an idle group has moved first")
	})
}

func TestProposalWaitsWhileTheLeaderIsSuspected(t *testing.T) {
	runScript(t, getScriptSettings(3), 5, func(s *script) {
		s.runFor(electionTimeout / 5)
		endAt := s.now + electionTimeout/5
		s.holdFrames(func(m message) bool { return m.Kind == wire.KindForward && s.now < endAt })
		s.getHost(2).process.suspectHost(s.getHost(1), endAt-s.now)
		s.runFor(time.Millisecond)
		s.waitForSuccess(s.getReplica(2).propose(0))
	})
}

// The seed selects the time of the pause, relative to the start of the handovers.
func TestSlowHostAbandonsASuccessorThatFallsSilent(t *testing.T) {
	runScript(t, getBalancedSettings(30), 8, func(s *script) {
		s.startProposals(new([]*call), func(h *host) bool { return h.id > 2 })
		s.runFor(electionTimeout / 2)
		s.delayRoutes(s.getHost(2), 3*electionTimeout)
		s.runFor(time.Duration(s.seed) * electionTimeout / 40)
		s.getHost(1).process.pause(3 * electionTimeout)
		s.waitUntil(electionTimeout*6/10, "the handovers", func() bool { return s.getStats(2).Leaders.Load() == 0 })
	})
}
