package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// copyTestSegmentBytes lets one copy hold MaxWritesInFlight frames.
const copyTestSegmentBytes = 4096

// runRandomSteps begins, runs and finishes writes in a random order, and alternates between sealed and unsealed ones.
func (o *overlapTest) runRandomSteps(stepCount int) {
	for range stepCount {
		if o.random.IntN(12) == 0 {
			o.sealsBatches = o.random.IntN(4) > 0
		}
		switch choice := o.random.IntN(6); {
		case choice < 3 || len(o.unrun) == 0:
			o.beginWrite()
		case choice < 4:
			o.runWrite(o.random.IntN(len(o.unrun)))
		default:
			o.finishWrite()
		}
	}
}

// interruptWrites writes only the frame, only the copy, or neither, for each write that has not run.
func (o *overlapTest) interruptWrites() {
	for _, p := range o.unrun {
		switch choice := o.random.IntN(3); {
		case p == nil:
		case choice == 0:
			p.writeFrame()
		case choice == 1 && !p.isUnsealed():
			p.writeCopy()
		}
	}
}

func TestOverlappingCopiesSurviveFailuresKillsAndPowerLosses(t *testing.T) {
	for seed := range uint64(400) {
		o := newOverlapTestWithSegments(t, seed, copyTestSegmentBytes)
		for range 6 {
			o.sealsBatches, o.failureRate = true, []float64{0, 0.1}[o.random.IntN(2)]
			o.runRandomSteps(o.random.IntN(25))
			o.failureRate = []float64{0, 0.5}[o.random.IntN(2)] // for writes that only the page cache has
			if o.interruptWrites(); o.random.IntN(2) == 0 {
				o.memory.CloseAll()
				o.reopenLog()
			}
			o.memory.Crash([]*rand.Rand{nil, o.random}[o.random.IntN(2)])
			o.reopenLog()
		}
	}
}

// recoverImage returns the last index and the loss that a start finds in image.
func (o *overlapTest) recoverImage(image *vfs.Memory) (lastIndex uint64, loss wire.Loss) {
	_, host := openTestLog(o.T, newTestOptions(image, o.random))
	if len(host.Groups) > 0 {
		lastIndex = host.Groups[0].LastIndex
	}
	return lastIndex, host.Loss
}

func TestDamageToFramesWithOverlappingCopiesIsRestoredOrReported(t *testing.T) {
	for seed := range uint64(1500) {
		o := newOverlapTestWithSegments(t, seed, copyTestSegmentBytes)
		o.sealsBatches, o.failureRate = true, []float64{0, 0.1}[seed%2]
		o.runRandomSteps(5 + o.random.IntN(40))
		o.interruptWrites()
		o.memory.Crash(nil)
		tail := o.finishedFrames[max(len(o.finishedFrames)-2*MaxWritesInFlight, 0):]
		for range 4 {
			image, intactCount, isSparse := o.memory.Clone(), o.random.IntN(len(tail)+1), o.random.IntN(2) == 0
			for _, damaged := range tail[intactCount:] {
				// The host deletes the file of a failed write once its frames are relocated.
				if _, err := image.Stat(damaged.path); err == nil && (!isSparse || o.random.IntN(2) == 0) {
					damaged.applyDamage(t, image, o.random)
				}
			}
			if lastIndex, loss := o.recoverImage(image); loss == wire.LossNone && lastIndex < o.sealedIndex {
				t.Fatalf("seed %d: the last index is %d without a loss, expected at least %d", seed, lastIndex, o.sealedIndex)
			}
		}
	}
}

// newOverlappingCopies returns a log with MaxWritesInFlight pending writes that have copies.
func newOverlappingCopies(t *testing.T) (o *overlapTest, writes []*PendingWrite) {
	o = newOverlapTestWithSegments(t, 1, copyTestSegmentBytes)
	for o.sealsBatches = true; len(o.unrun) < MaxWritesInFlight; {
		count := len(o.unrun)
		for o.beginWrite(); len(o.unrun) == count && count > 0; count-- {
			o.finishWrite()
		}
	}
	return o, slices.Clone(o.unrun)
}

// eraseWrite overwrites one write with zeros: the frame for an even writeIndex, and otherwise the copies, of writes[writeIndex/2].
func eraseWrite(t *testing.T, image *vfs.Memory, writes []*PendingWrite, writeIndex int) {
	p := writes[writeIndex/2]
	path, erased := copyPath, p.copyRange
	if writeIndex%2 == 0 {
		path, erased = p.handle.path, byteRange{p.written.offset, p.written.offset + p.written.countFrameBytes()}
	}
	file, err := image.Open(path)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, erased.end-erased.start), erased.start)
	require.NoError(t, err, file.Sync(), file.Close())
}

// The power also tears the copy of the next frame, wherever the log would have written that.
func TestOverlappingFramesSurviveDamageToAnyTwoWritesButThoseOfTheLast(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	for range writes {
		o.finishWrite()
	}
	next, _ := o.log.selectCopyRange(testBlockBytes)
	require.NoError(t, o.log.copies.handle.writeAndSync(make([]byte, testBlockBytes), next.start))
	o.memory.Crash(nil)
	for first := range 2*len(writes) - 2 {
		for second := first; second < 2*len(writes); second++ {
			t.Run(fmt.Sprint(first, second), func(t *testing.T) {
				image := o.memory.Clone()
				eraseWrite(t, image, writes, first)
				eraseWrite(t, image, writes, second)
				for range 2 {
					requireEntriesWithoutLoss(t, image, o.finishedIndex)
					image.Crash(nil)
				}
			})
		}
	}
}

