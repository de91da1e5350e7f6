package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// expectForgottenLogKept checks a log with the lineage counter 1000, after the destruction of a later group with its id.
func expectForgottenLogKept(t *testing.T, destroyedLineage uint64) {
	record := &GroupRecord{ID: 1, State: GroupDestroyed, Members: Members{Term: 1 << 50}, DestroyedLineages: []uint64{destroyedLineage}}
	summary := &loop.ReplicaSummary{ID: 1, Latest: &wire.Membership{
		Lineage: wire.MakeLineage(1000, 1), Position: wire.Position{Index: 1, Term: 1},
	}}
	if decideReplicaAction(&replicaFacts{self: 2, summary: summary, record: record, isStored: true}) == replicaDeleteDestroyed {
		t.Fatal("the log of the forgotten group is deleted")
	}
}

func TestForgottenGroupWithADistantLineageIsKept(t *testing.T) {
	expectForgottenLogKept(t, wire.MakeLineage(2000, 3))
}

// See journal/bug-stale-backup-omits-forgotten-group.md.
func TestForgottenGroupWithANearbyLineageIsKept(t *testing.T) {
	knownissue.ExpectFailure(t, "the log of the forgotten group is deleted", func(t *testing.T) {
		expectForgottenLogKept(t, wire.MakeLineage(1001, 3))
	})
}
