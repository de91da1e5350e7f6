package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// getBalancedSettings returns five hosts that rebalance groupCount groups.
func getBalancedSettings(groupCount int) settings {
	s := getManyGroupsSettings(5, groupCount)
	s.disableBalancing = false
	return s
}

func (s *script) delayRoutes(h *host, duration time.Duration) {
	h.forEachRoute(func(out, in *route) {
		for _, p := range []*route{out, in} {
			p.flakyUntil, p.extraDelay = s.now+duration, 60*time.Millisecond
		}
	})
}

func (s *script) delayDisk(h *host, duration time.Duration) {
	h.disk.slowUntil, h.disk.slowDelay = s.now+duration, 60*time.Millisecond
}

type delayFault func(s *script, h *host, duration time.Duration)

var delayFaults = map[string]delayFault{"links": (*script).delayRoutes, "disk": (*script).delayDisk}

func TestSlowHostHandsOverUntilItRecovers(t *testing.T) {
	const faultDuration = 8 * electionTimeout
	runVariants(t, getBalancedSettings(15), 3, delayFaults, func(s *script, inject delayFault) {
		var calls []*call
		s.startProposals(&calls, func(*host) bool { return true })
		leaderCount := &s.getStats(2).Leaders
		s.require(leaderCount.Load() > 0, "host 2 leads no group")
		inject(s, s.getHost(2), faultDuration)
		endAt := s.now + faultDuration
		s.waitUntil(3*electionTimeout, "the handovers", func() bool { return leaderCount.Load() == 0 })
		s.requireAlways(endAt-s.now, "host 2 leads no group", func() bool { return leaderCount.Load() == 0 })
		s.waitUntil(6*electionTimeout, "the return of leaders", func() bool { return leaderCount.Load() >= 2 })
		s.waitForSuccess(calls...)
	})
}

// waitForInitialBalance closes the gap of two groups that the transfer in runScript leaves. Under load, balancing may
// do that at any time.
func (s *script) waitForInitialBalance() {
	s.waitUntil(10*electionTimeout, "3 leaders on host 1", func() bool { return s.getStats(1).Leaders.Load() == 3 })
}

func TestEquallySlowHostsKeepTheirLeaders(t *testing.T) {
	runVariants(t, getBalancedSettings(15), 40, delayFaults, func(s *script, inject delayFault) {
		s.waitForInitialBalance()
		s.startClients()
		s.runFor(5 * electionTimeout)
		electionCount := s.getElectionCount()
		for _, h := range s.hosts {
			inject(s, h, 5*electionTimeout)
		}
		s.requireAlways(7*electionTimeout, "no election", func() bool { return s.getElectionCount() == electionCount })
	})
}

func TestFewLongWritesAmongSlowDisksMoveNoLeader(t *testing.T) {
	runScript(t, getBalancedSettings(15), 20, func(s *script) {
		s.waitForInitialBalance()
		s.startClients()
		s.runFor(5 * electionTimeout)
		for _, h := range s.hosts {
			h.disk.extraDelay = 25 * time.Millisecond
		}
		s.runFor(2 * electionTimeout)
		electionCount := s.getElectionCount()
		s.getHost(2).disk.extraDelay = 130 * time.Millisecond
		s.runFor(electionTimeout * 7 / 10)
		s.getHost(2).disk.extraDelay = 25 * time.Millisecond
		s.requireAlways(electionTimeout, "no election", func() bool { return s.getElectionCount() == electionCount })
	})
}

// The last leader count of a silent host must not make the others exchange leaders for ever.
func TestBalancingEndsWhileAHostIsSilent(t *testing.T) {
	runScript(t, getBalancedSettings(300), 1, func(s *script) {
		s.cutRoutes(2, s.addressBook...)
		s.runFor(14 * electionTimeout) // balancing waits 10 election timeouts for the host's return
		for _, id := range []wire.HostID{1, 3, 4, 5} {
			count := s.getStats(id).Leaders.Load()
			s.require(count >= 74 && count <= 76, "host %d leads %d of 300 groups", id, count)
		}
		electionCount := s.getElectionCount()
		s.requireAlways(2*electionTimeout, "no election", func() bool { return s.getElectionCount() == electionCount })
	})
}

