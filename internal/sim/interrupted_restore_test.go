package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// stageWithoutCommit returns once the log of host 3 names a staged snapshot that its database has not committed.
func (s *script) stageWithoutCommit() {
	chunks := s.holdStream()
	s.getReplica(3).stuckUntil = s.now + time.Hour
	s.deliverFrames(chunks.stop().frames...)
	s.waitUntil(10*electionTimeout, "the staged snapshot", func() bool { return s.getRaft(3).GetSnapshot().StagedID != 0 })
	s.runFor(electionTimeout / 4)
	s.require(s.report.Counts["staged commit"] == 0, "the snapshot is already committed")
}

// The database is on another volume than the data directory.
func TestStagedSnapshotOutlastsAStartWithoutTheDataDirectory(t *testing.T) {
	runScript(t, getStagedRestoreSettings(), 2, func(s *script) {
		s.stageWithoutCommit()
		s.getHost(3).isolate(time.Hour)
		injectMissingVolumes(s.getHost(3), 2*electionTimeout)
		s.waitUntil(10*electionTimeout, "the commit without a source", func() bool { return s.report.Counts["staged commit"] == 1 })
	})
}

func TestStagedSnapshotOfALostDataDirectoryIsDiscardedOnceALeaderIsKnown(t *testing.T) {
	runScript(t, getStagedRestoreSettings(), 2, func(s *script) {
		s.stageWithoutCommit()
		id, h := s.getRaft(3).GetSnapshot().StagedID, s.getHost(3)
		injectMissingVolume(h, time.Hour)
		s.runFor(0)
		s.require(h.getDatabase(s.group.id).staged[id] != nil, "the database has lost the staged snapshot with the directory")
		s.waitUntil(20*electionTimeout, "the discard", func() bool { return h.getDatabase(s.group.id).staged[id] == nil })
	})
}

func TestStagedSnapshotThatTheLogNamesIsCommittedAfterARestart(t *testing.T) {
	runScript(t, getStagedRestoreSettings(), 2, func(s *script) {
		s.stageWithoutCommit()
		s.getHost(3).crash(false)
		s.getHost(3).isolate(time.Hour)
		s.getHost(3).start()
		s.waitUntil(10*electionTimeout, "the commit without a source", func() bool { return s.report.Counts["staged commit"] == 1 })
	})
}

// The restarted replica replays the entries after its checkpoint up to its stored commit index, which its database is past.
func TestPartlyReplayedDatabaseIsNotSaved(t *testing.T) {
	settings := getDatabaseSettings()
	settings.limits.SnapshotLogBytes = 1 << 20
	runScript(t, settings, 4, func(s *script) {
		s.commitEntries(1, 5)
		s.runFor(electionTimeout)
		// Host 3 must store the next entry before that commits, or it would store the commit index with it.
		s.getHost(1).stallDisk(electionTimeout / 50)
		s.getHost(2).stallDisk(electionTimeout / 50)
		s.commitEntries(3, 1)
		h := s.getHost(3)
		h.crash(false)
		h.isolate(time.Hour)
		h.start()
		s.runFor(electionTimeout / 4) // a later call is refused at once, for lack of a leader
		applied, stored := s.getApplied(3), h.getDatabase(s.group.id).getContent().index
		snapshot := s.submitCall(3, request.KindSnapshot)
		s.runFor(2 * electionTimeout)
		isSaved := snapshot.request.IsDone() && snapshot.getResult().Err == nil
		s.require(applied >= stored || !isSaved, "the snapshot at index %d has a database at index %d", applied, stored)
	})
}
