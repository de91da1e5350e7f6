package wal

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func buildUnsealedBatch(t *testing.T, index uint64) *Batch {
	var batch Batch
	batch.AppendEntries(busyGroupID, []wire.Entry{buildEntry(busyGroupID, index)}, index)
	if !batch.OmitSeal() {
		t.Fatal("OmitSeal has refused a command")
	}
	return &batch
}

func TestUnsealedBatchTakesOneSync(t *testing.T) {
	syncCount := 0
	filesystem := vfs.WithFaults(newTestMemory(), func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			syncCount++
		}
		return nil
	})
	log, _ := openTestLog(t, newTestOptions(filesystem, newRandom(1)))
	require.NoError(t, writeBusyEntry(log, 1))
	syncCount = 0
	if require.NoError(t, log.Write(buildUnsealedBatch(t, 2))); syncCount != 1 {
		t.Fatalf("the write took %d syncs, expected 1", syncCount)
	}
}

func TestRecordsThatOthersDependOnCannotOmitTheSeal(t *testing.T) {
	snapshot := wire.Snapshot{Membership: &wire.Membership{}}
	for name, addRecord := range map[string]func(*Batch){
		"hard state":         func(b *Batch) { b.PutHardState(busyGroupID, wire.HardState{}) },
		"no-op":              func(b *Batch) { b.AppendEntries(busyGroupID, []wire.Entry{{Kind: wire.EntryNoop}}, 0) },
		"catalog":            func(b *Batch) { b.AppendEntries(wire.CatalogGroup, []wire.Entry{{Kind: wire.EntryCommand}}, 0) },
		"installed snapshot": func(b *Batch) { b.PutSnapshot(busyGroupID, snapshot, nil, true) },
		"deletion":           func(b *Batch) { b.DeleteGroup(busyGroupID) },
		"host state":         func(b *Batch) { b.PutHostState(wire.HostState{}) },
	} {
		var batch Batch
		if addRecord(&batch); batch.OmitSeal() {
			t.Errorf("OmitSeal has accepted a batch with a %s", name)
		}
	}
}

// Each round seals a frame with a copy or a synced seal, adds unsealed ones, and damages the log from a random frame on.
func TestDamageToASealedFrameIsNeverTakenForAnUnsealedTail(t *testing.T) {
	for seed := range uint64(200) {
		random, original := newRandom(seed), newTestMemory()
		options := newTestOptions(original, random)
		log, _ := openTestLog(t, options)
		var frames []storedFrame
		sealedCount := 0
		for index := uint64(1); index < 12; index++ {
			if random.IntN(3) > 0 {
				require.NoError(t, log.Write(buildUnsealedBatch(t, index)))
			} else {
				require.NoError(t, writeEntryOfSize(log, index, []int{20, options.SegmentBytes / 3}[random.IntN(2)]))
				sealedCount = int(index)
			}
			frames = append(frames, locateLastFrame(log))

			memory, intactCount := original.Clone(), random.IntN(len(frames)+1)
			memory.Crash(random)
			for _, damaged := range slices.Backward(frames[intactCount:]) {
				damaged.applyDamage(t, memory, random)
			}
			_, host := openTestLog(t, newTestOptions(memory, random))
			lastIndex := 0
			if len(host.Groups) > 0 {
				lastIndex = int(host.Groups[0].LastIndex)
			}
			if host.Loss == wire.LossNone && lastIndex < max(sealedCount, intactCount) || host.Loss != wire.LossNone && intactCount == len(frames) {
				t.Fatalf("seed %d: Loss is %d with %d entries; of %d, %d were sealed and %d are intact",
					seed, host.Loss, lastIndex, len(frames), sealedCount, intactCount)
			}
		}
	}
}

func TestUnsealedFramesLeaveTheLastSyncedSealAlone(t *testing.T) {
	memory := newTestMemory()
	options := newTestOptions(memory, newRandom(1))
	log, _ := openTestLog(t, options)
	require.NoError(t, writeEntryOfSize(log, 1, options.SegmentBytes/3)) // too large for a copy
	start := (log.seals.nextSlot ^ 1) * sealSlotBytes
	readSeal := func() []byte {
		content, err := vfs.ReadFile(memory, log.directory.joinPath(sealName))
		require.NoError(t, err)
		return content[start:][:sealBytes]
	}
	synced := readSeal()
	require.NoError(t, log.Write(buildUnsealedBatch(t, 2)), log.Write(buildUnsealedBatch(t, 3)))
	if !slices.Equal(readSeal(), synced) {
		t.Fatal("an unsynced seal has replaced the synced one, which a torn write could erase")
	}
}

func TestUnsealedFrameIsRestoredFromTheCopyOfItsSealedSuccessor(t *testing.T) {
	for _, lastIndex := range []uint64{3, 4} {
		random, memory := newRandom(1), newTestMemory()
		log, _ := openTestLog(t, newTestOptions(memory, random))
		require.NoError(t, writeBusyEntry(log, 1), log.Write(buildUnsealedBatch(t, 2)))
		unsealed := locateLastFrame(log)
		for index := uint64(3); index <= lastIndex; index++ {
			require.NoError(t, writeBusyEntry(log, index))
		}
		memory.Crash(nil)
		unsealed.applyDamage(t, memory, random)
		for range 2 {
			requireEntriesWithoutLoss(t, memory, lastIndex)
			memory.Crash(nil)
		}
	}
}

func TestDamageToAFrameThatOmitsItsCopyIsReported(t *testing.T) {
	random, memory := newRandom(1), newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, random))
	var batch Batch
	batch.AppendEntries(busyGroupID, []wire.Entry{buildEntry(busyGroupID, 2)}, 2)
	batch.OmitCopy()
	require.NoError(t, writeBusyEntry(log, 1), log.Write(&batch))
	memory.Crash(nil)
	locateLastFrame(log).applyDamage(t, memory, random)
	requireLoss(t, newTestOptions(memory, random), wire.LossDamaged)
}
