package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// isLogDeleted decides about a log with the lineage counter 1000, after the destruction of a group with its id.
func isLogDeleted(destroyedLineage uint64) bool {
	record := &catalogstate.GroupRecord{ID: 1, State: catalogstate.GroupDestroyed, Members: catalogstate.Members{Term: 1 << 50}, DestroyedLineages: []uint64{destroyedLineage}}
	summary := &loop.ReplicaSummary{ID: 1, Latest: &wire.Membership{
		Lineage: wire.MakeLineage(1000, 1), Position: wire.Position{Index: 1, Term: 1},
	}}
	return decideReplicaAction(&replicaFacts{self: 2, summary: summary, record: record, isStored: true}) == replicaDeleteDestroyed
}

func TestForgottenGroupWithADistantLineageIsKept(t *testing.T) {
	if isLogDeleted(wire.MakeLineage(2000, 3)) {
		t.Fatal("the log of the forgotten group is deleted")
	}
}

// A replica from before an earlier release's recovery of the destroyed group has the same log and record, so it is kept too.
func TestForgottenGroupWithANearbyLineageIsKept(t *testing.T) {
	if isLogDeleted(wire.MakeLineage(1001, 1<<63)) {
		t.Fatal("the log of the forgotten group is deleted")
	}
}

// The recovery has served while the catalog had no majority, so the host no longer stores the replaced lineage.
func TestServedRecoveryOfADestroyedGroupHaltsWithoutAReport(t *testing.T) {
	first, second, current := wire.MakeLineage(10, 0), wire.MakeLineage(1000, 1<<62), wire.MakeLineage(10, 1<<63)
	for source, isDestroyed := range map[uint64]bool{first: true, current: false} {
		agent := newFillFixture(t, 2).agents[1]
		r := agent.ensureReplica(testGroupID)
		r.record = &catalogstate.GroupRecord{
			Members: catalogstate.Members{Lineage: current, Index: 1, Term: 3, Voters: []wire.HostID{2}}, DestroyedLineages: []uint64{first, second},
		}
		recovered := &wire.Membership{
			Lineage:  wire.InheritOrigin(wire.MakeLineage(11, 1<<30), source),
			Position: wire.Position{Index: 6, Term: testUnixMicroseconds}, Voters: []wire.Member{{Host: 1}},
		}
		r.summary = loop.ReplicaSummary{Latest: recovered, Committed: recovered, IsCommittedVoter: true}
		agent.updateHint(r, new(agent.collectFacts(r)))
		if isReported := agent.findUnreported(r) != nil; isReported == isDestroyed || r.hint.IsSuperseded != isDestroyed {
			t.Errorf("destroyed %t: the replica has isReported %t and IsSuperseded %t", isDestroyed, isReported, r.hint.IsSuperseded)
		}
	}
}
