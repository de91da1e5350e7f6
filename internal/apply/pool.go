package apply

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

const (
	// maxIdleWorkers bounds the goroutines that a burst or a blocked state machine leaves behind.
	maxIdleWorkers = 4
	// maxFastRunTime is several times the cost of waking another worker.
	maxFastRunTime = 50 * time.Microsecond
	// checkInterval is the resolution of Go's timers.
	checkInterval = time.Millisecond
	// maxIdleCapacity bounds the elements that an empty queue keeps after a burst.
	maxIdleCapacity = 16 << 10
)

// Pool runs the machines of a host on as few goroutines as it can, yet lets no machine hold up another.
//
// Jobs wait in one queue, so the loop touches nothing of a group to add one. One worker usually runs them all, since
// most runs take less time than waking a second worker would. A worker calls in another before it runs a machine that is
// not known to be fast. If a fast machine blocks, or one core is too little, a timer does so within two checkInterval.
type Pool struct {
	getMailbox func(*task.Group) *Mailbox
	startedAt  time.Time

	mutex sync.Mutex
	jobs  fifo.Queue[job]
	items fifo.Queue[task.ApplyItem] // of jobs, in the same order
	// hasPollingWorker says that a worker will look at the queue without running user code first.
	hasPollingWorker bool
	// fastCount is the number of workers that run a fast machine, and have not been overdue at a check.
	fastCount int
	idleCount int
	wake      chan struct{}
	isClosed  bool

	// takenCount counts the jobs that have left the queue. It is dueCount or more at the next check, unless one is late.
	takenCount, dueCount uint64
	// lateCount counts the checks that found a late job. Until one of the runs that were overdue at the last ends, no
	// machine counts as fast for the jobs up to a takenCount of lateUntil.
	lateCount, lateUntil uint64
	isChecking           bool
	timer                *time.Timer

	runTimes   runTimes
	entryTimes entryTimes
	lookahead  lookahead
}

// job is one of four things: itemCount of Pool.items, an encoded record with itemCount calls, the end of a group, or
// else a mailbox's backlog.
type job struct {
	group         *task.Group
	itemCount     int
	record        []byte
	releasedCount *atomic.Int32
	drained       chan struct{}
}

// NewPool returns a pool that has no goroutines yet. getMailbox must not block.
func NewPool(getMailbox func(*task.Group) *Mailbox) *Pool {
	p := &Pool{getMailbox: getMailbox, startedAt: time.Now(), wake: make(chan struct{}, 1)}
	p.timer = time.AfterFunc(time.Hour, p.checkProgress)
	p.timer.Stop()
	return p
}

// Enqueue queues batches, with copies of their items. It never blocks.
func (p *Pool) Enqueue(batches []task.ApplyBatch) {
	if len(batches) == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i := range batches {
		batch := &batches[i]
		p.jobs.Push(job{
			group: batch.Group, itemCount: len(batch.Items), record: batch.Record, releasedCount: batch.ReleasedCount,
		})
		p.items.PushAll(batch.Items)
	}
	p.ensureProgress()
}

// WaitDrained blocks until m's machine has run every item, and its snapshot view is closed. Later items are dropped.
func (p *Pool) WaitDrained(m *Mailbox) {
	drained := make(chan struct{})
	p.mutex.Lock()
	p.jobs.Push(job{group: m.Machine.Group, drained: drained})
	p.ensureProgress()
	p.mutex.Unlock()
	<-drained
	m.Machine.openViews.Wait()
	m.Machine.Group.WaitForCalls()
}

// ensureProgress makes sure that the queued jobs, if there are any, get a worker.
func (p *Pool) ensureProgress() {
	switch {
	case p.hasPollingWorker || p.jobs.GetLength() == 0:
	case p.fastCount == 0:
		p.startPollingWorker()
	case !p.isChecking:
		p.isChecking = true
		p.dueCount = p.takenCount + uint64(p.jobs.GetLength())
		p.timer.Reset(checkInterval)
	}
}

func (p *Pool) checkProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isChecking = false
	if p.takenCount < p.dueCount && p.fastCount > 0 {
		p.lateCount++
		p.lateUntil = p.takenCount + uint64(p.jobs.GetLength())
		p.fastCount = 0
	}
	p.ensureProgress()
}

