package sim

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runReadScript runs body once with read queries, and once with the leader's rounds alone.
func runReadScript(t *testing.T, settings settings, seedCount int, body func(s *script)) {
	t.Run("queries", func(t *testing.T) { runScript(t, settings, seedCount, body) })
	roundSettings := settings
	roundSettings.limits.QueriedReadCount = 0
	t.Run("rounds", func(t *testing.T) { runScript(t, roundSettings, seedCount, body) })
}

// holdReadAnswers holds the answers that senders address to receiver.
func (s *script) holdReadAnswers(receiver wire.HostID, senders ...wire.HostID) *hold {
	return s.holdFrames(func(m message) bool {
		return m.Kind == wire.KindReadAnswer && m.receiver == receiver && slices.Contains(senders, m.sender)
	})
}

// holdGroupMessages holds every message of the first group to receivers. Read queries and their answers pass.
func (s *script) holdGroupMessages(receivers ...wire.HostID) *hold {
	return s.holdFrames(func(m message) bool { return m.Group == s.group.id && slices.Contains(receivers, m.receiver) })
}

// replaceLeaderUnnoticed lets host 3 replace host 1 and commit an entry. The result hides that from unaware.
func (s *script) replaceLeaderUnnoticed(unaware ...wire.HostID) *hold {
	held, term := s.holdGroupMessages(unaware...), s.getRaft(1).GetTerm()
	sendMessage(s, 1, 3, wire.TimeoutNow{Last: wire.Position{Index: s.getLastIndex(1), Term: term}})
	s.waitUntil(2*commitDelay, "the leadership of host 3", s.getRaft(3).IsServingLeader)
	s.commitEntries(3, 1)
	s.require(s.getRaft(1).IsLeader(), "host 1 has noticed its successor")
	return held
}

func TestReadsOfAllGroupsShareOneRoundTrip(t *testing.T) {
	runBatchVariants(t, getBatchSettings(5), map[string]wire.HostID{"leader": 1, "follower": 2}, func(s *script, host wire.HostID) {
		defer s.forbidMessages(wire.KindReadRequest).stop()
		defer s.forbidMessages(wire.KindHeartbeat).stop()
		queryCount := s.report.Counts["read query"]
		s.waitForSuccess(s.submitRead(host), s.selectGroup(2).submitRead(host))
		queryCount = s.report.Counts["read query"] - queryCount
		s.require(queryCount == 2, "two reads sent %d queries, expected one for each other host of a majority", queryCount)
	})
}

// makeHost4Nearest lengthens the round trips of host 2 to the other hosts.
func (s *script) makeHost4Nearest() {
	for _, host := range []wire.HostID{1, 3, 5} {
		s.getHost(host).inboundBytesPerSecond = 100_000
	}
	s.runFor(10 * electionTimeout)
}

func TestReadAsksTheVotersThatGetItsQueryAnyway(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		second := s.selectGroup(2)
		second.transferLeadership(3)
		s.makeHost4Nearest()
		queryCount := 0
		defer s.holdFrames(func(m message) bool {
			if m.Kind == wire.KindReadQuery && m.receiver == 1 {
				queryCount++
				return queryCount > 1
			}
			return m.Kind == wire.KindReadQuery && m.receiver > 3
		}).stop()
		s.submitRead(2) // its query goes to hosts 1 and 4
		s.waitUntil(commitDelay, "the result", second.submitRead(2).request.IsDone)
	})
}

func TestQueryGoesToTheLeaderAndTheNearestVoter(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		s.makeHost4Nearest()
		queries := s.holdFrames(func(m message) bool { return m.Kind == wire.KindReadQuery && (m.receiver == 3 || m.receiver == 5) })
		defer queries.stop()
		queryCount := s.report.Counts["read query"]
		s.waitForSuccess(s.submitRead(2))
		queryCount = s.report.Counts["read query"] - queryCount
		s.require(queryCount == 2, "the read sent %d queries, expected those to hosts 1 and 4", queryCount)
	})
}

var thirdVoters = map[string]wire.HostID{"host 3": 3, "host 4": 4, "host 5": 5}

// listOtherHosts returns the hosts from first to 5, except for excluded.
func listOtherHosts(first, excluded wire.HostID) (hosts []wire.HostID) {
	for host := first; host <= 5; host++ {
		if host != excluded {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func TestLateQueryIsExtendedToTheRemainingVoters(t *testing.T) {
	runBatchVariants(t, getBatchSettings(5), thirdVoters, func(s *script, answering wire.HostID) {
		defer s.forbidMessages(wire.KindReadRequest).stop()
		for _, host := range []wire.HostID{1, 2} {
			held := s.holdReadAnswers(host, listOtherHosts(3, answering)...)
			s.waitUntil(commitDelay, "the result", s.submitRead(host).request.IsDone)
			held.stop()
		}
	})
}

func TestExtendedQueryAsksNoVoterAgain(t *testing.T) {
	runBatchVariants(t, getBatchSettings(5), thirdVoters, func(s *script, answering wire.HostID) {
		defer s.holdReadAnswers(1, listOtherHosts(2, answering)...).stop()
		s.requireNoResult(s.submitRead(1))
	})
}

func TestHeldRoundReleasesOneReadAnswerForEachPeer(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		leader := s.getHost(1)
		leader.process.step()
		leader.process.step() // begins a round without a frame
		leader.holdsFrames = true
		s.waitUntil(commitDelay, "the first result", s.submitRead(2).request.IsDone)
		second := s.submitRead(2)
		s.requireNoResult(second)
		leader.holdsFrames = false
		s.waitUntil(commitDelay, "the second result", second.request.IsDone)
	})
}

func TestQueryIsRefusedInALaterTerm(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		defer s.replaceLeaderUnnoticed(1, 2).stop()
		s.requireNoResult(s.submitRead(1))
		s.requireNoResult(s.submitRead(2))
	})
}