// The hosts with four groups take no more, but each hands one to host 3. So the host with three must keep its own.
func TestBalancingCountsTheLoadOfRecoveringHosts(t *testing.T) {
	runScript(t, getBalancedSettings(15), 5, func(s *script) {
		hasLeaderCounts := func(expected ...int64) bool {
			var counts []int64
			for _, h := range s.hosts {
				counts = append(counts, s.getStats(h.id).Leaders.Load())
			}
			slices.Sort(counts)
			return slices.Equal(counts, expected)
		}
		s.waitForInitialBalance()
		s.getHost(3).process.PostEvent(loop.SetDraining{Draining: true})
		s.runFor(15 * electionTimeout)
		s.require(hasLeaderCounts(0, 3, 4, 4, 4), "the other hosts have not shared the groups of host 3")
		for _, h := range s.hosts {
			h.process.PostEvent(loop.SetRestarting{IsRestarting: s.getStats(h.id).Leaders.Load() == 4})
		}
		s.runFor(electionTimeout)
		expectedCount := s.getElectionCount() + 3
		s.getHost(3).process.PostEvent(loop.SetDraining{})
		s.runFor(5 * electionTimeout)
		s.require(hasLeaderCounts(3, 3, 3, 3, 3), "the hosts do not lead 3 groups each")
		s.require(s.getElectionCount() == expectedCount, "%d elections, expected %d", s.getElectionCount(), expectedCount)
	})
}

// A group elects a leader only if the wiped host led it, and changes it otherwise only to hand it to that host.
func TestRebuildCausesNoElection(t *testing.T) {
	for name, isBalancing := range map[string]bool{"balancing": true, "no balancing": false} {
		t.Run(name, func(t *testing.T) {
			settings := getBalancedSettings(100)
			settings.disableBalancing, settings.snapshotPaddingBytes = !isBalancing, 20<<10
			runScript(t, settings, 3, func(s *script) {
				s.startClients()
				s.runFor(5 * electionTimeout)
				leaderCount := &s.getStats(2).Leaders
				expectedCount := s.getElectionCount() + int(leaderCount.Load())
				injectWipe(s.getHost(2), electionTimeout)
				s.runFor(electionTimeout / 2)
				s.require(s.getElectionCount() == expectedCount, "%d further elections while host 2 is down",
					s.getElectionCount()-expectedCount)
				s.runFor(15 * electionTimeout)
				s.waitForConvergence()
				returnedCount := int(s.getStats(2).Leaders.Load())
				s.require(isBalancing == (returnedCount >= 19), "host 2 leads %d groups", returnedCount)
				// The balancer works on counts that are a tick old, so it may have to correct its last transfers.
				furtherCount := s.getElectionCount() - expectedCount - returnedCount
				s.require(furtherCount <= returnedCount/10, "%d further elections in the rebuild", furtherCount)
			})
		})
	}
}

// Host 2 returns empty and answers heartbeats, but gets no entries. Host 3 has given up its leaderships meanwhile.
func TestBalancingResumesBesideAStuckRebuild(t *testing.T) {
	runScript(t, getBalancedSettings(20), 3, func(s *script) {
		appends := s.holdFrames(func(m message) bool { return m.receiver == 2 && m.Kind == wire.KindAppend })
		injectWipe(s.getHost(2), electionTimeout)
		s.runFor(2 * electionTimeout)
		injectDrain(s.getHost(3).process, electionTimeout)
		s.runFor(electionTimeout / 2)
		leaderCount := &s.getStats(3).Leaders
		s.requireAlways(6*electionTimeout, "balancing awaits host 2", func() bool { return leaderCount.Load() == 0 })
		s.waitUntil(7*electionTimeout, "the return of leaders", func() bool { return leaderCount.Load() >= 4 })
		s.require(s.getLastIndex(2) == 0, "the rebuild has reached index %d", s.getLastIndex(2))
		appends.stop()
	})
}

