package apply

import (
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/loop"
)

const (
	// maxIdleWorkers bounds the goroutines that a burst or a blocked state machine leaves behind.
	maxIdleWorkers = 4
	// Items are queued in blocks of one size, so that any block can serve any group. maxIdleBlocks are kept for reuse.
	blockItems, maxIdleBlocks = 16, 2048
)

// Pool runs the machines of a host on as few goroutines as it can, yet lets no machine delay another: whenever a
// machine is waiting, one worker is on its way to the queue and is not inside user code.
type Pool struct {
	mutex       sync.Mutex
	first, last *Mailbox // machines that have items and no worker
	// hasSeeker says that a worker will look at the queue without running user code first.
	hasSeeker      bool
	idleCount      int
	wake           chan struct{}
	isClosed       bool
	idleBlocks     *block
	idleBlockCount int
}

// NewPool returns a pool that has no goroutines yet.
func NewPool() *Pool { return &Pool{wake: make(chan struct{}, 1)} }

type block struct {
	count int
	next  *block
	items [blockItems]loop.ApplyItem
}

func (p *Pool) takeBlock() *block {
	b := p.idleBlocks
	if b == nil {
		return new(block)
	}
	p.idleBlocks, p.idleBlockCount, b.next = b.next, p.idleBlockCount-1, nil
	return b
}

// Mailbox queues the items of one machine.
type Mailbox struct {
	pool    *Pool
	machine *Machine

	first, last *block
	isScheduled bool // queued or running
	next        *Mailbox
	drained     chan struct{}
}

// NewMailbox returns the mailbox of machine.
func (p *Pool) NewMailbox(machine *Machine) *Mailbox { return &Mailbox{pool: p, machine: machine} }

// Enqueue copies items to the end of the mailbox. It never blocks.
func (m *Mailbox) Enqueue(items []loop.ApplyItem) {
	p := m.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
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
		p.push(m)
		p.ensureSeeker()
	}
}

// WaitDrained blocks until the machine has run every item, and its snapshot view is closed. Later items are dropped.
func (m *Mailbox) WaitDrained() {
	m.pool.mutex.Lock()
	drained := make(chan struct{})
	m.drained = drained
	if !m.isScheduled {
		close(drained)
	}
	m.pool.mutex.Unlock()
	<-drained
	m.machine.openViews.Wait()
}

func (p *Pool) push(m *Mailbox) {
	if p.first == nil {
		p.first = m
	} else {
		p.last.next = m
	}
	p.last = m
}

func (p *Pool) ensureSeeker() {
	if p.hasSeeker || p.first == nil {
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
		for p.first != nil {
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
	m := p.first
	blocks := m.first
	p.first, m.next, m.first, m.last = m.next, nil, nil, nil
	p.ensureSeeker()
	p.mutex.Unlock()
	for b := blocks; b != nil; b = b.next {
		m.machine.Run(b.items[:b.count])
		clear(b.items[:b.count])
	}
	p.mutex.Lock()
	for blocks != nil && p.idleBlockCount < maxIdleBlocks {
		b := blocks
		blocks, b.next, b.count = b.next, p.idleBlocks, 0
		p.idleBlocks, p.idleBlockCount = b, p.idleBlockCount+1
	}
	m.isScheduled = m.first != nil
	if m.isScheduled {
		p.push(m)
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
