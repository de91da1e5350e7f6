package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
)

// Recover acknowledges the loss, so the start after it sees none.
func TestUnreferencedSnapshotFilesAreKeptAfterEachLossUntilTheirRelease(t *testing.T) {
	s := openTestStorage(t)
	var expected []string
	for file, runsRecovery := range []bool{false, true, false} {
		work := &task.SaveSnapshot{Group: task.NewGroup(1, nil), View: bytes.NewReader(make([]byte, 2*testInlineBytes))}
		work.Snapshot.File = uint64(file + 1)
		s.Run(work)
		s.requireNoError(work.Err)
		expected = append(expected, "quarantined-"+s.listSnapshotFiles()[file])
		s.disk = s.disk.CloneWithNewIdentity()
		options := wal.Options{FS: s.disk, Directory: "/data", Random: rand.New(rand.NewPCG(1, 1))}
		if runsRecovery {
			s.requireNoError(Recover(options, &Recovery{Host: 1}))
		}
		var err error
		s.Storage, _, err = Open(options, testInlineBytes)
		s.requireNoError(err)
		s.requireNoError(s.freeQuarantineSpace())
		if actual := s.listSnapshotFiles(); !slices.Equal(actual, expected) {
			t.Fatalf("the snapshot files are %q, expected %q", actual, expected)
		}
	}
	s.requireNoError(s.ReleaseQuarantinedGroups([]wal.QuarantinedGroup{{ID: 1}}))
	s.requireNoError(s.freeQuarantineSpace())
	if actual := s.listSnapshotFiles(); len(actual) > 0 {
		t.Fatalf("the snapshot files %q remain after the release of their group", actual)
	}
}
