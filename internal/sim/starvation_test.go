package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The tests of this file show the open bugs of journal/bugs/shortage-of-cpu-time.md.

// expectFailureUnderLoad runs body in a balanced cluster of five hosts with a steady load.
func expectFailureUnderLoad(t *testing.T, expectedText string, groupCount int, body func(*script)) {
	expectFailureOfScript(t, expectedText, func(t *testing.T) {
		runScript(t, getBalancedSettings(groupCount), 3, func(s *script) {
			s.runFor(5 * electionTimeout) // the leaders spread
			s.startProposals(new([]*call), func(*host) bool { return true })
			s.runFor(electionTimeout)
			body(s)
		})
	})
}

// expectFailureOfScript is knownissue.ExpectFailure for a test that runs a script.
func expectFailureOfScript(t *testing.T, expectedText string, test func(*testing.T)) {
	if *scriptSeedLimit == 0 {
		t.Skip("-script-seeds is 0")
	}
	knownissue.ExpectFailure(t, expectedText, func(t *testing.T) { t.Run("script", test) })
}

// starveHost lets host id run for a millisecond after each wait of up to getMaxWait, until the time endAt.
func (s *script) starveHost(id wire.HostID, endAt time.Duration, getMaxWait func() time.Duration) {
	if s.now < endAt {
		wait := s.drawDuration(getMaxWait())
		s.getHost(id).process.pause(wait)
		s.schedule(wait+time.Millisecond, func() { s.starveHost(id, endAt, getMaxWait) })
	}
}

// Host 2 runs for a fifth of the time, as beside a garbage collector that never ends.
func TestHostThatIsStarvedInShortPausesHandsOverItsGroups(t *testing.T) {
	expectFailureUnderLoad(t, "waiting for the handovers", 15, func(s *script) {
		const duration = 5 * time.Second
		s.starveHost(2, s.now+duration, func() time.Duration { return 8 * time.Millisecond })
		s.waitUntil(duration, "the handovers", func() bool { return s.getStats(2).Leaders.Load() == 0 })
	})
}

// Each host has the CPU time for three groups, and there are sixteen. No handover can remove that shortage.
func TestHostsThatTogetherLackCPUTimeAreNotSlowInTurn(t *testing.T) {
	expectFailureUnderLoad(t, "at most two hosts have been slow", 16, func(s *script) {
		const duration = 20 * time.Second
		for _, h := range s.hosts {
			s.starveHost(h.id, s.now+duration, func() time.Duration {
				if s.getStats(h.id).Leaders.Load() > 3 {
					return 50 * time.Millisecond
				}
				return time.Microsecond
			})
		}
		slowHosts := map[wire.HostID]bool{}
		s.requireAlways(duration, "at most two hosts have been slow", func() bool {
			for _, h := range s.hosts {
				if s.getImpairment(h.id) == leadership.ImpairmentSlow {
					slowHosts[h.id] = true
				}
			}
			return len(slowHosts) <= 2
		})
	})
}

// The work of that one step grows with the number of groups, and delays every call on the host.
func TestHostThatReturnsFromAPauseWakesItsLeadersByDegrees(t *testing.T) {
	expectFailureOfScript(t, "expected at most half", func(t *testing.T) {
		runLongQueueScript(t, 3, func(s *script) {
			p := s.getHost(1).process
			p.pause(3 * electionTimeout)
			s.runFor(3 * electionTimeout)
			countAwake := func() (count int) {
				for _, g := range s.groups {
					if !p.loop.IsAsleep(g.id) {
						count++
					}
				}
				return count
			}
			s.waitUntil(electionTimeout, "the first step after the pause", func() bool { return countAwake() > 0 })
			s.require(countAwake() <= len(s.groups)/2, "one step has woken %d of %d replicas, expected at most half", countAwake(), len(s.groups))
		})
	})
}
