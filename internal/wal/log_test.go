package wal

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func buildEntry(group wire.GroupID, entryIndex uint64) wire.Entry {
	return wire.Entry{Index: entryIndex, Term: 1, Data: bytes.Repeat([]byte{byte(group), byte(entryIndex)}, 50)}
}

func addSnapshotAndCompact(batch *Batch, group wire.GroupID, entryIndex uint64) {
	position := wire.Position{Index: entryIndex, Term: 1}
	batch.PutSnapshot(group, wire.Snapshot{Position: position, Membership: &wire.Membership{}}, nil, false)
	batch.Compact(group, position)
}

// busyGroupID is the group that writeBusyEntry writes to. It is compacted every 20 entries.
const busyGroupID = 1000

func writeBusyEntry(log *Log, entryIndex uint64) error {
	var batch Batch
	batch.AppendEntries(busyGroupID, []wire.Entry{buildEntry(busyGroupID, entryIndex)}, entryIndex)
	if entryIndex%20 == 0 {
		addSnapshotAndCompact(&batch, busyGroupID, entryIndex)
	}
	return log.Write(&batch)
}

func writeIdleGroups(t *testing.T, log *Log, groupCount wire.GroupID) {
	for id := range groupCount {
		var batch Batch
		batch.PutHardState(id, wire.HardState{Replica: 5, Term: 1, Vote: 6})
		batch.AppendEntries(id, []wire.Entry{buildEntry(id, 1), buildEntry(id, 2)}, 1)
		addSnapshotAndCompact(&batch, id, 1)
		require.NoError(t, log.Write(&batch))
	}
}

func checkEntry(log *Log, group wire.GroupID, entryIndex uint64) error {
	entries, err := log.ReadEntries(group, entryIndex, entryIndex, 1)
	if err == nil && !reflect.DeepEqual(entries, []wire.Entry{buildEntry(group, entryIndex)}) {
		return errors.New("ReadEntries returned wrong content")
	}
	return err
}

// Catalog case F34.
func TestIdleGroupsPinNoSegments(t *testing.T) {
	memory, operationCounts := newTestMemory(), map[vfs.Operation]int{}
	options := newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if name := filepath.Base(path); (name == copyFileName || name == sealName) && operation != vfs.OperationCreate {
			operation += vfs.Operation(" of " + name)
		}
		operationCounts[operation]++
		return nil
	}), newRandom(1))
	log, _ := openTestLog(t, options)
	writeIdleGroups(t, log, 50)
	var startBytes int64
	var largeFrameCount int // relocated records make these frames too large for a copy
	const warmupCount, batchCount, batchFrameBytes = 1000, 5000, 192
	for entryIndex := uint64(1); entryIndex <= warmupCount+batchCount; entryIndex++ {
		require.NoError(t, writeBusyEntry(log, entryIndex))
		if log.lastFrame.countFrameBytes() > log.segmentBytes/4 {
			largeFrameCount++
		}
		runMaintenance(t, log)
		if entryIndex == warmupCount {
			clear(operationCounts)
			startBytes, largeFrameCount = log.writtenBytes, 0
		}
	}
	if limit := spaceFactor*log.index.liveBytes + 12*log.segmentBytes; log.DiskBytes() > limit {
		t.Errorf("DiskBytes is %d, expected at most %d", log.DiskBytes(), limit)
	}
	if writtenBytes := log.writtenBytes - startBytes; writtenBytes > batchCount*batchFrameBytes*8/5 {
		t.Errorf("wrote %d bytes for %d bytes of batches", writtenBytes, batchCount*batchFrameBytes)
	}
	for operation, expectedCount := range map[vfs.Operation]int{
		vfs.OperationCreate: 0, vfs.OperationWrite: batchCount, vfs.OperationSync: batchCount,
		"write of " + copyFileName: batchCount - largeFrameCount, "sync of " + copyFileName: batchCount - largeFrameCount,
		"write of " + sealName: batchCount, "sync of " + sealName: largeFrameCount,
	} {
		if count := operationCounts[operation]; count != expectedCount {
			t.Errorf("steady state did %q %d times in %d batches, expected %d", operation, count, batchCount, expectedCount)
		}
	}
	memory.Crash(nil)
	log, host := openTestLog(t, options)
	for id := range wire.GroupID(50) {
		require.NoError(t, checkEntry(log, id, 2))
		if group := host.Groups[id]; group.HardState.Vote != 6 || group.Snapshot.Position.Index != 1 {
			t.Fatalf("recovered %+v", group)
		}
	}
}