// Host 1 keeps the leaderships that a caller chose, so every other host is below the mean.
func TestHostsBalanceBesideOneThatCannot(t *testing.T) {
	runScript(t, getBalancedSettings(100), 1, func(s *script) {
		for _, g := range s.groups[:80] {
			s.waitForSuccess(s.getHost(1).getReplica(g).transferTo(1))
		}
		injectDrain(s.getHost(2).process, electionTimeout)
		s.runFor(electionTimeout / 2)
		s.require(s.getStats(2).Leaders.Load() == 0, "host 2 leads groups while it drains")
		s.runFor(8 * electionTimeout)
		s.require(s.getStats(2).Leaders.Load() == 5, "host 2 leads %d groups", s.getStats(2).Leaders.Load())
	})
}

func TestRemovalDecidesEveryCallPromptly(t *testing.T) {
	variants := map[string]wire.HostID{"leader": 1, "follower": 2}
	runVariants(t, getScriptSettings(5), 20, variants, func(s *script, removed wire.HostID) {
		var calls []*call
		s.startProposals(&calls, func(h *host) bool { return h.id == removed })
		s.runFor(s.drawDuration(electionTimeout / 5))
		s.waitForSuccess(s.changeMember(3, wire.ChangeRemove, removed))
		s.runFor(electionTimeout / 2)
		s.waitForResults(calls...)
		for _, c := range calls {
			result, elapsed := c.getResult(), c.endedAt-c.startedAt
			s.require(result.Outcome != request.Unknown && elapsed < electionTimeout/4,
				"call %d ended after %v with %+v", c.id, elapsed, *result)
		}
	})
}

// The leader learns that its successor has begun to drain only after it has sent TimeoutNow.
func TestTransferToADrainingHostHoldsNoProposal(t *testing.T) {
	runScript(t, getScriptSettings(2), 10, func(s *script) {
		s.runFor(electionTimeout / 5)
		injectStepDown(s.getReplica(1), 0)
		injectDrain(s.getHost(2).process, electionTimeout)
		s.runFor(5 * time.Millisecond)
		c := s.getReplica(1).propose(0)
		s.waitForSuccess(c)
		s.require(c.endedAt-c.startedAt < electionTimeout/20, "call %d took %v", c.id, c.endedAt-c.startedAt)
	})
}

func TestStepDownAvoidsAHostThatHasJustGoneSilent(t *testing.T) {
	runScript(t, getScriptSettings(5), 10, func(s *script) {
		s.cutRoutes(2, s.addressBook...)
		s.commitEntries(1, 1)
		s.runFor(electionTimeout / 25)
		injectStepDown(s.getReplica(1), 0)
		s.runFor(5 * time.Millisecond)
		c := s.getReplica(1).propose(0)
		s.waitForSuccess(c)
		s.require(c.endedAt-c.startedAt < electionTimeout/20, "call %d took %v", c.id, c.endedAt-c.startedAt)
	})
}

// The leader is idle, so its last contact with every follower is up to three heartbeat intervals old. The seed selects
// the phase of the step-down in that period. Host 2 is the first choice among equals.
func TestIdleLeaderAvoidsAHostThatHasGoneSilent(t *testing.T) {
	runScript(t, getScriptSettings(5), 30, func(s *script) {
		s.runFor(3*electionTimeout + time.Duration(s.seed)*electionTimeout/100)
		s.cutRoutes(2, s.addressBook...)
		s.runFor(electionTimeout * 16 / 100) // as long as a busy leader needs to notice
		term := s.getRaft(1).GetTerm()
		s.observeMessages(func(m message) {
			s.require(m.Kind != wire.KindTimeoutNow || m.receiver != 2, "the leader hands over to the silent host")
		})
		injectStepDown(s.getReplica(1), 0)
		s.waitForLeader(electionTimeout/8, term)
	})
}

