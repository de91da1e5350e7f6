package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type hostIDs = []wire.HostID

// An entry reaches one follower, but the leader fails to write it, with more proposals behind it.
func TestF04_FailedWriteDoesNotReuseAnIndex(t *testing.T) {
	runScript(t, getScriptSettings(5), 10, func(s *script) {
		r, term, commit := s.getReplica(1), s.getRaft(1).GetTerm(), s.group.getCommit()
		s.cutRoutes(1, 3, 4, 5)
		s.failWrites(1)
		s.observeMessages(func(m message) {
			s.require(m.sender != 1 || m.Kind != wire.KindAppendResponse ||
				wire.DecodeAppendResponse(m.body).Match <= commit,
				"host 1 acknowledges an entry that it has not written")
		})
		first := r.propose(0)
		s.waitUntil(electionTimeout/10, "the end of the leadership", func() bool {
			r.propose(term)
			return r.leadingTerm == 0
		})
		s.runFor(10 * time.Millisecond)
		s.require(s.getLastIndex(2) > commit, "the entry did not reach host 2")
		s.healNetwork()
		s.commitEntries(s.waitForLeader(2*electionTimeout, term).getHostID(), 10)
		s.waitForResults(first)
		s.require(first.getResult().Outcome != request.NotLeader, "an entry that was sent is reported as NotLeader")
	})
}

// A leader is deposed with one proposal and one job action appended. The successor either keeps or replaces them.
func TestF08_DeposedLeaderReportsTheTrueOutcome(t *testing.T) {
	variants := map[string]bool{"kept": true, "replaced": false}
	runVariants(t, getScriptSettings(3), 10, variants, func(s *script, isKept bool) {
		r, term, index := s.getReplica(1), s.getRaft(1).GetTerm(), s.getLastIndex(1)+1
		lost := s.holdFrames(func(m message) bool { return m.receiver == 1 || m.sender == 1 && !isKept })
		plain, fenced := r.propose(0), r.propose(term)
		s.runFor(10 * time.Millisecond)
		s.getHost(1).isolate(time.Hour)
		s.commitEntries(s.waitForLeader(2*electionTimeout, term).getHostID(), 3)
		lost.stop()
		s.healNetwork()
		s.waitForSuccess(plain)
		s.waitForResults(fenced)
		s.require((plain.getResult().Index == index) == isKept, "the proposal committed at %v", plain.appliedAt)
		expected := map[bool]request.Outcome{true: request.Committed, false: request.Unknown}[isKept]
		s.require(fenced.getResult().Outcome == expected, "the job action got %+v", *fenced.getResult())
	})
}

// A proposal whose entry is truncated locally may still commit from another replica's log, so it is not repeated.
func TestF08_TruncationDoesNotRepeatAProposal(t *testing.T) {
	runScript(t, getScriptSettings(5), 10, func(s *script) {
		term := s.getRaft(1).GetTerm()
		s.partition(hostIDs{1, 2}, hostIDs{3, 4, 5})
		s.submitRead(3) // makes the majority notice the partition
		proposal := s.getReplica(1).propose(0)
		s.runFor(10 * time.Millisecond)
		// The second leader's first entry replaces the proposal on host 1 only.
		s.partition(hostIDs{2}, hostIDs{1, 3, 4, 5})
		lost := s.holdFrames(func(m message) bool {
			return m.Kind == wire.KindAppend && m.receiver != 1 ||
				m.sender == 1 && (m.Term == term || m.Kind == wire.KindVoteRequest)
		})
		s.waitUntil(electionTimeout, "the truncation", func() bool {
			return getTermAt(s.getRaft(1), s.getLastIndex(1)) > term
		})
		s.runFor(10 * time.Millisecond)
		second := s.findLeader(s.group).process.host
		second.crash(false)
		lost.stop()
		s.partition(hostIDs{1}, hostIDs{2, 3, 4, 5})
		s.waitForLeader(electionTimeout, term+1)
		s.healNetwork()
		s.waitForSuccess(proposal)
		s.require(proposal.appliedAt.Term == term, "the proposal committed at %v, not in term %d",
			proposal.appliedAt, term)
	})
}

// Partitions heal over and over while the deposed leader takes proposals.
func TestF11_TermChangesWhileProposalsArrive(t *testing.T) {
	settings := getScriptSettings(3)
	settings.electionTimeout, settings.callInterval, settings.auditRate = 50*time.Millisecond, time.Millisecond, 0
	runScript(t, settings, 2, func(s *script) {
		s.startClients()
		for range 20 {
			old := s.waitForLeader(electionTimeout, 0)
			old.process.host.isolate(time.Hour)
			old.process.pause(settings.electionTimeout)
			s.waitForLeader(electionTimeout, old.leadingTerm)
			s.healNetwork()
			s.waitUntil(electionTimeout, "the step-down", func() bool {
				old.propose(0)
				return old.leadingTerm == 0
			})
		}
	})
}

