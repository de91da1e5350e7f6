package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Two candidates ask one voter in the same term. Between the requests it loses power, at each I/O step of its vote.
func TestF16_OneVotePerTerm(t *testing.T) {
	runScript(t, getScriptSettings(5), 12, func(s *script) {
		var candidates hostIDs
		requests := map[wire.HostID]*hold{}
		for id := wire.HostID(2); id <= 5; id++ {
			// From its first request for a real vote on, nothing of a candidate arrives.
			requests[id] = s.holdFrames(func(m message) bool {
				if m.sender != id || len(requests[id].frames) > 0 {
					return m.sender == id
				}
				if m.Group != s.group.id || m.Kind != wire.KindVoteRequest || wire.DecodeVoteRequest(m.body).PreVote {
					return false
				}
				candidates = append(candidates, id)
				return true
			})
		}
		s.getHost(1).crash(false)
		s.waitUntil(3*electionTimeout, "two candidates", func() bool { return len(candidates) == 2 })
		voter := wire.HostID(2)
		for len(requests[voter].frames) > 0 {
			voter++
		}
		grantCount := 0
		s.observeMessages(func(m message) {
			if m.Kind == wire.KindVoteResponse && m.Term == s.getRaft(candidates[0]).GetTerm() {
				if response := wire.DecodeVoteResponse(m.body); response.Granted &&
					s.group.campaigns[response.Campaign] != nil {
					grantCount++
				}
			}
		})
		s.deliverFrames(requests[candidates[0]].getFramesTo(voter)[0])
		s.crashAtStep(voter, s.seed, 20*time.Millisecond)
		s.getHost(voter).start()
		s.runFor(electionTimeout * 12 / 10)
		s.deliverFrames(requests[candidates[1]].getFramesTo(voter)[0])
		s.runFor(20 * time.Millisecond)
		s.require(grantCount <= 1 && s.getRaft(voter).GetHardState().Vote != 0, "host %d sent %d votes",
			voter, grantCount)
	})
}

// Three of five voters survive. Each has the longest log, a shorter one, or a shorter one and a higher term: 27
// arrangements, each with and without a change of voters at the end of the longest log.
func TestF17_EveryArrangementOfTermsAndLogsElects(t *testing.T) {
	runScript(t, getScriptSettings(5), 54, func(s *script) {
		transfers := s.holdFrames(func(m message) bool { return m.Kind == wire.KindTimeoutNow })
		var lagging hostIDs
		var campaigns []heldFrame
		digits := s.seed
		for id := wire.HostID(3); id <= 5; id, digits = id+1, digits/3 {
			if digits%3 > 0 {
				lagging = append(lagging, id)
			}
			if digits%3 == 2 {
				transfer := s.getReplica(1).transferTo(id)
				s.waitUntil(electionTimeout, "TimeoutNow", func() bool { return len(transfers.getFramesTo(id)) > 0 })
				transfer.request.Abort(errCancelled)
				campaigns = append(campaigns, transfers.getFramesTo(id)[0])
				s.runFor(electionTimeout * 7 / 10)
			}
		}
		transfers.stop()
		for _, id := range lagging {
			s.cutRoutes(id, s.addressBook...)
		}
		s.deliverFrames(campaigns...)
		s.proposeMany(1, 5)
		if digits%2 == 1 {
			s.changeMember(1, wire.ChangeRemove, 2)
		}
		s.runFor(20 * time.Millisecond)
		s.getHost(1).crash(true)
		s.getHost(2).crash(true)
		s.healNetwork()
		s.requireCommits(func(*groupRecord) bool { return true })
	})
}

// One follower cannot hear the leader, or cannot hear anyone, and keeps asking for votes.
func TestF18_BrokenLinkCausesNoElection(t *testing.T) {
	variants := map[string]hostIDs{"one link": {1}, "all inbound links": {1, 2, 4, 5}}
	runVariants(t, getScriptSettings(5), 3, variants, func(s *script, senders hostIDs) {
		term := s.getRaft(1).GetTerm()
		for _, id := range senders {
			s.getRoute(id, 3).cutUntil = s.now + 8*electionTimeout
		}
		// The logs stay equal for the first half, so that only stickiness refuses the votes.
		for i := range 12 {
			s.requireAlways(electionTimeout, "an unchanged term", func() bool { return s.getRaft(2).GetTerm() == term })
			if i >= 4 {
				s.commitEntries(2, 1)
			}
		}
		s.require(s.getRaft(3).GetLeader() == 1 && s.getRaft(3).GetTerm() == term,
			"host 3 has not returned to term %d", term)
	})
}

// The leader's heartbeats arrive but it hears no quorum: no reply returns, or only the links of host 2 work.
func TestF19_LeaderWithoutQuorumStepsDown(t *testing.T) {
	runVariants(t, getScriptSettings(5), 5, map[string]func(*script){
		"no replies": func(s *script) {
			for _, id := range s.addressBook {
				s.getRoute(id, 1).cutUntil = s.now + time.Hour
			}
		},
		"one connected follower": func(s *script) { s.partition(hostIDs{1}, hostIDs{3}, hostIDs{4}, hostIDs{5}) },
	}, func(s *script, cut func(*script)) {
		term := s.getRaft(1).GetTerm()
		cut(s)
		s.waitUntil(2*electionTimeout, "the step-down", func() bool {
			return !s.getReplica(1).handle.GetView().IsServing
		})
		s.commitEntries(s.waitForLeader(3*electionTimeout, term).getHostID(), 1)
	})
}

