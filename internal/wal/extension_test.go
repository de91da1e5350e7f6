package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// burstTest writes batches that exceed every spare file of a new log.
type burstTest struct {
	*testing.T
	random   *rand.Rand
	payloads [][]byte // of the entries of group 1
}

const burstSegmentBytes = 8 * minSegmentBytes

func (b *burstTest) openLog(filesystem vfs.FS) (*Log, wire.StoredHost) {
	options := newTestOptions(filesystem, b.random)
	options.SegmentBytes = burstSegmentBytes
	options.BlockBytes = 4096
	return openTestLog(b, options)
}

func (b *burstTest) writeEntry(log *Log, index uint64) {
	if index > uint64(len(b.payloads)) {
		b.payloads = append(b.payloads, generateBytes(b.random, minSegmentBytes))
	}
	var batch Batch
	batch.AppendEntries(1, []wire.Entry{{Index: index, Term: 1, Data: b.payloads[index-1]}}, index)
	require.NoError(b, log.Write(&batch))
}

// recoverFromPowerLoss requires that at least the entries up to durableIndex survive, and returns the last index.
func (b *burstTest) recoverFromPowerLoss(memory *vfs.Memory, durableIndex uint64) (log *Log, lastIndex uint64) {
	memory.Crash(b.random)
	log, host := b.openLog(memory)
	for _, group := range host.Groups {
		lastIndex = group.LastIndex
	}
	if host.Loss != wire.LossNone || lastIndex < durableIndex {
		b.Fatalf("recovered index %d with loss %v, expected index %d and no loss", lastIndex, host.Loss, durableIndex)
	}
	for index := uint64(1); index <= lastIndex; index++ {
		entries, err := log.ReadEntries(1, index, index, 1)
		if require.NoError(b, err); !bytes.Equal(entries[0].Data, b.payloads[index-1]) {
			b.Fatalf("entry %d has the wrong data", index)
		}
	}
	return log, lastIndex
}

func TestWriteExtendsTheFileUpToSegmentBytesWithoutANewFile(t *testing.T) {
	b := &burstTest{T: t, random: newRandom(1)}
	operationCounts := map[vfs.Operation]int{}
	log, _ := b.openLog(vfs.WithFaults(vfs.NewMemory(), func(operation vfs.Operation, _ string) error {
		operationCounts[operation]++
		return nil
	}))
	const fittingCount = burstSegmentBytes/minSegmentBytes - 1
	for index := uint64(1); index <= fittingCount; index++ {
		clear(operationCounts)
		b.writeEntry(log, index)
		if operationCounts[vfs.OperationCreate] != 0 || operationCounts[vfs.OperationSync] != 2 {
			t.Fatalf("batch %d did %v, expected a sync of the frame, one of its seal, and no new file", index, operationCounts)
		}
	}
	b.writeEntry(log, fittingCount+1)
	if segmentCount := len(log.index.segments); segmentCount != 2 {
		t.Fatalf("the log has %d segments after exceeding SegmentBytes, expected 2", segmentCount)
	}
}

func TestPowerLossWhileWriteExtendsAFileKeepsWrittenBatches(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		b := &burstTest{T: t, random: random}
		memory := vfs.NewMemory()
		var images []*vfs.Memory // of the disk before each operation
		log, _ := b.openLog(vfs.WithFaults(memory, func(vfs.Operation, string) error {
			images = append(images, memory.Clone())
			return nil
		}))
		checkImages := func(durableIndex uint64) {
			for _, image := range images {
				// The metadata has the size from before the extension, and the next run must not rely on more.
				recovered, lastIndex := b.recoverFromPowerLoss(image, durableIndex)
				b.writeEntry(recovered, lastIndex+1)
				b.recoverFromPowerLoss(image, lastIndex+1)
			}
			images = nil
		}
		images = nil
		for index := uint64(1); index <= burstSegmentBytes/minSegmentBytes+1; index++ {
			b.writeEntry(log, index)
			checkImages(index - 1)
			images = append(images, memory.Clone())
			checkImages(index)
		}
	})
}
