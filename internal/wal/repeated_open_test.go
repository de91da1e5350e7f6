package wal

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestRepeatedOpenWithoutWritesReusesFiles(t *testing.T) {
	memory := newTestMemory()
	options := newTestOptions(memory, newRandom(1))
	log, _ := openTestLog(t, options)
	writeIdleGroups(t, log, 3)
	for openCount := range 50 {
		require.NoError(t, log.Close())
		var host wire.StoredHost
		if log, host = openTestLog(t, options); host.Loss != wire.LossNone {
			t.Fatalf("Loss is %d after %d opens, expected LossNone", host.Loss, openCount)
		}
		require.NoError(t, checkEntry(log, 2, 2))
	}
	if fileCount := len(listPaths(t, memory, testDirectory, segmentPrefix)); fileCount > 4 {
		t.Fatalf("the log has %d files, expected at most 4", fileCount)
	}
}

// See journal/bugs/interrupted-starts-add-files.md.
func TestInterruptedStartsReuseFiles(t *testing.T) {
	const startCount, maxFileCount = 50, 10
	memory, _ := openLogWithTwoEntries(t, writeBusyEntry)
	options := newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRename && strings.HasPrefix(filepath.Base(path), markerPrefix) {
			return syscall.EIO
		}
		return nil
	}), newRandom(2))
	for range startCount {
		memory.Crash(nil)
		if _, _, err := Open(options); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Open returned %v, expected EIO", err)
		}
	}
	requireEntriesWithoutLoss(t, memory.Clone(), 2)
	if fileCount := len(listPaths(t, memory, testDirectory, segmentPrefix)); fileCount > maxFileCount {
		t.Fatalf("the log has %d files after %d interrupted starts, expected at most %d", fileCount, startCount, maxFileCount)
	}
}

// The last frame is durable only as the retry of a failed write, and has no copy. Each start leaves its write in the page cache.
func TestInterruptedStartsKeepTheOnlyDurableWriteOfTheLastFrame(t *testing.T) {
	for seed := range uint64(50) {
		random, memory, failsSyncs := newRandom(seed), newTestMemory(), false
		var beforeSync *vfs.Memory
		options := newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
			if failsSyncs && operation == vfs.OperationSync && strings.HasPrefix(filepath.Base(path), segmentPrefix) {
				beforeSync = memory.Clone()
				return syscall.EIO
			}
			return nil
		}), random)
		log, _ := openTestLog(t, options)
		require.NoError(t, writeBusyEntry(log, 1))
		for range 4 {
			file, err := log.addFile(log.segmentBytes)
			require.NoError(t, err)
			log.spares = append(log.spares, file)
		}
		if log.writeOffset, failsSyncs = 0, true; log.Write(buildUnsealedBatch(t, 2)) == nil {
			t.Fatal("Write returned no error, expected EIO")
		}
		failsSyncs = false
		require.NoError(t, log.Write(buildUnsealedBatch(t, 2)))
		failsSyncs = true
		for range 8 {
			if memory.CloseAll(); seed%2 == 1 && random.IntN(3) == 0 {
				memory.Crash(random)
			}
			if _, _, err := Open(options); !errors.Is(err, syscall.EIO) {
				t.Fatalf("Open returned %v, expected EIO", err)
			}
			beforeSync.Crash(random)
			requireEntriesWithoutLoss(t, beforeSync, 2)
		}
	}
}