// Host 5 is still writing entry A when a second leader replaces it with B, and a third one brings A back. It loses
// power at each I/O step of the writes that follow.
func TestF12_StaleWriteCompletion(t *testing.T) {
	runScript(t, getScriptSettings(5), 12, func(s *script) {
		term, index := s.getRaft(1).GetTerm(), s.getLastIndex(1)+1
		votes := s.holdFrames(func(m message) bool { return m.Kind == wire.KindVoteRequest })
		s.partition(hostIDs{1, 5}, hostIDs{2, 3, 4})
		s.runFor(electionTimeout / 2)
		s.getHost(5).stallDisk(time.Hour)
		s.getReplica(1).propose(term)
		s.waitUntil(electionTimeout, "A on host 5", func() bool { return s.getLastIndex(5) == index })
		s.partition(hostIDs{1}, hostIDs{2, 3, 4, 5})
		votes.stop()
		lost := s.holdFrames(func(m message) bool {
			return m.Kind == wire.KindAppend && m.receiver != 5 || m.Kind == wire.KindVoteRequest && m.sender == 5
		})
		s.waitUntil(2*electionTimeout, "B on host 5", func() bool { return getTermAt(s.getRaft(5), index) > term })
		second := s.findLeader(s.group)
		second.process.host.crash(false)
		s.healNetwork()
		lost.matches = func(m message) bool { return m.Kind == wire.KindVoteRequest && m.sender != 1 }
		s.waitForLeader(3*electionTimeout, second.leadingTerm)
		s.require(s.group.committedTerms[index-1] == term, "the third leader did not commit A")
		s.getHost(5).stallDisk(0)
		s.crashAtStep(5, s.seed, electionTimeout)
	})
}

// Under load, with segment rotation and snapshot files, one host or all of them lose power at each I/O step.
func TestF13_PowerLossAtEveryIOStep(t *testing.T) {
	settings := getScriptSettings(3)
	settings.segmentBytes, settings.inlineBytes, settings.maxPayloadBytes = 2048, 16, 500
	variants := map[string]hostIDs{"leader": {1}, "follower": {2}, "all": {1, 2, 3}}
	runVariants(t, settings, 60, variants, func(s *script, victims hostIDs) {
		for i := range 30 {
			s.getHost(3).process.schedule(time.Duration(2*i)*time.Millisecond, func() { s.getReplica(3).propose(0) })
		}
		s.submitCall(victims[0], request.KindSnapshot)
		s.crashAtStep(victims[0], s.seed, electionTimeout)
		for _, id := range victims[1:] {
			s.getHost(id).crash(true)
		}
		s.healFaults()
		s.commitEntries(3, 1)
	})
}

// Replies to an earlier confirmation round arrive, twice, at a leader that was paused and replaced meanwhile.
func TestF14_OldRepliesConfirmNoLaterRead(t *testing.T) {
	runReadScript(t, getScriptSettings(3), 5, func(s *script) {
		replies := s.holdFrames(func(m message) bool { return m.receiver == 1 })
		s.submitRead(1)
		s.runFor(10 * time.Millisecond)
		s.getHost(1).isolate(time.Hour)
		p := s.getHost(1).process
		p.pause(electionTimeout * 3 / 2)
		s.commitEntries(s.waitForLeader(2*electionTimeout, s.getRaft(1).GetTerm()).getHostID(), 3)
		s.runFor(p.pausedUntil - s.now)
		read := s.submitRead(1)
		for range 2 {
			s.deliverFrames(replies.frames[:2]...)
			s.runFor(time.Millisecond)
		}
		s.require(s.getRaft(1).IsLeader(), "host 1 stepped down before the replies arrived")
		s.waitForResults(read)
		s.require(read.getResult().Err != nil, "the deposed leader confirmed a read")
	})
}

// The leader's answer to a follower's first read arrives after a write and a second read.
func TestF14_OldResponseServesNoLaterRead(t *testing.T) {
	runReadScript(t, getScriptSettings(3), 3, func(s *script) {
		responses := s.holdFrames(func(m message) bool {
			return m.Kind == wire.KindReadResponse || m.Kind == wire.KindReadAnswer && m.sender == 1
		})
		first := s.submitRead(3)
		s.waitUntil(electionTimeout, "the response", func() bool { return len(responses.frames) > 0 })
		s.cutRoutes(3, 1)
		s.commitEntries(1, 1)
		second := s.submitRead(3)
		s.runFor(time.Millisecond)
		s.deliverFrames(responses.stop().frames...)
		s.waitForSuccess(first)
		s.healNetwork()
		s.waitForSuccess(second)
	})
}

