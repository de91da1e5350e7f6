package wal

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var copyPath = filepath.Join(testDirectory, copyFileName)

// newRandomOrderRunner returns a deterministic Options.RunConcurrently.
func newRandomOrderRunner(random *rand.Rand) func(first, second func()) {
	return func(first, second func()) {
		if random.IntN(2) == 0 {
			first, second = second, first
		}
		runSequentially(first, second)
	}
}

// storedFrame is the location of a frame without its padding.
type storedFrame struct {
	path string
	byteRange
}

func locateLastFrame(log *Log) storedFrame {
	path, start, end := log.LocateLastFrame()
	return storedFrame{path, byteRange{start, end - int64(log.lastFrame.paddingBytes)}}
}

// applyDamage flips one bit of the frame, or overwrites all of it with zeros.
func (f storedFrame) applyDamage(t *testing.T, memory *vfs.Memory, random *rand.Rand) {
	if random.IntN(2) == 0 {
		require.NoError(t, memory.FlipBit(f.path, f.start*8+random.Int64N((f.end-f.start)*8)))
		return
	}
	f.eraseBytes(t, memory)
}

func (f storedFrame) eraseBytes(t *testing.T, memory *vfs.Memory) {
	file, err := memory.Open(f.path)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, f.end-f.start), f.start)
	require.NoError(t, err, file.Sync(), file.Close())
}

// destroyCopies keeps recovery from repairing damage to the last frames.
func destroyCopies(t *testing.T, memory *vfs.Memory) { overwriteFile(t, memory, copyPath, nil) }

func writeEntryOfSize(log *Log, index uint64, dataBytes int) error {
	var batch Batch
	batch.AppendEntries(busyGroupID, []wire.Entry{{Index: index, Term: 1, Data: make([]byte, dataBytes)}}, index)
	return log.Write(&batch)
}

// requireEntriesWithoutLoss opens the log, and checks the entries that writeBusyEntry has written up to lastIndex.
func requireEntriesWithoutLoss(t *testing.T, filesystem vfs.FS, lastIndex uint64) {
	t.Helper()
	log, host := openTestLog(t, newTestOptions(filesystem, newRandom(1)))
	if host.Loss != wire.LossNone {
		t.Fatalf("Loss is %d, expected LossNone", host.Loss)
	}
	for index := range lastIndex {
		require.NoError(t, checkEntry(log, busyGroupID, index+1))
	}
}

// requireRepairThroughPowerLosses checks the entries after a power loss at each step of a start, and then without the copies.
func requireRepairThroughPowerLosses(t *testing.T, memory *vfs.Memory, random *rand.Rand, lastIndex uint64) {
	t.Helper()
	requireEntriesWithoutLoss(t, vfs.WithFaults(memory, func(vfs.Operation, string) error {
		crashed := memory.Clone()
		crashed.Crash(random)
		requireEntriesWithoutLoss(t, crashed, lastIndex)
		return nil
	}), lastIndex)
	memory.Crash(nil)
	require.NoError(t, memory.Remove(copyPath))
	requireEntriesWithoutLoss(t, memory, lastIndex)
}

func TestDamagedLastFrameIsRestoredAfterAPowerLoss(t *testing.T) {
	random, original := newRandom(1), newTestMemory()
	log, _ := openTestLog(t, newTestOptions(original, random))
	for lastIndex := uint64(1); lastIndex < 20; lastIndex++ { // one of these frames starts a segment
		require.NoError(t, writeBusyEntry(log, lastIndex))
		memory := original.Clone()
		memory.Crash(nil)
		locateLastFrame(log).applyDamage(t, memory, random)

		moved := memory.CloneWithNewIdentity()
		require.NoError(t, Adopt(moved, testDirectory))
		requireEntriesWithoutLoss(t, moved, lastIndex)

		requireRepairThroughPowerLosses(t, memory, random, lastIndex)
	}
}

