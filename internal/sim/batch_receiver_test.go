package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRecordAfterGapIsNeitherStoredNorAcknowledged(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		lost := s.holdMessages(wire.KindAppend, 1, 3)
		s.commitEntries(1, 1)
		lost.stop()
		match := s.getMatch(3)
		defer s.holdMessages(wire.KindAppendRejection, 3, 1).stop()
		s.waitForSuccess(s.proposeOnAllGroups()...)
		s.selectGroup(2).waitForApply(3, commitDelay)
		s.requireAlways(commitDelay, "no progress in group 1", func() bool { return s.getMatch(3) == match })
		s.restartAfterPowerLoss(3)
		s.runFor(0)
		s.require(s.getLastIndex(3) == match, "host 3 recovers index %d, expected %d", s.getLastIndex(3), match)
	})
}

func TestRecordOfEarlierTermIsRefused(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		batches := s.holdMessages(wire.KindAppend, 1, 2, 3)
		last := wire.Position{Index: s.getLastIndex(1), Term: s.getRaft(1).GetTerm()}
		for range 3 {
			s.getReplica(1).propose(last.Term)
			s.runFor(commitDelay / 4)
		}
		late := batches.stop().getFramesTo(3)[2]
		sendMessage(s, 1, 2, wire.TimeoutNow{Last: last})
		s.waitForLeader(electionTimeout, last.Term)
		s.startBatches()
		s.deliverFrames(late) // its index follows the first entries of the two later terms
		s.requireAlways(commitDelay, "an unchanged log", func() bool { return s.getStreamedIndex(3) == last.Index+2 })
	})
}

func TestReplicaWithNewIDAcknowledgesNoRecord(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		defer s.holdMessages(wire.KindIdentity, 3, 1).stop() // the answer to a request for a seal would reveal the new id
		match := s.getMatch(3)
		s.getHost(3).disk.extraDelay = commitDelay
		s.commitBatches(2)
		s.replaceReplicaID(3)
		s.runFor(3 * commitDelay)
		s.flushReplica(3)
		s.commitEntries(1, 1)
		s.requireAlways(2*commitDelay, "no progress of the old id", func() bool { return s.getMatch(3) <= match })
	})
}

func TestRecordIsAcknowledgedAndReachesADatabaseOnlyOnceDurable(t *testing.T) {
	for _, hasDatabases := range []bool{false, true} {
		settings := getBatchSettings(3)
		settings.hasDatabases = hasDatabases
		t.Run(fmt.Sprintf("hasDatabases=%t", hasDatabases), func(t *testing.T) {
			runBatchScript(t, settings, func(s *script) {
				s.getHost(3).disk.extraDelay = slowWriteTime
				last := s.getLastIndex(1)
				s.commitBatches(1)
				s.runFor(2 * s.settings.networkDelay) // so that the write of host 3 holds only that batch
				s.commitBatches(1)
				for index := last; index < last+2; index++ {
					s.runFor(commitDelay / 2)
					s.require(s.getMatch(3) == index, "host 3 has acknowledged %d, expected %d", s.getMatch(3), index)
					s.require(!hasDatabases || s.getApplied(3) == index, "host 3 has applied %d, expected %d", s.getApplied(3), index)
					s.require(hasDatabases || s.getApplied(3) > last, "the state machine of host 3 waits for its disk")
					s.waitForWrite(3)
				}
				s.waitForApply(3, commitDelay)
			})
		})
	}
}

// Each write takes the entries of one replica, so those of the last group wait while later records arrive.
func TestReplicaTakesOverRecordsInEveryStageOfTheirWrite(t *testing.T) {
	settings := getBatchSettings(3)
	settings.groupCount = 3
	settings.limits.BatchBytes = 1
	runBatchScript(t, settings, func(s *script) {
		s.getHost(3).disk.extraDelay = slowWriteTime
		s.waitForSuccess(s.proposeOnAllGroups()...)
		s.waitForSuccess(s.proposeOnAllGroups()...)
		s.waitForSuccess(s.submitRead(3), s.selectGroup(2).submitRead(3), s.selectGroup(3).submitRead(3))
		s.waitForSuccess(s.proposeOnAllGroups()...)
		s.waitUntil(electionTimeout/2, "the acknowledgements", func() bool {
			return s.selectGroup(3).getMatch(3) == s.selectGroup(3).getLastIndex(1)
		})
		s.restartAfterPowerLoss(3)
	})
}

func TestRecordWaitsForEarlierOneWhoseReportIsLost(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.deferEntry(3)
		s.commitEntries(1, 1)
		s.waitForApply(3, commitDelay)
	})
}

