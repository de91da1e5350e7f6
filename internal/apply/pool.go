package apply

import (
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/loop"
)

// Pool runs each machine of a host on a goroutine of its own.
type Pool struct {
	getMailbox func(*loop.Group) *Mailbox
}

// NewPool returns a pool that has no goroutines yet. getMailbox must not block.
func NewPool(getMailbox func(*loop.Group) *Mailbox) *Pool { return &Pool{getMailbox: getMailbox} }

// Mailbox queues the items of one machine.
type Mailbox struct {
	mutex      sync.Mutex
	items      []loop.ApplyItem
	isDraining bool
	wake       chan struct{} // nil until the goroutine starts
	running    sync.WaitGroup

	Machine Machine
}

// Enqueue copies the items of each batch to the end of its group's mailbox. It never blocks.
func (p *Pool) Enqueue(batches []loop.ApplyBatch) {
	for _, batch := range batches {
		p.getMailbox(batch.Group).enqueueItems(batch.Items)
	}
}

func (m *Mailbox) enqueueItems(items []loop.ApplyItem) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isDraining {
		return // the step that stopped the group had already produced these entries
	}
	if m.wake == nil {
		m.wake = make(chan struct{}, 1)
		m.running.Go(m.runMachine)
	}
	m.items = append(m.items, items...)
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

func (m *Mailbox) runMachine() {
	var items []loop.ApplyItem
	for range m.wake {
		m.mutex.Lock()
		items, m.items = m.items, items
		m.mutex.Unlock()
		m.Machine.Run(items)
		items = loop.Reuse(items)
	}
}

// WaitDrained blocks until m's machine has run every item, and its snapshot view is closed. Later items are dropped.
func (p *Pool) WaitDrained(m *Mailbox) {
	m.mutex.Lock()
	if m.isDraining = true; m.wake != nil {
		close(m.wake)
	}
	m.mutex.Unlock()
	m.running.Wait()
	m.Machine.openViews.Wait()
}

// Close does nothing: each goroutine ends in WaitDrained.
func (p *Pool) Close() {}
