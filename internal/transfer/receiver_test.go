package transfer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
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
	offered := &wire.Snapshot{Position: wire.Position{Index: testIndex}, Size: size, Membership: &wire.Membership{}}
	for i := range groupCount {
		r.Enqueue(i+1, raft.NewReplica(e, &wire.StoredGroup{ID: i + 1}), offered, r.source)
	}
	r.StartQueued()
	return r
}

// deliverChunks delivers the chunks of group 1 with the given indexes. Each is filled with its index.
func (r *testReceiver) deliverChunks(from *raft.Link, indexes ...byte) {
	for _, index := range indexes {
		r.HandleChunk(1, from, wire.Chunk{
			Index: testIndex, Offset: uint64(index) * testChunkBytes, Data: bytes.Repeat([]byte{index}, testChunkBytes),
		})
	}
}

// completeWrites completes all tasks, which must be writes, and returns the indexes of their chunks.
func (r *testReceiver) completeWrites() (indexes []byte) {
	for ; len(r.tasks) > 0; r.tasks = r.tasks[1:] {
		work := r.tasks[0].(*task.WriteChunk)
		for _, part := range work.Parts {
			indexes = append(indexes, part[0])
		}
		work.Writer = new(snapshot.Writer)
		r.HandleWritten(work)
	}
	return indexes
}

// maintainFor maintains group 1 for duration.
func (r *testReceiver) maintainFor(duration time.Duration) {
	e := r.environment
	for range duration / e.GetHeartbeatInterval() {
		e.Now += e.GetHeartbeatInterval()
		r.Maintain(1)
		r.StartQueued()
	}
}

func TestChunksAreWrittenOnceAndInOrder(t *testing.T) {
	r := startTransfers(1, 4*testChunkBytes)
	r.deliverChunks(r.source, 1, 1, 0, 0, 1)
	written := r.completeWrites()
	r.deliverChunks(r.source, 3, 0, 2, 3)
	written = append(written, r.completeWrites()...)
	if !bytes.Equal(written, []byte{0, 1, 2, 3}) || r.CountWork() != 0 {
		t.Errorf("chunks %v were written and CountWork is %d, expected [0 1 2 3] and 0", written, r.CountWork())
	}
}

func TestUnansweredTransferFreesItsSlots(t *testing.T) {
	r := startTransfers(3, 2*testChunkBytes)
	r.maintainFor(suspensionTimeout.ToDuration(time.Second))
	if r.transfers[3].slots != 0 {
		t.Fatal("three large transfers run at once")
	}
	r.maintainFor(time.Second)
	if r.IsReceiving(1) || r.transfers[3].slots == 0 {
		t.Error("the transfer of group 3 has not replaced that of group 1")
	}
}

// startSuspendedTransfer returns a transfer of three chunks that was suspended after the first.
func startSuspendedTransfer() *testReceiver {
	r := startTransfers(1, 3*testChunkBytes)
	r.deliverChunks(r.source, 0)
	r.completeWrites()
	r.maintainFor(time.Minute)
	return r
}

func TestSuspendedTransferResumesAtItsOffset(t *testing.T) {
	for name, v := range map[string]struct {
		leader, expectedSource wire.HostID
		checksum               uint32
		isSourceDown           bool
	}{
		"same leader":                       {leader: 2, expectedSource: 2},
		"new leader with another payload":   {leader: 3, expectedSource: 2, checksum: 1},
		"source down, and an equal payload": {leader: 3, expectedSource: 3, isSourceDown: true},
	} {
		r := startSuspendedTransfer()
		r.source.Down = v.isSourceDown
		offered := r.transfers[1].snapshot
		offered.Checksum = v.checksum
		r.MergeOffer(1, &offered, r.environment.GetLink(v.leader))
		r.StartQueued()
		r.deliverChunks(r.environment.GetLink(v.expectedSource), 0, 1, 2)
		if written := r.completeWrites(); !bytes.Equal(written, []byte{1, 2}) || r.CountWork() != 0 {
			t.Errorf("%s: chunks %v were written and CountWork is %d, expected [1 2] and 0", name, written, r.CountWork())
		}
	}
}

func TestUnusablePartialFileIsDiscarded(t *testing.T) {
	other := &wire.Snapshot{Position: wire.Position{Index: testIndex}, Size: 3 * testChunkBytes, Checksum: 1}
	for name, run := range map[string]func(*testReceiver){
		"no offer": func(r *testReceiver) { r.maintainFor(expiryTimeout.ToDuration(time.Second)) },
		"the replica has joined another lineage": func(r *testReceiver) {
			first := wire.Position{Index: 1, Term: 1}
			r.transfers[1].replica.InstallSnapshot(&wire.Snapshot{Position: first, Membership: &wire.Membership{Lineage: 2}})
			r.maintainFor(time.Second)
		},
		"silent source, and another payload": func(r *testReceiver) {
			for range 8 {
				r.MergeOffer(1, other, r.environment.GetLink(3))
				r.maintainFor(r.environment.GetHeartbeatInterval())
			}
		},
	} {
		r := startSuspendedTransfer()
		run(r)
		if len(r.tasks) != 1 || r.tasks[0].(*task.DiscardSnapshot).Writer == nil || r.CountWork() != 0 {
			t.Errorf("%s: the tasks are %v and CountWork is %d, expected one removal and 0", name, r.tasks, r.CountWork())
		}
	}
}

func TestWriteOfAnAbandonedTransferIsDiscarded(t *testing.T) {
	r := startTransfers(1, 2*testChunkBytes)
	r.deliverChunks(r.source, 0)
	abandoned := r.transfers[1]
	r.Abandon(1)
	r.Enqueue(1, abandoned.replica, &abandoned.snapshot, r.source)
	_, isCurrent := r.HandleWritten(r.tasks[0].(*task.WriteChunk))
	if _, isDiscarded := r.tasks[len(r.tasks)-1].(*task.DiscardSnapshot); isCurrent || !isDiscarded {
		t.Errorf("isCurrent is %t and isDiscarded is %t, expected false and true", isCurrent, isDiscarded)
	}
}

func TestOvertakenChunkIsRequestedAgain(t *testing.T) {
	r := startTransfers(1, 2*testChunkBytes)
	lost := &r.transfers[1].chunks[0]
	firstSequence := lost.lastSequence
	r.deliverChunks(r.source, 1)
	for range 2 { // without a silence, after which a probe would request it too
		r.Maintain(1)
	}
	if lost.lastSequence == firstSequence {
		t.Errorf("chunk 0 still has the request %d, expected a later one", firstSequence)
	}
}
