package apply

import (
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

const (
	// maxIdleWorkers bounds the goroutines that a burst or a blocked state machine leaves behind.
	maxIdleWorkers = 4
	// Items are queued in blocks of one size, so that any block can serve any group. maxIdleBlocks are kept for reuse.
	blockItems, maxIdleBlocks = 16, 2048
	// maxRunItems bounds one run of a machine, and so one batch.
	maxRunItems = 256 * blockItems
)

// Pool runs the machines of a host on as few goroutines as it can, yet lets no machine delay another: whenever a
// machine is waiting, one worker is on its way to the queue and is not inside user code.
type Pool struct {
	getMailbox func(*task.Group) *Mailbox

	mutex   sync.Mutex
	waiting fifo.Queue[*Mailbox] // have items and no worker
	// hasSeeker says that a worker will look at the queue without running user code first.
	hasSeeker  bool
	idleCount  int
	wake       chan struct{}
	isClosed   bool
	idleBlocks []*block
}

// NewPool returns a pool that has no goroutines yet. getMailbox must not block.
func NewPool(getMailbox func(*task.Group) *Mailbox) *Pool {
	return &Pool{getMailbox: getMailbox, wake: make(chan struct{}, 1)}
}

type block struct {
	count int
	next  *block
	items [blockItems]task.ApplyItem
}

func (p *Pool) takeBlock() *block {
	if len(p.idleBlocks) == 0 {
		return new(block)
	}
	last := len(p.idleBlocks) - 1
	b := p.idleBlocks[last]
	p.idleBlocks[last], p.idleBlocks, b.count = nil, p.idleBlocks[:last], 0
	return b
}

// Mailbox queues the items of one machine. The pool's mutex guards its unexported fields.
type Mailbox struct {
	first, last *block
	isScheduled bool // waiting or running
	drained     chan struct{}

	Machine Machine
}

// Enqueue copies the items of each batch to the end of its group's mailbox. It never blocks.
func (p *Pool) Enqueue(batches []task.ApplyBatch) {
	if len(batches) == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, batch := range batches {
		p.enqueueItems(p.getMailbox(batch.Group), batch.Items)
	}
	p.ensureSeeker()
}

func (p *Pool) enqueueItems(m *Mailbox, items []task.ApplyItem) {
	if m.drained != nil {
		return // the step that stopped the group had already produced these entries
	}
	for len(items) > 0 {
		if m.first == nil {
			m.first = p.takeBlock()
			m.last = m.first
		} else if m.last.count == blockItems {
			m.last.next = p.takeBlock()
			m.last = m.last.next
		}
		count := copy(m.last.items[m.last.count:], items)
		m.last.count, items = m.last.count+count, items[count:]
	}
	if !m.isScheduled {
		m.isScheduled = true
		p.waiting.Push(m)
	}
}

// WaitDrained blocks until m's machine has run every item, and its snapshot view is closed. Later items are dropped.
func (p *Pool) WaitDrained(m *Mailbox) {
	p.mutex.Lock()
	drained := make(chan struct{})
	m.drained = drained
	if !m.isScheduled {
		close(drained)
	}
	p.mutex.Unlock()
	<-drained
	m.Machine.openViews.Wait()
}

func (p *Pool) ensureSeeker() {
	if p.hasSeeker || p.waiting.GetLength() == 0 {
		return
	}
	p.hasSeeker = true
	if p.idleCount > 0 && !p.isClosed {
		p.idleCount--
		p.wake <- struct{}{} // never blocks: there is at most one seeker
	} else {
		go p.runWorker()
	}
}

// runWorker starts as the seeker.
func (p *Pool) runWorker() {
	memory := scratches.Get().(*scratch)
	defer scratches.Put(memory)
	for p.runWaiting(memory) {
		if _, isOpen := <-p.wake; !isOpen {
			return
		}
	}
}

// runWaiting empties the queue, and reports whether the worker stays as an idle one.
func (p *Pool) runWaiting(memory *scratch) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.ensureSeeker() // replaces a worker that a state machine ends with runtime.Goexit
	p.hasSeeker = false
	for p.waiting.GetLength() > 0 {
		p.runFirst(memory)
	}
	if p.isClosed || p.idleCount >= maxIdleWorkers {
		return false
	}
	p.idleCount++
	return true
}

// runFirst runs the machine at the head of the queue. It releases the mutex meanwhile.
func (p *Pool) runFirst(memory *scratch) {
	m := p.waiting.GetItems()[0]
	p.waiting.Drop(1)
	memory.items = p.takeItems(m, memory.items[:0])
	p.ensureSeeker()
	p.mutex.Unlock()
	defer func() {
		clear(memory.items)
		p.mutex.Lock()
		p.finishRun(m)
	}()
	m.Machine.run(memory.items, memory)
}

// takeItems moves the items of m's next run to the end of items, and recycles their blocks.
func (p *Pool) takeItems(m *Mailbox, items []task.ApplyItem) []task.ApplyItem {
	for b := m.first; b != nil && len(items) < maxRunItems; b = m.first {
		items = append(items, b.items[:b.count]...)
		clear(b.items[:b.count])
		m.first = b.next
		b.next = nil
		if len(p.idleBlocks) < maxIdleBlocks {
			p.idleBlocks = append(p.idleBlocks, b)
		}
	}
	if m.first == nil {
		m.last = nil
	}
	return items
}

// finishRun queues m again if it has further items.
func (p *Pool) finishRun(m *Mailbox) {
	m.isScheduled = m.first != nil
	if m.isScheduled {
		p.waiting.Push(m)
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
