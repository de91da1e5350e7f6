package sim

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// holdAcknowledgements holds the acknowledgements that senders address to receiver.
func (s *script) holdAcknowledgements(receiver wire.HostID, senders ...wire.HostID) *hold {
	return s.holdFrames(func(m message) bool {
		return m.Group != wire.CatalogGroup && m.Kind == wire.KindAppendResponse && m.receiver == receiver &&
			slices.Contains(senders, m.sender)
	})
}

// commitThroughOrigin commits an entry of host 2, which gets the acknowledgements once it has the batch on its disk.
func (s *script) commitThroughOrigin() {
	toOrigin := s.holdAcknowledgements(2, 3, 4, 5)
	c := s.getReplica(2).propose(0)
	s.runFor(commitDelay)
	s.releaseFrames(toOrigin)
	s.waitForSuccess(c)
}

func (s *script) requireNoResult(c *call) {
	s.requireAlways(2*commitDelay, "a call without a result", func() bool { return !c.request.IsDone() })
}

func TestOriginCommitsBeforeItsLeaderAndSurvivesIt(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		held := s.holdAcknowledgements(1, 2, 3, 4, 5)
		commit := s.getRaft(1).GetCommit()
		s.commitThroughOrigin()
		s.require(s.getRaft(1).GetCommit() == commit, "the leader has committed without an acknowledgement")
		s.require(s.report.Counts["call applied from its batch"] > 0, "the entry has left the fast path")
		s.getHost(1).crash(true)
		s.getHost(2).crash(true)
		held.stop()
		s.commitEntries(3, 1)
	})
}

func TestReadWaitsForAnEntryThatAnOriginMayHaveCommitted(t *testing.T) {
	runReadScript(t, getBatchSettings(5), batchSeedCount, func(s *script) {
		s.startBatches()
		held := s.holdAcknowledgements(1, 2, 3, 4, 5)
		s.commitThroughOrigin()
		reads := []*call{s.submitRead(1), s.submitRead(3)}
		s.requireNoResult(reads[0])
		s.releaseFrames(held)
		s.waitForSuccess(reads...)
	})
}

func TestRedundancyCheckCoversAnEntryThatAnOriginMayHaveCommitted(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		held := s.holdAcknowledgements(1, 2, 3, 4, 5)
		s.commitThroughOrigin()
		check := s.submitCall(2, request.KindCheckRedundancy)
		s.requireNoResult(check)
		s.releaseFrames(held)
		s.waitForSuccess(check)
	})
}

func TestOriginCountsEachFollowerOnce(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		batches := s.holdMessages(wire.KindAppend, 1, 4, 5)
		s.getHost(1).disk.extraDelay = 2 * slowWriteTime // the leader's own write would complete the majority
		toLeader, toOrigin := s.holdAcknowledgements(1, 2, 3), s.holdAcknowledgements(2, 3)
		c := s.getReplica(2).propose(0)
		s.runFor(commitDelay)
		s.releaseFrames(s.waitForFrames(toOrigin))
		s.releaseFrames(toOrigin)
		s.requireNoResult(c)
		s.releaseFrames(batches)
		s.waitUntil(commitDelay, "the result", c.request.IsDone)
		toLeader.stop()
	})
}

func TestOriginDoesNotCountARefusedRecord(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		lost := s.holdMessages(wire.KindAppend, 1, 4, 5)
		s.commitEntries(1, 1)
		lost.stop()
		defer s.holdMessages(wire.KindAppendRejection, 4, 1).stop()
		defer s.holdMessages(wire.KindAppendRejection, 5, 1).stop()
		defer s.holdAcknowledgements(1, 2, 3).stop()
		s.requireNoResult(s.getReplica(2).propose(0))
	})
}

func TestOriginWithASlowDiskGetsItsResultFromTheOthers(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		defer s.holdAcknowledgements(1, 2, 3, 4, 5).stop()
		s.getHost(2).disk.extraDelay = slowWriteTime
		toOrigin := s.holdAcknowledgements(2, 3, 4, 5) // so that none overtakes the batch
		c := s.getReplica(2).propose(0)
		s.runFor(commitDelay / 2)
		s.releaseFrames(toOrigin)
		s.waitUntil(commitDelay/2, "the result", c.request.IsDone)
	})
}

func TestOriginAppliesEarlierRecordsFromTheirBatchesWithACommittedOne(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		s.commitEntries(2, 1)
		s.waitForHeartbeats()
		defer s.holdAcknowledgements(1, 2, 3, 4, 5).stop()
		earlierCount := s.report.Counts["call applied from its batch"]
		lost := s.holdAcknowledgements(2, 1, 3, 4, 5)
		first := s.getReplica(2).propose(0)
		s.runFor(commitDelay)
		lost.stop()
		s.require(!first.request.IsDone(), "the first call has a result without an acknowledgement")
		s.commitThroughOrigin()
		s.waitForSuccess(first)
		count := s.report.Counts["call applied from its batch"] - earlierCount
		s.require(count == 2, "%d calls are applied from their batches, expected 2", count)
	})
}