func (p *Pool) startPollingWorker() {
	p.hasPollingWorker = true
	if p.idleCount > 0 && !p.isClosed {
		p.idleCount--
		p.wake <- struct{}{} // never blocks: there is at most one polling worker
	} else {
		go p.runWorker()
	}
}

// runWorker starts as the polling worker.
func (p *Pool) runWorker() {
	for p.runJobs() {
		if _, isOpen := <-p.wake; !isOpen {
			return
		}
	}
}

// runJobs empties the queue, and reports whether the worker stays as an idle one.
func (p *Pool) runJobs() bool {
	memory := scratches.Get().(*scratch)
	defer scratches.Put(memory)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.ensureProgress() // replaces a worker that a state machine ends with runtime.Goexit
	p.hasPollingWorker = false
	memory.runStartedAt = time.Since(p.startedAt)
	for p.jobs.GetLength() > 0 {
		if p.takenCount >= p.lookahead.loadedCount {
			p.loadMailboxes()
		}
		p.runFirst(memory)
	}
	if max(p.jobs.GetCapacity(), p.items.GetCapacity()) > maxIdleCapacity {
		p.jobs.Shrink()
		p.items.Shrink()
	}
	if p.isClosed || p.idleCount >= maxIdleWorkers {
		return false
	}
	p.idleCount++
	return true
}

// runFirst carries out the job at the head of the queue, or moves it to the backlog of its busy machine.
func (p *Pool) runFirst(memory *scratch) {
	work := p.jobs.GetItems()[0]
	p.jobs.Drop(1)
	p.takenCount++
	memory.items = memory.items[:0]
	if work.itemCount > 0 {
		memory.items = append(memory.items, p.items.GetItems()[:work.itemCount]...)
		p.items.Drop(work.itemCount)
	}
	defer func() {
		clear(memory.items)
		if work.record != nil {
			work.releasedCount.Add(1)
		}
	}()
	switch m := p.getMailbox(work.group); {
	case work.drained != nil:
		if m.drained = work.drained; !m.isBusy {
			close(m.drained)
		}
	case work.itemCount == 0 && work.record == nil:
		memory.items = m.takeBacklog(memory.items)
		p.runMachine(m, nil, memory)
	case m.drained != nil: // the step that stopped the group had already produced these entries
	case !m.isBusy:
		p.runMachine(m, work.record, memory)
	case work.record != nil:
		// The copy frees the record's batch, which a blocked machine would keep in memory with those of other groups.
		memory.items = ExpandRecord(memory.items, &memory.decoder, work.record, true)
		m.Machine.SetBacklog(true)
		fallthrough
	default:
		m.addBacklog(memory.items)
	}
}

// runMachine runs memory.items, or the entries of record if that is set. It releases the mutex meanwhile.
func (p *Pool) runMachine(m *Mailbox, record []byte, memory *scratch) {
	m.isBusy = true
	isFast := m.isFast && p.takenCount > p.lateUntil && (record != nil || memory.items[0].Work == nil)
	lateCount := p.lateCount
	if isFast {
		p.fastCount++
	} else if record != nil || memory.items[0].Work == nil {
		m.utilization.runStartedAt.Store(int64(memory.runStartedAt) + 1)
		defer m.utilization.runStartedAt.Store(0)
	}
	p.ensureProgress()
	p.mutex.Unlock()
	defer func() {
		now := time.Since(p.startedAt)
		p.mutex.Lock()
		if isFast && lateCount == p.lateCount {
			p.fastCount--
		} else if isFast && lateCount+1 == p.lateCount {
			p.lateUntil = 0
		}
		m.isFast = now-memory.runStartedAt < maxFastRunTime
		p.recordRun(m, memory.items, memory.runStartedAt, now)
		memory.runStartedAt = now
		p.finishRun(m)
	}()
	if record != nil {
		memory.items = ExpandRecord(memory.items, &memory.decoder, record, false)
	}
	m.Machine.run(memory.items, memory)
}

// finishRun queues a job for m's backlog, if it has one.
func (p *Pool) finishRun(m *Mailbox) {
	m.isBusy = m.backlog != nil
	if m.isBusy {
		p.jobs.Push(job{group: m.Machine.Group})
	} else if m.drained != nil {
		close(m.drained)
	}
}

// Close ends the idle workers. The others end when their machines have run.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	close(p.wake)
}