// A new leader has a quorum for a read before it has learned that its predecessor's last entry is committed.
func TestF14_NewLeaderCommitsBeforeItReads(t *testing.T) {
	runReadScript(t, getScriptSettings(3), 3, func(s *script) {
		lost := s.holdFrames(func(m message) bool {
			return m.Kind == wire.KindCommitNotice || m.Kind == wire.KindHeartbeat
		})
		s.commitEntries(1, 1)
		s.getHost(1).crash(false)
		lost.matches = func(m message) bool { return m.Kind == wire.KindAppendResponse }
		reads := []*call{s.submitRead(2), s.submitRead(3)}
		s.runFor(electionTimeout / 2)
		lost.stop()
		s.waitForSuccess(reads...)
	})
}

// With small windows, appends to one follower are lost until the log is compacted past it, amid step-downs and flaky
// links. The calm phase checks that every counter returns to zero.
func TestF15_FlowControlReturnsToZero(t *testing.T) {
	settings := getScriptSettings(3)
	l := &settings.limits
	l.AppendBytes, l.GroupWindowBytes, l.LinkWindowBytes = 300, 1000, 1500
	l.SnapshotLogBytes, l.RetainedLogBytes = 500, 3000
	settings.groupCount, settings.callInterval, settings.auditRate = 2, 20*time.Millisecond, 0
	runScript(t, settings, 3, func(s *script) {
		s.startClients()
		lost := s.holdFrames(func(m message) bool { return m.receiver == 3 && m.Kind == wire.KindAppend })
		for range 12 {
			s.runFor(electionTimeout / 2)
			if leader := s.findLeader(pick(s.random, s.groups...)); leader != nil {
				injectStepDown(leader, 0)
			}
		}
		lost.stop()
		injectFlakyLinks(s.getHost(2), electionTimeout)
		s.runFor(electionTimeout)
		// The links are healthy once their last delayed frame has arrived.
		s.runFor(s.getQuietTime() - s.now + electionTimeout)
		s.require(s.getStats(3).SnapshotsReceived.Load() > 0, "the throttled follower got no snapshot")
	})
}

// A sync fails and drops its data, and later syncs succeed. All hosts then lose power.
func TestF27_SyncSucceedsAfterAFailedOne(t *testing.T) {
	settings := getScriptSettings(3)
	settings.groupCount = 3
	runScript(t, settings, 10, func(s *script) {
		s.getHost(1).disk.memory.FailNextSync()
		proposeInAllGroups := func() (calls []*call) {
			for _, g := range s.groups {
				calls = append(calls, s.getHost(2).getReplica(g).propose(0))
			}
			return calls
		}
		calls := proposeInAllGroups()
		s.waitUntil(electionTimeout, "the failed write", func() bool { return s.report.Counts["failed write"] > 0 })
		s.waitUntil(electionTimeout, "Status.Err", func() bool { return s.getReplica(1).handle.GetView().Err != nil })
		s.waitForSuccess(calls...)
		s.waitForConvergence()
		s.getHost(3).crash(true)
		s.waitForSuccess(proposeInAllGroups()...)
		s.getHost(1).crash(true)
		s.getHost(2).crash(true)
	})
}

// The leader's disk or state machine hangs under load, while it still sends heartbeats.
func TestF31_HungLeaderHandsOver(t *testing.T) {
	settings := getScriptSettings(3)
	settings.limits.MemoryBytes, settings.callInterval, settings.auditRate = 100<<10, 10*time.Millisecond, 0
	runVariants(t, settings, 2, map[string]func(*script, time.Duration){
		"disk":          func(s *script, duration time.Duration) { s.getHost(1).stallDisk(duration) },
		"state machine": func(s *script, duration time.Duration) { s.getReplica(1).stuckUntil = s.now + duration },
	}, func(s *script, stall func(*script, time.Duration)) {
		s.startClients()
		term := s.getRaft(1).GetTerm()
		stall(s, electionTimeout*7/10)
		s.requireAlways(2*electionTimeout, "no election after a short stall", s.getRaft(1).IsLeader)
		stall(s, time.Hour)
		s.waitForLeader(electionTimeout*3/2, term)
		for range 10 {
			injectStepDown(s.waitForLeader(electionTimeout, 0), 0)
			s.requireAlways(electionTimeout, "the stalled host does not lead, and its memory is bounded", func() bool {
				memoryBytes := int(s.getStats(1).MemoryBytes.Load())
				return !s.getRaft(1).IsLeader() && memoryBytes <= settings.limits.MemoryBytes
			})
			s.commitEntries(2, 1)
		}
	})
}

