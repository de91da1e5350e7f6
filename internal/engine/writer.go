package engine

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wal"
)

// measurementIntervalBytes is how much the log writes between two measurements of the volume.
const measurementIntervalBytes = 1 << 20

// writer is the state of runWriter.
type writer struct {
	engine *Engine
	// overlapped holds the writes that have begun and have no result, oldest first.
	overlapped []writeAttempt
	// Workers run the writes from started, and pass them to ended.
	started, ended  chan *wal.PendingWrite
	withdrawalCount uint64
	unmeasuredBytes int
	// isStopped says that the engine was closed during a retry, so that no later batch may be written.
	isStopped bool
}

// writeAttempt is one try of a write.
type writeAttempt struct {
	loop.Write
	startedAt time.Duration
	timing    iobudget.LogWrite
	pending   *wal.PendingWrite // nil unless the write overlaps, and its Run has yet to return
}

// runWriter writes each batch until it succeeds or is withdrawn, and reports every try, in the order of the batches.
func (e *Engine) runWriter() {
	w := &writer{
		engine: e, started: make(chan *wal.PendingWrite, wal.MaxWritesInFlight), ended: make(chan *wal.PendingWrite, wal.MaxWritesInFlight),
	}
	defer close(w.started)
	for range wal.MaxWritesInFlight {
		e.diskUsers.Go(w.runWorker)
	}
	for isOpen := true; isOpen; {
		var write loop.Write
		select {
		case pending := <-w.ended:
			w.recordEnd(pending)
			w.finishEndedWrites()
		case write, isOpen = <-e.writes:
			if isOpen {
				w.startWrite(write)
			}
		}
	}
	w.finishAllWrites()
}

func (w *writer) runWorker() {
	for pending := range w.started {
		pending.Run()
		w.ended <- pending
	}
}

func (w *writer) isDropped(write *loop.Write) bool {
	return w.isStopped || write.WithdrawalCount < w.withdrawalCount
}

func (w *writer) beginAttempt(write loop.Write) writeAttempt {
	return writeAttempt{Write: write, startedAt: w.engine.GetTime(), timing: w.engine.Storage.GetBudget().BeginLogWrite()}
}

func (w *writer) startWrite(write loop.Write) {
	if w.isDropped(&write) { // the loop may be reusing its batch
		return
	}
	w.unmeasuredBytes += write.Batch.Len() + loop.FrameOverheadBytes
	if write.MayOverlap {
		if pending := w.engine.Storage.Log.BeginWrite(write.Batch); pending != nil {
			attempt := w.beginAttempt(write)
			attempt.pending = pending
			w.overlapped = append(w.overlapped, attempt)
			w.started <- pending
			return
		}
	}
	w.finishAllWrites()
	w.writeAlone(write)
}

func (w *writer) recordEnd(pending *wal.PendingWrite) {
	w.overlapped[slices.IndexFunc(w.overlapped, func(a writeAttempt) bool { return a.pending == pending })].pending = nil
}

func (w *writer) finishAllWrites() {
	for len(w.overlapped) > 0 {
		w.recordEnd(<-w.ended)
		w.finishEndedWrites()
	}
}

// finishEndedWrites reports the oldest overlapped writes, as far as they have ended.
func (w *writer) finishEndedWrites() {
	for len(w.overlapped) > 0 && w.overlapped[0].pending == nil {
		if !w.finishAttempt(&w.overlapped[0], w.engine.Storage.Log.FinishWrite) {
			w.repeatOverlappedWrites()
			return
		}
		w.overlapped = slices.Delete(w.overlapped, 0, 1)
	}
}

// repeatOverlappedWrites follows the failure of the oldest one, which voids the others.
func (w *writer) repeatOverlappedWrites() {
	for slices.ContainsFunc(w.overlapped, func(a writeAttempt) bool { return a.pending != nil }) {
		w.recordEnd(<-w.ended)
	}
	for _, attempt := range w.overlapped[1:] {
		w.engine.Storage.GetBudget().EndLogWrite(attempt.timing)
	}
	for _, attempt := range w.overlapped {
		w.writeAlone(attempt.Write)
	}
	w.overlapped = w.overlapped[:0]
}

// writeAlone returns when write has succeeded or is withdrawn, or the engine is closed.
func (w *writer) writeAlone(write loop.Write) {
	e := w.engine
	timeout := e.config.Loop.ElectionTimeout
	for backoff := minDiskBackoff.ToDuration(timeout); !w.isDropped(&write); backoff = min(2*backoff, maxDiskBackoff.ToDuration(timeout)) {
		attempt := w.beginAttempt(write)
		if w.finishAttempt(&attempt, func(notify func()) error { return e.Storage.Log.WriteAndNotify(write.Batch, notify) }) {
			return
		}
		w.isStopped = !w.isDropped(&write) && !e.sleep(backoff)
	}
}

// finishAttempt calls finish, which notifies its argument of a durable batch, and reports the result to the loop.
func (w *writer) finishAttempt(attempt *writeAttempt, finish func(notify func()) error) (isDurable bool) {
	e := w.engine
	postResult := func(err error) {
		defer e.Storage.GetBudget().EndLogWrite(attempt.timing)
		result := loop.WriteResult{
			Number: attempt.Number, Duration: e.GetTime() - attempt.startedAt, Err: err, IsWithdrawn: attempt.IsWithdrawnBy(err),
		}
		if e.PostEvent(result); result.IsWithdrawn {
			w.withdrawalCount++
		}
	}
	err := finish(func() {
		isDurable = true
		postResult(nil)
	})
	if !isDurable {
		postResult(err)
	}
	isAwaited := e.maintenance.awaitsWrite.Swap(false) || e.Storage.Log.HasDamagedSegment()
	if isAwaited || w.unmeasuredBytes >= measurementIntervalBytes || e.Storage.Log.NeedsMaintenance() {
		w.unmeasuredBytes = 0
		e.wakeMaintenance()
	}
	return isDurable
}
