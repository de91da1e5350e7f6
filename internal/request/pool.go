package request

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// Requests and their data would be almost half of the bytes that a host allocates, and garbage collections cause the tail
// of its latency, so both are reused. See journal/call-reuse.md.
//
// A request from Acquire counts its references. The caller has one, the loop has one from the submission on, and so do
// each apply item and the watchdog while it ends the call. Only a holder of a reference may use the request. A reference
// that is never released is harmless, because the garbage collector then frees the request: the loop releases only those
// of calls that have succeeded.
var pool sync.Pool

// refillCount is the number of objects that a caller allocates when it finds a pool empty. During a garbage collection,
// a goroutine's first allocation makes it mark at least 64 KiB of the heap, which then pays for its next ones. If each
// caller of a backlog allocated its own request, that work would lengthen the backlog. See journal/caller-allocation.md.
const refillCount = 128

// refillPool adds all but one of refillCount new objects to target, and returns that one. They are separate allocations,
// so that a long call keeps no other request in memory.
func refillPool[T any](target *sync.Pool, allocate func() T) T {
	for range refillCount - 1 {
		target.Put(allocate())
	}
	return allocate()
}

// refillBufferBytes is the capacity of a new request's buffer. It follows the data for which callers have had to allocate.
var refillBufferBytes atomic.Int32

// maxRefillBufferBytes bounds the buffers of one refill to 512 KiB.
const maxRefillBufferBytes = 4 << 10

// reuseState is apart from Request, so that a future does not pay for it.
type reuseState struct {
	referenceCount atomic.Int32
	generation     atomic.Uint32 // counts the reuses
	buffer         []byte        // the array for the next CopyData
}

func newPooledRequest() *Request {
	both := new(struct {
		request Request
		reuse   reuseState
	})
	both.request.reuse = &both.reuse
	return &both.request
}

// maxBufferBytes bounds the array that a request keeps for the data of its next call.
const maxBufferBytes = 64 << 10

// Acquire returns an empty request with one reference.
func Acquire() *Request {
	r, isReused := pool.Get().(*Request)
	if !isReused {
		r = refillPool(&pool, func() *Request {
			added := newPooledRequest()
			added.reuse.buffer = make([]byte, 0, max(refillBufferBytes.Load(), overheadBytes))
			return added
		})
	}
	r.reuse.referenceCount.Store(1)
	return r
}

// Retain adds a reference for a new holder. It does nothing to a request that is not from Acquire, and nor does Release.
func (r *Request) Retain() {
	if r.reuse != nil {
		r.reuse.referenceCount.Add(1)
	}
}

// GetGeneration returns the argument for a later RetainIfGeneration. The caller must hold a reference.
func (r *Request) GetGeneration() uint32 {
	if r.reuse == nil {
		return 0
	}
	return r.reuse.generation.Load()
}

// RetainIfGeneration is Retain for a caller that holds no reference. It reports false instead if the call of generation
// has been released.
func (r *Request) RetainIfGeneration(generation uint32) bool {
	if r.reuse == nil {
		return true
	}
	for count := r.reuse.referenceCount.Load(); count > 0; count = r.reuse.referenceCount.Load() {
		if r.reuse.referenceCount.CompareAndSwap(count, count+1) {
			isSameCall := r.reuse.generation.Load() == generation
			if !isSameCall {
				r.Release()
			}
			return isSameCall
		}
	}
	return false
}

// Release drops a reference. The caller's is released only once r is done. After the last one, r is reused.
func (r *Request) Release() {
	if r.reuse == nil {
		return
	}
	switch count := r.reuse.referenceCount.Add(-1); {
	case count < 0:
		panic("request: Release without a reference")
	case count == 0:
		r.reuse.generation.Add(1)
		r.reset()
		pool.Put(r)
	}
}

// reset does not write mutex and slot, which RetainIfPublished uses without a reference.
func (r *Request) reset() {
	r.Data, r.Fence, r.Argument, r.StartedAt, r.Quota, r.Kind, r.EntryKind = nil, 0, 0, 0, nil, 0, 0
	r.Priority, r.Charges, r.Caller, r.IsBlocking, r.isDataJoined = 0, 0, 0, false, false
	r.possibleAppends, r.attemptedAfter, r.committedAfter = 0, 0, 0
	r.result, r.doneChannel, r.listener = Result{}, nil, nil
	r.done.Store(false)
}

// CopyData replaces Data with a copy that is valid for as long as r is, unless JoinData has made one.
func (r *Request) CopyData() {
	if !r.isDataJoined {
		r.Data = r.copyBytes(nil, r.Data)
	}
}

// JoinData sets Data to a copy of header followed by data, which is valid for as long as r is.
func (r *Request) JoinData(header, data []byte) {
	r.Data, r.isDataJoined = r.copyBytes(header, data), true
}

func (r *Request) copyBytes(header, data []byte) []byte {
	size := len(header) + len(data)
	isPooled := size > 0 && r.reuse != nil
	if isPooled && size <= cap(r.reuse.buffer) && cap(r.reuse.buffer) <= 2*size+overheadBytes { // admission counts only size
		return append(append(r.reuse.buffer[:0], header...), data...)
	}
	var copied []byte
	if len(header) == 0 {
		copied = bytes.Clone(data) // unlike Concat, it does not clear the array first
	} else {
		copied = slices.Concat(header, data)
	}
	if isPooled {
		if r.reuse.buffer = nil; cap(copied) <= maxBufferBytes {
			r.reuse.buffer = copied
		}
		if capacity := int32(cap(copied)); cap(copied) <= maxRefillBufferBytes && refillBufferBytes.Load() != capacity {
			refillBufferBytes.Store(capacity)
		}
	}
	return copied
}

// ShareData returns Data, which then stays valid after r has been reused. Only the loop calls it.
func (r *Request) ShareData() []byte {
	if r.reuse != nil {
		r.reuse.buffer = nil
	}
	return r.Data
}