func TestPowerLossAtEveryStepAndDamageLoseNoBatchSilently(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, durable := newTestMemory(), newHostModel()
		pending, restoredCount := durable, 0
		var acknowledged storedFrame
		options := newTestOptions(vfs.WithFaults(memory, func(vfs.Operation, string) error {
			if acknowledged.path == "" {
				return nil
			}
			crashed := memory.Clone()
			crashed.Crash(random)
			acknowledged.applyDamage(t, crashed, random)
			if log, host := openTestLog(t, newTestOptions(crashed, random)); host.Loss == wire.LossNone {
				requireOneOf(t, log, host, durable, pending)
				restoredCount++
			}
			if random.IntN(30) == 0 {
				return syscall.EIO
			}
			return nil
		}), random)
		options.RunConcurrently = newRandomOrderRunner(random)
		log, _ := openTestLog(t, options)
		for range 40 {
			var batch *Batch
			batch, pending = durable.generateBatch(random)
			for err := log.Write(batch); err != nil; {
				err = log.Write(batch)
			}
			durable, acknowledged = pending, locateLastFrame(log)
			log.checkCopyFile()
		}
		if restoredCount == 0 {
			t.Fatal("no frame was restored")
		}
	})
}

// The retry has other records, as after a withdrawn write.
func TestDamagedRetryIsNotReplacedByTheFailedWrite(t *testing.T) {
	for _, failedOperation := range []vfs.Operation{vfs.OperationWrite, vfs.OperationSync} {
		for _, failsCopy := range []bool{false, true} {
			memory, isFailing := newTestMemory(), false
			log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
				if isFailing && operation == failedOperation && (path == copyPath) == failsCopy {
					return syscall.EIO
				}
				return nil
			}), newRandom(1)))
			require.NoError(t, writeBusyEntry(log, 1))
			isFailing = true
			if err := writeEntryOfSize(log, 2, 300); !errors.Is(err, syscall.EIO) {
				t.Fatalf("Write returned %v, expected EIO", err)
			}
			isFailing = false
			require.NoError(t, writeBusyEntry(log, 2))
			memory.Crash(nil)
			flipBitOfLastRecord(t, memory, log, busyGroupID)
			if failsCopy { // the retry has synced its seal instead
				requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossDamaged)
			} else {
				requireEntriesWithoutLoss(t, memory, 2)
			}
		}
	}
}

func TestFrameWithoutSpaceForItsCopySyncsItsSeal(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && path == copyPath {
			return syscall.ENOSPC
		}
		return nil
	}), newRandom(1)))
	require.NoError(t, writeBusyEntry(log, 1))
	memory.Crash(nil)
	flipBitOfLastRecord(t, memory, log, busyGroupID)
	requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossDamaged)
}

func TestDeletedCopyFileIsCreatedAgain(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	require.NoError(t, writeBusyEntry(log, 1), memory.Remove(copyPath), memory.SyncDirectory(testDirectory), log.CheckDirectory())
	require.NoError(t, writeBusyEntry(log, 2), writeBusyEntry(log, 3))
	memory.Crash(nil)
	flipBitOfLastRecord(t, memory, log, busyGroupID)
	requireEntriesWithoutLoss(t, memory, 3)
}

func TestLastTwoFramesAreRestoredThroughAPowerLossAtEveryStep(t *testing.T) {
	random, original := newRandom(1), newTestMemory()
	log, _ := openTestLog(t, newTestOptions(original, random))
	require.NoError(t, writeBusyEntry(log, 1))
	for lastIndex := uint64(2); lastIndex < 20; lastIndex++ { // one of these frames starts a segment
		previous := locateLastFrame(log)
		require.NoError(t, writeBusyEntry(log, lastIndex))
		memory := original.Clone()
		memory.Crash(nil)
		previous.applyDamage(t, memory, random)
		locateLastFrame(log).applyDamage(t, memory, random)
		requireRepairThroughPowerLosses(t, memory, random, lastIndex)
	}
}

func TestDamageToTheLastTwoFramesAndToOneCopyIsReportedAfterAPowerLoss(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		for damagedCopyIndex := range uint64(2) {
			memory := newTestMemory()
			log, _ := openTestLog(t, newTestOptions(memory, random))
			for index := range uint64(2) {
				require.NoError(t, writeBusyEntry(log, index+1))
				locateLastFrame(log).applyDamage(t, memory, random)
				if index == damagedCopyIndex {
					require.NoError(t, memory.FlipBit(copyPath, (log.copies.lastCopy.start+frameHeaderBytes)*8))
				}
			}
			memory.Crash(nil)
			requireLoss(t, newTestOptions(memory, random), wire.LossDamaged)
		}
	})
}

