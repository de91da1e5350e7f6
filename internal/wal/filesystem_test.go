package wal

import (
	"errors"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestReadErrorIsDamageOnlyIfDataIsLost(t *testing.T) {
	var readErr error
	log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(newTestMemory(), func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return readErr
		}
		return nil
	}), newRandom(1)))
	writeLongLog(t, log, 1)
	for cause, isDamage := range map[error]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		readErr = cause
		if err := checkEntry(log, 1, 1); !errors.Is(err, cause) || errors.Is(err, ErrCorrupt) != isDamage {
			t.Errorf("the error is %v, expected %v, with ErrCorrupt: %t", err, cause, isDamage)
		}
	}
}

// overlayFS models an overlay filesystem whose lower layer holds the existing files. Opening one for writing, or
// renaming it, copies it to the upper layer, where it has another birth time.
type overlayFS struct {
	vfs.FS
	isInLowerLayer map[string]bool
}

func (f overlayFS) Open(path string) (vfs.File, error) {
	delete(f.isInLowerLayer, path)
	return f.FS.Open(path)
}

func (f overlayFS) Rename(oldPath, newPath string) error {
	delete(f.isInLowerLayer, oldPath)
	delete(f.isInLowerLayer, newPath)
	return f.FS.Rename(oldPath, newPath)
}

func (f overlayFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	if f.isInLowerLayer[path] {
		info.Identity.BirthTime = -1
	}
	return info, err
}

func TestAdoptionLastsOnOverlayFilesystem(t *testing.T) {
	memory, _ := createClosedLog(t, newRandom(1), 20)
	filesystem := overlayFS{FS: memory.CloneWithNewIdentity(), isInLowerLayer: map[string]bool{}}
	for _, path := range listPaths(t, memory, testDirectory, "") {
		filesystem.isInLowerLayer[path] = true
	}
	require.NoError(t, Adopt(filesystem, testDirectory))
	for range 2 {
		requireLoss(t, newTestOptions(filesystem, newRandom(2)), wire.LossNone)
	}
}
