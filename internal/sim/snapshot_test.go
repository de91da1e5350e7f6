package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// getSnapshotSettings returns snapshots that take a file and 20 chunks.
func getSnapshotSettings() settings {
	s := getScriptSettings(3)
	s.snapshotPaddingBytes, s.inlineBytes, s.limits.ChunkBytes = 2000, 16, 100
	return s
}

// A deposed leader's uncommitted entries extend past the snapshot that it is sent. Afterwards every offer and chunk
// arrives a second time.
func TestF24_SnapshotOverAConflictingLog(t *testing.T) {
	runScript(t, getSnapshotSettings(), 5, func(s *script) {
		s.openWindow(1, 30)
		s.getHost(1).isolate(time.Hour)
		s.proposeMany(1, 100)
		leader := s.waitForLeader(2*electionTimeout, s.getRaft(1).GetTerm()).getHostID()
		s.compactLog(leader)
		s.require(s.getLastIndex(1) > s.getLastIndex(leader), "the conflicting log ends before the snapshot")
		transfer := s.holdFrames(func(m message) bool {
			return m.Kind == wire.KindSnapshotOffer || m.Kind == wire.KindChunk
		})
		s.healNetwork()
		deliveredCount := 0
		s.waitUntil(2*electionTimeout, "the restore", func() bool {
			s.deliverFrames(transfer.frames[deliveredCount:]...)
			deliveredCount = len(transfer.frames)
			return s.getApplied(1) == s.group.getCommit()
		})
		s.commitEntries(1, 10)
		last := s.getStreamedIndex(1)
		s.deliverFrames(transfer.stop().frames...)
		s.requireAlways(electionTimeout, "an unchanged log", func() bool {
			return s.getStreamedIndex(1) == last && s.getApplied(1) == last
		})
		count := s.getStats(1).SnapshotsReceived.Load()
		s.require(count == 1, "host 1 installed %d snapshots, expected 1", count)
	})
}

// A follower catches up from a second leader's log while the last chunk of the first leader's snapshot is being stored.
func TestF24_LateSnapshotKeepsLaterEntries(t *testing.T) {
	settings := getSnapshotSettings()
	settings.limits.ChunkBytes = 1 << 20
	runScript(t, settings, 5, func(s *script) {
		s.getHost(3).isolate(time.Hour)
		s.compactLog(1)
		s.commitEntries(1, 10)
		chunks := s.holdFrames(func(m message) bool { return m.Kind == wire.KindChunk })
		s.healNetwork()
		s.waitUntil(electionTimeout, "the chunk", func() bool { return len(chunks.frames) > 0 })
		s.transferLeadership(2)
		s.waitUntil(electionTimeout, "the entries", func() bool { return s.getLastIndex(3) == s.getLastIndex(2) })
		s.deliverFrames(chunks.stop().frames...)
		s.requireAlways(electionTimeout, "an unchanged log", func() bool {
			return s.getLastIndex(3) == s.getLastIndex(2)
		})
		s.require(s.getStats(3).SnapshotsReceived.Load() == 1, "the late snapshot was not stored")
	})
}

// A forwarded proposal commits, but its host sees only a snapshot of a later term. It must not propose it again.
func TestF08_SnapshotLeavesAProposalUnknown(t *testing.T) {
	runScript(t, getSnapshotSettings(), 3, func(s *script) {
		lost := s.holdFrames(func(m message) bool { return m.receiver == 3 })
		proposal := s.getReplica(3).propose(0)
		s.waitUntil(electionTimeout, "the commit", func() bool { return proposal.appliedAt.Index != 0 })
		s.transferLeadership(2)
		s.waitForSuccess(s.submitCall(2, request.KindSnapshot))
		// Only a clock jump lets the leader compact within the proposal's deadline.
		s.runFor(electionTimeout / 5)
		s.getHost(2).process.clockOffset += 3 * electionTimeout
		s.waitUntil(electionTimeout, "compaction", func() bool { return s.getRaft(2).GetBase().Index > 0 })
		lost.stop()
		s.waitForResults(proposal)
		result := proposal.getResult()
		s.require(result.Outcome == request.Unknown && errors.Is(result.Err, request.ErrSkipped), "it got %+v", *result)
	})
}