// The write fails at its seal, so its frame is valid. Adopt moves the seal of the retry to the progress marker.
func TestDamagedRetryThatOnlyTheMarkerCoversIsNotReplacedByTheFailedWrite(t *testing.T) {
	memory, isFailing := newTestMemory(), false
	log, _ := openTestLog(t, newSealFaultOptions(memory, func(vfs.Operation) error {
		if isFailing {
			return syscall.EIO
		}
		return nil
	}))
	require.NoError(t, writeBusyEntry(log, 1))
	isFailing = true
	if err := writeEntryOfSize(log, 2, 300); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Write returned %v, expected EIO", err)
	}
	isFailing = false
	require.NoError(t, writeBusyEntry(log, 2))
	flipBitOfLastRecord(t, memory, log, busyGroupID)
	memory.CloseAll()
	require.NoError(t, Adopt(memory, testDirectory))
	requireEntriesWithoutLoss(t, memory.Clone(), 2)
	require.NoError(t, memory.Remove(copyPath))
	requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossDamaged)
}

func TestCopyFileIsBoundedAndShrinks(t *testing.T) {
	random, memory := newRandom(1), vfs.NewMemory()
	log, _ := openTestLog(t, Options{FS: memory, Directory: testDirectory, ClusterID: "test", HostID: 1, Random: random})
	requireSize := func(limitBytes int64) {
		t.Helper()
		if info, err := memory.Stat(copyPath); err != nil || info.Size > limitBytes {
			t.Fatalf("Stat returned size %d and error %v, expected at most %d bytes of copies", info.Size, err, limitBytes)
		}
	}
	for index := range uint64(30) {
		require.NoError(t, writeEntryOfSize(log, index+1, random.IntN(maxCopyBytes)))
		requireSize(3 * maxCopyBytes)
	}
	log.PlanReclamation(Volume{IsScarce: true})
	require.NoError(t, log.Write(&Batch{}), log.Write(&Batch{}))
	requireSize(minSegmentBytes)
}

func TestAdoptClearsTheLossAfterAStartThatUsedACopy(t *testing.T) {
	random, original := newRandom(1), newTestMemory()
	log, _ := openTestLog(t, newTestOptions(original, random))
	require.NoError(t, writeBusyEntry(log, 1), writeBusyEntry(log, 2))
	original.Crash(nil)
	locateLastFrame(log).applyDamage(t, original, random)

	moved := original.CloneWithNewIdentity()
	adoptAfterCrash := func(vfs.Operation, string) error {
		crashed := moved.Clone()
		crashed.Crash(random)
		require.NoError(t, Adopt(crashed, testDirectory))
		requireEntriesWithoutLoss(t, crashed, 2)
		return nil
	}
	requireLoss(t, newTestOptions(vfs.WithFaults(moved, adoptAfterCrash), random), wire.LossCopied)
	require.NoError(t, Adopt(moved, testDirectory))
	requireEntriesWithoutLoss(t, moved, 2)
}

// adoptAsEarlierRelease leaves the file of copies unchanged, and writes no copySeed.
func adoptAsEarlierRelease(t *testing.T, memory *vfs.Memory) {
	copies, d := readFiles(t, memory, testDirectory)[copyPath], directory{fs: memory, path: testDirectory}
	require.NoError(t, Adopt(memory, testDirectory))
	overwriteFile(t, memory, copyPath, copies)
	stored, err := d.readMetadata()
	stored.copySeed = 0
	require.NoError(t, err, d.writeMetadata(stored))
}

func TestCopiesFromBeforeARestoreAreNoLoss(t *testing.T) {
	for name, adoptDirectory := range map[string]func(*testing.T, *vfs.Memory){
		"earlier release": adoptAsEarlierRelease,
		"adopt":           func(t *testing.T, memory *vfs.Memory) { require.NoError(t, Adopt(memory, testDirectory)) },
		"start and adopt": func(t *testing.T, memory *vfs.Memory) {
			requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossCopied)
			require.NoError(t, Adopt(memory, testDirectory))
		},
	} {
		t.Run(name, func(t *testing.T) {
			memory := newTestMemory()
			log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
			require.NoError(t, writeBusyEntry(log, 1), log.Close(), Adopt(memory, testDirectory)) // Adopt stores a copySeed
			backup := readFiles(t, memory, testDirectory)
			delete(backup, copyPath)
			delete(backup, sealPath)
			for round := range uint64(2) {
				log, _ = openTestLog(t, newTestOptions(memory, newRandom(2+round)))
				require.NoError(t, writeBusyEntry(log, 2), writeBusyEntry(log, 3), writeBusyEntry(log, 4), log.Close())
				for path, content := range backup {
					overwriteFile(t, memory, path, content)
				}
				adoptDirectory(t, memory)
				requireEntriesWithoutLoss(t, memory.Clone(), 1)
			}
		})
	}
}

