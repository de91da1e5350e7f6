package sim

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wal"
)

// writer takes the part of the engine's writer. Overlapping writes reach the disk in any order.
type writer struct {
	// queue holds the writes that have neither succeeded nor been withdrawn, oldest first.
	queue           []*queuedWrite
	withdrawalCount uint64
	lastResultAt    time.Duration
}

type queuedWrite struct {
	loop.Write
	states        []capturedState
	isInitialized bool
	// A write that has started has pending, or isAlone.
	pending         *wal.PendingWrite
	isAlone, hasRun bool
}

func (p *process) startWrite(write loop.Write) {
	p.isWatermarkCurrent = false
	if write.WithdrawalCount == p.writer.withdrawalCount {
		p.writer.queue = append(p.writer.queue, &queuedWrite{Write: write, states: p.captureStates(), isInitialized: p.incarnation != 0})
		p.startQueuedWrites()
	}
}

func (p *process) startQueuedWrites() {
	for i, write := range p.writer.queue {
		if write.pending == nil && write.MayOverlap {
			p.beginOverlappedWrite(write)
		}
		if write.pending != nil {
			continue
		}
		if write.MayOverlap = false; i == 0 && !write.isAlone {
			write.isAlone = true
			p.tryWrite(write)
		}
		return
	}
}

func (p *process) beginOverlappedWrite(write *queuedWrite) {
	pending := p.storage.Log.BeginWrite(write.Batch)
	if write.pending = pending; pending == nil {
		return
	}
	p.scheduleIO(func() {
		if write.pending != pending {
			return // an earlier write has failed
		}
		pending.Run()
		if write.hasRun = true; write != p.writer.queue[0] {
			p.host.world.count("write ended before an earlier one")
		}
		p.finishOverlappedWrites()
	})
}

func (p *process) finishOverlappedWrites() {
	for len(p.writer.queue) > 0 && p.writer.queue[0].pending != nil && p.writer.queue[0].hasRun {
		p.host.disk.tail.hasFrame, p.host.disk.tail.hasSecondRecord = true, false
		err := p.storage.Log.FinishWrite(func() {})
		for _, write := range p.writer.queue {
			if err != nil {
				write.pending, write.MayOverlap = nil, false
				p.host.world.count("overlapping write failed")
			}
		}
		p.handleWriteResult(p.writer.queue[0], err)
	}
}

func (p *process) tryWrite(write *queuedWrite) {
	p.scheduleIO(func() {
		p.host.disk.tail.hasFrame, p.host.disk.tail.hasSecondRecord = false, false
		p.handleWriteResult(write, p.storage.Log.Write(write.Batch))
	})
}

// handleWriteResult delays the result separately from the write, so that a crash can fall between them.
func (p *process) handleWriteResult(write *queuedWrite, err error) {
	w, state := p.host.world, &p.writer
	if w.trace != nil {
		w.log("h%d write %d: %v", p.host.id, write.Number, err)
	}
	if err != nil {
		p.host.disk.tail.recordFailedWrite()
	}
	switch {
	case err == nil:
		p.host.disk.writeCount++
		p.host.isInitialized = write.isInitialized
		p.recordDurable(write.states, p.recordFrame())
		state.queue = slices.Delete(state.queue, 0, 1)
	case write.IsWithdrawnBy(err):
		w.count("withdrawn write")
		state.queue = nil
		state.withdrawalCount++
	default:
		w.count("failed write")
		write.isAlone = true
		p.schedule(w.settings.electionTimeout/8, func() { p.tryWrite(write) })
	}
	state.lastResultAt = max(state.lastResultAt, w.now+w.drawDuration(w.settings.networkDelay/4))
	p.schedule(state.lastResultAt-w.now, func() {
		p.PostEvent(loop.WriteResult{Number: write.Number, Err: err, IsWithdrawn: write.IsWithdrawnBy(err)})
	})
	p.startMaintenance()
	p.startQueuedWrites()
}
