package proposal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestOnlyAForwardThatHasNeverArrivedIsNoDuplicate(t *testing.T) {
	h := &Host{Environment: &raft.Environment{}}
	for _, step := range []struct {
		sequence                  uint64
		isInOrder, mayBeDuplicate bool
	}{
		{5, true, false}, {5, false, true}, {8, true, false}, {5, false, true}, {6, false, false}, {6, false, true},
		{69, true, false}, {6, false, true}, {7, false, false}, {5, false, true}, {4, false, true},
		{1000, true, false}, {69, false, true}, {999, false, false},
	} {
		isInOrder, mayBeDuplicate := h.recordForward(wire.AttemptID{Boot: 1, Sequence: step.sequence})
		if isInOrder != step.isInOrder || mayBeDuplicate != step.mayBeDuplicate {
			t.Errorf("isInOrder is %t and mayBeDuplicate %t, expected %+v", isInOrder, mayBeDuplicate, step)
		}
	}
}
