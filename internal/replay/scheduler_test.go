package replay

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestChunksStartInOrderWithinBothLimits(t *testing.T) {
	s := Scheduler{BudgetBytes: 100, MaxReadBytes: 1}
	checkNext := func(expected *task.Group) {
		t.Helper()
		if actual := s.TakeNext(); actual != expected {
			t.Fatalf("TakeNext returns %p, expected %p", actual, expected)
		}
	}
	first := task.NewGroup(1, nil)
	second := task.NewGroup(2, nil)
	s.RequestChunk(first)
	s.RequestChunk(second)
	checkNext(first)
	maxBytes := s.BeginRead(1)
	checkNext(nil)
	s.EndRead(maxBytes)
	var chunk Chunk
	s.SetSize(&chunk, 100, time.Hour)
	checkNext(nil)
	s.SetSize(&chunk, 0, time.Hour)
	checkNext(second)
	checkNext(nil)
}

func TestChunkIsOverdueAfterHalfAnElectionTimeout(t *testing.T) {
	var s Scheduler
	var chunk Chunk
	s.SetSize(&chunk, 1, time.Hour)
	if dueAt := time.Hour + time.Second/2; chunk.IsOverdue(dueAt-1, time.Second) ||
		!chunk.IsOverdue(dueAt, time.Second) {
		t.Error("the chunk does not become overdue after exactly 500 ms")
	}
}

func TestCatalogReplaysBeforeOtherGroups(t *testing.T) {
	s := Scheduler{BudgetBytes: 1, MaxReadBytes: 1}
	s.RequestChunk(task.NewGroup(1, nil))
	s.RequestChunk(task.NewGroup(wire.CatalogGroup, nil))
	if id := s.TakeNext().ID; id != wire.CatalogGroup {
		t.Fatalf("TakeNext returns group %d, expected the catalog", id)
	}
}

func TestShortLogsAllowMoreConcurrentReads(t *testing.T) {
	for logBytes, expected := range map[uint64]int{100: 64, 64 << 10: 16, 1 << 40: 4} {
		s := Scheduler{BudgetBytes: 1, MaxReadBytes: 1 << 20}
		readCount := 0
		for s.RequestChunk(task.NewGroup(1, nil)); s.TakeNext() != nil; readCount++ {
			s.BeginRead(logBytes)
			s.RequestChunk(task.NewGroup(1, nil))
		}
		if readCount != expected {
			t.Errorf("%d reads start from logs of %d bytes, expected %d", readCount, logBytes, expected)
		}
	}
}
