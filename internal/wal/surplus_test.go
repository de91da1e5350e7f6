package wal

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestFilesAreKeptBetweenCompactionsAndDeletedOnceTheLoadFalls(t *testing.T) {
	removalCount := 0
	log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(newTestMemory(), func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRemove {
			removalCount++
		}
		return nil
	}), newRandom(1)))
	var index uint64
	writeCycles := func(cycleCount, entryCount int) {
		var batch Batch
		for i := range cycleCount * entryCount {
			index++
			batch.Reset()
			batch.AppendEntries(0, []wire.Entry{buildEntry(0, index)}, index)
			if i%entryCount == entryCount-1 {
				batch.Compact(0, wire.Position{Index: index, Term: buildEntry(0, index).Term})
			}
			require.NoError(t, errors.Join(log.Write(&batch), log.Maintain()))
		}
	}
	writeCycles(3, 500)
	peakBytes := log.DiskBytes()
	removalCount = 0
	if writeCycles(12, 500); removalCount > 0 {
		t.Errorf("a steady load has deleted %d files", removalCount)
	}
	if writeCycles(1000, 10); log.DiskBytes() > peakBytes/2 {
		t.Errorf("DiskBytes is %d after the load has fallen, and was %d before", log.DiskBytes(), peakBytes)
	}
}
