package wal

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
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

// volatileFS grants every lock. With ignoresSyncs, the files that Open has returned are not synced.
type volatileFS struct {
	vfs.FS
	ignoresSyncs bool
}

type volatileFile struct {
	vfs.File
	filesystem *volatileFS
}

func (f volatileFile) Sync() error {
	if f.filesystem.ignoresSyncs {
		return nil
	}
	return f.File.Sync()
}

func (f *volatileFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return volatileFile{file, f}, err
}

func (*volatileFS) LockDirectory(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// See journal/bugs/filesystem-breaks-its-contract.md.
func TestFilesystemThatIgnoresSyncsLosesNoEntrySilently(t *testing.T) {
	knownissue.ExpectFailure(t, ErrUnavailable.Error(), func(t *testing.T) {
		memory := newTestMemory()
		filesystem := &volatileFS{FS: memory}
		log, _ := openTestLog(t, newTestOptions(filesystem, newRandom(1)))
		require.NoError(t, writeBusyEntry(log, 1))
		filesystem.ignoresSyncs = true
		require.NoError(t, writeBusyEntry(log, 2))
		memory.Crash(nil)
		if log, host := openTestLog(t, newTestOptions(memory, newRandom(2))); host.Loss == wire.LossNone {
			require.NoError(t, checkEntry(log, busyGroupID, 2))
		}
	})
}

// See journal/bugs/filesystem-breaks-its-contract.md.
func TestFilesystemThatIgnoresLocksLosesNoEntrySilently(t *testing.T) {
	knownissue.ExpectFailure(t, ErrUnavailable.Error(), func(t *testing.T) {
		memory := newTestMemory()
		options := newTestOptions(&volatileFS{FS: memory}, newRandom(1))
		first, _ := openTestLog(t, options)
		require.NoError(t, writeBusyEntry(first, 1))
		if _, _, err := Open(options); err != nil || writeBusyEntry(first, 2) != nil {
			return
		}
		memory.Crash(nil)
		if log, host := openTestLog(t, options); host.Loss == wire.LossNone {
			require.NoError(t, checkEntry(log, busyGroupID, 2))
		}
	})
}

// See journal/bugs/filesystem-breaks-its-contract.md.
func TestTornPageOfSeveralBlocksDamagesNoEarlierFrame(t *testing.T) {
	knownissue.ExpectFailure(t, "Loss is 2, expected LossNone", func(t *testing.T) {
		const pageBytes, lastIndex = 16 * testBlockBytes, 4
		memory := newTestMemory()
		log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
		for index := range uint64(lastIndex) {
			require.NoError(t, writeBusyEntry(log, index+1))
		}
		memory.Crash(nil)
		page := locateLastFrame(log) // becomes the page in which the next frame starts
		page.start = page.end / pageBytes * pageBytes
		page.eraseBytes(t, memory)
		requireEntriesWithoutLoss(t, memory, lastIndex)
	})
}
