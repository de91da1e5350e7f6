// Package iobudget schedules a host's background disk I/O so that its write-ahead log goes first.
//
// Background work proceeds in pieces, each of which is synced before its slot is released. A write of the log therefore
// waits behind at most writeSlotCount pieces, however slow the volume is, and the size of a piece follows the delay that the
// log observes. See journal/io-budget.md.
package iobudget

import (
	"slices"
	"sync"
	"time"
)

const (
	// writeSlotCount is 2, so that one piece is transferred during the fixed latency of the other's sync.
	writeSlotCount = 2
	// slotTimeout frees the slot of an operation that is blocked, as it may be on one file alone.
	slotTimeout = time.Second
)

// Priority says whether an operation waits for a slot.
type Priority uint8

const (
	// Background work waits, in order of arrival.
	Background Priority = iota
	// Urgent work starts at once, and delays Background work. The log or a group's quorum depends on it.
	Urgent
)

// Budget is the budget of one host. Its methods may be called concurrently. A nil Budget delays nothing.
type Budget struct {
	slotCount  int
	mutex      sync.Mutex
	controller controller
	// active holds the start times of the operations in progress, ascending.
	active []time.Time
	// activeBytes is the size of those, and startedBytes that of all that have started.
	activeBytes, startedBytes int64
	waiters                   []waiter
	logWriteCount             int // in progress
	// isProbing says that no Background operation starts until the log has been written without one, or is idle.
	isProbing bool
	waitTime  time.Duration
}

type waiter struct {
	byteCount int
	queuedAt  time.Time
	started   chan time.Time
}

// New returns a budget that has not measured the volume yet.
func New() *Budget { return NewWithSlots(writeSlotCount) }

// NewWithSlots is New for slotCount concurrent operations.
func NewWithSlots(slotCount int) *Budget {
	return &Budget{slotCount: slotCount, controller: newController()}
}

// GetPieceBytes returns the amount that one operation should read, or write and sync.
func (b *Budget) GetPieceBytes(priority Priority) int {
	if b == nil {
		return urgentPieceBytes
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if priority == Urgent {
		return max(b.controller.getPieceBytes(), urgentPieceBytes)
	}
	return b.controller.getPieceBytes()
}

// Run calls operation, which transfers byteCount bytes, in a slot. With a byteCount of zero, the operation's effect on the
// log counts as part of the log's own latency.
func (b *Budget) Run(priority Priority, byteCount int, operation func() error) error {
	if b == nil {
		return operation()
	}
	defer b.releaseSlot(byteCount, b.acquireSlot(priority, byteCount))
	return operation()
}

func (b *Budget) acquireSlot(priority Priority, byteCount int) (startedAt time.Time) {
	b.mutex.Lock()
	if priority == Urgent || len(b.waiters) == 0 && b.hasFreeSlot() {
		defer b.mutex.Unlock()
		return b.takeSlot(byteCount)
	}
	own := waiter{byteCount: byteCount, queuedAt: time.Now(), started: make(chan time.Time, 1)}
	b.waiters = append(b.waiters, own)
	b.mutex.Unlock()
	ticker := time.NewTicker(slotTimeout / 4)
	defer ticker.Stop()
	for {
		select {
		case startedAt = <-own.started:
			return startedAt
		case <-ticker.C:
			b.mutex.Lock()
			b.startWaiters()
			b.mutex.Unlock()
		}
	}
}

func (b *Budget) hasFreeSlot() bool {
	index := len(b.active) - b.slotCount
	return !b.isProbing && (index < 0 || time.Since(b.active[index]) >= slotTimeout)
}

func (b *Budget) takeSlot(byteCount int) (startedAt time.Time) {
	startedAt = time.Now()
	b.active = append(b.active, startedAt)
	b.activeBytes += int64(byteCount)
	b.startedBytes += int64(byteCount)
	return startedAt
}

func (b *Budget) releaseSlot(byteCount int, startedAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.IndexFunc(b.active, startedAt.Equal)
	b.active = slices.Delete(b.active, index, index+1)
	b.activeBytes -= int64(byteCount)
	now := time.Now()
	b.controller.adjustFloor(byteCount, now.Sub(startedAt), len(b.active)+1)
	if b.logWriteCount == 0 {
		b.controller.recordPiece(now, byteCount, now.Sub(startedAt))
	}
	b.startWaiters()
}

func (b *Budget) startWaiters() {
	for len(b.waiters) > 0 && b.hasFreeSlot() {
		next := b.waiters[0]
		b.waitTime += time.Since(next.queuedAt)
		next.started <- b.takeSlot(next.byteCount)
		b.waiters = slices.Delete(b.waiters, 0, 1)
	}
}

// LogWrite is a write of the log in progress.
type LogWrite struct {
	startedAt time.Time
	// finishedBytes is the size of the operations that had ended at startedAt.
	finishedBytes int64
}

// BeginLogWrite must precede each write of the log. It never waits.
func (b *Budget) BeginLogWrite() LogWrite {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.logWriteCount++
	return LogWrite{startedAt: time.Now(), finishedBytes: b.startedBytes - b.activeBytes}
}

// EndLogWrite must follow the sync or the failure of write.
func (b *Budget) EndLogWrite(write LogWrite) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.logWriteCount--
	now := time.Now()
	concurrentBytes := b.startedBytes - write.finishedBytes
	b.controller.recordLogWrite(now, now.Sub(write.startedAt), concurrentBytes)
	if concurrentBytes == 0 {
		b.endProbe()
	} else if !b.isProbing && b.controller.takeProbe(now) {
		b.isProbing = true
		time.AfterFunc(b.controller.getProbeTimeout(), b.expireProbe)
	}
}

func (b *Budget) expireProbe() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.endProbe()
}

func (b *Budget) endProbe() {
	b.isProbing = false
	b.startWaiters()
}

// Stats describes a Budget.
type Stats struct {
	// TransferredBytes and WaitTime are sums over all operations. WaitingCount operations wait now.
	TransferredBytes int64
	WaitTime         time.Duration
	WaitingCount     int
	PieceBytes       int
}

// GetStats returns the present values.
func (b *Budget) GetStats() Stats {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return Stats{
		TransferredBytes: b.startedBytes, WaitTime: b.waitTime, WaitingCount: len(b.waiters), PieceBytes: b.controller.getPieceBytes(),
	}
}
