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

// newSealFaultOptions returns options whose operations on the seal file, or on its replacement, first call injectFault.
func newSealFaultOptions(memory *vfs.Memory, injectFault func(vfs.Operation) error) Options {
	return newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if path != sealPath && path != filepath.Join(testDirectory, temporarySealName) {
			return nil
		}
		return injectFault(operation)
	}), newRandom(1))
}

// openLogWithTwoEntries returns a log whose last frame the progress marker does not cover.
func openLogWithTwoEntries(t *testing.T, writeEntry entryWriter) (*vfs.Memory, *Log) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	require.NoError(t, writeEntry(log, 1), writeEntry(log, 2))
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

// entryWriter appends the entry at index.
type entryWriter func(log *Log, index uint64) error

// runWithAndWithoutCopies runs check for frames that have a copy, and for those that sync their seal instead.
func runWithAndWithoutCopies(t *testing.T, check func(*testing.T, entryWriter)) {
	t.Run("with copies", func(t *testing.T) { check(t, writeBusyEntry) })
	t.Run("without copies", func(t *testing.T) { check(t, writeSealedEntry) })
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
	runWithAndWithoutCopies(t, checkSealFileWithABadSectorIsReplaced)
}

func checkSealFileWithABadSectorIsReplaced(t *testing.T, writeEntry entryWriter) {
	memory, _ := openLogWithTwoEntries(t, writeEntry)
	memory.Crash(nil)
	isReplaced := false
	log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		isReplaced = isReplaced || operation == vfs.OperationRename && filepath.Base(path) == temporarySealName
		if !isReplaced && path == sealPath && (operation == vfs.OperationRead || operation == vfs.OperationWrite) {
			return syscall.EIO
		}
		return nil
	}), newRandom(1)))
	if err := writeEntry(log, 3); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Write returned %v, expected EIO", err)
	}
	requireSealedWrite(t, memory, log)
}

func TestOpenNeedsNoSpaceForTheSealFile(t *testing.T) {
	runWithAndWithoutCopies(t, checkOpenNeedsNoSpaceForTheSealFile)
}

func checkOpenNeedsNoSpaceForTheSealFile(t *testing.T, writeEntry entryWriter) {
	for _, hasSealFile := range []bool{true, false} {
		memory, log := openLogWithTwoEntries(t, writeEntry)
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

// Only the seal proves entry 2 durable. See journal/bugs/seal-is-removed-before-its-replacement.md.
func TestSealSurvivesAPowerLossAtEveryStepOfItsReplacement(t *testing.T) {
	random, memory := newRandom(1), newTestMemory()
	var crashedDisks []*vfs.Memory
	log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(vfs.Operation, string) error {
		crashedDisks = append(crashedDisks, memory.Clone())
		return nil
	}), random))
	require.NoError(t, writeSealedEntry(log, 1), writeSealedEntry(log, 2), log.seals.closeFile())
	crashedDisks = nil
	require.NoError(t, log.ensureSealFile())
	for _, disk := range append(crashedDisks, memory) {
		for range 10 {
			crashed := disk.Clone()
			crashed.Crash(random)
			flipBitOfLastRecord(t, crashed, log, busyGroupID)
			requireLoss(t, newTestOptions(crashed, random), wire.LossDamaged)
		}
	}
}

func TestDeletedSealFileIsCreatedAgain(t *testing.T) {
	runWithAndWithoutCopies(t, checkDeletedSealFileIsCreatedAgain)
}

func checkDeletedSealFileIsCreatedAgain(t *testing.T, writeEntry entryWriter) {
	memory, log := openLogWithTwoEntries(t, writeEntry)
	require.NoError(t, memory.Remove(sealPath), memory.SyncDirectory(testDirectory), log.CheckDirectory())
	requireSealedWrite(t, memory, log)
}

func TestFailedSealsLeakNoFileAndCauseNoLoss(t *testing.T) {
	runWithAndWithoutCopies(t, checkFailedSealsLeakNoFileAndCauseNoLoss)
}