func TestOverlappingFrameIsLostOnlyWithAllWritesThatHoldIt(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	for range writes {
		o.finishWrite()
	}
	o.memory.Crash(nil)
	for erasedSet := range 1 << (2 * len(writes)) {
		image, hasErasedFrame, areCopiesErased := o.memory.Clone(), false, true
		for writeIndex := 2*len(writes) - 1; writeIndex >= 0; writeIndex-- {
			isErased, isCopy := erasedSet&(1<<writeIndex) != 0, writeIndex%2 == 1
			if isErased {
				eraseWrite(t, image, writes, writeIndex)
			}
			areCopiesErased = areCopiesErased && (isErased || !isCopy)
			hasErasedFrame = hasErasedFrame || !isCopy && isErased && areCopiesErased
		}
		if lastIndex, loss := o.recoverImage(image); !hasErasedFrame && (lastIndex != o.finishedIndex || loss != wire.LossNone) {
			t.Errorf("without the writes %06b, Loss is %d and the last index %d, expected none and %d", erasedSet, loss, lastIndex, o.finishedIndex)
		}
	}
}

func TestLogKeepsTheCopiesOfOverlappedFrames(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	for range writes {
		o.finishWrite()
	}
	for byteCount := int64(testBlockBytes); byteCount <= o.log.getMaxCopyBytes(); byteCount += testBlockBytes {
		next, _ := o.log.selectCopyRange(byteCount)
		if slices.ContainsFunc(writes, func(p *PendingWrite) bool { return next.start < p.copyRange.end && p.copyRange.start < next.end }) {
			t.Fatalf("the next copy would overwrite %+v, which holds a copy of an overlapped frame", next)
		}
	}
}

// The unsealed frame would be in only two writes, neither of which is that of the last frame.
func TestSealedFrameOverlapsNoUnsealedOne(t *testing.T) {
	o := newOverlapTestWithSegments(t, 1, copyTestSegmentBytes)
	o.beginTwoWrites()
	o.finishWrite()
	if o.sealsBatches = true; o.log.BeginWrite(o.buildNextBatch()) != nil {
		t.Fatal("BeginWrite has accepted a sealed batch while an unsealed write is pending")
	}
	if o.sealsBatches = false; o.log.BeginWrite(o.buildNextBatch()) == nil {
		t.Fatal("BeginWrite has refused an unsealed batch too")
	}
}

func TestOverlappingCopyProvesNoTornPredecessorDurable(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	writes[1].Run()
	writes[2].Run()
	for _, p := range writes[1:] { // the first block of each copy is torn
		require.NoError(t, o.log.copies.handle.writeAndSync(make([]byte, testBlockBytes), p.copyRange.start))
	}
	expected := o.finishedIndex
	o.memory.Crash(nil)
	if o.reopenLog(); o.finishedIndex != expected {
		t.Fatalf("the last index is %d, expected %d", o.finishedIndex, expected)
	}
}

// The first frame is in the page cache alone, and only the second has a copy.
func TestStartRewritesTheFrameThatARestoredCopyHasOverlapped(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	expected := o.finishedIndex + 2
	o.failureRate = 1
	writes[0].writeFrame()
	o.failureRate = 0
	writes[1].writeCopy()
	o.memory.CloseAll()
	if o.reopenLog(); o.finishedIndex != expected {
		t.Fatalf("the last index is %d, expected %d", o.finishedIndex, expected)
	}
	o.memory.Crash(nil)
	o.reopenLog()
}

// The copies of the failed writes would continue the log up to the sealed frame's number, with other records.
func TestCopiesOfFailedWritesDoNotHideDamageToTheirRetries(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	writes[0].Run()
	writes[1].writeCopy()
	writes[2].writeCopy()
	writes[0].err, o.unrun[0] = syscall.EIO, nil
	o.finishWrite()
	o.log.copies.overlappedCopies = [...]byteRange{writes[1].copyRange, writes[2].copyRange} // so that they are not overwritten
	require.NoError(t, o.log.Write(buildUnsealedBatch(t, o.finishedIndex+1)))
	retry := locateLastFrame(o.log)
	o.log.seals.isLastFrameBuffered = false // so that it gets no copy
	var batch Batch
	batch.PutHardState(busyGroupID, wire.HardState{Replica: 1, Term: 7})
	require.NoError(t, o.log.Write(&batch))
	o.memory.Crash(nil)
	retry.applyDamage(t, o.memory, o.random)
	locateLastFrame(o.log).applyDamage(t, o.memory, o.random)
	requireLoss(t, newTestOptions(o.memory, o.random), wire.LossDamaged)
}

func TestOverlappingCopyLeavesTheSyncedSealOfAnOverlappedFrameAlone(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	writes[0].writeFrame() // as if its copy had not fitted
	o.unrun[0] = nil
	o.finishWrite()
	start := (o.log.seals.nextSlot ^ 1) * sealSlotBytes
	synced := readFiles(t, o.memory, testDirectory)[o.log.directory.joinPath(sealName)][start:][:sealBytes]
	o.finishWrite()
	o.finishWrite()
	if !slices.Equal(readFiles(t, o.memory, testDirectory)[o.log.directory.joinPath(sealName)][start:][:sealBytes], synced) {
		t.Fatal("an unsynced seal has replaced the synced one, which a torn write could erase")
	}
}

func TestOverlappingCopiesFollowAReplacedFile(t *testing.T) {
	o, writes := newOverlappingCopies(t)
	for range writes {
		o.finishWrite()
	}
	require.NoError(t, o.memory.Remove(copyPath), o.log.CheckDirectory())
	for !o.log.lastFrame.hasOverlappingCopy || o.log.copies.needsNewFile.Load() {
		o.beginTwoWrites()
		o.finishWrite()
		o.finishWrite()
	}
	o.memory.Crash(nil)
	locateLastFrame(o.log).applyDamage(t, o.memory, o.random)
	o.reopenLog()
}
