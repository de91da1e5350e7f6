package wal

import (
	"path/filepath"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// In a recycled file, the gap before a staged frame still holds valid frames of the file's previous segment.
func TestDamageBeforeTheGapOfAStagedFrameIsReported(t *testing.T) {
	random, memory := newRandom(1), newTestMemory()
	options := newTestOptions(memory, random)
	options.SegmentBytes = 32 << 10
	log, _ := openTestLog(t, options)
	writeBatch := func(batch *Batch) {
		batch.PutHardState(1, wire.HardState{Replica: 1, Term: log.lastFrame.number + 1})
		require.NoError(t, log.Write(batch))
	}
	for log.retiredCount < 10 || log.writeOffset < log.getNewestFile().size*7/8 {
		writeBatch(&Batch{})
		runMaintenance(t, log)
	}
	entry := wire.Entry{Index: 1, Term: 1, Data: generateBytes(random, 8<<10)}
	var pieceBatch, entryBatch Batch
	pieceBatch.StageData(entry.Data, 0, 4<<10)
	writeBatch(&pieceBatch)
	firstFrameBytes := log.writeOffset
	entryBatch.UseStagedData(entry.Data)
	entryBatch.AppendEntries(1, []wire.Entry{entry}, 0)
	writeBatch(&entryBatch)
	if firstFrameBytes > 4*testBlockBytes || log.writeOffset-log.lastFrame.countFrameBytes() == firstFrameBytes {
		t.Fatalf("the piece's frame ends at offset %d, expected a new segment and a gap after it", firstFrameBytes)
	}
	writeBatch(&Batch{})

	path := filepath.Join(testDirectory, formatSegmentName(log.getNewestFile().number))
	memory.CloseAll()
	content, err := vfs.ReadFile(memory, path)
	require.NoError(t, err)
	content[frameHeaderBytes] ^= 1
	overwriteFile(t, memory, path, content)
	unsealed := memory.Clone() // as an earlier release leaves the directory, so that only the frames reveal the damage
	requireLoss(t, options, wire.LossDamaged)
	require.NoError(t, unsealed.Remove(sealPath), unsealed.Remove(copyPath))
	options.FS = unsealed
	requireLoss(t, options, wire.LossDamaged)
}