func checkFailedSealsLeakNoFileAndCauseNoLoss(t *testing.T, writeEntry entryWriter) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, _ := openLogWithTwoEntries(t, writeEntry)
		memory.Crash(nil)
		log, _ := openTestLog(t, newSealFaultOptions(memory, func(operation vfs.Operation) error {
			crashed := memory.Clone()
			crashed.Crash(random)
			requireLoss(t, newTestOptions(crashed, random), wire.LossNone)
			if operation == vfs.OperationSync && random.IntN(2) == 0 || operation == vfs.OperationWrite && random.IntN(4) == 0 {
				return syscall.EIO
			}
			return nil
		}))
		for index := uint64(3); index < 20; runMaintenance(t, log) {
			if writeEntry(log, index) == nil {
				index++
			}
		}
		if usedCount := len(log.index.segments) + len(log.spares); len(log.files) != usedCount {
			t.Fatalf("the log lists %d files, but has %d segments and spares", len(log.files), usedCount)
		}
	})
}

func TestAdoptDoesNotHideDamageToTheLastFrame(t *testing.T) {
	runWithAndWithoutCopies(t, checkAdoptDoesNotHideDamageToTheLastFrame)
}

func checkAdoptDoesNotHideDamageToTheLastFrame(t *testing.T, writeEntry entryWriter) {
	for _, opensFirst := range []bool{false, true} {
		original, log := openLogWithTwoEntries(t, writeEntry)
		original.CloseAll()
		memory := original.CloneWithNewIdentity()
		flipBitOfLastRecord(t, memory, log, busyGroupID)
		require.NoError(t, memory.Remove(copyPath), memory.SyncDirectory(testDirectory))
		options := newTestOptions(memory, newRandom(1))
		if opensFirst {
			requireLoss(t, options, wire.LossDamaged)
		}
		require.NoError(t, Adopt(memory, testDirectory))
		requireLoss(t, options, wire.LossDamaged)
	}
}

// checkAdoptionWithDamagedHeader adopts a copy whose last frame has a damaged header, and expects a report of the damage.
func checkAdoptionWithDamagedHeader(t *testing.T, writeEntry entryWriter, opensFirst bool) {
	original, log := openLogWithTwoEntries(t, writeEntry)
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
	runWithAndWithoutCopies(t, func(t *testing.T, writeEntry entryWriter) { checkAdoptionWithDamagedHeader(t, writeEntry, false) })
}

func TestStartBeforeAdoptDoesNotHideDamageToTheLastHeader(t *testing.T) {
	runWithAndWithoutCopies(t, func(t *testing.T, writeEntry entryWriter) { checkAdoptionWithDamagedHeader(t, writeEntry, true) })
}

// An earlier release leaves the seal file as it is, while it continues the log.
func TestSealFromBeforeARollbackIsNoLoss(t *testing.T) {
	runWithAndWithoutCopies(t, checkSealFromBeforeARollbackIsNoLoss)
}

func checkSealFromBeforeARollbackIsNoLoss(t *testing.T, writeEntry entryWriter) {
	memory, log := openLogWithTwoEntries(t, writeEntry)
	staleContent := readFiles(t, memory, testDirectory)[sealPath]
	require.NoError(t, log.Write(&Batch{}), log.Write(&Batch{}), log.Close())
	overwriteFile(t, memory, sealPath, staleContent)
	log, _ = openTestLog(t, newTestOptions(memory, newRandom(1)))
	requireSealedWrite(t, memory, log)
}

func TestSealedFrameIsSalvagedFromItsCopy(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		memory, log := openLogWithTwoEntries(t, writeBusyEntry)
		if isClosed { // the progress marker covers the frame too
			require.NoError(t, log.Close())
		}
		memory.CloseAll()
		flipBitOfLastRecord(t, memory, log, busyGroupID)
		requireEntriesWithoutLoss(t, memory, 2)
	}
}
