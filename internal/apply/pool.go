package apply

import (
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/prefetch"
)

const (
	// maxIdleWorkers bounds the goroutines that a burst or a blocked state machine leaves behind.
	maxIdleWorkers = 4
	// Items are queued in blocks of one size, so that any block can serve any group. maxIdleBlocks are kept for reuse.
	blockItems, maxIdleBlocks = 16, 2048
	// prefetchMailboxes is the number of waiting mailboxes that a worker loads into the CPU cache at once.
	prefetchMailboxes = 16
)

// Pool runs the machines of a host on as few goroutines as it can, yet lets no machine delay another: whenever a
// machine is waiting, one worker is on its way to the queue and is not inside user code.
type Pool struct {
	getMailbox func(*loop.Group) *Mailbox

	mutex   sync.Mutex
	waiting fifo.Queue[*Mailbox] // have items and no worker
	// loadedCount is the number of mailboxes at the head of waiting that have been prefetched.
	loadedCount int
	// hasSeeker says that a worker will look at the queue without running user code first.
	hasSeeker  bool
	idleCount  int
	wake       chan struct{}
	isClosed   bool
	idleBlocks []*block
}

// NewPool returns a pool that has no goroutines yet. getMailbox must not block.
func NewPool(getMailbox func(*loop.Group) *Mailbox) *Pool {
	return &Pool{getMailbox: getMailbox, wake: make(chan struct{}, 1)}
}

type block struct {
	count int
	next  *block
	items [blockItems]loop.ApplyItem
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
func (p *Pool) Enqueue(batches []loop.ApplyBatch) {
	for chunk := range slices.Chunk(batches, 4*prefetchMailboxes) {
		for _, batch := range chunk {
			prefetch.LoadValue(&p.getMailbox(batch.Group).isScheduled)
		}
		p.mutex.Lock()
		for _, batch := range chunk {
			p.enqueueItems(p.getMailbox(batch.Group), batch.Items)
		}
		p.ensureSeeker()
		p.mutex.Unlock()
	}
}

func (p *Pool) enqueueItems(m *Mailbox, items []loop.ApplyItem) {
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
	if !m.isScheduled && m.first != nil {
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
	for {
		p.mutex.Lock()
		p.hasSeeker = false
		for p.waiting.GetLength() > 0 {
			p.runFirst()
		}
		shouldExit := p.isClosed || p.idleCount >= maxIdleWorkers
		if !shouldExit {
			p.idleCount++
		}
		p.mutex.Unlock()
		if shouldExit {
			return
		}
		if _, isOpen := <-p.wake; !isOpen {
			return
		}
	}
}

// runFirst runs the machine at the head of the queue. It releases the mutex meanwhile.
func (p *Pool) runFirst() {
	if p.loadedCount == 0 {
		p.loadedCount = min(p.waiting.GetLength(), prefetchMailboxes)
		loadMailboxes(p.waiting.GetItems()[:p.loadedCount])
	}
	m := p.waiting.GetItems()[0]
	p.waiting.Drop(1)
	p.loadedCount--
	blocks := m.first
	m.first, m.last = nil, nil
	p.ensureSeeker()
	p.mutex.Unlock()
	for b := blocks; b != nil; b = b.next {
		if b.next != nil {
			b.next.loadItems()
			b.next.loadReferences()
		}
		m.Machine.Run(b.items[:b.count])
		clear(b.items[:b.count])
	}
	p.mutex.Lock()
	for blocks != nil && len(p.idleBlocks) < maxIdleBlocks {
		b := blocks
		blocks, b.next, p.idleBlocks = b.next, nil, append(p.idleBlocks, b)
	}
	m.isScheduled = m.first != nil
	if m.isScheduled {
		p.waiting.Push(m)
	} else if m.drained != nil {
		close(m.drained)
	}
}

// loadMailboxes loads what running the first block of each mailbox touches into the CPU cache.
func loadMailboxes(mailboxes []*Mailbox) {
	for _, m := range mailboxes {
		prefetch.LoadValue(m)
	}
	for _, m := range mailboxes {
		prefetch.LoadValue(m.Machine.Group)
		prefetch.LoadValue(&m.first.count)
	}
	for _, m := range mailboxes {
		m.first.loadItems()
	}
	for _, m := range mailboxes {
		m.first.loadReferences()
	}
}

func (b *block) loadItems() { prefetch.LoadSlice(b.items[:b.count]) }

func (b *block) loadReferences() {
	for i := range b.items[:b.count] {
		item := &b.items[i]
		prefetch.LoadBytes(item.Entry.Data)
		if item.Request != nil {
			prefetch.LoadValue(item.Request)
		}
	}
}

// Close ends the idle workers. The others end when their machines have run.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	close(p.wake)
}
