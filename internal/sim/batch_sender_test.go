package sim

import (
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestGroupsShareOneBatchAndOneReportOfEachKind(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.waitForSuccess(s.proposeOnAllGroups()...) // the first record after a transfer may still pass through its replica
		s.waitForHeartbeats()
		earlierCount := s.getBypassedCount()
		held := s.holdMessages(wire.KindAppend, 1, 2)
		calls := s.proposeOnAllGroups()
		frames := s.waitForFrames(held).frames
		s.require(len(frames) == 1 && !hasMessage(frames[0].frame.Data, wire.KindAppend), "the entries are in appends")
		s.releaseFrames(held)
		s.waitForSuccess(calls...)
		s.runFor(commitDelay)
		bypassedCount := s.getBypassedCount() - earlierCount
		s.require(bypassedCount == 6, "%d records bypass their replicas, expected 6", bypassedCount)
		s.waitForSuccess(s.submitRead(2), s.getReplica(3).propose(0))
	})
}

func TestUncommittedRecordIsExcludedAndHoldsUpNoOtherGroup(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		second := s.selectGroup(2)
		s.getHost(2).process.stopGroup(second.getReplica(2))
		responses := s.holdMessages(wire.KindAppendResponse, 3, 1)
		calls := s.proposeOnAllGroups()
		s.waitForSuccess(calls[0])
		s.waitForApply(2, commitDelay)
		s.commitBatches(8) // none of them may reuse the memory of the excluded record
		s.require(second.getApplied(3) < second.getLastIndex(1), "host 3 applies an uncommitted entry")
		s.releaseFrames(responses)
		s.waitForSuccess(calls[1])
		second.waitForApply(3, commitDelay)
	})
}

func TestGroupWithLargerQuorumHoldsUpNoOtherGroup(t *testing.T) {
	runBatchScript(t, getBatchSettings(4), func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 4))
		s.runFor(electionTimeout / 2)
		s.getHost(4).crash(false)
		s.startBatches()
		responses := s.holdMessages(wire.KindAppendResponse, 3, 1)
		s.waitForSuccess(s.proposeOnAllGroups()[0]) // both go to hosts 2 and 3, but group 2 needs both
		s.waitForApply(2, commitDelay)
		s.releaseFrames(responses)
	})
}

func TestRecordsGoOnlyToVotersOfCommittedMembership(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		responses := s.holdMessages(wire.KindAppendResponse, 2, 1)
		change := s.changeMember(1, wire.ChangeAddNonVoter, 3)
		s.waitForFrames(responses)
		proposal := s.getReplica(1).propose(0)
		s.runFor(commitDelay)
		s.require(s.getRecordCount() == 0, "the leader sends a record under a joint membership")
		s.releaseFrames(responses)
		s.waitForSuccess(change, proposal)
		s.runFor(commitDelay)
		s.commitEntries(1, 1)
		s.require(s.getRecordCount() == 1, "%d hosts get the record, expected 1", s.getRecordCount())
	})
}

func TestEmptyEntryFollowsEarlierRecordsInAppend(t *testing.T) {
	settings := getBatchSettings(3)
	settings.maxPayloadBytes = 8
	settings.limits.AppendBytes = wire.EntryOverheadBytes // each entry is sent alone, and no record fills a batch
	runBatchScript(t, settings, func(s *script) {
		defer s.forbidMessages(wire.KindAppendRejection).stop()
		s.waitForSuccess(s.getReplica(1).propose(s.getRaft(1).GetTerm()), s.changeMember(1, wire.ChangePromote, 0))
		s.require(s.getRecordCount() == 2, "%d records were sent, expected 2", s.getRecordCount())
	})
}

func TestTimeoutNowFollowsEarlierRecords(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		proposal := s.getReplica(1).propose(0)
		s.getReplica(1).transferTo(2)
		s.waitUntil(commitDelay, "the transfer", s.getRaft(2).IsLeader)
		s.waitForSuccess(proposal)
	})
}

// A record has no term starts, with which a follower compares its log.
func TestFollowerGetsNoRecordWhileItNeedsTermStarts(t *testing.T) {
	variants := map[string]func(s *script) *hold{
		"first entry unacknowledged": func(s *script) *hold {
			s.transferLeadership(2)
			responses := s.holdMessages(wire.KindAppendResponse, 3, 1)
			s.transferLeadership(1)
			return responses
		},
		"log not replayed": func(s *script) *hold {
			p := s.getHost(3).process
			p.stopGroup(s.getReplica(3))
			p.startGroup(s.group).stuckUntil = s.now + electionTimeout
			s.releaseFrames(s.waitForFrames(s.holdMessages(wire.KindHeartbeatResponse, 3, 1)))
			return &hold{}
		},
	}
	runBatchVariants(t, getBatchSettings(3), variants, func(s *script, prepareFollower func(s *script) *hold) {
		defer prepareFollower(s).stop()
		s.waitForHeartbeats()
		s.commitEntries(1, 1)
		s.require(s.getRecordCount() == 1, "%d hosts get the record, expected 1", s.getRecordCount())
	})
}