func TestCopiesFromBeforeARestoreAreNoLossWithoutFileIdentities(t *testing.T) {
	memory := newTestMemory()
	filesystem := identityFS{FS: memory, mapping: func(vfs.Identity) vfs.Identity { return vfs.Identity{} }}
	log, _ := openTestLog(t, newTestOptions(filesystem, newRandom(1)))
	require.NoError(t, writeBusyEntry(log, 1), log.Close())
	backup := readFiles(t, memory, testDirectory)
	delete(backup, copyPath)
	delete(backup, log.directory.joinPath(sealName))
	for round := range uint64(2) {
		log, _ = openTestLog(t, newTestOptions(filesystem, newRandom(2+round)))
		require.NoError(t, writeBusyEntry(log, 2), writeBusyEntry(log, 3), writeBusyEntry(log, 4), log.Close())
		for path, content := range backup {
			overwriteFile(t, memory, path, content)
		}
		filesystem.requireLoss(t, wire.LossCopied)
		require.NoError(t, Adopt(filesystem, testDirectory))
		requireEntriesWithoutLoss(t, identityFS{FS: memory.Clone(), mapping: filesystem.mapping}, 1)
	}
}

func TestCopiesFromBeforeARestoreAreNoLossWithoutTheLaterMarker(t *testing.T) {
	memory, log := openLogWithTwoEntries(t, writeBusyEntry)
	require.NoError(t, log.Close(), Adopt(memory, testDirectory)) // Adopt stores a copySeed
	backup := readFiles(t, memory, testDirectory)
	delete(backup, copyPath)
	log, _ = openTestLog(t, newTestOptions(memory, newRandom(2)))
	require.NoError(t, writeBusyEntry(log, 3), writeBusyEntry(log, 4), log.Close())
	require.NoError(t, memory.Remove(log.directory.joinPath(log.marker.formatName())))
	for path, content := range backup {
		overwriteFile(t, memory, path, content)
	}
	require.NoError(t, Adopt(memory, testDirectory))
	requireEntriesWithoutLoss(t, memory, 2)
}

// The power fails at each step from the advance of the progress marker to the end of the next write, and the restored frame is damaged too.
func TestRestoredFramesAreRestoredAgain(t *testing.T) {
	for seed := range uint64(20) {
		random, memory, damagedCount := newRandom(seed), newTestMemory(), 1+int(seed%2)
		log, _ := openTestLog(t, newTestOptions(memory, random))
		var frames []storedFrame
		for index := range uint64(3) {
			require.NoError(t, writeBusyEntry(log, index+1))
			frames = append(frames, locateLastFrame(log))
		}
		memory.Crash(nil)
		for _, damaged := range frames[len(frames)-damagedCount:] {
			damaged.applyDamage(t, memory, random)
		}
		var crashedDisks []*vfs.Memory
		isRestored := false
		log, _ = openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
			if isRestored = isRestored || operation == vfs.OperationRename && strings.HasPrefix(filepath.Base(path), markerPrefix); isRestored {
				crashedDisks = append(crashedDisks, memory.Clone())
			}
			return nil
		}), random))
		restored := locateLastFrame(log)
		if require.NoError(t, writeBusyEntry(log, 4)); len(crashedDisks) == 0 {
			t.Fatal("the start has not advanced the progress marker")
		}
		for _, crashed := range crashedDisks {
			crashed.Crash(random)
			restored.applyDamage(t, crashed, random)
			reopened, _ := openTestLog(t, newTestOptions(crashed, random))
			require.NoError(t, checkEntry(reopened, busyGroupID, 2), checkEntry(reopened, busyGroupID, 3))
		}
	}
}

// See journal/bugs/damage-to-a-frame-and-its-copy.md.
func TestDamageToTheBodiesOfTheLastFrameAndItsCopyIsReported(t *testing.T) {
	knownissue.ExpectFailure(t, "Loss is 0, expected", func(t *testing.T) {
		memory, log := openLogWithTwoEntries(t, writeBusyEntry)
		memory.Crash(nil)
		flipBitOfLastRecord(t, memory, log, busyGroupID)
		require.NoError(t, memory.FlipBit(copyPath, (log.copies.lastCopy.start+frameHeaderBytes)*8))
		requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossDamaged)
	})
}

