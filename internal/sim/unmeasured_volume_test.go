package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestLeaderOnAVolumeOfUnknownSizeCommitsAfterASnapshotDidNotFit(t *testing.T) {
	settings := getScriptSettings(1)
	settings.snapshotPaddingBytes = 2 * settings.inlineBytes
	runScript(t, settings, 2, func(s *script) {
		s.commitEntries(1, 3)
		disk := &s.getHost(1).disk
		disk.fullUntil = s.now + electionTimeout/4
		disk.memory.SetCapacity(disk.memory.UsedBytes() + 1)
		s.submitCall(1, request.KindSnapshot)
		s.runFor(electionTimeout / 4)
		disk.memory.SetCapacity(0)
		s.runFor(electionTimeout / 4)
		s.commitEntries(1, 1)
	})
}
