package wal

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// checkDamageToTheOnlyFrameOfASegment flips a bit at offsetInFrame, after a power loss that has kept the next frame but not its copy.
func checkDamageToTheOnlyFrameOfASegment(t *testing.T, offsetInFrame int64) {
	memory, log := openLogWithTwoEntries(t, writeBusyEntry)
	lastIndex := uint64(2)
	for locateLastFrame(log).start != 0 {
		lastIndex++
		require.NoError(t, writeBusyEntry(log, lastIndex))
	}
	onlyFrame, copies := locateLastFrame(log), readFiles(t, memory, testDirectory)[copyPath]
	require.NoError(t, writeEntryOfSize(log, lastIndex+1, int(log.segmentBytes)))
	if locateLastFrame(log).path == onlyFrame.path {
		t.Fatalf("the next frame is also in %s, expected a new segment", onlyFrame.path)
	}
	memory.Crash(nil)
	overwriteFile(t, memory, copyPath, copies)
	require.NoError(t, memory.FlipBit(onlyFrame.path, offsetInFrame*8))
	requireEntriesWithoutLoss(t, memory, lastIndex)
}

// See journal/bugs/only-frame-of-a-segment.md.
func TestOnlyFrameOfASegmentIsRestoredFromItsCopy(t *testing.T) {
	t.Run("damaged body", func(t *testing.T) { checkDamageToTheOnlyFrameOfASegment(t, frameHeaderBytes) })
	t.Run("damaged header", func(t *testing.T) {
		knownissue.ExpectFailure(t, "Loss is 2, expected LossNone", func(t *testing.T) { checkDamageToTheOnlyFrameOfASegment(t, 0) })
	})
}

// See journal/bugs/interrupted-starts-add-files.md.
func TestInterruptedStartsReuseFiles(t *testing.T) {
	knownissue.ExpectFailure(t, "interrupted starts, expected at most", func(t *testing.T) {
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
	})
}