// Both runs lack the second block of the frame and of its copy. See journal/bugs/damage-to-a-frame-and-its-copy.md.
func TestDamageToAnAcknowledgedFrameAndItsCopyCanEqualATornWrite(t *testing.T) {
	const dataBytes = 2 * testBlockBytes
	memory, log := openLogWithTwoEntries(t, writeBusyEntry)
	torn := memory.Clone()
	torn.Crash(nil)
	before := readFiles(t, torn, testDirectory)
	require.NoError(t, writeEntryOfSize(log, 3, dataBytes))
	memory.Crash(nil)
	after := readFiles(t, memory, testDirectory)
	for _, write := range []storedFrame{locateLastFrame(log), {copyPath, log.copies.lastCopy}} {
		// The interrupted write has stored its first block. The completed one loses the others.
		firstBlockEnd := write.start + testBlockBytes
		content := append(before[write.path], make([]byte, len(after[write.path])-len(before[write.path]))...)
		copy(content[write.start:firstBlockEnd], after[write.path][write.start:])
		overwriteFile(t, torn, write.path, content)
		copy(after[write.path][firstBlockEnd:write.end], content[firstBlockEnd:])
		overwriteFile(t, memory, write.path, after[write.path])
	}
	if !maps.EqualFunc(readFiles(t, torn, testDirectory), readFiles(t, memory, testDirectory), bytes.Equal) {
		t.Fatal("the two directories differ, so recovery could report the damage")
	}
	requireEntriesWithoutLoss(t, torn, 2)
}

// See journal/bugs/restored-frame-has-no-copy.md.
func TestDamageToTheSecondRestoredFrameBeforeItsCopyIsRepaired(t *testing.T) {
	random := newRandom(1)
	memory, log := openLogWithTwoEntries(t, writeBusyEntry)
	previous := locateLastFrame(log)
	require.NoError(t, writeBusyEntry(log, 3))
	memory.Crash(nil)
	previous.applyDamage(t, memory, random)
	locateLastFrame(log).applyDamage(t, memory, random)
	var crashed *vfs.Memory
	log, _ = openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && path == copyPath {
			crashed = memory.Clone()
		}
		return nil
	}), random))
	crashed.Crash(nil)
	locateLastFrame(log).applyDamage(t, crashed, random)
	requireRepairThroughPowerLosses(t, crashed, random, 3)
}

// See journal/bugs/restored-frame-of-a-retired-segment.md.
func TestLastFramesAreRestoredAlthoughTheyRetireTheSegmentOfTheFirst(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	var batch Batch
	batch.PutPeerState(wire.PeerState{Host: 2}) // it keeps no segment alive
	require.NoError(t, log.Write(&batch), log.Write(&batch))
	frames, firstCopy := []storedFrame{locateLastFrame(log)}, log.copies.lastCopy
	log.writeOffset = 0
	require.NoError(t, writeBusyEntry(log, 1))
	frames = append(frames, locateLastFrame(log))
	// The next copy must overwrite neither of the two.
	log.copies.lastCopy = byteRange{0, max(firstCopy.end, log.copies.lastCopy.end)}
	require.NoError(t, writeBusyEntry(log, 2))
	if log.lastFrame.oldestFrame != log.lastFrame.number-1 {
		t.Fatalf("oldestFrame is %d in frame %d, expected its predecessor", log.lastFrame.oldestFrame, log.lastFrame.number)
	}
	memory.Crash(nil)
	for _, damaged := range append(frames, locateLastFrame(log)) {
		damaged.applyDamage(t, memory, newRandom(1))
	}
	requireRepairThroughPowerLosses(t, memory.Clone(), newRandom(1), 2)
	log, _ = openTestLog(t, newTestOptions(memory, newRandom(2)))
	require.NoError(t, checkEntry(log, busyGroupID, 1), checkEntry(log, busyGroupID, 2), writeBusyEntry(log, 3), writeBusyEntry(log, 4))
	memory.Crash(nil)
	requireEntriesWithoutLoss(t, memory, 4)
}

