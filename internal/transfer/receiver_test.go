package transfer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const testChunkBytes, testIndex = 1 << 10, 9

type testReceiver struct {
	*Receiver
	source *raft.Link
	tasks  []task.Task
}

// startTransfers queues a snapshot of size bytes for each of the groups 1 to groupCount.
func startTransfers(groupCount wire.GroupID, size uint64) *testReceiver {
	e := &raft.Environment{Host: 1, ElectionTimeout: time.Second, Now: time.Hour, Random: rand.New(rand.NewPCG(1, 1))}
	r := &testReceiver{source: e.GetLink(2)}
	r.Receiver = NewReceiver(e, testChunkBytes, func(work task.Task) { r.tasks = append(r.tasks, work) })
	offered := &wire.Snapshot{Position: wire.Position{Index: testIndex}, Size: size}
	for i := range groupCount {
		r.Enqueue(i+1, raft.NewReplica(e, &wire.StoredGroup{ID: i + 1}), offered, r.source)
	}
	r.StartQueued()
	return r
}

func TestChunksAreWrittenOnceAndInOrder(t *testing.T) {
	r := startTransfers(1, 2)
	for offset := range 2 {
		for _, sent := range []byte{1, 0, 0, 1} {
			r.HandleChunk(1, r.source, wire.Chunk{Index: testIndex, Offset: uint64(sent), Data: []byte{sent}})
		}
		work := r.tasks[offset].(*task.WriteChunk)
		hasEnded, isCurrent := r.HandleWritten(work)
		if len(r.tasks) != offset+1 || int(work.Data[0]) != offset || hasEnded != (offset == 1) || !isCurrent {
			t.Fatalf("offset %d: %d tasks, %+v, ended %t, current %t", offset, len(r.tasks), work, hasEnded, isCurrent)
		}
	}
	if r.CountWork() != 0 {
		t.Errorf("%d slots are in use after the last chunk", r.CountWork())
	}
}

func TestUnansweredTransferFreesItsSlots(t *testing.T) {
	r := startTransfers(3, 2*testChunkBytes)
	for range maxChunkRequests {
		if r.transfers[3].slots != 0 {
			t.Fatal("three large transfers run at once")
		}
		r.environment.Now += time.Second
		r.Maintain(1)
		r.StartQueued()
	}
	if r.IsReceiving(1) || r.transfers[3].slots == 0 {
		t.Error("the transfer of group 3 has not replaced that of group 1")
	}
}

func TestWriteOfAnAbandonedTransferIsDiscarded(t *testing.T) {
	r := startTransfers(1, 2)
	r.HandleChunk(1, r.source, wire.Chunk{Index: testIndex, Data: []byte{0}})
	abandoned := r.transfers[1]
	r.Abandon(1)
	r.Enqueue(1, abandoned.replica, &abandoned.snapshot, r.source)
	_, isCurrent := r.HandleWritten(r.tasks[0].(*task.WriteChunk))
	if _, isDiscarded := r.tasks[len(r.tasks)-1].(*task.DiscardSnapshot); isCurrent || !isDiscarded {
		t.Errorf("isCurrent is %t and isDiscarded is %t, expected false and true", isCurrent, isDiscarded)
	}
}
