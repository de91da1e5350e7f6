package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// requireDeferredEntries checks that the log of host 1, which leads, has not taken over its last count entries.
func (s *script) requireDeferredEntries(count uint64) {
	actual := s.getStreamedIndex(1) - s.getRaft(1).GetLastIndex()
	s.require(actual == count, "the leader has %d entries on its fast path, expected %d", actual, count)
}

func TestLeaderCommitsOwnAndForwardedCallsOnItsFastPath(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		s.waitForSuccess(s.getReplica(1).propose(0), s.getReplica(2).propose(0), s.getReplica(3).propose(0))
		s.requireDeferredEntries(3)
		s.waitForSuccess(s.submitRead(4))
	})
}

func TestReadOnAFollowerSeesACommitOnTheLeadersFastPath(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.deferEntry(3)
		read := s.submitRead(3)
		s.waitForSuccess(read)
		s.require(read.getResult().Index == s.getLastIndex(1), "the read has index %d", read.getResult().Index)
	})
}

func TestLeaderWithASlowDiskAppliesFromItsFastPath(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		s.getHost(1).disk.extraDelay = slowWriteTime
		c := s.getReplica(1).propose(0)
		s.waitUntil(commitDelay, "the result", c.request.IsDone)
		s.requireDeferredEntries(1)
		s.getHost(1).crash(true)
		s.commitEntries(2, 1)
	})
}

func TestLeaderCountsEachAnswerToItsBatchOnce(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		others, repeated := s.holdAcknowledgements(1, 3, 4, 5), s.holdAcknowledgements(1, 2)
		c := s.getReplica(1).propose(0)
		frames := s.waitForFrames(repeated).stop().frames
		for range 3 {
			s.deliverFrames(frames...)
		}
		s.requireNoResult(c)
		s.releaseFrames(others)
		s.waitForSuccess(c)
	})
}

func TestBatchThatNoFollowerGetsIsRepeated(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		lost := s.holdMessages(wire.KindAppend, 1, 2, 3)
		c := s.getReplica(1).propose(0)
		s.runFor(commitDelay)
		lost.stop()
		s.requireDeferredEntries(1)
		s.waitUntil(electionTimeout/2, "the result", c.request.IsDone)
		s.waitForSuccess(c)
		s.runFor(2 * electionTimeout)
		for _, link := range s.getRaft(1).GetLinks() {
			s.require(link.GetInflightBytes() == 0, "%d bytes are in flight to host %d", link.GetInflightBytes(), link.Host)
		}
	})
}