func TestReplicaTakesOverDeferredRecords(t *testing.T) {
	variants := map[string]func(s *script){
		"before a vote": func(s *script) { sendMessage(s, 2, 3, wire.VoteRequest{PreVote: true}) },
		"before an append": func(s *script) {
			previous := wire.Position{Index: s.getLastIndex(1), Term: s.getRaft(1).GetTerm()}
			sendMessage(s, 1, 3, wire.Append{Previous: previous})
		},
		"before a stop": func(s *script) { injectGroupRestart(s.getReplica(3), 0) },
	}
	runBatchVariants(t, getBatchSettings(3), variants, func(s *script, causeEvent func(s *script)) {
		s.deferEntry(3)
		rejections := s.forbidMessages(wire.KindAppendRejection)
		causeEvent(s)
		s.runFor(commitDelay)
		rejections.stop()
		s.require(s.getLastIndex(3) == s.getLastIndex(1), "the log of host 3 lacks the deferred entry")
		s.commitEntries(1, 1) // it must not overtake the earlier entry, whose commit host 3 does not know
	})
}

func TestCampaignIncludesDeferredRecords(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.deferEntry(3)
		s.cutRoutes(1, 2, 3)
		defer s.holdMessages(wire.KindVoteRequest, 2, 3).stop()
		var last wire.Position
		defer s.observeMessages(func(m message) {
			if m.Group == s.group.id && m.Kind == wire.KindVoteRequest && m.sender == 3 {
				last = wire.DecodeVoteRequest(m.body).Last
			}
		}).stop()
		s.submitRead(3) // host 3 suspects its leader, and still follows it
		s.waitUntil(electionTimeout/2, "a campaign", func() bool { return last.Index != 0 })
		s.require(last.Index == s.getLastIndex(1), "host 3 campaigns with index %d", last.Index)
	})
}

func TestBatchIsKeptUntilItsRecordsAreApplied(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.blockOnRecord(3, 4*commitDelay)
		s.selectGroup(2).commitBatches(8)
		s.waitForApply(3, 5*commitDelay)
	})
}

func TestEntriesForBlockedStateMachineWaitInLog(t *testing.T) {
	runBatchScript(t, getBatchSettings(2), func(s *script) {
		s.getReplica(2).stuckUntil = s.now + electionTimeout/2
		s.commitBatches(8)
		s.require(s.getBypassedCount() <= 2, "%d records bypass the log, expected at most 2", s.getBypassedCount())
	})
}

func TestBypassedEntryEndsWaitForItsIndex(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		wait := s.getReplica(3).newCall(request.KindWaitApplied)
		wait.request.Argument = s.getLastIndex(1) + 1
		s.getReplica(3).submit(wait)
		s.runFor(commitDelay)
		s.commitEntries(1, 1)
		s.waitUntil(commitDelay, "the end of the wait", wait.request.IsDone)
	})
}

func TestDeferredRecordsAreLimitedByMemory(t *testing.T) {
	settings := getBatchSettings(3)
	settings.limits.MemoryBytes = 16 * largeEntryBytes
	runBatchScript(t, settings, func(s *script) {
		defer s.holdMessages(wire.KindCommitNotice, 1, 3).stop()
		for range 4 {
			s.commitLargeEntries(1)
			s.runFor(commitDelay) // so that the report shares no frame with the next batch
		}
		s.require(s.getStreamedIndex(3) == s.getLastIndex(1), "host 3 lacks an entry")
		count := s.getStreamedIndex(3) - s.getLastIndex(3)
		s.require(count <= 2, "host 3 has deferred %d entries, expected at most 2", count)
	})
}

const largeEntryBytes = 1000

func (s *script) commitLargeEntries(count int) {
	for range count {
		c := s.getReplica(1).newProposal(0)
		c.request.Data = bytes.Repeat(c.request.Data[:8], largeEntryBytes/8)
		s.waitForSuccess(s.getReplica(1).submit(c))
	}
}

func TestDeferredRecordsCountAgainstDiskSpace(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		second := s.selectGroup(2)
		countEntries := func() uint64 { return s.getStreamedIndex(3) + second.getStreamedIndex(3) }
		maxCount := countEntries() + 5
		s.getHost(3).disk.stalledUntil = s.now + electionTimeout/2
		s.getHost(3).process.PostCompletion(task.SpaceReport{CapacityBytes: 1 << 20, AvailableBytes: 5 * largeEntryBytes})
		s.commitLargeEntries(4)
		second.commitLargeEntries(4)
		s.require(countEntries() <= maxCount, "host 3 has accepted %d entries too many", countEntries()-maxCount)
		s.getHost(3).process.PostCompletion(task.SpaceReport{})
	})
}

func TestDatabaseGetsRecordsInOrderAsSoonAsTheyAreDurable(t *testing.T) {
	settings := getBatchSettings(3)
	settings.hasDatabases = true
	runBatchVariants(t, settings, map[string]int{"alone": 0, "before a deferred one": 1}, func(s *script, count int) {
		s.getHost(3).disk.extraDelay = slowWriteTime
		s.selectGroup(2).commitEntries(1, 1) // the entries of group 1 share the next write
		index := s.getLastIndex(1) + 1
		s.commitBatches(1 + count)
		s.waitForWrite(3)
		sendMessage(s, 1, 3, wire.CommitNotice{Commit: index})
		s.waitForWrite(3)
		s.waitForApply(3, commitDelay/4)
	})
}

