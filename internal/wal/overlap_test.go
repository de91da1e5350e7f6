package wal

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// overlapTest writes one entry in each batch, and overlaps the batches wherever the log allows that.
type overlapTest struct {
	*testing.T
	random *rand.Rand
	memory *vfs.Memory
	log    *Log
	// failureRate is the probability that a sync fails, which leaves its data in the page cache.
	failureRate float64
	// The entries up to finishedIndex are acknowledged. unrun holds the pending writes, with nil for those that have run.
	finishedIndex uint64
	unrun         []*PendingWrite
}

func newOverlapTest(t *testing.T, seed uint64) *overlapTest {
	o := &overlapTest{T: t, random: newRandom(seed), memory: newTestMemory()}
	o.reopenLog()
	var batch Batch
	batch.PutHostState(wire.HostState{IsProtocol6Finalized: true})
	require.NoError(t, o.log.Write(&batch))
	return o
}

// reopenLog checks that recovery reports no loss and keeps every acknowledged entry.
func (o *overlapTest) reopenLog() {
	o.Helper()
	o.failureRate, o.unrun = 0, nil
	filesystem := vfs.WithFaults(o.memory, func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync && o.random.Float64() < o.failureRate {
			return syscall.EIO
		}
		return nil
	})
	var host wire.StoredHost
	o.log, host = openTestLog(o.T, newTestOptions(filesystem, o.random))
	var lastIndex uint64
	if len(host.Groups) > 0 {
		lastIndex = host.Groups[0].LastIndex
	}
	if host.Loss != wire.LossNone || lastIndex < o.finishedIndex {
		o.Fatalf("Loss is %d and the last index %d, expected none and at least %d", host.Loss, lastIndex, o.finishedIndex)
	}
	for o.finishedIndex = 0; o.finishedIndex < lastIndex; o.finishedIndex++ {
		require.NoError(o.T, checkEntry(o.log, busyGroupID, o.finishedIndex+1))
	}
}

func (o *overlapTest) buildNextBatch() *Batch {
	return buildUnsealedBatch(o.T, o.finishedIndex+uint64(len(o.unrun))+1)
}

// beginWrite writes the next batch alone if it cannot overlap and nothing is pending.
func (o *overlapTest) beginWrite() {
	if pending := o.log.BeginWrite(o.buildNextBatch()); pending != nil {
		o.unrun = append(o.unrun, pending)
	} else if len(o.unrun) == 0 && o.log.Write(o.buildNextBatch()) == nil {
		o.finishedIndex++
	}
}

func (o *overlapTest) runWrite(index int) {
	if o.unrun[index] != nil {
		o.unrun[index].Run()
		o.unrun[index] = nil
	}
}

func (o *overlapTest) finishWrite() {
	o.runWrite(0)
	if o.log.FinishWrite(func() {}) == nil {
		o.finishedIndex, o.unrun = o.finishedIndex+1, o.unrun[1:]
	} else {
		o.unrun = nil
	}
}

func TestOverlappingWritesSurviveFailuresKillsAndPowerLosses(t *testing.T) {
	for seed := range uint64(150) {
		o := newOverlapTest(t, seed)
		for range 6 {
			o.failureRate = []float64{0, 0.15}[o.random.IntN(2)]
			for range o.random.IntN(25) {
				switch choice := o.random.IntN(5); {
				case choice < 2 || len(o.unrun) == 0:
					o.beginWrite()
				case choice < 4:
					o.runWrite(o.random.IntN(len(o.unrun)))
				default:
					o.finishWrite()
				}
			}
			if o.random.IntN(2) == 0 {
				o.memory.CloseAll()
				o.reopenLog() // what it has read from the page cache must survive the next crash
			}
			o.memory.Crash([]*rand.Rand{nil, o.random}[o.random.IntN(2)])
			o.reopenLog()
		}
	}
}

// beginTwoWrites returns once two writes are pending.
func (o *overlapTest) beginTwoWrites() {
	for len(o.unrun) < 2 {
		count := len(o.unrun)
		if o.beginWrite(); count == 1 && len(o.unrun) == 1 {
			o.finishWrite()
		}
	}
}

func TestFrameAfterATornOneThatItOverlapsIsDropped(t *testing.T) {
	o := newOverlapTest(t, 1)
	o.beginTwoWrites()
	o.runWrite(1)
	expected := o.finishedIndex
	o.memory.Crash(nil)
	if o.reopenLog(); o.finishedIndex != expected {
		t.Fatalf("the last index is %d, expected %d", o.finishedIndex, expected)
	}
}

