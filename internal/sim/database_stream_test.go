package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func getStagedRestoreSettings() settings {
	s := getDatabaseSettings()
	s.hasStaging, s.hasLabels, s.hasHashes = true, true, true
	s.snapshotPaddingBytes, s.limits.ChunkBytes, s.limits.RetainedLogBytes = 20_000, 2000, 100
	return s
}

// compactPastHost3 makes hosts 1 and 2 compact the entries that follow the log of host 3, which must be cut off.
func (s *script) compactPastHost3() {
	index := s.getLastIndex(3)
	for range 20 {
		if min(s.getRaft(1).GetBase().Index, s.getRaft(2).GetBase().Index) > index {
			return
		}
		s.commitEntries(1, 20)
		s.runFor(electionTimeout)
	}
	s.require(false, "the logs still have entry %d", index+1)
}

// holdStream returns once host 3 has requested the first chunk of a stream.
func (s *script) holdStream() (chunks *hold) {
	s.getHost(3).isolate(100 * electionTimeout)
	s.compactPastHost3()
	chunks = s.holdFrames(func(m message) bool { return m.Kind == wire.KindChunk && m.Group == s.group.id })
	s.healNetwork()
	s.waitUntil(5*electionTimeout, "a chunk", func() bool { return len(chunks.frames) > 0 })
	return chunks
}

func (s *script) waitForHost3() {
	commit := s.group.getCommit()
	s.waitUntil(20*electionTimeout, "host 3", func() bool { return s.getHost(3).process != nil && s.getApplied(3) >= commit })
}

// The entries during the transfer exceed what is kept for an absent member, and host 2 has never led before.
func TestLogIsKeptDuringAStreamForTheNextLeader(t *testing.T) {
	runScript(t, getStagedRestoreSettings(), 5, func(s *script) {
		chunks := s.holdStream()
		for range 12 {
			s.commitEntries(1, 20)
			s.runFor(electionTimeout)
		}
		s.transferLeadership(2)
		s.deliverFrames(chunks.stop().frames...)
		s.waitForHost3()
		s.require(s.report.Counts["staged commit"] == 1, "host 3 has needed %d snapshots", s.report.Counts["staged commit"])
	})
}

// The seed selects the step. The checkers require that a staged snapshot which the log names is there.
func TestCrashAtEachStepOfAStagedRestore(t *testing.T) {
	runVariants(t, getStagedRestoreSettings(), 20, map[string]wire.HostID{"receiver": 3, "source": 2}, func(s *script, id wire.HostID) {
		chunks := s.holdStream()
		s.deliverFrames(chunks.stop().frames...)
		s.crashAtStep(id, s.seed, electionTimeout)
		s.getHost(id).start()
		s.waitForHost3()
	})
}