// Of the two healthy followers, host 2 leads more groups. The leader waits for no tick to choose host 3.
func TestIdleLeaderHandsOverToTheLeastLoadedHost(t *testing.T) {
	runScript(t, getManyGroupsSettings(3, 4), 30, func(s *script) {
		for _, g := range s.groups[1:] {
			s.waitForSuccess(s.getHost(2).getReplica(g).transferTo(2))
		}
		s.runFor(3*electionTimeout + time.Duration(s.seed)*electionTimeout/100)
		term := s.getRaft(1).GetTerm()
		injectStepDown(s.getReplica(1), 0)
		successor := s.waitForLeader(electionTimeout/50, term).getHostID()
		s.require(successor == 3, "host %d leads, expected host 3", successor)
	})
}

// A host that restarts within a tick leads no group and looks caught up, but it has lost the frames of its downtime.
func TestStepDownAvoidsAHostThatHasJustRestarted(t *testing.T) {
	runScript(t, getScriptSettings(3), 20, func(s *script) {
		s.runFor(electionTimeout/5 + s.drawDuration(electionTimeout/10))
		s.getHost(2).crash(false)
		s.commitEntries(1, 1)
		s.getHost(2).start()
		s.runFor(s.drawDuration(5 * time.Millisecond))
		injectStepDown(s.getReplica(1), 0)
		s.runFor(time.Millisecond)
		c := s.getReplica(1).propose(0)
		s.waitForSuccess(c)
		s.require(c.endedAt-c.startedAt < electionTimeout/20, "call %d took %v", c.id, c.endedAt-c.startedAt)
	})
}

func TestHostThatRelapsesWaitsLongerForItsLeaders(t *testing.T) {
	runScript(t, getBalancedSettings(15), 1, func(s *script) {
		s.startClients()
		leaderCount := &s.getStats(2).Leaders
		var delays []time.Duration
		for range 3 {
			s.delayRoutes(s.getHost(2), 3*electionTimeout)
			s.runFor(3 * electionTimeout)
			s.require(leaderCount.Load() == 0, "host 2 leads %d groups", leaderCount.Load())
			endedAt := s.now
			s.waitUntil(20*electionTimeout, "the return of leaders", func() bool { return leaderCount.Load() >= 2 })
			delays = append(delays, s.now-endedAt)
		}
		// The penalties are 3, 6 and 12 s. A host that is still unstable extends the first by about a second, and its
		// probation by up to 1.5 s.
		isDoubling := delays[0] < 6*time.Second && delays[1] > 6*time.Second && delays[2] > 12*time.Second
		s.require(isDoubling && delays[2] > 3*delays[0], "the leaders returned after %v", delays)
	})
}

// A host that keeps waiting for a core may lose its groups to better ones, but only once. Where all hosts wait, the
// suspicion timeout rises instead.
func TestShortageOfCPUCausesNoElectionStorm(t *testing.T) {
	variants := map[string][]wire.HostID{"one host": {2}, "all hosts": {1, 2, 3, 4, 5}}
	runVariants(t, getBalancedSettings(15), 8, variants, func(s *script, hosts []wire.HostID) {
		s.waitForInitialBalance()
		s.startProposals(new([]*call), func(*host) bool { return true })
		s.runFor(5 * electionTimeout)
		endAt, maxElectionCount := s.now+20*electionTimeout, s.getElectionCount()
		var pauseRepeatedly func(wire.HostID)
		pauseRepeatedly = func(id wire.HostID) {
			if duration := 20*time.Millisecond + s.drawDuration(40*time.Millisecond); s.now < endAt {
				s.getHost(id).process.pause(duration)
				s.schedule(duration+100*time.Microsecond, func() { pauseRepeatedly(id) })
			}
		}
		for _, id := range hosts {
			maxElectionCount += int(s.getStats(id).Leaders.Load())
			pauseRepeatedly(id)
		}
		s.runFor(endAt - s.now)
		s.require(s.getElectionCount() <= maxElectionCount, "%d elections too many", s.getElectionCount()-maxElectionCount)
	})
}