func TestSurplusFilesAreDeleted(t *testing.T) {
	log, _ := openTestLog(t, newTestOptions(newTestMemory(), newRandom(1)))
	writeIdleGroups(t, log, 1)
	var batch Batch
	for entryIndex := uint64(3); entryIndex < 1000; entryIndex++ {
		batch.Reset()
		batch.AppendEntries(0, []wire.Entry{buildEntry(0, entryIndex)}, entryIndex)
		require.NoError(t, log.Write(&batch))
	}
	batch.Reset()
	batch.DeleteGroup(0)
	for range 200 {
		require.NoError(t, errors.Join(log.Write(&batch), log.Maintain(), log.Maintain()))
	}
	fileCount := len(listPaths(t, log.directory.fs, testDirectory, segmentPrefix))
	if log.DiskBytes() != int64(fileCount)*log.segmentBytes || fileCount > 12 {
		t.Fatalf("DiskBytes is %d in %d files, expected at most 12 files", log.DiskBytes(), fileCount)
	}
}

func TestUnreadableRecordIsReportedUntilCompacted(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	writeIdleGroups(t, log, 3)
	damaged := log.index.groups[1].extents[0].location
	path := filepath.Join(testDirectory, formatSegmentName(log.index.getSegment(damaged.ordinal).file.number))
	require.NoError(t, memory.FlipBit(path, int64(damaged.offset+30)*8))
	if err := checkEntry(log, 1, 2); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("ReadEntries returned %v, expected ErrCorrupt", err)
	}
	for entryIndex := uint64(1); entryIndex <= 200; entryIndex++ {
		require.NoError(t, writeBusyEntry(log, entryIndex))
		if err := log.Maintain(); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	}
	if groups := log.TakeDamagedGroups(); !slices.Equal(groups, []wire.GroupID{1}) || log.TakeDamagedGroups() != nil {
		t.Fatalf("TakeDamagedGroups returned %v, expected group 1 once", groups)
	}
	var batch Batch
	addSnapshotAndCompact(&batch, 1, 2)
	require.NoError(t, errors.Join(log.Write(&batch), writeBusyEntry(log, 201)))
	memory.Crash(nil)
	requireLoss(t, newTestOptions(memory, newRandom(1)), wire.LossNone)
}

// Catalog case F30.
func TestWriteResumesAfterDiskFull(t *testing.T) {
	random, memory := newRandom(1), newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, random))
	memory.SetCapacity(10000)
	model := newHostModel()
	for {
		batch, next := model.generateBatch(random)
		if model = next; log.Write(batch) == nil {
			continue
		}
		memory.SetCapacity(1)
		for range 50 {
			if err := errors.Join(log.Write(batch), log.Maintain()); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the error is %v, expected ENOSPC", err)
			}
		}
		if paths := listPaths(t, memory, testDirectory, segmentPrefix); len(paths) > 10 {
			t.Fatalf("the retries left %d segment files", len(paths))
		}
		memory.SetCapacity(0)
		require.NoError(t, log.Write(batch))
		break
	}
	memory.Crash(nil)
	log, host := openTestLog(t, newTestOptions(memory, random))
	requireOneOf(t, log, host, model)
}

func TestPayloadThatHoldsFramesIsNotMistakenForThem(t *testing.T) {
	random, memory := newRandom(1), newTestMemory()
	options := newTestOptions(memory, random)
	options.SegmentBytes = 1 << 16
	log, _ := openTestLog(t, options)
	earlier := memory.Clone()
	writeHistory(t, log, random, nil, 20)
	path := filepath.Join(testDirectory, formatSegmentName(1))
	laterFrames := readFiles(t, memory, testDirectory)[path][:log.writeOffset]

	options.FS = earlier
	log, _ = openTestLog(t, options)
	var batch Batch
	batch.AppendEntries(1, []wire.Entry{{Index: 1, Term: 1, Data: laterFrames}}, 0)
	offset := log.writeOffset
	require.NoError(t, log.Write(&batch))
	file := log.index.getSegment(log.index.getNewestOrdinal()).file
	// Neither the header nor that of the copy reached the disk.
	require.NoError(t, file.handle.writeAndSync(make([]byte, testBlockBytes), offset))
	require.NoError(t, log.copies.handle.writeAndSync(make([]byte, testBlockBytes), log.copies.lastCopy.start))
	earlier.Crash(nil)
	log, host := openTestLog(t, options)
	if requireOneOf(t, log, host, newHostModel()); host.Loss != wire.LossNone {
		t.Fatalf("Loss is %d, expected none", host.Loss)
	}
}

func TestReadEntriesRespectsLimits(t *testing.T) {
	log, _ := openTestLog(t, newTestOptions(newTestMemory(), newRandom(1)))
	var entries []wire.Entry
	for entryIndex := range uint64(2000) { // several records of over 16 KiB
		entries = append(entries, buildEntry(1, entryIndex+1))
	}
	var batch Batch
	batch.AppendEntries(1, entries, 0)
	require.NoError(t, log.Write(&batch))
	for _, test := range []struct {
		first, last, expectedLast uint64
		maxBytes                  int
	}{{1, 9999, 2000, 1 << 30}, {5, 1500, 1500, 1 << 30}, {7, 2000, 7, 0}, {398, 2000, 407, 10 * entries[0].Size()}} {
		actual, err := log.ReadEntries(1, test.first, test.last, test.maxBytes)
		if require.NoError(t, err); !reflect.DeepEqual(actual, entries[test.first-1:test.expectedLast]) {
			t.Errorf("ReadEntries returned %d entries for %+v", len(actual), test)
		}
	}
}

