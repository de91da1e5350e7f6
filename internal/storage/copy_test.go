package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// copyWithoutSync copies the data directory to a new disk as cp does: nothing is synced.
func (s *testStorage) copyWithoutSync() *vfs.Memory {
	target := vfs.NewMemory()
	for _, directory := range []string{"/data", snapshotsDirectory} {
		names, err := s.disk.ListDirectory(directory)
		s.requireNoError(errors.Join(err, target.MakeDirectory(directory)))
		for _, name := range names {
			if path := filepath.Join(directory, name); path != snapshotsDirectory {
				content, readErr := vfs.ReadFile(s.disk, path)
				file, err := target.Create(path)
				s.requireNoError(errors.Join(readErr, err))
				_, err = file.WriteAt(content, 0)
				s.requireNoError(errors.Join(err, file.Close()))
			}
		}
	}
	return target
}

func TestCopiedSnapshotFileSurvivesPowerLossAfterFirstUse(t *testing.T) {
	for name, use := range map[string]func(wal.Options) error{
		"adoption": func(options wal.Options) error { return Adopt(options, func(*wire.HostState) bool { return false }) },
		"recovery": func(options wal.Options) error { return Recover(options, &Recovery{}) },
		"start": func(options wal.Options) error {
			_, _, err := Open(options, testInlineBytes)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openTestStorage(t)
			task := s.saveView(bytes.NewReader(newContent(10 * testInlineBytes)))
			s.requireNoError(errors.Join(task.Err, s.Log.Close()))
			disk := s.copyWithoutSync()
			options := wal.Options{FS: disk, Directory: "/data", Random: rand.New(rand.NewPCG(2, 2))}
			s.requireNoError(use(options))
			disk.Crash(nil)
			reopened, _, err := Open(options, testInlineBytes)
			s.requireNoError(err)
			s.requireNoError(reopened.snapshots.Verify(1, task.Snapshot))
		})
	}
}

func TestBadSectorInSnapshotFileIsDamage(t *testing.T) {
	s := openTestStorage(t)
	task := s.saveView(bytes.NewReader(newContent(10 * testInlineBytes)))
	store, err := snapshot.OpenStore(readOnlyFS{vfs.WithFaults(s.disk, func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})}, "/data", nil)
	s.requireNoError(errors.Join(task.Err, err))
	if err = store.Verify(1, task.Snapshot); !errors.Is(err, snapshot.ErrCorrupt) || !errors.Is(err, syscall.EIO) {
		t.Fatalf("the error is %v, expected ErrCorrupt and EIO", err)
	}
}
