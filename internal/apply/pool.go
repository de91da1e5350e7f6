package apply

import (
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/loop"
)

const (
	// maxIdleWorkers bounds the goroutines that a burst or a blocked state machine leaves behind.
	maxIdleWorkers = 4
	// maxIdleItems bounds the total capacity of the buffers that are kept for reuse.
	maxIdleItems = 16 << 10
)

// Pool runs the machines of a host on as few goroutines as it can, yet lets no machine delay another: whenever a
// machine is waiting, one worker is on its way to the queue and is not inside user code.
type Pool struct {
	mutex       sync.Mutex
	first, last *Mailbox // machines that have items and no worker
	// hasSeeker says that a worker will look at the queue without running user code first.
	hasSeeker   bool
	idleCount   int
	wake        chan struct{}
	isClosed    bool
	idleBuffers [][]loop.ApplyItem
	idleItems   int
}

// NewPool returns a pool that has no goroutines yet.
func NewPool() *Pool { return &Pool{wake: make(chan struct{}, 1)} }

// Mailbox queues the items of one machine.
type Mailbox struct {
	pool    *Pool
	machine *Machine

	items       []loop.ApplyItem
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
	if count := len(p.idleBuffers); m.items == nil && count > 0 {
		m.items, p.idleBuffers[count-1] = p.idleBuffers[count-1], nil
		p.idleBuffers, p.idleItems = p.idleBuffers[:count-1], p.idleItems-cap(m.items)
	}
	m.items = append(m.items, items...)
	if !m.isScheduled {
		m.isScheduled = true
		p.push(m)
		p.ensureSeeker()
	}
}

// WaitDrained blocks until the machine has run every item. Nothing may be enqueued meanwhile.
func (m *Mailbox) WaitDrained() {
	m.pool.mutex.Lock()
	drained := make(chan struct{})
	if m.drained = drained; !m.isScheduled {
		close(drained)
	}
	m.pool.mutex.Unlock()
	<-drained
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
	items := m.items
	p.first, m.next, m.items = m.next, nil, nil
	p.ensureSeeker()
	p.mutex.Unlock()
	m.machine.Run(items)
	clear(items)
	p.mutex.Lock()
	if p.idleItems+cap(items) <= maxIdleItems {
		p.idleBuffers, p.idleItems = append(p.idleBuffers, items[:0]), p.idleItems+cap(items)
	}
	if m.isScheduled = m.items != nil; m.isScheduled {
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
