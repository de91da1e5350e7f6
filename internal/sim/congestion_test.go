package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// getCongestedSettings returns groupCount groups on three hosts whose round trips vary by several milliseconds.
func getCongestedSettings(groupCount int) settings {
	s := getManyGroupsSettings(3, groupCount)
	s.networkDelay, s.disableBalancing = 4*time.Millisecond, true
	return s
}

// commitFor keeps host 1 busy with proposals to the first group.
func (s *script) commitFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.commitEntries(1, 1)
	}
}

func TestCongestedLeaderSendsHeartbeatsAsRarelyAsAnIdleOne(t *testing.T) {
	settings := getCongestedSettings(1)
	settings.networkDelay *= 2 // otherwise the random delays interrupt the congestion in about one seed of ten
	runScript(t, settings, 20, func(s *script) {
		s.commitFor(3 * electionTimeout)
		electionCount, heartbeatCount := s.getElectionCount(), 0
		s.observeMessages(func(m message) {
			if m.Kind == wire.KindHeartbeat && m.Group == s.group.id && m.receiver == 2 {
				heartbeatCount++
			}
		})
		s.commitFor(6 * electionTimeout)
		s.require(heartbeatCount >= 19 && heartbeatCount <= 21, "%d heartbeats in 6 ET, expected 20", heartbeatCount)
		s.require(s.getElectionCount() == electionCount, "an election has taken place")
	})
}

// The transfer needs a recent response, which only a heartbeat can bring in a group without proposals.
func TestCongestedLeaderHandsOverAQuietGroupWithinATick(t *testing.T) {
	runScript(t, getCongestedSettings(2), 20, func(s *script) {
		quiet := s.getHost(1).getReplica(s.groups[1])
		s.waitForSuccess(quiet.transferTo(1))
		s.commitFor(3*electionTimeout + time.Duration(s.seed)*electionTimeout/64)
		injectStepDown(quiet, 0)
		s.commitFor(electionTimeout / 8)
		s.require(!quiet.getRaft().IsLeader(), "host 1 still leads an eighth of an election timeout after its step-down")
	})
}

// The host's round of heartbeats grows to two ticks, of which the first may have omitted its heartbeats. The followers
// must not conclude that the groups of the second are all that the host leads.
func TestLongerRoundAfterOmittedHeartbeatsCausesNoElection(t *testing.T) {
	settings := getCongestedSettings(4)
	settings.groupsPerTick = 5 // with the catalog
	runScript(t, settings, 20, func(s *script) {
		for _, g := range s.groups[1:3] {
			s.waitForSuccess(s.getHost(1).getReplica(g).transferTo(1))
		}
		s.waitForSuccess(s.getHost(2).getReplica(s.groups[3]).transferTo(2))
		injectGroupRestart(s.getHost(1).getReplica(s.groups[3]), 3*electionTimeout+time.Duration(s.seed)*electionTimeout/64)
		s.observeMessages(func(m message) {
			s.require(m.Kind != wire.KindVoteRequest || m.Group == s.groups[3].id, "group %d has a campaign", m.Group)
		})
		s.commitFor(5 * electionTimeout)
		s.holds = nil
	})
}

// No further batch carries the commit report to the followers, and a congested host postpones it for ET/32.
func TestCongestedLeaderReportsItsLastCommitBeforeTheNextHeartbeat(t *testing.T) {
	settings := getCongestedSettings(1)
	runScript(t, settings, 20, func(s *script) {
		s.commitFor(3 * electionTimeout)
		s.waitUntil(electionTimeout/32+3*settings.networkDelay, "both followers have applied the last entry", func() bool {
			return min(s.getApplied(2), s.getApplied(3)) == s.getLastIndex(1)
		})
	})
}