func TestReadsRunConcurrentlyWithWriteAndMaintain(t *testing.T) {
	options := newTestOptions(newTestMemory(), newRandom(1))
	log, _ := openTestLog(t, options)
	writeIdleGroups(t, log, 5)
	ctx, cancel := context.WithCancel(t.Context())
	var lastIndex atomic.Uint64
	var workers sync.WaitGroup
	for _, step := range []func() error{
		log.Maintain,
		func() error { return checkEntry(log, wire.GroupID(lastIndex.Load()%5), 2) },
		func() error { _, _, err := log.ReadSnapshot(3); return err },
		func() error {
			if err := checkEntry(log, busyGroupID, lastIndex.Load()); !errors.Is(err, ErrUnavailable) {
				return err
			}
			return nil
		},
	} {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for retiredCount := uint64(0); retiredCount < 200 && !t.Failed(); retiredCount = log.retiredCount {
		if err := writeBusyEntry(log, lastIndex.Load()+1); err != nil {
			t.Error(err)
		}
		lastIndex.Add(1)
	}
	cancel()
	workers.Wait()
	require.NoError(t, errors.Join(log.Close(), log.Close()))
	if err := writeBusyEntry(log, 1); !errors.Is(err, errClosed) {
		t.Fatalf("Write returned %v after Close", err)
	}
	requireLoss(t, options, wire.LossNone)
}

func TestSameSeedGivesSameFiles(t *testing.T) {
	var results [2]map[string][]byte
	for i := range results {
		random := newRandom(1)
		memory, history := createClosedLog(t, random, 200)
		log, _ := openTestLog(t, newTestOptions(memory, random))
		writeHistory(t, log, random, history, 200)
		results[i] = readFiles(t, memory, testDirectory)
	}
	if !reflect.DeepEqual(results[0], results[1]) {
		t.Fatal("two runs with one seed wrote different files")
	}
}

func TestBatchDoesNotAllocateWhenReused(t *testing.T) {
	var batch Batch
	entries := []wire.Entry{buildEntry(1, 1)}
	if count := testing.AllocsPerRun(10, func() {
		batch.Reset()
		batch.AppendEntries(1, entries, 1)
		batch.PutHardState(1, wire.HardState{Term: 1})
	}); count > 0 {
		t.Fatalf("a batch made %v allocations, expected 0", count)
	}
}

// writeAndMaintain appends an entry of payloadBytes to group 1, and then does all maintenance that is due.
func writeAndMaintain(t *testing.T, log *Log, entryIndex uint64, payloadBytes int) {
	var batch Batch
	batch.AppendEntries(1, []wire.Entry{{Index: entryIndex, Term: 1, Data: make([]byte, payloadBytes)}}, 0)
	require.NoError(t, log.Write(&batch))
	runMaintenance(t, log)
}

func openDefaultLog(t *testing.T) *Log {
	options := newTestOptions(newTestMemory(), newRandom(1))
	options.SegmentBytes, options.BlockBytes = 0, 0
	log, _ := openTestLog(t, options)
	return log
}

func TestZeroFillIsPacedAndPrecedesEveryWrite(t *testing.T) {
	log := openDefaultLog(t)
	for entryIndex := uint64(1); entryIndex < 1500; entryIndex++ {
		writeAndMaintain(t, log, entryIndex, 100)
		if log.writeOffset == defaultBlockBytes && log.spares[0].filledBytes > zeroFillBytes {
			t.Fatalf("the next spare has %d filled bytes when a segment starts, expected at most %d",
				log.spares[0].filledBytes, zeroFillBytes)
		}
		newest := log.index.segments[len(log.index.segments)-1].file
		if len(log.index.segments) > 1 && newest.filledBytes < newest.size { // Open does not fill the first file
			t.Fatalf("entry %d is in a file with %d of %d bytes filled", entryIndex, newest.filledBytes, newest.size)
		}
	}
}

func TestLargeBatchesEnlargeTheSparesAtOnce(t *testing.T) {
	log := openDefaultLog(t)
	for entryIndex := range uint64(4) {
		writeAndMaintain(t, log, entryIndex+1, 200<<10)
	}
	if size := log.spares[0].size; size != defaultSegmentBytes {
		t.Errorf("the next spare has %d bytes, expected %d", size, defaultSegmentBytes)
	}
}
