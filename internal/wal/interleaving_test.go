package wal

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestRelocationSkipsEntryOverwrittenAfterItWasRead(t *testing.T) {
	memory := newTestMemory()
	var duringRead func()
	log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, _ string) error {
		if run := duringRead; operation == vfs.OperationRead && run != nil {
			duringRead = nil
			run()
		}
		return nil
	}), newRandom(1)))
	var batch Batch
	batch.AppendEntries(1, []wire.Entry{{Index: 1, Term: 1, Data: []byte("overwritten")}}, 0)
	require.NoError(t, log.Write(&batch))
	duringRead = func() {
		batch.AppendEntries(1, []wire.Entry{buildEntry(1, 1)}, 0)
		require.NoError(t, log.Write(&batch))
	}
	for entryIndex := uint64(1); entryIndex < 200; entryIndex++ {
		require.NoError(t, errors.Join(writeBusyEntry(log, entryIndex), log.Maintain()))
	}
	require.NoError(t, checkEntry(log, 1, 1))
}

// A frame whose sync failed may declare a segment unneeded. The next start reads that frame from the page cache, and
// must not overwrite the segment before the frame is durable.
func TestStartKeepsSegmentThatOnlyUnsyncedFrameRetires(t *testing.T) {
	random, memory := newRandom(1), newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, random))
	lastIndex := uint64(0)
	for len(log.index.segments) < 2 || log.index.segments[0].liveBytes > 0 {
		lastIndex++
		require.NoError(t, writeBusyEntry(log, lastIndex))
		if log.needsRelocationStep() {
			require.NoError(t, log.runRelocationStep())
		}
	}
	memory.FailNextSync()
	if err := log.Write(&Batch{}); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Write returned %v, expected EIO", err)
	}
	memory.CloseAll()
	openTestLog(t, newTestOptions(blockDestroyingFS{vfs.WithFaults(memory, func(vfs.Operation, string) error {
		for range 10 {
			crashed := memory.Clone()
			crashed.Crash(random)
			requireLoss(t, newTestOptions(crashed, random), wire.LossNone)
		}
		return nil
	})}, random))
}

// After a block-level rollback, the log writes other frames under the same numbers.
func TestFramesOfDivergedHistoriesAreNotCombined(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	require.NoError(t, log.Close())
	disks := [2]*vfs.Memory{memory, memory.Clone()}
	var path string
	for i, disk := range disks {
		log, _ = openTestLog(t, newTestOptions(disk, newRandom(1)))
		for term := range uint64(20) {
			var batch Batch
			batch.PutHardState(1, wire.HardState{Term: term, Vote: wire.ReplicaID(i)})
			require.NoError(t, log.Write(&batch))
		}
		newest := log.index.getSegment(log.index.getNewestOrdinal())
		path = filepath.Join(testDirectory, formatSegmentName(newest.file.number))
		require.NoError(t, log.Close())
	}
	overwriteFile(t, memory, path, readFiles(t, disks[1], testDirectory)[path])
	requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossDamaged)
}

// The caller reuses the batch, and reads its entries, as soon as it is notified.
func TestNotifiedBatchIsDurableAndReadable(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	var batch Batch
	batch.AppendEntries(1, []wire.Entry{buildEntry(1, 1)}, 0)
	memory.FailNextSync()
	if err := log.WriteAndNotify(&batch, func() { t.Error("notify was called after a failed sync") }); err == nil {
		t.Fatal("WriteAndNotify returned nil after a failed sync")
	}
	var crashed *vfs.Memory
	readResult := make(chan error, 1)
	require.NoError(t, log.WriteAndNotify(&batch, func() {
		batch.Reset()
		batch.AppendEntries(2, []wire.Entry{buildEntry(2, 1)}, 0)
		go func() { readResult <- checkEntry(log, 1, 1) }()
		crashed = memory.Clone()
	}))
	require.NoError(t, <-readResult)
	crashed.Crash(newRandom(2))
	recovered, _ := openTestLog(t, newTestOptions(crashed, newRandom(3)))
	require.NoError(t, checkEntry(recovered, 1, 1))
}

func TestMalformedBatchFailsFurtherWrites(t *testing.T) {
	log, _ := openTestLog(t, newTestOptions(newTestMemory(), newRandom(1)))
	var batch Batch
	batch.AppendEntries(1, []wire.Entry{buildEntry(1, 0)}, 0)
	for _, next := range []*Batch{&batch, {}} {
		if err := log.Write(next); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Write returned %v, expected ErrCorrupt", err)
		}
	}
}

// Package termrafttest delays disk operations under testing/synctest.
func TestMaintainWaitsDurablyWhileWriteCreatesFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(newTestMemory(), func(vfs.Operation, string) error {
			time.Sleep(time.Second)
			return nil
		}), newRandom(1)))
		var batch Batch
		batch.AppendEntries(1, []wire.Entry{{Index: 1, Term: 1, Data: make([]byte, 1<<20)}}, 0)
		writeResult := make(chan error)
		go func() { writeResult <- log.Write(&batch) }()
		synctest.Wait()
		require.NoError(t, errors.Join(log.Maintain(), <-writeResult))
	})
}
