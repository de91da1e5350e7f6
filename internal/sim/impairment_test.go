package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (s *script) getImpairment(id wire.HostID) leadership.Impairment {
	return *s.getStats(id).Impairment.Load()
}

// freezeRepeatedly pauses host id for half of each period, until duration has passed.
func (s *script) freezeRepeatedly(id wire.HostID, period, duration time.Duration) {
	s.pauseRepeatedly(id, period/2, period, duration)
}

func (s *script) pauseRepeatedly(id wire.HostID, pause, period, duration time.Duration) {
	for delay := s.drawDuration(period); delay < duration; delay += period {
		s.schedule(delay, func() { s.getHost(id).process.pause(pause) })
	}
}

func TestHostThatFreezesIsImpairedAndLeadsNothing(t *testing.T) {
	periods := map[string]time.Duration{"short": 160 * time.Millisecond, "medium": 600 * time.Millisecond, "long": 6 * time.Second}
	runVariants(t, getBalancedSettings(15), 2, periods, func(s *script, period time.Duration) {
		s.startClients()
		s.freezeRepeatedly(2, period, 40*time.Second)
		s.waitUntil(25*time.Second, "the verdict", func() bool { return s.getImpairment(2) == leadership.ImpairmentFreezing })
		s.runFor(period + electionTimeout)
		s.requireAlways(8*time.Second, "only host 2 is impaired, and leads no group", func() bool {
			return s.getImpairment(2) == leadership.ImpairmentFreezing && s.getStats(2).Leaders.Load() == 0 &&
				s.getImpairment(1) == ""
		})
		s.clients.isStopped = true
		s.waitUntil(2*time.Minute, "the recovery", func() bool { return s.getImpairment(2) == "" })
	})
}

// Without calls no peer suspects the host, so only its own verdict can move its groups before a call meets a freeze.
func TestIdleHostThatFreezesHandsOverItsGroups(t *testing.T) {
	runScript(t, getBalancedSettings(15), 4, func(s *script) {
		s.runFor(5 * electionTimeout)
		// An idle host sees only the freezes that delay a tick, so each is longer than the tick interval.
		s.freezeRepeatedly(2, 1100*time.Millisecond, 30*time.Second)
		s.waitUntil(25*time.Second, "the verdict", func() bool { return s.getImpairment(2) == leadership.ImpairmentFreezing })
		s.waitUntil(3*electionTimeout, "the handovers", func() bool { return s.getStats(2).Leaders.Load() == 0 })
	})
}

func TestOneLongPauseIsNoImpairment(t *testing.T) {
	runScript(t, getBalancedSettings(5), 1, func(s *script) {
		s.getHost(2).process.pause(30 * time.Second)
		s.requireAlways(35*time.Second, "no verdict", func() bool { return s.getImpairment(2) != leadership.ImpairmentFreezing })
	})
}

func TestHostThatKeepsRestartingIsGivenNoLeadership(t *testing.T) {
	runScript(t, getBalancedSettings(15), 2, func(s *script) {
		for range 6 {
			s.getHost(2).restart(false, electionTimeout)
			s.runFor(3 * electionTimeout)
		}
		s.requireAlways(20*electionTimeout, "host 2 is impaired, and leads no group", func() bool {
			return s.getImpairment(2) == leadership.ImpairmentRestarting && s.getStats(2).Leaders.Load() == 0
		})
		s.waitUntil(2*time.Minute, "the return of leaders", func() bool { return s.getStats(2).Leaders.Load() >= 2 })
	})
}

// imposeCPUQuota stops host id for 55 of about every 100 ms, which is too short for a freeze, and rarely causes a suspicion.
// The periods differ, because a host that always runs while the others are stopped is slower than they are.
func (s *script) imposeCPUQuota(id wire.HostID, duration time.Duration) {
	s.pauseRepeatedly(id, 55*time.Millisecond, time.Duration(90+5*id)*time.Millisecond, duration)
}

// imposeShortCPUQuota stops host id for the same share of the time. No pause outlasts the 40 ms in which a probe needs its answer.
func (s *script) imposeShortCPUQuota(id wire.HostID, duration time.Duration) {
	s.pauseRepeatedly(id, 33*time.Millisecond, 60*time.Millisecond, duration)
}

func (s *script) slowDownApply(id wire.HostID, duration time.Duration) {
	s.getHost(id).extraApplyDelay = 5 * time.Millisecond
	s.schedule(duration, func() { s.getHost(id).extraApplyDelay = 0 })
}

// getBusySettings has calls in every pause. A delay that no call or frame meets is no reason for a handover.
func getBusySettings() settings {
	s := getBalancedSettings(15)
	s.callInterval = 4 * time.Millisecond
	return s
}

var mildFaults = map[string]func(*script, wire.HostID, time.Duration){
	"CPU quota": (*script).imposeCPUQuota, "slow Apply": (*script).slowDownApply,
}

