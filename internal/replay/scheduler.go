// Package replay schedules the work of state machines that are behind their logs. It is pure.
//
// A state machine that is behind its log gets its work in chunks: a restore, or up to Limits.AppendBytes of entries.
// The rest waits on disk, and the chunks of all groups share one budget. So memory depends neither on the length of
// the logs nor on the number of groups, and a replica keeps storing entries however long its state machine takes.
package replay

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Scheduler gives out chunks in the order of the requests. The catalog goes first: its log grows with the number of
// groups, so each of its many chunks would otherwise wait for all of them.
type Scheduler struct {
	// No chunk starts while BudgetBytes are in use, or while disk reads of MaxReadBytes are in flight.
	BudgetBytes, MaxReadBytes int

	waiting, waitingCatalogs, expedited fifo.Queue[*task.Group]
	usedBytes, readBytes                int
}

// Chunk is a replica's part of the budget.
type Chunk struct {
	size      int
	startedAt time.Duration
}

// IsOverdue reports whether p should stop counting, so that blocked state machines do not stop the other groups.
func (p *Chunk) IsOverdue(now, electionTimeout time.Duration) bool {
	return now-p.startedAt >= chunkTimeout.ToDuration(electionTimeout)
}

// RequestChunk queues group.
func (s *Scheduler) RequestChunk(group *task.Group) {
	if group.ID == wire.CatalogGroup {
		s.waitingCatalogs.Push(group)
	} else {
		s.waiting.Push(group)
	}
}

// ExpediteChunk queues group again, ahead of the groups that only RequestChunk has queued. TakeNext returns it twice.
func (s *Scheduler) ExpediteChunk(group *task.Group) { s.expedited.Push(group) }

// TakeNext returns the next group that may start a chunk, or nil.
func (s *Scheduler) TakeNext() *task.Group {
	queue := &s.waiting
	if s.waitingCatalogs.GetLength() > 0 {
		queue = &s.waitingCatalogs
	} else if s.expedited.GetLength() > 0 {
		queue = &s.expedited
	}
	if queue.GetLength() == 0 || s.usedBytes >= s.BudgetBytes || s.readBytes >= s.MaxReadBytes {
		return nil
	}
	group := queue.GetItems()[0]
	queue.Drop(1)
	return group
}

// SetSize makes p count as size bytes from now on. Zero releases it.
func (s *Scheduler) SetSize(p *Chunk, size int, now time.Duration) {
	s.usedBytes += size - p.size
	*p = Chunk{size: size, startedAt: now}
}

// A step of the loop completes at most the reads that are in flight, so more of them run at once if logs are short.
const minReadCount, maxReadCount = 4, 64

// BeginRead counts a disk read from a log of at most logBytes, and returns the limit of its size.
func (s *Scheduler) BeginRead(logBytes uint64) (maxBytes int) {
	maxBytes = max(int(min(logBytes, uint64(s.MaxReadBytes/minReadCount))), s.MaxReadBytes/maxReadCount, 1)
	s.readBytes += maxBytes
	return maxBytes
}

// EndRead undoes the BeginRead that returned maxBytes.
func (s *Scheduler) EndRead(maxBytes int) { s.readBytes -= maxBytes }
