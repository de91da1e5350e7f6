package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runTraffic commits an entry and finishes a read after each of tickCount ticks of host 1.
func (s *script) runTraffic(tickCount int) {
	for range tickCount {
		s.waitForHeartbeats()
		s.commitEntries(1, 1)
		s.waitForSuccess(s.submitRead(2))
	}
}

func TestGroupWithFinishedTrafficOmitsHeartbeats(t *testing.T) {
	const tickCount = 30
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.runTraffic(10)
		heartbeatCount := 0
		defer s.observeMessages(func(m message) {
			if m.Group == s.group.id && m.Kind == wire.KindHeartbeat && m.receiver == 3 {
				heartbeatCount++
			}
		}).stop()
		s.runTraffic(tickCount)
		s.require(heartbeatCount >= tickCount/4 && heartbeatCount <= tickCount/2,
			"%d heartbeats in %d ticks, expected one in three", heartbeatCount, tickCount)
	})
}

func TestFinishedTrafficIsPublishedAfterTheNextTick(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		for range 20 {
			s.runTraffic(1)
			index, handle := s.getStreamedIndex(1), s.getReplica(1).handle
			s.waitUntil(electionTimeout/5, "the published commit index and progress", func() bool {
				return handle.CommitIndex.Load() == index && handle.GetView().Progress[2].MatchIndex.Load() == index
			})
		}
	})
}

// The variants differ in the number of ticks that the leader is about to omit.
func TestOmittedTicksDoNotDelayTheRepairOfALostBatch(t *testing.T) {
	variants := map[string]int{"first phase": 9, "second phase": 10, "third phase": 11}
	runBatchVariants(t, getBatchSettings(3), variants, func(s *script, tickCount int) {
		s.runTraffic(tickCount)
		lost := s.holdMessages(wire.KindAppend, 1, 2, 3)
		proposal := s.getReplica(1).propose(0)
		s.waitForFrames(lost)
		s.runFor(commitDelay)
		lost.stop()
		s.waitUntil(electionTimeout/4, "the result", proposal.request.IsDone)
		s.waitForSuccess(proposal)
	})
}

func TestEntriesBypassAReplicaWithWaitingReads(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		const entryCount = 5
		s.commitBatches(2)
		s.runFor(commitDelay)
		wait := s.getReplica(3).newCall(request.KindWaitApplied)
		wait.request.Argument = s.getStreamedIndex(1) + entryCount
		s.getReplica(3).submit(wait)
		s.runFor(commitDelay)
		previousCount := s.getBypassedCount()
		for range entryCount {
			s.commitEntries(1, 1)
			s.runFor(commitDelay)
		}
		s.require(wait.request.IsDone(), "the wait has not ended")
		count := s.getBypassedCount() - previousCount
		s.require(count > 2*entryCount, "%d records bypass the logs, so none does on host 3", count)
	})
}

// Only a flush passes the next proposals to the window, so the entries before them must not bypass the replica.
func TestProposalsBeyondTheWindowWaitForNoHousekeeping(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.commitBatches(2)
		s.waitForHeartbeats()
		calls := s.proposeMany(1, 1000)
		s.waitUntil(electionTimeout/20, "the last result", calls[len(calls)-1].request.IsDone)
		s.waitForSuccess(calls...)
	})
}

func TestBlockedStateMachineLeavesOtherGroupsOnTheFastPath(t *testing.T) {
	settings := getBatchSettings(3)
	settings.limits.MemoryBytes, settings.limits.SnapshotLogBytes = 40_000, 1<<30
	runBatchScript(t, settings, func(s *script) {
		s.getReplica(3).stuckUntil = s.now + 5*electionTimeout
		for s.getStats(3).MemoryBytes.Load() <= int64(settings.limits.MemoryBytes/8) {
			s.commitEntries(1, 4)
		}
		other := s.selectGroup(2)
		other.commitBatches(3)
		other.waitForSuccess(other.submitRead(3))
		s.requireAlways(electionTimeout/2, "the other group is on the fast path", other.getRaft(3).IsOnFastPath)
		s.require(s.getApplied(3) < s.getLastIndex(3), "the state machine is no longer blocked")
	})
}