func TestDamageToAnOverlappedFrameIsReportedOnceItIsSealed(t *testing.T) {
	o := newOverlapTest(t, 1)
	o.beginTwoWrites()
	o.finishWrite()
	overlapped := locateLastFrame(o.log)
	o.finishWrite()
	var seal Batch
	seal.SealEarlierBatches()
	require.NoError(t, o.log.Write(&seal))
	o.memory.Crash(nil)
	overlapped.applyDamage(t, o.memory, o.random)
	if _, host := openTestLog(t, newTestOptions(o.memory, o.random)); host.Loss != wire.LossDamaged {
		t.Fatalf("Loss is %d, expected LossDamaged", host.Loss)
	}
}

// See journal/bugs/late-seal-is-only-a-copy.md.
func TestDamageToALateCopyAndOneOfItsFramesIsReported(t *testing.T) {
	for damagedIndex := range MaxWritesInFlight {
		o := newOverlapTest(t, 1)
		o.beginTwoWrites()
		if o.beginWrite(); len(o.unrun) != MaxWritesInFlight {
			t.Fatalf("%d writes are pending, expected %d", len(o.unrun), MaxWritesInFlight)
		}
		var frames []storedFrame
		for range MaxWritesInFlight {
			o.finishWrite()
			frames = append(frames, locateLastFrame(o.log))
		}
		var seal Batch
		seal.SealEarlierBatches()
		require.NoError(t, o.log.Write(&seal))
		o.memory.Crash(nil)
		storedFrame{copyPath, o.log.copies.lastCopy}.eraseBytes(t, o.memory)
		frames[damagedIndex].eraseBytes(t, o.memory)
		requireLoss(t, newTestOptions(o.memory, o.random), wire.LossDamaged)
	}
}

// Both overlapped frames are valid, although their writes have failed. The sealed frames that supersede them are then damaged.
func TestFailedOverlappingWritesDoNotHideDamageToTheirRetry(t *testing.T) {
	for _, unsealedCount := range []int{0, 1, 2} {
		o := newOverlapTest(t, 1)
		o.beginTwoWrites()
		o.unrun[0].Run()
		o.unrun[0].err, o.unrun[0] = syscall.EIO, nil
		o.runWrite(1)
		failedPath := locateLastFrame(o.log).path
		o.finishWrite()
		var retries []storedFrame
		for range unsealedCount {
			require.NoError(t, o.log.Write(o.buildNextBatch()))
			retries = append(retries, locateLastFrame(o.log))
		}
		var batch Batch
		batch.PutHardState(busyGroupID, wire.HardState{Replica: 1, Term: 7})
		require.NoError(t, o.log.Write(&batch))
		if locateLastFrame(o.log).path == failedPath {
			t.Fatal("the log continues in the file of the failed write")
		}
		o.memory.Crash(nil)
		for _, retry := range append(retries, locateLastFrame(o.log)) {
			retry.applyDamage(t, o.memory, o.random)
		}
		_, host := openTestLog(t, newTestOptions(o.memory, o.random))
		isRestored := len(host.Groups) > 0 && host.Groups[0].HardState.Term == 7
		if isRestored != (unsealedCount < 2) || isRestored != (host.Loss == wire.LossNone) {
			t.Fatalf("after %d unsealed frames, Loss is %d and the groups are %+v", unsealedCount, host.Loss, host.Groups)
		}
	}
}

// If sealed frames overlapped, neither the second one nor its copy would prove the first durable. See journal/overlapping-copies.md.
func TestDamageToASealedFrameAndAllItsCopiesIsReportedBeforeAnIntactOne(t *testing.T) {
	o, command := newOverlapTest(t, 1), []byte("the damaged command")
	var pending []*PendingWrite
	for i, data := range [][]byte{command, []byte("the intact command")} {
		var batch Batch
		batch.AppendEntries(busyGroupID, []wire.Entry{{Index: uint64(i + 1), Term: 1, Kind: wire.EntryCommand, Data: data}}, 0)
		if write := o.log.BeginWrite(&batch); write != nil {
			pending = append(pending, write)
		} else {
			require.NoError(t, o.log.Write(&batch))
		}
	}
	for _, write := range pending {
		write.Run()
		require.NoError(t, o.log.FinishWrite(func() {}))
	}
	o.memory.Crash(nil)
	for path, content := range readFiles(t, o.memory, testDirectory) {
		for offset := range content {
			if bytes.HasPrefix(content[offset:], command) {
				require.NoError(t, o.memory.FlipBit(path, int64(offset)*8))
			}
		}
	}
	requireLoss(t, newTestOptions(o.memory, o.random), wire.LossDamaged)
}