// expectSlowHostToLeadNothing starts a fault of 20 s on host 2, and allows 2 s for isHandedOver.
func (s *script) expectSlowHostToLeadNothing(startFault func(*script, wire.HostID, time.Duration), isHandedOver func() bool) {
	s.startClients()
	s.waitUntil(10*electionTimeout, "host 2 leads", func() bool { return s.getStats(2).Leaders.Load() > 0 })
	startFault(s, 2, 20*time.Second)
	s.waitUntil(2*time.Second, "the handovers", isHandedOver)
	s.requireAlways(17*time.Second, "only host 2 is slow, and leads no group", func() bool {
		return s.getImpairment(2) == leadership.ImpairmentSlow && s.getStats(2).Leaders.Load() == 0 && s.getImpairment(1) == ""
	})
	s.waitUntil(20*time.Second, "host 2 leads again", func() bool { return s.getStats(2).Leaders.Load() > 0 })
}

func (s *script) countSuspicions() (count uint64) {
	for _, h := range s.hosts {
		count += s.getStats(h.id).Suspicions.Load()
	}
	return count
}

// No peer suspects the host, so its verdict precedes the handovers.
func TestSlowHostHandsOverWithinTwoSecondsAndGetsNoGroupBack(t *testing.T) {
	faults := map[string]func(*script, wire.HostID, time.Duration){
		"CPU quota": (*script).imposeShortCPUQuota, "slow Apply": (*script).slowDownApply,
	}
	runVariants(t, getBusySettings(), 3, faults, func(s *script, startFault func(*script, wire.HostID, time.Duration)) {
		suspicionCount := s.countSuspicions()
		s.expectSlowHostToLeadNothing(startFault, func() bool {
			s.require(s.countSuspicions() == suspicionCount, "a host was suspected before the handovers")
			return s.getStats(2).Leaders.Load() == 0
		})
	})
}

// A suspicion can move the groups before the verdict.
func TestSlowHostWithLongPausesGetsItsVerdictWithinTwoSeconds(t *testing.T) {
	runScript(t, getBusySettings(), 3, func(s *script) {
		s.expectSlowHostToLeadNothing((*script).imposeCPUQuota, func() bool {
			return s.getStats(2).Leaders.Load() == 0 && s.getImpairment(2) == leadership.ImpairmentSlow
		})
	})
}

func (s *script) expectNoVerdictUnderEqualFaults(startFault func(*script, wire.HostID, time.Duration)) {
	for id := range wire.HostID(5) {
		startFault(s, id+1, 20*time.Second)
	}
	s.requireAlways(20*time.Second, "no host is slow", func() bool {
		return !slices.ContainsFunc([]wire.HostID{1, 2, 3, 4, 5}, func(id wire.HostID) bool { return s.getImpairment(id) != "" })
	})
}

func TestEquallySlowHostsAreNotImpaired(t *testing.T) {
	runVariants(t, getBusySettings(), 3, mildFaults, func(s *script, startFault func(*script, wire.HostID, time.Duration)) {
		s.startClients()
		s.expectNoVerdictUnderEqualFaults(startFault)
	})
}

// With about 20 calls a second, many pauses delay no frame and no tick. The first one that does comes at a random time.
func TestSlowHostWithFewCallsHandsOverPromptly(t *testing.T) {
	const seedCount, maxMeanDelay = 20, 1600 * time.Millisecond
	var totalDelay time.Duration
	settings := getBalancedSettings(15)
	settings.callInterval = 100 * time.Millisecond
	runScript(t, settings, seedCount, func(s *script) {
		s.startClients()
		s.waitUntil(10*electionTimeout, "host 2 leads", func() bool { return s.getStats(2).Leaders.Load() > 0 })
		s.imposeCPUQuota(2, 20*time.Second)
		startedAt := s.now
		s.waitUntil(5*time.Second, "the handovers", func() bool { return s.getStats(2).Leaders.Load() == 0 })
		totalDelay += s.now - startedAt
		s.require(totalDelay/seedCount <= maxMeanDelay, "the handovers of %d seeds take over %v, expected a mean of at most %v",
			seedCount, totalDelay, maxMeanDelay)
	})
}

func TestSlowLeaderOfTheOnlyGroupHandsOver(t *testing.T) {
	settings := getBalancedSettings(1)
	settings.callInterval = 4 * time.Millisecond
	runFromStart(t, settings, 3, func(s *script) {
		s.waitForConvergence()
		s.startProposals(new([]*call), func(*host) bool { return true })
		s.runFor(3 * electionTimeout)
		leader := s.findLeader(s.group).getHostID()
		s.imposeCPUQuota(leader, 5*time.Second)
		s.waitUntil(2*time.Second, "the handover", func() bool { return s.getStats(leader).Leaders.Load() == 0 })
	})
}

func TestHostThatHasRelapsedGetsItsGroupsByDegrees(t *testing.T) {
	variants := map[string]bool{"balanced": false, "preferred": true}
	runVariants(t, getBalancedSettings(60), 1, variants, func(s *script, isPreferred bool) {
		s.startClients()
		leaderCount, share := &s.getStats(2).Leaders, int64(12)
		for range 3 {
			s.delayRoutes(s.getHost(2), 3*electionTimeout)
			s.waitUntil(3*electionTimeout, "the handovers", func() bool { return leaderCount.Load() == 0 })
			if isPreferred {
				share = 60
				s.preferLeader(2)
			}
			s.waitUntil(20*electionTimeout, "the first leader", func() bool { return leaderCount.Load() > 0 })
		}
		s.requireAlways(electionTimeout, "host 2 has at most half of its share", func() bool { return leaderCount.Load() <= share/2 })
		s.waitUntil(15*electionTimeout, "the full share", func() bool { return leaderCount.Load() >= share-2 })
	})
}