func TestWindowsLimitRecords(t *testing.T) {
	t.Parallel()
	groupLimited := getBatchSettings(3)
	groupLimited.limits.GroupWindowBytes = 10 * wire.EntryOverheadBytes
	linkLimited := getBatchSettings(3)
	linkLimited.limits.LinkWindowBytes = 10 * wire.EntryOverheadBytes
	for name, settings := range map[string]settings{"group": groupLimited, "link": linkLimited} {
		t.Run(name, func(t *testing.T) {
			runBatchScript(t, settings, func(s *script) {
				responses := s.holdMessages(wire.KindAppendResponse, 3, 1)
				s.commitBatches(12)
				count := s.getStreamedIndex(3) - s.getMatch(3)
				s.require(count <= 10, "host 3 has %d unacknowledged entries, expected at most 10", count)
				defer s.forbidMessages(wire.KindAppendRejection).stop()
				s.releaseFrames(responses)
				s.commitEntries(1, 1) // the window opens in the step of this entry, but earlier ones are unsent
				s.waitForApply(3, 2*commitDelay)
			})
		})
	}
}

func TestDurableReportCountsOnlyForItsReplicaID(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		responses := s.holdMessages(wire.KindAppendResponse, 3, 1)
		s.commitEntries(1, 1)
		s.waitForFrames(responses)
		defer s.holdMessages(wire.KindAppend, 1, 3).stop()
		s.replaceReplicaID(3)
		s.waitUntil(electionTimeout/2, "the new id", func() bool { return s.getMatch(3) == 0 })
		s.releaseFrames(responses)
		s.requireAlways(commitDelay, "no progress of the new id", func() bool { return s.getMatch(3) == 0 })
	})
}

func TestDurableReportCountsOnlyForItsBoot(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		responses := s.holdMessages(wire.KindAppendResponse, 3, 1)
		s.commitEntries(1, 1)
		s.waitForFrames(responses).stop()
		s.restartAfterPowerLoss(1)
		s.runFor(3 * electionTimeout)
		s.startBatches()
		batches := s.holdMessages(wire.KindAppend, 1, 2, 3)
		proposal := s.getReplica(1).propose(0)
		s.waitForFrames(batches)
		s.releaseFrames(responses)
		s.requireAlways(commitDelay, "no commit", func() bool { return !proposal.isCommitted() })
		s.releaseFrames(batches)
	})
}

func TestReportsIgnoreRecordOfEndedLeadership(t *testing.T) {
	variants := map[string]wire.MessageKind{"late batch": wire.KindAppend, "late report": wire.KindAppendResponse}
	runBatchVariants(t, getBatchSettings(3), variants, func(s *script, kind wire.MessageKind) {
		held := s.holdFrames(func(m message) bool { return m.Kind == kind })
		calls := s.proposeOnAllGroups()
		s.runFor(commitDelay)
		held.stop()
		// After a late batch, the first entry of host 2 replaces the record.
		last := wire.Position{Index: s.getStreamedIndex(2), Term: s.getRaft(1).GetTerm()}
		sendMessage(s, 1, 2, wire.TimeoutNow{Last: last})
		s.waitUntil(3*commitDelay, "the next term", func() bool { return s.getRaft(1).GetCommitTerm() > last.Term })
		s.releaseFrames(held)
		s.waitForSuccess(calls...)
	})
}

func TestBatchesExpireWithoutTheirReports(t *testing.T) {
	for _, sealsEveryWrite := range []bool{false, true} {
		t.Run(fmt.Sprintf("sealsEveryWrite=%t", sealsEveryWrite), func(t *testing.T) { checkBatchExpiry(t, sealsEveryWrite) })
	}
}

func checkBatchExpiry(t *testing.T, sealsEveryWrite bool) {
	settings := getBatchSettings(3)
	settings.sealsEveryWrite = sealsEveryWrite
	runBatchScript(t, settings, func(s *script) {
		s.getHost(3).disk.stalledUntil = s.now + 3*electionTimeout
		s.commitBatches(1)
		s.runFor(2 * s.settings.networkDelay) // so that the write of host 3 holds only that batch
		s.commitBatches(3)
		sendMessage(s, 1, 2, wire.SealRequest{Duration: electionTimeout})
		s.runFor(commitDelay)
		defer s.holdMessages(wire.KindSealRequest, 1, 2).stop() // a further one would expand the deferred record
		s.deferEntry(2)
		defer s.holdMessages(wire.KindHeartbeat, 1, 2).stop()
		countBatches := func(id wire.HostID) int { return s.getHost(id).process.loop.CountBatches() }
		s.waitUntil(2*electionTimeout, "the end of all batches but that of the stalled write", func() bool {
			return countBatches(1) == 0 && countBatches(2) == 0 && countBatches(3) <= 1
		})
	})
}

func TestCommitReportIsPostponedOnlyWithoutCall(t *testing.T) {
	variants := map[string]bool{"origin commits": true, "leader commits": false}
	runBatchVariants(t, getBatchSettings(3), variants, func(s *script, originCommits bool) {
		if !originCommits {
			// The origin then knows only of the leader's copy, whose report leaves before the commit.
			s.getHost(2).disk.extraDelay = commitDelay / 20
			s.getHost(3).disk.extraDelay = slowWriteTime
			defer s.holdFrames(func(m message) bool { return m.sender == 2 && m.receiver == 3 }).stop()
		}
		proposal := s.getReplica(3).propose(0)
		last := s.getLastIndex(1) + 1
		s.waitUntil(commitDelay/3, "the leader's commit", func() bool {
			_, commit := s.getRaft(1).GetStreamedIndexes()
			return commit == last
		})
		s.waitUntil(3*s.settings.networkDelay, "the forwarded proposal", proposal.isCommitted)
		s.require(s.getApplied(2) < s.getLastIndex(1), "the report to host 2 was not postponed")
		s.waitForApply(2, commitDelay)
	})
}