// The leader has had no call in its term. The first one shares a step with the tick at which check-quorum fails.
func TestFencedProposalInTheLastStepOfATermIsNotForwarded(t *testing.T) {
	runScript(t, getScriptSettings(3), 5, func(s *script) {
		term := s.getRaft(1).GetTerm()
		s.getHost(1).restart(false, electionTimeout)
		r := s.waitForLeader(2*electionTimeout, term)
		s.runFor(3 * electionTimeout)
		s.cutRoutes(r.getHostID(), s.addressBook...)
		var lastContactAt time.Duration
		for _, link := range r.getRaft().GetLinks() {
			_, contactAt := r.getRaft().GetProgress(link.Host)
			lastContactAt = max(lastContactAt, contactAt)
		}
		s.runFor(lastContactAt + electionTimeout*95/100 - r.process.getTime())
		r.process.pause(electionTimeout * 35 / 100)
		fenced := r.propose(r.leadingTerm)
		s.runFor(electionTimeout * 4 / 10)
		s.require(!r.getRaft().IsLeader(), "host %d still leads", r.getHostID())
		s.healNetwork()
		s.waitForResults(fenced)
		s.require(fenced.getResult().Outcome == request.NotLeader, "the call ended with %+v", *fenced.getResult())
	})
}

// Host 1 learns of the next term from the successor's entries, and forwards until its window is full.
func TestFencedProposalBehindAFullWindowEndsWithItsTerm(t *testing.T) {
	settings := getScriptSettings(3)
	runScript(t, settings, 5, func(s *script) {
		r := s.getReplica(1)
		lost := s.holdFrames(func(m message) bool {
			return m.receiver == 1 && (m.Kind == wire.KindVoteRequest || m.Kind == wire.KindCommitNotice)
		})
		timeouts := s.holdFrames(func(m message) bool { return m.Kind == wire.KindTimeoutNow })
		r.transferTo(2)
		s.waitUntil(electionTimeout, "TimeoutNow", func() bool { return len(timeouts.frames) > 0 })
		first := r.propose(r.leadingTerm) // the window has room to forward this one
		for range 20 {
			r.propose(0)
		}
		fenced := r.propose(r.leadingTerm)
		s.runFor(time.Millisecond)
		s.deliverFrames(timeouts.stop().frames...)
		s.waitUntil(electionTimeout, "the end of the term", func() bool { return r.leadingTerm == 0 })
		s.require(first.request.IsDone() && fenced.request.IsDone(), "a call has outlasted its term")
		lost.stop()
	})
}

// A transfer holds a fenced proposal until its term ends. Host 1 learns of the next term either from the successor's
// entries, so that it can forward at once, or from a vote request, so that it has no leader.
func TestFencedProposalThatATransferHoldsEndsWithItsTerm(t *testing.T) {
	lostKinds := map[string]wire.MessageKind{"with a leader": wire.KindVoteRequest, "without one": wire.KindAppend}
	runVariants(t, getScriptSettings(3), 5, lostKinds, func(s *script, lostKind wire.MessageKind) {
		r := s.getReplica(1)
		lost := s.holdFrames(func(m message) bool {
			return m.receiver == 1 && (m.Kind == lostKind || m.Kind == wire.KindCommitNotice)
		})
		timeouts := s.holdFrames(func(m message) bool { return m.Kind == wire.KindTimeoutNow })
		r.transferTo(2)
		s.waitUntil(electionTimeout, "TimeoutNow", func() bool { return len(timeouts.frames) > 0 })
		fenced := r.propose(r.leadingTerm)
		s.runFor(time.Millisecond)
		s.require(!fenced.request.IsDone(), "the transfer did not hold the call")
		s.deliverFrames(timeouts.stop().frames...)
		s.waitUntil(electionTimeout, "the end of the term", func() bool { return r.leadingTerm == 0 })
		isDoneAtTermEnd := fenced.request.IsDone()
		lost.stop()
		s.waitForResults(fenced)
		s.require(isDoneAtTermEnd && fenced.getResult().Outcome == request.NotLeader,
			"the call ended with %+v; in the last step of its term: %t", *fenced.getResult(), isDoneAtTermEnd)
	})
}

// The forward arrives after its retry has committed, when its recipient leads again. The checker fails on a second apply.
func TestLateForwardIsNotAppendedInALaterTerm(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		delayed := s.holdFrames(func(m message) bool { return m.sender == 3 && m.receiver == 1 })
		proposal := s.getReplica(3).propose(0)
		s.runFor(time.Millisecond)
		s.transferLeadership(2)
		s.waitForSuccess(proposal)
		s.transferLeadership(1)
		lastIndex := s.getLastIndex(1)
		s.deliverFrames(delayed.stop().frames...)
		s.runFor(electionTimeout / 10)
		s.require(s.getLastIndex(1) == lastIndex, "the last index is %d, expected %d", s.getLastIndex(1), lastIndex)
	})
}