// The power loss keeps the next frame, but not its copy. See journal/bugs/only-frame-of-a-segment.md.
func TestOnlyFrameOfASegmentIsRestoredFromItsCopy(t *testing.T) {
	for name, applyDamage := range map[string]func(*testing.T, *vfs.Memory, storedFrame){
		"damaged body": func(t *testing.T, m *vfs.Memory, f storedFrame) {
			require.NoError(t, m.FlipBit(f.path, frameHeaderBytes*8))
		},
		"damaged header": func(t *testing.T, m *vfs.Memory, f storedFrame) { require.NoError(t, m.FlipBit(f.path, 0)) },
		"erased frame":   func(t *testing.T, m *vfs.Memory, f storedFrame) { f.eraseBytes(t, m) },
	} {
		t.Run(name, func(t *testing.T) {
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
			applyDamage(t, memory, onlyFrame)
			requireRepairThroughPowerLosses(t, memory, newRandom(1), lastIndex)
		})
	}
}

// Each frame has its own segment, and the files are reused. Some keep stale frames of their earlier segments.
func TestOnlyFrameOfASegmentIsRestoredInAReusedFile(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory := newTestMemory()
		log, _ := openTestLog(t, newTestOptions(memory, random))
		var previous storedFrame
		for index := uint64(1); index < 80; index++ {
			var batch Batch
			batch.AppendEntries(busyGroupID, []wire.Entry{buildEntry(busyGroupID, index)}, index)
			if index%10 == 0 {
				addSnapshotAndCompact(&batch, busyGroupID, index-5)
			}
			if random.IntN(2) == 0 {
				log.writeOffset = 0
			}
			hasCopy, copies := log.copies.lastCopy.end > 0, readFiles(t, memory, testDirectory)[copyPath]
			require.NoError(t, log.Write(&batch))
			last := locateLastFrame(log)
			if hasCopy && previous.start == 0 && last.start == 0 {
				crashed := memory.Clone()
				crashed.Crash(nil)
				overwriteFile(t, crashed, copyPath, copies)
				previous.applyDamage(t, crashed, random)
				for range 2 {
					reopened, host := openTestLog(t, newTestOptions(crashed, random))
					if host.Loss != wire.LossNone {
						t.Fatalf("Loss is %d after entry %d, expected LossNone", host.Loss, index)
					}
					for stored := host.Groups[0].Base.Index + 1; stored <= index; stored++ {
						require.NoError(t, checkEntry(reopened, busyGroupID, stored))
					}
					crashed.Crash(random)
				}
			}
			previous = last
			runMaintenance(t, log)
		}
	})
}

// requireRepairOfTheRewrite starts on memory. The power fails at each step from the advance of the progress marker on, and
// damages that start's write of the last frame.
func requireRepairOfTheRewrite(t *testing.T, memory *vfs.Memory, random *rand.Rand, lastIndex uint64) {
	t.Helper()
	var crashedDisks []*vfs.Memory
	isMarked := false
	log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if isMarked = isMarked || operation == vfs.OperationRename && strings.HasPrefix(filepath.Base(path), markerPrefix); isMarked {
			crashedDisks = append(crashedDisks, memory.Clone())
		}
		return nil
	}), random))
	for _, crashed := range append(crashedDisks, memory.Clone()) {
		crashed.Crash(nil)
		locateLastFrame(log).applyDamage(t, crashed, random)
		requireEntriesWithoutLoss(t, crashed, lastIndex)
	}
}

// The start that restores the frame is killed at each of its steps. See journal/bugs/killed-start-loses-a-restored-frame.md.
func TestFrameThatAKilledStartHasRestoredKeepsACopy(t *testing.T) {
	random := newRandom(2)
	memory, log := openLogWithTwoEntries(t, writeBusyEntry)
	memory.Crash(nil)
	locateLastFrame(log).applyDamage(t, memory, random)
	openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(vfs.Operation, string) error {
		requireRepairOfTheRewrite(t, memory.Clone(), random, 2)
		return nil
	}), random))
}

func TestLastFrameKeepsACopyThroughStarts(t *testing.T) {
	random := newRandom(2)
	memory, log := openLogWithTwoEntries(t, writeBusyEntry)
	for range 20 {
		memory.Crash(nil)
		requireRepairOfTheRewrite(t, memory, random, 2)
	}
	if info, err := memory.Stat(copyPath); err != nil || info.Size > 8*log.lastFrame.countFrameBytes() {
		t.Fatalf("Stat returned size %d and error %v, expected a bounded file of copies", info.Size, err)
	}
}
