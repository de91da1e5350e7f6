// Package request holds one call's state from submission to its result.
//
// The caller, the event loop and an apply worker may each try to end a request. The first one wins, and the outcome
// follows from what the request has recorded under its mutex, so no interleaving can report NotLeader for an entry
// that may have been appended. If the caller gives up first, the loop's BeginAttempt fails and nothing is appended. If
// BeginAttempt comes first, the caller finds the attempt and reports Unknown.
package request

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Kind selects what a request does.
type Kind uint8

// The request kinds.
const (
	KindPropose         Kind = iota // append Data as an entry of EntryKind
	KindRead                        // wait until a read index, or the one in Argument if that is set, is applied
	KindWaitApplied                 // wait until the index in Argument is applied; no deadline
	KindStepDown                    // end the leadership of the term in Fence
	KindTransfer                    // make the host in Argument the leader
	KindSnapshot                    // store a snapshot, unless one has the index in Argument, if set; no deadline
	KindStop                        // stop the replica; no deadline
	KindWaitChange                  // wait until the membership change at the index in Argument has left joint consensus
	KindCheckRedundancy             // wait until a healthy quorum without this host has answered the leader
)

// DecidedByCommit is the Argument of a session entry that takes effect whenever it commits.
const DecidedByCommit = 1

// Outcome is what is certain about a proposal.
type Outcome uint8

// The outcomes.
const (
	Unknown Outcome = iota
	NotLeader
	Committed
)

// Result is the final state of a request.
type Result struct {
	Outcome     Outcome
	IsApplied   bool
	Index, Term uint64
	Value       any
	Err         error // the cause, or nil on success
}

// Listener is told once that a request has ended. It must not block.
type Listener interface{ HandleDone() }

// Quota counts the bytes of requests.
type Quota interface {
	// RecordResult is called once, when the request has its result.
	RecordResult(*Request)
	// Release is called once: at the same time, or after [Request.Abandon] when the host drops the request.
	Release(*Request)
}

// Request is one call. Its exported fields are immutable once it is submitted.
type Request struct {
	Data []byte
	// Fence, if not zero, is the only term in which the request may be appended, by this host's replica as its leader.
	Fence    uint64
	Argument uint64
	// StartedAt is the monotonic time of the call.
	StartedAt time.Duration
	// Batch, if set, lists requests that are appended together or not at all. Only the first is submitted.
	Batch     *[]*Request
	Quota     Quota // or nil; the mutex guards it from the submission on
	Kind      Kind
	EntryKind wire.EntryKind
	// Priority and Caller select the request's share of each queue; see GetFlow.
	Priority Priority
	// Charges belongs to Quota.
	Charges uint8
	Caller  CallerID
	// IsBlocking says that a goroutine waits for this request alone.
	IsBlocking   bool
	isDataJoined bool // see JoinData

	// possibleAppends counts the attempts that were made and not explicitly rejected, at most one in each term.
	possibleAppends int16
	done            atomic.Bool
	mutex           sync.Mutex // guards the other unexported fields, except reuse
	attemptedAfter  timeOffset
	committedAfter  timeOffset
	result          Result
	doneChannel     chan struct{}
	listener        Listener
	slot            *atomic.Pointer[Request] // see PublishUntilDone
	reuse           *reuseState              // nil unless the request is from Acquire
}

// overheadBytes is the approximate memory that a request takes besides its Data.
const overheadBytes = 256

// GetSize returns the number of bytes that a request with data is charged.
func GetSize(data []byte) int { return len(data) + overheadBytes }

// GetBatchSize returns the GetSize of r and of the rest of its batch.
func (r *Request) GetBatchSize() int {
	size := GetSize(r.Data)
	for _, member := range r.getRestOfBatch() {
		size += GetSize(member.Data)
	}
	return size
}

// HasDeadline reports whether the request ends within two election timeouts.
func (r *Request) HasDeadline() bool {
	return r.Kind != KindWaitApplied && r.Kind != KindSnapshot && r.Kind != KindStop
}

// RequireTerm sets Fence before the request is submitted. It ends a request that is fenced to another term already.
func (r *Request) RequireTerm(term uint64) {
	if r.Fence != 0 && r.Fence != term {
		r.Abort(ErrTermEnded)
	}
	r.Fence = term
}

// IsDone reports whether the request has its result.
func (r *Request) IsDone() bool { return r.done.Load() }

// GetResult returns the result of a request that is done.
func (r *Request) GetResult() *Result { return &r.result }

// BeginAttempt records that the request, and the rest of its batch, may be appended from now on. It reports false,
// and the request must not be appended, if the request has already ended. It has then been dropped.
func (r *Request) BeginAttempt(now time.Duration) bool {
	r.mutex.Lock()
	if r.done.Load() {
		r.mutex.Unlock()
		r.Drop()
		return false
	}
	defer r.mutex.Unlock()
	r.possibleAppends++
	r.attemptedAfter = r.getOffset(now)
	for _, member := range r.getRestOfBatch() {
		member.BeginAttempt(now)
	}
	return true
}

