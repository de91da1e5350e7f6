package replay

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
)

func TestPortionsStartInOrderWithinBothLimits(t *testing.T) {
	s := Scheduler{BudgetBytes: 100, MaxReadCount: 1}
	checkNext := func(expected *task.Group) {
		t.Helper()
		if actual := s.TakeNext(); actual != expected {
			t.Fatalf("TakeNext returns %p, expected %p", actual, expected)
		}
	}
	first := task.NewGroup(1, nil)
	second := task.NewGroup(2, nil)
	s.RequestPortion(first)
	s.RequestPortion(second)
	checkNext(first)
	s.BeginRead()
	checkNext(nil)
	s.EndRead()
	var portion Portion
	s.SetSize(&portion, 100, time.Hour)
	checkNext(nil)
	s.SetSize(&portion, 0, time.Hour)
	checkNext(second)
	checkNext(nil)
}

func TestPortionIsOverdueAfterHalfAnElectionTimeout(t *testing.T) {
	var s Scheduler
	var portion Portion
	s.SetSize(&portion, 1, time.Hour)
	if dueAt := time.Hour + time.Second/2; portion.IsOverdue(dueAt-1, time.Second) ||
		!portion.IsOverdue(dueAt, time.Second) {
		t.Error("the portion does not become overdue after exactly 500 ms")
	}
}
