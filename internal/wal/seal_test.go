package wal

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var sealPath = filepath.Join(testDirectory, sealName)

// newSealFaultOptions returns options whose operations on the seal file first call injectFault.
func newSealFaultOptions(memory *vfs.Memory, injectFault func(vfs.Operation) error) Options {
	return newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if path != sealPath {
			return nil
		}
		return injectFault(operation)
	}), newRandom(1))
}

// openLogWithTwoEntries returns a log whose last frame only the seal covers.
func openLogWithTwoEntries(t *testing.T) (*vfs.Memory, *Log) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	require.NoError(t, writeSealedEntry(log, 1), writeSealedEntry(log, 2))
	return memory, log
}

// writeSealedEntry appends the entry at index in a frame that is too large for a copy, so that its seal is synced.
func writeSealedEntry(log *Log, index uint64) error {
	var batch Batch
	for int64(batch.Len()) <= log.segmentBytes/4 {
		batch.AppendEntries(busyGroupID, []wire.Entry{buildEntry(busyGroupID, index)}, index)
	}
	return log.Write(&batch)
}

// requireSealedWrite writes entry 3, and fails unless its damage after a power loss is reported.
func requireSealedWrite(t *testing.T, memory *vfs.Memory, log *Log) {
	t.Helper()
	require.NoError(t, writeSealedEntry(log, 3))
	memory.Crash(nil)
	requireLoss(t, newTestOptions(memory.Clone(), newRandom(1)), wire.LossNone)
	flipBitOfLastRecord(t, memory, log, busyGroupID)
	requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossDamaged)
}

func TestSealFileWithABadSectorIsReplaced(t *testing.T) {
	memory, _ := openLogWithTwoEntries(t)
	memory.Crash(nil)
	isRemoved := false
	log, _ := openTestLog(t, newSealFaultOptions(memory, func(operation vfs.Operation) error {
		isRemoved = isRemoved || operation == vfs.OperationRemove
		if !isRemoved && (operation == vfs.OperationRead || operation == vfs.OperationWrite) {
			return syscall.EIO
		}
		return nil
	}))
	if err := writeSealedEntry(log, 3); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Write returned %v, expected EIO", err)
	}
	requireSealedWrite(t, memory, log)
}

func TestOpenNeedsNoSpaceForTheSealFile(t *testing.T) {
	for _, hasSealFile := range []bool{true, false} {
		memory, log := openLogWithTwoEntries(t)
		require.NoError(t, log.Close())
		if !hasSealFile { // as after an earlier release
			require.NoError(t, memory.Remove(sealPath))
		}
		isFull := true
		log, _ = openTestLog(t, newSealFaultOptions(memory, func(operation vfs.Operation) error {
			if isFull && operation == vfs.OperationCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
		if err := log.Write(&Batch{}); (err == nil) != hasSealFile {
			t.Fatalf("Write returned %v with hasSealFile %t", err, hasSealFile)
		}
		isFull = false
		requireSealedWrite(t, memory, log)
	}
}

func TestDeletedSealFileIsCreatedAgain(t *testing.T) {
	memory, log := openLogWithTwoEntries(t)
	require.NoError(t, memory.Remove(sealPath), memory.SyncDirectory(testDirectory), log.CheckDirectory())
	requireSealedWrite(t, memory, log)
}

func TestFailedSealsLeakNoFileAndCauseNoLoss(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, _ := openLogWithTwoEntries(t)
		memory.Crash(nil)
		log, _ := openTestLog(t, newSealFaultOptions(memory, func(operation vfs.Operation) error {
			crashed := memory.Clone()
			crashed.Crash(random)
			requireLoss(t, newTestOptions(crashed, random), wire.LossNone)
			if operation == vfs.OperationSync && random.IntN(2) == 0 {
				return syscall.EIO
			}
			return nil
		}))
		for index := uint64(3); index < 20; runMaintenance(t, log) {
			if writeSealedEntry(log, index) == nil {
				index++
			}
		}
		if usedCount := len(log.index.segments) + len(log.spares); len(log.files) != usedCount {
			t.Fatalf("the log lists %d files, but has %d segments and spares", len(log.files), usedCount)
		}
	})
}

func TestAdoptDoesNotHideDamageToTheLastFrame(t *testing.T) {
	for _, opensFirst := range []bool{false, true} {
		original, log := openLogWithTwoEntries(t)
		original.CloseAll()
		memory := original.CloneWithNewIdentity()
		flipBitOfLastRecord(t, memory, log, busyGroupID)
		options := newTestOptions(memory, newRandom(1))
		if opensFirst {
			requireLoss(t, options, wire.LossDamaged)
		}
		require.NoError(t, Adopt(memory, testDirectory))
		requireLoss(t, options, wire.LossDamaged)
	}
}

// checkAdoptionWithDamagedHeader adopts a copy whose last frame has a damaged header, and expects a report of the damage.
func checkAdoptionWithDamagedHeader(t *testing.T, opensFirst bool) {
	original, log := openLogWithTwoEntries(t)
	original.CloseAll()
	memory := original.CloneWithNewIdentity()
	path := filepath.Join(testDirectory, formatSegmentName(log.getNewestFile().number))
	require.NoError(t, memory.FlipBit(path, (log.writeOffset-log.lastFrame.countFrameBytes())*8))
	options := newTestOptions(memory, newRandom(1))
	if opensFirst {
		log, _ = openTestLog(t, options)
		require.NoError(t, log.Close())
	}
	require.NoError(t, Adopt(memory, testDirectory))
	_, host := openTestLog(t, options)
	requireLastIndexOrLoss(t, host, 2)
}

func TestAdoptDoesNotHideDamageToTheLastHeader(t *testing.T) {
	checkAdoptionWithDamagedHeader(t, false)
}

func TestStartBeforeAdoptDoesNotHideDamageToTheLastHeader(t *testing.T) {
	checkAdoptionWithDamagedHeader(t, true)
}

// An earlier release leaves the seal file as it is, while it continues the log.
func TestSealFromBeforeARollbackIsNoLoss(t *testing.T) {
	memory, log := openLogWithTwoEntries(t)
	staleContent := readFiles(t, memory, testDirectory)[sealPath]
	require.NoError(t, log.Write(&Batch{}), log.Write(&Batch{}), log.Close())
	overwriteFile(t, memory, sealPath, staleContent)
	log, _ = openTestLog(t, newTestOptions(memory, newRandom(1)))
	requireSealedWrite(t, memory, log)
}
