// Package replay schedules the work of state machines that are behind their logs. It is pure.
//
// A state machine that is behind its log gets its work in portions: a restore, or up to Limits.AppendBytes of entries.
// The rest waits on disk, and the portions of all groups share one budget. So memory depends neither on the length of
// the logs nor on the number of groups, and a replica keeps storing entries however long its state machine takes.
package replay

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// Scheduler gives out portions in the order of the requests.
type Scheduler struct {
	// No portion starts while BudgetBytes are in use, or while MaxReadCount disk reads are in flight.
	BudgetBytes, MaxReadCount int

	waiting              fifo.Queue[*task.Group]
	usedBytes, readCount int
}

// Portion is a replica's part of the budget.
type Portion struct {
	size      int
	startedAt time.Duration
}

// IsOverdue reports whether p should stop counting, so that blocked state machines do not stop the other groups.
func (p *Portion) IsOverdue(now, electionTimeout time.Duration) bool {
	return now-p.startedAt >= electionTimeout/2
}

// RequestPortion queues group.
func (s *Scheduler) RequestPortion(group *task.Group) { s.waiting.Push(group) }

// TakeNext returns the next group that may start a portion, or nil.
func (s *Scheduler) TakeNext() *task.Group {
	if s.waiting.GetLength() == 0 || s.usedBytes >= s.BudgetBytes || s.readCount >= s.MaxReadCount {
		return nil
	}
	group := s.waiting.GetItems()[0]
	s.waiting.Drop(1)
	return group
}

// SetSize makes p count as size bytes from now on. Zero releases it.
func (s *Scheduler) SetSize(p *Portion, size int, now time.Duration) {
	s.usedBytes += size - p.size
	*p = Portion{size: size, startedAt: now}
}

// BeginRead counts a disk read, whose size is not known before it ends.
func (s *Scheduler) BeginRead() { s.readCount++ }

// EndRead undoes one BeginRead.
func (s *Scheduler) EndRead() { s.readCount-- }