// The snapshot of the rebuild may end at the commit index of its start, and the state must not be ahead of that.
func TestRebuildStopsBypass(t *testing.T) {
	variants := map[string]bool{"within its step": false, "after its step": true}
	runBatchVariants(t, getBatchSettings(3), variants, func(s *script, isReportLater bool) {
		s.commitEntries(1, 1)
		s.waitForSuccess(s.submitCall(1, request.KindSnapshot))
		s.waitForApply(3, commitDelay)
		reports := s.holdMessages(wire.KindCommitNotice, 1, 3)
		s.commitEntries(1, 1)
		s.runFor(commitDelay)
		if isReportLater {
			s.getReplica(3).startRebuild(electionTimeout)
			s.runFor(commitDelay)
		}
		s.releaseFrames(reports)
		s.rebuildReplica(3)
	})
}

func TestRecordIsNotAppliedWhileARebuildAwaitsItsSnapshot(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.commitEntries(1, 1)
		s.waitForSuccess(s.submitCall(1, request.KindSnapshot))
		s.waitForApply(3, commitDelay)
		offers := s.holdMessages(wire.KindSnapshotOffer, 1, 3)
		reports := s.holdMessages(wire.KindCommitNotice, 1, 3)
		s.commitEntries(1, 1)
		s.runFor(commitDelay)
		s.getReplica(3).startRebuild(electionTimeout)
		s.runFor(commitDelay)
		appliedIndex := s.getApplied(3)
		s.releaseFrames(reports)
		s.runFor(commitDelay)
		s.require(s.getApplied(3) == appliedIndex, "host 3 applies entry %d during its rebuild", s.getApplied(3))
		s.releaseFrames(offers)
		s.rebuildReplica(3)
	})
}

func TestRedundancyCheckSeesBypassedEntriesAsApplied(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		for range 4 {
			s.commitEntries(1, 1)
			s.runFor(commitDelay)
			check := s.submitCall(1, request.KindCheckRedundancy)
			s.waitUntil(electionTimeout/4, "the redundancy check", check.request.IsDone)
			s.startBatches()
		}
	})
}

func TestStateMachineThatBlocksOnBypassedEntryIsReported(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		for i := range 4 {
			for range 2 * i { // the housekeeping of an idle replica has a period of eight ticks
				s.waitForHeartbeats()
			}
			s.blockOnRecord(3, 2*electionTimeout)
			s.waitUntil(electionTimeout*14/10, "the report", func() bool {
				return s.getReplica(3).handle.GetView().Err != nil
			})
			s.getReplica(3).stuckUntil = 0
			s.startBatches()
		}
	})
}

func TestRecordDoesNotUseOvercommitOfAnotherGroup(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		second := s.selectGroup(2)
		last := second.getLastIndex(1)
		forwards := s.holdMessages(wire.KindForward, 3, 1)
		s.getReplica(3).propose(0)
		s.waitForFrames(forwards)
		sendMessage(s, 1, 3, wire.CommitNotice{}) // the last message before the batch is for a group with a proposal
		s.getHost(3).process.PostCompletion(task.SpaceReport{
			CapacityBytes: 1 << 20, AvailableBytes: largeEntryBytes / 2, FollowerOvercommitBytes: 8 * largeEntryBytes,
		})
		second.commitLargeEntries(1)
		s.runFor(commitDelay)
		s.require(second.getStreamedIndex(3) == last, "host 3 stores an entry that exceeds its disk space")
		s.getHost(3).process.PostCompletion(task.SpaceReport{})
		s.releaseFrames(forwards)
	})
}

func TestReceivedSnapshotIsComparedWithDeferredRecords(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		batches := s.holdMessages(wire.KindAppend, 1, 3)
		chunks := s.holdMessages(wire.KindChunk, 1, 3)
		s.commitEntries(1, 1)
		s.waitForSuccess(s.submitCall(1, request.KindSnapshot))
		sendMessage(s, 1, 3, wire.SnapshotOffer{Snapshot: *s.getRaft(1).GetSnapshot()})
		s.commitEntries(1, 1)
		s.runFor(commitDelay) // the commit reports precede their batches, and have no effect
		s.deliverFrames(slices.DeleteFunc(batches.stop().frames, func(held heldFrame) bool {
			return !hasMessage(held.frame.Data, wire.KindBatch)
		})...)
		s.waitUntil(commitDelay, "the acknowledgement", func() bool { return s.getMatch(3) == s.getLastIndex(1) })
		s.require(s.getLastIndex(3)+2 == s.getLastIndex(1), "host 3 has not deferred both entries")
		s.releaseFrames(chunks)
		s.waitUntil(commitDelay, "the snapshot", func() bool { return s.getRaft(3).GetSnapshot().Position.Index > 0 })
		s.restartAfterPowerLoss(3) // the acknowledged entry after the snapshot must survive
	})
}

func TestLostProposalIsRepeatedAfterBypassedEntries(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		forwards := s.holdMessages(wire.KindForward, 3, 1)
		proposal := s.getReplica(3).propose(0)
		s.waitForFrames(forwards).stop()
		s.commitEntries(1, 1)
		s.waitForApply(3, commitDelay)
		s.transferLeadership(2)
		s.waitForSuccess(proposal)
	})
}
