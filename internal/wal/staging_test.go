package wal

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// stagedEntry is a large entry that a test stages over several batches.
type stagedEntry struct {
	data        []byte
	stagedBytes int
}

// extendBatch adds the next piece of e to batch or, after the last, appends e to a group of h. It sometimes omits a step.
func (e *stagedEntry) extendBatch(random *rand.Rand, batch *Batch, h *hostModel) {
	if e.data == nil {
		e.data = generateBytes(random, 200+random.IntN(1000))
	}
	end := e.stagedBytes + 100 + random.IntN(500)
	group := h.groups[1]
	switch {
	case random.IntN(20) == 0:
		return
	case end < len(e.data):
		batch.StageData(e.data, e.stagedBytes, end)
		e.stagedBytes = end
		return
	case group.term > 0:
		entries := make([]wire.Entry, 1+random.IntN(3))
		for i := range entries {
			entries[i] = wire.Entry{Index: group.getLastIndex() + 1 + uint64(i), Term: group.term, Data: []byte{byte(i)}}
		}
		entries[random.IntN(len(entries))].Data = e.data
		group.entries = slices.Concat(group.entries, entries)
		group.commitIndex = group.getLastIndex()
		h.groups[1] = group
		batch.UseStagedData(e.data)
		batch.AppendEntries(1, entries, group.commitIndex)
	}
	*e = stagedEntry{}
}

func TestPowerLossWhileEntriesAreStagedKeepsWrittenBatches(t *testing.T) {
	var stagedFrameCount atomic.Int64
	t.Cleanup(func() {
		if stagedFrameCount.Load() < int64(*seedCount) {
			t.Errorf("%d frames were written around staged data, expected at least %d", stagedFrameCount.Load(), *seedCount)
		}
	})
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		c := &crashTest{
			t: t, random: random, checksEveryStep: true, reclaimsSpace: random.IntN(4) == 0,
			errorPercent: random.IntN(2) * 2, stopPercent: random.IntN(2), staged: &stagedEntry{}, segmentBytes: 16 << 10,
		}
		c.runSteps(120)
		stagedFrameCount.Add(c.stagedFrameCount)
	})
}

// sizeRecordingFS records the size of the largest write to a file that it has opened.
type sizeRecordingFS struct {
	vfs.FS
	maxWriteBytes *int
}

type sizeRecordingFile struct {
	vfs.File
	maxWriteBytes *int
}

func (f sizeRecordingFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return sizeRecordingFile{file, f.maxWriteBytes}, err
}

func (f sizeRecordingFile) WriteAt(data []byte, offset int64) (int, error) {
	*f.maxWriteBytes = max(*f.maxWriteBytes, len(data))
	return f.File.WriteAt(data, offset)
}

func TestStagedEntriesAreWrittenInPieces(t *testing.T) {
	const pieceBytes, entryBytes, entryCount = 1 << 10, 8 << 10, 20
	random, maxWriteBytes := newRandom(1), 0
	options := newTestOptions(sizeRecordingFS{newTestMemory(), &maxWriteBytes}, random)
	options.SegmentBytes = 32 << 10
	log, _ := openTestLog(t, options)
	var expected []wire.Entry
	for index := uint64(1); index <= entryCount; index++ {
		runMaintenance(t, log)
		maxWriteBytes = 0
		entry := wire.Entry{Index: index, Term: 1, Data: generateBytes(random, entryBytes)}
		var batch Batch
		for end := pieceBytes; end < entryBytes; end += pieceBytes {
			batch.PutHardState(2, wire.HardState{Replica: 1, Term: index})
			batch.StageData(entry.Data, end-pieceBytes, end)
			require.NoError(t, log.Write(&batch))
			batch.Reset()
		}
		batch.UseStagedData(entry.Data)
		batch.AppendEntries(1, []wire.Entry{entry}, 0)
		require.NoError(t, log.Write(&batch))
		if maxWriteBytes > 2*pieceBytes {
			t.Fatalf("entry %d took a write of %d bytes, expected at most %d", index, maxWriteBytes, 2*pieceBytes)
		}
		expected = append(expected, entry)
	}
	require.NoError(t, log.Close())
	log, host := openTestLog(t, options)
	actual, err := log.ReadEntries(1, 1, entryCount, 1<<20)
	require.NoError(t, err)
	if host.Loss != wire.LossNone || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Loss is %d and %d entries were read, expected no loss and the %d written ones", host.Loss, len(actual), entryCount)
	}
}

func TestPieceLeavesAFrameThatHasOutgrownTheGapIntact(t *testing.T) {
	const pieceBytes = 1 << 10
	random := newRandom(1)
	options := newTestOptions(newTestMemory(), random)
	options.SegmentBytes = 64 << 10
	log, _ := openTestLog(t, options)
	runMaintenance(t, log)
	data := generateBytes(random, 4*pieceBytes)
	var batch Batch
	batch.PutHardState(1, wire.HardState{Replica: 1, Term: 1})
	batch.StageData(data, 0, pieceBytes)
	require.NoError(t, log.Write(&batch))
	if log.staging.stagedBytes == 0 {
		t.Fatal("stagedBytes is 0, expected the first piece")
	}

	// This frame covers the offset of the second piece.
	expected := []wire.Entry{{Index: 1, Term: 1, Data: generateBytes(random, int(log.staging.offset-log.writeOffset)+len(data))}}
	batch.Reset()
	batch.AppendEntries(1, expected, 0)
	batch.StageData(data, pieceBytes, 2*pieceBytes)
	require.NoError(t, log.Write(&batch))
	if log.staging.segmentNumber != log.lastSegmentNumber {
		t.Fatalf("the frame is in segment %d, expected %d", log.lastSegmentNumber, log.staging.segmentNumber)
	}
	actual, err := log.ReadEntries(1, 1, 1, 1<<20)
	if require.NoError(t, err, log.Close()); !reflect.DeepEqual(actual, expected) {
		t.Fatal("the entry that was read differs from the written one")
	}
}
