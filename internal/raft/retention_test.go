package raft

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestLongerRetainedLogIsReplacedOnlyAfterAnAcceptedLoss(t *testing.T) {
	earlier := wire.MakeLineage(1, 0x123456789abc)
	recovered := wire.InheritOrigin(wire.MakeLineage(2, 7), earlier)
	response := wire.MemberQueryResponse{IsServing: true, RecoveredAfter: wire.Position{Index: 3, Term: 1}}
	for retention, expected := range map[wire.Retention]bool{wire.RetainUntilCovered: false, wire.RetainUntilServed: true} {
		r := &Replica{group: 1, lineage: earlier, state: wire.HardState{Retention: retention}}
		r.log = newLog(&Environment{}, &wire.StoredGroup{})
		r.log.base, r.log.last = wire.Position{Index: 5, Term: 1}, 5
		if isReplaced := r.IsReplacedBy(recovered, &response); isReplaced != expected {
			t.Errorf("IsReplacedBy is %t with retention %d, expected %t", isReplaced, retention, expected)
		}
	}
}