// ListBatch returns the requests of r's batch, or r alone.
func (r *Request) ListBatch() []*Request {
	if r.Batch == nil {
		return []*Request{r}
	}
	return *r.Batch
}

func (r *Request) getRestOfBatch() []*Request {
	if r.Batch == nil {
		return nil
	}
	return (*r.Batch)[1:]
}

// RejectAttempt records that one attempt was not appended and never will be.
func (r *Request) RejectAttempt() {
	r.mutex.Lock()
	r.possibleAppends--
	if !r.done.Load() {
		r.attemptedAfter = 0
	}
	r.mutex.Unlock()
}

// MarkCommitted records the position at which the request has committed. A session entry stays Unknown until it is
// applied, because it may be a duplicate or be refused, unless it is DecidedByCommit.
func (r *Request) MarkCommitted(position wire.Position, now time.Duration) {
	r.mutex.Lock()
	if !r.done.Load() {
		r.committedAfter = r.getOffset(now)
	}
	if !r.done.Load() && (r.EntryKind != wire.EntrySession || r.Argument == DecidedByCommit) {
		r.result.Outcome, r.result.Index, r.result.Term = Committed, position.Index, position.Term
	}
	r.mutex.Unlock()
}

// Complete ends the request as committed and applied at position.
func (r *Request) Complete(position wire.Position, value any, err error) {
	r.mutex.Lock()
	if r.done.Load() {
		r.releaseQuota()
		r.mutex.Unlock()
		return
	}
	r.result = Result{
		Outcome: Committed, IsApplied: true, Index: position.Index, Term: position.Term, Value: value, Err: err,
	}
	r.finishAndUnlock(false)
}

// CopyResult ends a request that was never submitted with the result of source, which is done. Only the simulator
// needs it, to keep a result beyond the reuse of source.
func (r *Request) CopyResult(source *Request) {
	r.mutex.Lock()
	r.result = source.result
	r.finishAndUnlock(false)
}

// Abort ends the request with cause and with the outcome that is certain at this moment. If the request was never
// attempted, that also ends the rest of its batch. It releases the quota, so the caller must keep r no longer.
func (r *Request) Abort(cause error) { r.end(cause, false) }

// Abandon is Abort for a request that the loop or an apply worker may still hold, with its data. It stays charged until
// that holder's Abort, Complete or Drop, so that canceled calls cannot exceed the quota.
func (r *Request) Abandon(cause error) { r.end(cause, true) }

// Drop is Abort for a request that is done.
func (r *Request) Drop() { r.end(nil, false) }

func (r *Request) end(cause error, isHeld bool) {
	r.mutex.Lock()
	isUnattempted := r.result.Outcome != Committed && r.possibleAppends == 0
	if r.done.Load() {
		if cause = r.result.Err; !isHeld {
			r.releaseQuota()
		}
		r.mutex.Unlock()
	} else {
		if r.result.Err = cause; isUnattempted {
			r.result.Outcome = NotLeader
		}
		r.finishAndUnlock(isHeld)
	}
	if isUnattempted {
		for _, member := range r.getRestOfBatch() {
			member.end(cause, isHeld)
		}
	}
}

func (r *Request) releaseQuota() {
	if r.Quota != nil {
		r.Quota.Release(r)
		r.Quota = nil
	}
}

func (r *Request) finishAndUnlock(isHeld bool) {
	if r.Quota != nil {
		r.Quota.RecordResult(r)
	}
	if !isHeld {
		r.releaseQuota()
	}
	if r.slot != nil {
		r.slot.Store(nil)
		r.slot = nil
	}
	r.done.Store(true)
	doneChannel, listener := r.doneChannel, r.listener
	r.mutex.Unlock()
	if doneChannel != nil {
		close(doneChannel)
	}
	if listener != nil {
		listener.HandleDone()
	}
}

// GetDoneChannel returns a channel that is closed when the request has its result.
func (r *Request) GetDoneChannel() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.doneChannel == nil {
		r.doneChannel = make(chan struct{})
		if r.done.Load() {
			close(r.doneChannel)
		}
	}
	return r.doneChannel
}

// SetListener sets the request's only listener, and calls it at once if the request is done.
func (r *Request) SetListener(listener Listener) {
	r.mutex.Lock()
	isDone := r.done.Load()
	if !isDone {
		r.listener = listener
	}
	r.mutex.Unlock()
	if isDone {
		listener.HandleDone()
	}
}

// PublishUntilDone stores r in slot until r has ended. The slot holds no reference; see RetainIfPublished.
func (r *Request) PublishUntilDone(slot *atomic.Pointer[Request]) {
	r.mutex.Lock()
	if !r.IsDone() {
		r.slot = slot
		slot.Store(r)
	}
	r.mutex.Unlock()
}

// RetainIfPublished adds a reference to r, which was loaded from slot, and reports false instead if r has left slot. The
// call may have ended after that load, and r may serve another one by now.
func (r *Request) RetainIfPublished(slot *atomic.Pointer[Request]) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.slot != slot {
		return false
	}
	r.Retain()
	return true
}