// Host 2 has a higher priority than host 3, which keeps restarting, and leads less. But it has just been slow.
func TestSlowHostHandsFewGroupsToOneOnProbation(t *testing.T) {
	settings := getManyGroupsSettings(3, 30)
	settings.disableBalancing = false
	runScript(t, settings, 2, func(s *script) {
		s.startClients()
		s.runFor(5 * electionTimeout)
		for range 3 { // each relapse lengthens the probation
			s.imposeCPUQuota(2, 3*time.Second)
			s.waitUntil(3*time.Second, "the verdict", func() bool { return s.getImpairment(2) != "" })
			s.waitUntil(20*time.Second, "the end of the verdict", func() bool { return s.getImpairment(2) == "" })
		}
		s.getHost(3).process.PostEvent(loop.SetRestarting{IsRestarting: true})
		s.delayRoutes(s.getHost(1), 3*time.Second)
		s.waitUntil(2*time.Second, "the handovers", func() bool { return s.getStats(1).Leaders.Load() <= 1 }) // one is pinned
		s.require(s.getStats(2).Leaders.Load() < 10, "host 2 leads %d groups", s.getStats(2).Leaders.Load())
	})
}

// Hosts 2 and 3 have both been slow, so no successor has its full share.
func TestSlowHostHandsOverWhileAllPeersAreOnProbation(t *testing.T) {
	settings := getManyGroupsSettings(3, 30)
	settings.disableBalancing = false
	runScript(t, settings, 2, func(s *script) {
		s.startClients()
		s.runFor(5 * electionTimeout)
		for range 4 { // each relapse lengthens the probation
			for _, id := range []wire.HostID{2, 3} {
				s.imposeCPUQuota(id, 3*time.Second)
				s.waitUntil(3*time.Second, "the verdict", func() bool { return s.getImpairment(id) != "" })
				s.runFor(6 * time.Second)
			}
		}
		s.require(s.getImpairment(2) == "", "host 2 is %s, expected no impairment", s.getImpairment(2))
		s.require(s.getStats(1).Leaders.Load() > 10, "host 1 leads %d groups, expected over 10", s.getStats(1).Leaders.Load())
		s.delayRoutes(s.getHost(1), 3*time.Second)
		s.waitUntil(2*time.Second, "the handovers", func() bool { return s.getStats(1).Leaders.Load() <= 1 }) // one is pinned
	})
}

// preferLeader tells every replica that host id is the only one in the leader zones of its group.
func (s *script) preferLeader(id wire.HostID) {
	for _, h := range s.hosts {
		for _, g := range s.groups {
			h.process.PostEvent(loop.SetHint{Group: h.getReplica(g).handle, Hint: raft.Hint{PreferredLeaders: []wire.HostID{id}}})
		}
	}
}

// A host that has been late measures its wait more often than its peers.
func TestEquallySlowHostsWithFewCallsAreNotImpaired(t *testing.T) {
	settings := getBalancedSettings(15)
	settings.callInterval = 100 * time.Millisecond
	runScript(t, settings, 8, func(s *script) {
		s.startClients()
		s.expectNoVerdictUnderEqualFaults((*script).imposeCPUQuota)
	})
}

// The freezes are so rare that most periods have no long wait, and too short for an election.
func TestIdleHostThatFreezesRarelyHandsOverItsGroups(t *testing.T) {
	runScript(t, getBalancedSettings(15), 4, func(s *script) {
		for delay := time.Duration(0); delay < 35*time.Second; delay += 2300 * time.Millisecond {
			s.schedule(delay, func() { s.getHost(2).process.pause(600 * time.Millisecond) })
		}
		s.waitUntil(30*time.Second, "the verdict", func() bool { return s.getImpairment(2) == leadership.ImpairmentFreezing })
		s.waitUntil(3*electionTimeout, "the handovers", func() bool { return s.getStats(2).Leaders.Load() == 0 })
		s.runFor(35 * time.Second)
	})
}

// The delays raise the mean round trip, but they are too short for a verdict, and no frame waits for the loop.
func TestPenaltyLastsWhileTheLinksOfAHostStall(t *testing.T) {
	runScript(t, getBalancedSettings(15), 3, func(s *script) {
		s.startProposals(new([]*call), func(h *host) bool { return h.id == 2 })
		s.runFor(electionTimeout)
		s.getHost(2).process.pause(3 * electionTimeout / 2)
		s.runFor(2 * electionTimeout)
		for range 8 {
			s.delayRoutes(s.getHost(2), 150*time.Millisecond)
			s.requireAlways(electionTimeout, "host 2 leads no group", func() bool { return s.getStats(2).Leaders.Load() == 0 })
		}
	})
}
