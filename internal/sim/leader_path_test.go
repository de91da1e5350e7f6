package sim

import (
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// requireDeferredEntries checks that the log of host 1, which leads, has not taken over its last count entries.
func (s *script) requireDeferredEntries(count uint64) {
	actual := s.getStreamedIndex(1) - s.getRaft(1).GetLastIndex()
	s.require(actual == count, "the leader has %d entries on its fast path, expected %d", actual, count)
}

func TestLeaderCommitsOwnAndForwardedCallsOnItsFastPath(t *testing.T) {
	for _, hasDatabases := range []bool{false, true} {
		settings := getBatchSettings(5)
		settings.hasDatabases = hasDatabases
		t.Run(fmt.Sprintf("hasDatabases=%t", hasDatabases), func(t *testing.T) {
			runBatchScript(t, settings, func(s *script) {
				s.commitBatches(1)
				s.runFor(commitDelay)
				earlierCount := s.getBypassedCount()
				for _, origin := range []wire.HostID{1, 2, 3} {
					s.commitEntries(origin, 1)
				}
				s.runFor(commitDelay)
				count := s.getBypassedCount() - earlierCount
				s.require(count == 15, "%d records bypass their replicas, expected 3 on each of 5 hosts", count)
				s.waitForSuccess(s.submitRead(4))
			})
		})
	}
}

func TestReadOnAFollowerSeesACommitOnTheLeadersFastPath(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.commitBatches(2)
		s.waitForHeartbeats()
		s.deferEntry(3)
		s.requireDeferredEntries(1)
		read := s.submitRead(3)
		s.waitUntil(commitDelay, "the read's result", read.request.IsDone)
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
		s.commitBatches(2)
		s.waitForHeartbeats()
		others, repeated := s.holdAcknowledgements(1, 3, 4, 5), s.holdAcknowledgements(1, 2)
		c := s.getReplica(1).propose(0)
		frames := s.waitForFrames(repeated).stop().frames
		s.requireDeferredEntries(1)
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

func TestForwardOfAnEarlierTermIsNotDeferred(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		delayed := s.holdMessages(wire.KindForward, 3, 1)
		c := s.getReplica(3).propose(0)
		s.waitForFrames(delayed).stop()
		s.transferLeadership(2)
		s.waitForSuccess(c)
		s.startBatches()
		s.commitBatches(2)
		s.require(s.getRaft(1).IsOnFastPath(), "the leader is not on its fast path")
		last := s.getLastIndex(1)
		s.releaseFrames(delayed)
		s.runFor(commitDelay)
		s.require(s.getLastIndex(1) == last, "the last index is %d, expected %d", s.getLastIndex(1), last)
	})
}

func TestEntryThatWaitsForABatchPrecedesTheNextOrdinaryOne(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		last := s.getLastIndex(1)
		c := s.getReplica(1).propose(0)
		check := s.submitCall(1, request.KindCheckRedundancy) // in the same step, and not on the fast path
		s.waitUntil(commitDelay, "the result", c.request.IsDone)
		s.waitForSuccess(c, check)
		s.require(c.getResult().Index == last+1, "the entry has index %d, expected %d", c.getResult().Index, last+1)
	})
}

func TestGroupOfFiveDoesNotCommitByTheQuorumOfAGroupOfThree(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		for _, id := range []wire.HostID{4, 5} {
			s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, id))
			s.runFor(electionTimeout / 2)
		}
		s.getHost(4).crash(false)
		s.getHost(5).crash(false)
		s.startBatches()
		for range 3 {
			s.waitForSuccess(s.proposeOnAllGroups()...)
			s.runFor(commitDelay)
		}
		s.require(s.getRaft(1).IsOnFastPath() && s.selectGroup(2).getRaft(1).IsOnFastPath(), "a leader is not on its fast path")
		responses := s.holdMessages(wire.KindAppendResponse, 3, 1)
		calls := s.proposeOnAllGroups() // both go to hosts 2 and 3, but group 2 needs both
		s.waitForSuccess(calls[0])
		s.requireNoResult(calls[1])
		s.releaseFrames(responses)
		s.waitForSuccess(calls[1])
	})
}

// The tick that releases a removed follower drops the stream to which the leader's fast path refers.
func TestLeaderOnItsFastPathReleasesARemovedFollower(t *testing.T) {
	runBatchScript(t, getBatchSettings(4), func(s *script) {
		acknowledgements := s.holdAcknowledgements(1, 2)
		s.commitEntries(2, 1) // the leader keeps a removed follower that has not acknowledged its own entry
		s.getHost(2).crash(false)
		acknowledgements.stop()
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 2))
		releaseAt := s.now + 2*electionTimeout
		for ; s.now < releaseAt-electionTimeout/4; s.runFor(electionTimeout / 8) {
			s.commitEntries(3, 1) // a flush enters the fast path once the removed follower gets no more appends
		}
		s.runFor(releaseAt - commitDelay - s.now)
		s.settings.holdRate = 1 // the next entry waits in the stream until after that tick
		c := s.getReplica(1).propose(0)
		s.runFor(commitDelay / 2)
		s.requireDeferredEntries(1)
		s.runFor(electionTimeout/10 + commitDelay)
		s.requireDeferredEntries(0)
		s.settings.holdRate = 0
		s.waitForSuccess(c)
	})
}

func TestLeaderKeepsARecentRecordOnItsFastPathAtATick(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.commitBatches(2)
		s.waitForHeartbeats()
		s.runFor(electionTimeout/10 - 3*commitDelay)
		batches := s.holdMessages(wire.KindAppend, 1, 2, 3)
		c := s.getReplica(1).propose(0)
		s.waitForHeartbeats()
		s.requireDeferredEntries(1)
		s.releaseFrames(batches)
		s.waitForSuccess(c)
	})
}
