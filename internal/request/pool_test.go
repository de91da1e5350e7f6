package request

import (
	"bytes"
	"reflect"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRequestIsResetOnlyByItsLastRelease(t *testing.T) {
	r := Acquire()
	r.JoinData([]byte("header"), nil)
	r.reuse.buffer, r.Priority, r.Charges, r.Caller, r.IsBlocking = nil, PriorityLow, 1, 2, true
	r.Data, r.Fence, r.Argument, r.StartedAt, r.Kind, r.EntryKind = []byte("data"), 1, 2, 3, KindRead, wire.EntryNoop
	r.Quota = &countingListener{}
	r.SetListener(&countingListener{})
	r.GetDoneChannel()
	r.PublishUntilDone(new(atomic.Pointer[Request]))
	r.Retain()
	r.BeginAttempt(4)
	r.MarkCommitted(position, 5)
	r.Complete(position, "value", nil)
	r.Release()
	if !r.IsDone() || r.GetResult().Value != "value" {
		t.Fatalf("the result is %+v while a reference remains", *r.GetResult())
	}
	r.Release()
	expected := newPooledRequest()
	expected.reuse.generation.Store(r.GetGeneration())
	if !reflect.DeepEqual(r, expected) {
		t.Errorf("the released request is %+v, expected %+v", r, expected)
	}
}

func TestSharedDataOutlastsItsRequest(t *testing.T) {
	r := newPooledRequest()
	copyData := func(text string) []byte {
		r.Data = []byte(text)
		original := r.Data
		r.CopyData()
		clear(original)
		return r.Data
	}
	first, second := copyData("first"), copyData("other")
	if &first[0] != &second[0] || string(second) != "other" {
		t.Errorf("the second copy is %q, expected \"other\" in the array of the first", second)
	}
	shared := r.ShareData()
	if copyData("third"); string(shared) != "other" {
		t.Errorf("the shared data is %q after the next copy, expected \"other\"", shared)
	}
}

func TestSmallDataDoesNotKeepALargeBuffer(t *testing.T) {
	r := newPooledRequest()
	for _, size := range []int{maxBufferBytes / 2, 16, 2 * maxBufferBytes} {
		r.Data = bytes.Repeat([]byte{1}, size)
		if r.CopyData(); cap(r.Data) > GetSize(r.Data)+size || cap(r.reuse.buffer) > maxBufferBytes {
			t.Errorf("%d bytes have a capacity of %d, and the request keeps %d", size, cap(r.Data), cap(r.reuse.buffer))
		}
	}
}

// The watchdog loads a request from a slot, the call ends, and the request is published for another call.
func TestStaleSlotGivesNoReference(t *testing.T) {
	var staleSlot, slot atomic.Pointer[Request]
	r := newPooledRequest()
	r.PublishUntilDone(&staleSlot)
	r.Complete(position, nil, nil)
	r.reset()
	r.PublishUntilDone(&slot)
	if r.RetainIfPublished(&staleSlot) || !r.RetainIfPublished(&slot) || r.reuse.referenceCount.Load() != 1 {
		t.Errorf("the request has %d references, expected only one from its current slot", r.reuse.referenceCount.Load())
	}
}

func TestRetainIfGenerationFailsOnceTheCallIsReleased(t *testing.T) {
	call := Acquire()
	generation := call.GetGeneration()
	if !call.RetainIfGeneration(generation) {
		t.Fatal("a call in progress was not retained")
	}
	call.Release()
	call.Release()
	if call.RetainIfGeneration(generation) {
		t.Fatal("a released request was retained")
	}
	call.reuse.referenceCount.Store(1) // as by the next Acquire
	if call.RetainIfGeneration(generation) || call.reuse.referenceCount.Load() != 1 {
		t.Fatalf("the next call was retained, or has %d references", call.reuse.referenceCount.Load())
	}
}

// A goroutine that allocates during a garbage collection must first mark part of the heap.
func TestFewCallersOfABacklogAllocate(t *testing.T) {
	const callCount = 1024
	data, held := make([]byte, 200), make([]*Request, 0, callCount)
	allocatingCount := 0
	for range callCount {
		before := countAllocations()
		r := Acquire()
		r.Data = data
		r.CopyData()
		held = append(held, r)
		if countAllocations() != before {
			allocatingCount++
		}
	}
	if allocatingCount > len(held)/16 {
		t.Errorf("%d of %d calls have allocated, expected about one in %d", allocatingCount, len(held), refillCount)
	}
}

func countAllocations() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.Mallocs
}