// A follower loses power at each I/O step of receiving, installing and restoring a snapshot.
func TestF25_CrashDuringSnapshotInstall(t *testing.T) {
	runScript(t, getSnapshotSettings(), 30, func(s *script) {
		h, oldLast := s.getHost(3), s.getLastIndex(3)
		h.isolate(time.Hour)
		s.compactLog(1)
		chunks := s.holdFrames(func(m message) bool { return m.Kind == wire.KindChunk })
		s.healNetwork()
		s.waitUntil(electionTimeout, "the first chunk", func() bool { return len(chunks.frames) > 0 })
		s.deliverFrames(chunks.stop().frames...)
		s.crashAtStep(3, s.seed, electionTimeout/10)
		h.start()
		last, snapshotIndex := s.getLastIndex(3), s.getRaft(3).GetSnapshot().Position.Index
		s.require(last == oldLast && snapshotIndex == 0 || last == s.getLastIndex(1) && snapshotIndex == last,
			"host 3 recovers last index %d and a snapshot at index %d", last, snapshotIndex)
		s.require(s.seed > 1 || last == oldLast, "the first step is after the install")
		s.require(s.seed < 30 || last > oldLast, "the last step is before the install")
	})
}

// startLaggingFollower loads the leader until it has compacted past host 3, then lets host 3 ask for chunks.
func (s *script) startLaggingFollower() (chunks *hold) {
	s.getHost(3).isolate(time.Hour)
	s.startClients()
	s.waitUntil(10*electionTimeout, "compaction", func() bool {
		return s.getRaft(1).GetBase().Index > s.getLastIndex(3)
	})
	s.healNetwork()
	return s.holdFrames(func(m message) bool { return m.Kind == wire.KindChunk })
}

func getCompactionSettings(retainedLogBytes int) settings {
	s := getSnapshotSettings()
	s.callInterval, s.auditRate = 20*time.Millisecond, 0
	s.limits.SnapshotLogBytes, s.limits.RetainedLogBytes = 1000, retainedLogBytes
	return s
}

// deliverChunksOfReplacedSnapshot ends the first transfer if a snapshot that the leader was already saving at the first
// request has replaced the offered one. The leader postpones only the snapshots that it has not begun.
func (s *script) deliverChunksOfReplacedSnapshot(chunks *hold) {
	var offeredIndex uint64
	observer := s.observeMessages(func(m message) {
		if m.Kind == wire.KindSnapshotOffer {
			offeredIndex = s.getRaft(1).GetSnapshot().Position.Index
		}
	})
	s.waitUntil(electionTimeout, "a chunk", func() bool { return len(chunks.frames) > 0 })
	observer.stop()
	s.runFor(10 * s.settings.diskDelay)
	if s.getRaft(1).GetSnapshot().Position.Index != offeredIndex {
		s.deliverFrames(chunks.frames...)
		chunks.frames = nil
	}
}

// Under steady writes, a transfer takes as long as three snapshot intervals.
func TestF26_SlowTransferCompletes(t *testing.T) {
	settings := getCompactionSettings(1 << 20)
	settings.networkDelay = time.Microsecond // a longer wait for the next step puts several chunks into one frame
	runScript(t, settings, 2, func(s *script) {
		chunks := s.startLaggingFollower()
		s.deliverChunksOfReplacedSnapshot(chunks)
		savedBefore := s.getStats(2).SnapshotsSaved.Load()
		for i := 0; s.getStats(3).SnapshotsReceived.Load() == 0; i++ {
			s.require(i < 25, "the transfer restarts")
			s.waitUntil(electionTimeout, "a chunk", func() bool { return len(chunks.frames) > i })
			s.runFor(electionTimeout * 4 / 10)
			s.deliverFrames(chunks.frames[i])
			s.runFor(20 * time.Millisecond)
		}
		savedCount := s.getStats(2).SnapshotsSaved.Load() - savedBefore
		s.require(savedCount >= 3, "the transfer spans only %d snapshot intervals", savedCount)
		commit := s.group.getCommit()
		s.waitUntil(electionTimeout, "log replication", func() bool { return s.getApplied(3) > commit })
	})
}

// A follower keeps asking for a chunk that never arrives.
func TestF26_StuckTransferDoesNotBlockCompaction(t *testing.T) {
	const retainedLogBytes = 50 << 10
	runScript(t, getCompactionSettings(retainedLogBytes), 1, func(s *script) {
		s.startLaggingFollower()
		const maxEntryCount = 2 * retainedLogBytes / wire.EntryOverheadBytes
		s.requireAlways(40*electionTimeout, "a bounded log on the leader", func() bool {
			return s.getLastIndex(1)-s.getRaft(1).GetBase().Index < maxEntryCount
		})
		s.require(s.getLastIndex(1) > 2*maxEntryCount, "only %d entries were written", s.getLastIndex(1))
	})
}