func TestQueryIsRefusedByANewReplicaID(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		defer s.holdGroupMessages(1).stop()
		defer s.holdReadAnswers(1, 2).stop()
		s.replaceReplicaID(3)
		s.requireNoResult(s.submitRead(1))
	})
}

// Hosts 1 and 2 are a majority of the three voters that host 2 knows, but not of the five that elect host 3.
func TestQueryIsRefusedForAnOutdatedMembership(t *testing.T) {
	settings := getBatchSettings(5)
	settings.groupCount, settings.voterCount = 1, 3
	runBatchScript(t, settings, func(s *script) {
		appends := s.holdMessages(wire.KindAppend, 1, 2)
		for _, host := range []wire.HostID{4, 5} {
			s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, host))
		}
		s.waitUntil(5*electionTimeout, "five voters", func() bool {
			membership := s.getRaft(3).GetCommittedMembership()
			return len(membership.Voters) == 5 && !membership.IsJoint()
		})
		defer s.replaceLeaderUnnoticed(1, 2).stop()
		read := s.submitRead(2)
		s.runFor(commitDelay)
		s.releaseFrames(appends)
		s.requireNoResult(read)
	})
}

func TestNonVoterDoesNotConfirmItsOwnRead(t *testing.T) {
	settings := getBatchSettings(4)
	settings.groupCount, settings.voterCount = 1, 3
	runBatchScript(t, settings, func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeAddNonVoter, 4))
		s.waitForConvergence()
		s.runFor(electionTimeout)
		defer s.replaceLeaderUnnoticed(1, 4).stop()
		s.requireNoResult(s.submitRead(4))
	})
}

func TestQueryCountsEachVoterOnce(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		defer s.holdReadAnswers(1, 3, 4, 5).stop()
		held := s.holdReadAnswers(1, 2)
		read := s.submitRead(1)
		s.releaseFrames(s.waitForFrames(held))
		s.releaseFrames(held)
		s.requireNoResult(read)
	})
}

func TestAnswerConfirmsOnlyItsOwnQuery(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		early, first := s.holdReadAnswers(1, 2, 3), s.submitRead(1)
		s.waitForFrames(early).stop()
		s.waitForSuccess(first) // with the other voter's answer
		defer s.replaceLeaderUnnoticed(1).stop()
		defer s.holdReadAnswers(1, 2, 3).stop()
		read := s.submitRead(1)
		s.runFor(commitDelay)
		s.releaseFrames(early)
		s.requireNoResult(read)
	})
}

func TestQueryWaitsForTheLeader(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		held := s.holdReadAnswers(2, 1)
		read := s.submitRead(2)
		s.requireNoResult(read)
		s.releaseFrames(held)
		s.waitUntil(commitDelay, "the result", read.request.IsDone)
	})
}

func TestNewLeaderIsNotQueriedBeforeItsFirstCommit(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.commitEntries(1, 1)
		defer s.holdAcknowledgements(2, 1, 3).stop()
		sendMessage(s, 1, 2, wire.TimeoutNow{Last: wire.Position{Index: s.getLastIndex(1), Term: s.getRaft(1).GetTerm()}})
		s.waitUntil(commitDelay, "the leadership of host 2", s.getRaft(2).IsLeader)
		s.requireNoResult(s.submitRead(2))
	})
}

// The read's index is that of five entries that only host 2 gets, and the next leader's log is shorter.
func TestReadOutlastsTheEntriesThatItWaitsFor(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		s.openWindow(2, 5)
		lost := s.holdMessages(wire.KindAppend, 1, 3, 4, 5)
		s.proposeMany(2, 5)
		s.runFor(commitDelay)
		read := s.submitRead(4)
		s.requireNoResult(read)
		s.getHost(1).crash(false)
		s.getHost(2).crash(false)
		lost.stop()
		s.waitForSuccess(read)
	})
}

func TestReadOnAnOriginDoesNotCommitItsIndex(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		defer s.holdMessages(wire.KindAppend, 1, 3, 4, 5).stop()
		s.getReplica(2).propose(0)
		s.runFor(commitDelay)
		s.requireNoResult(s.submitRead(2))
	})
}

func TestFollowerReadsThroughALeaderThatAloneReachesTheVoters(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		defer s.holdReadAnswers(2, 3, 4, 5).stop()
		s.waitForSuccess(s.submitRead(2))
	})
}