// A candidate has all votes while its disk hangs. It loses power, and campaigns again from its old term.
func TestF38_CandidateWaitsForItsOwnVote(t *testing.T) {
	runScript(t, getScriptSettings(5), 10, func(s *script) {
		term := s.getRaft(1).GetTerm()
		s.getHost(2).stallDisk(time.Hour)
		s.getReplica(1).transferTo(2)
		s.requireAlways(electionTimeout/4, "host 2 does not lead", func() bool { return !s.getRaft(2).IsLeader() })
		voteCount := len(s.group.campaigns[s.getReplica(2).campaign])
		s.require(voteCount == 5, "host 2 has %d votes, expected 5", voteCount)
		s.getHost(2).crash(true)
		s.healFaults()
		s.require(s.getRaft(2).GetTerm() == term, "host 2 recovered term %d, expected %d", s.getRaft(2).GetTerm(), term)
		s.transferLeadership(2)
		s.commitEntries(2, 3)
	})
}

// The replica with the newest log has removed itself, and the other one cannot win without its vote.
func TestNewestLogWinsFromAnyRole(t *testing.T) {
	runScript(t, getScriptSettings(2), 5, func(s *script) {
		// The joint membership commits on both hosts. The final one, without host 1, is on host 1 only.
		lost := s.holdFrames(func(m message) bool {
			return m.Kind == wire.KindAppend && len(s.getRaft(1).GetMembership().ListHosts()) == 1
		})
		s.changeMember(1, wire.ChangeRemove, 1)
		s.waitUntil(electionTimeout, "the final membership", func() bool { return len(lost.frames) > 0 })
		s.runFor(10 * time.Millisecond)
		s.getHost(1).restart(false, 0)
		lost.stop()
		s.requireCommits(func(*groupRecord) bool { return true })
	})
}

// An acknowledgement of a leader's earlier term arrives after it has been elected again.
func TestOldTermAcknowledgementDoesNotCount(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		late := s.holdFrames(func(m message) bool { return m.sender == 3 && m.Kind == wire.KindAppendResponse })
		s.commitEntries(1, 5)
		s.waitUntil(electionTimeout, "the acknowledgement", func() bool { return len(late.frames) > 0 })
		s.cutRoutes(3, 1, 2)
		s.transferLeadership(2)
		s.transferLeadership(1)
		s.deliverFrames(late.stop().frames...)
		s.runFor(time.Millisecond)
		match, _ := s.getRaft(1).GetProgress(3)
		s.require(match == 0, "host 1 counts index %d for host 3", match)
	})
}

// Host 2 wins a transfer with the votes of hosts 3 and 4, which get none of its entries and so would grant a pre-vote.
// Host 5 gets the entries first, and then the vote request, whose log is now older than its own.
func TestVoteRequestAfterTheWinnersEntriesCausesNoElection(t *testing.T) {
	runScript(t, getScriptSettings(5), 5, func(s *script) {
		requests := s.holdFrames(func(m message) bool { return m.receiver == 5 && m.Kind == wire.KindVoteRequest })
		entries := s.holdFrames(func(m message) bool {
			return m.sender == 2 && (m.receiver == 3 || m.receiver == 4) && m.Kind != wire.KindVoteRequest
		})
		s.transferLeadership(2)
		term := s.getRaft(2).GetTerm()
		s.require(s.getLastIndex(5) == s.getLastIndex(2) && len(requests.frames) > 0, "no request was overtaken")
		s.deliverFrames(requests.stop().frames...)
		s.requireAlways(electionTimeout/5, "host 5 follows host 2", func() bool {
			return s.getRaft(5).GetLeader() == 2 && s.getRaft(2).GetTerm() == term
		})
		entries.stop()
	})
}

// Host 2 cannot reach its leader. The group keeps that leader and commits, and calls on host 2 end at their deadline.
func TestCallsBehindABrokenLinkFailUntilItHeals(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		term := s.getRaft(1).GetTerm()
		s.cutRoutes(1, 2)
		for _, expected := range []request.Outcome{request.Unknown, request.NotLeader, request.NotLeader} {
			proposal, read := s.getReplica(2).propose(0), s.submitRead(2)
			s.waitForSuccess(s.getReplica(1).propose(0), s.getReplica(3).propose(0), s.submitRead(3))
			s.waitForResults(proposal, read)
			s.require(proposal.getResult().Outcome == expected, "the proposal ended with %+v, expected outcome %d",
				*proposal.getResult(), expected)
			for _, c := range []*call{proposal, read} {
				s.require(errors.Is(c.getResult().Err, request.ErrTimeout), "call %d got %+v", c.id, *c.getResult())
			}
		}
		s.healNetwork()
		s.waitForSuccess(s.getReplica(2).propose(0), s.submitRead(2))
		s.require(s.getRaft(1).GetTerm() == term, "the term went from %d to %d", term, s.getRaft(1).GetTerm())
	})
}

// Leaders stay while their hosts cannot reach each other (F18). Draining both hosts makes every replica serve again.
func TestDrainingBothEndsOfABrokenLinkRestoresService(t *testing.T) {
	runScript(t, getBalancedSettings(10), 3, func(s *script) {
		s.cutRoutes(1, 2)
		s.runFor(2 * electionTimeout)
		c := s.getReplica(2).propose(0)
		s.waitForResults(c)
		s.require(c.getResult().Outcome == request.NotLeader, "the call on host 2 ended with %+v", *c.getResult())
		injectDrain(s.getHost(1).process, time.Hour)
		injectDrain(s.getHost(2).process, time.Hour)
		s.runFor(electionTimeout)
		var calls []*call
		s.startProposals(&calls, func(*host) bool { return true })
		s.runFor(15 * electionTimeout)
		s.waitForSuccess(calls...)
	})
}
