package catalog

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// By chance, the first destroyed group has the lineage counter of the current one.
func TestRecoveryOfADestroyedGroupDoesNotPassForOneOfARelatedLineage(t *testing.T) {
	first, second, current := wire.MakeLineage(10, 0), wire.MakeLineage(1000, 0), wire.MakeLineage(10, 1<<63)
	for replaced, isDestroyed := range map[uint64]bool{first: true, current: false} {
		agent := newFillFixture(t, 2).agents[1]
		agent.stored.Recovery = &identity.Recovery{
			LostHosts: []wire.HostID{2}, CatalogLineage: agent.stored.Catalog.Lineage, IsChecked: true,
			Replaced: map[wire.GroupID]uint64{testGroupID: replaced},
		}
		agent.recovery.isComplete = true
		r := agent.ensureReplica(testGroupID)
		r.record = &catalogstate.GroupRecord{
			Members: catalogstate.Members{Lineage: current, Index: 1, Term: 3, Voters: []wire.HostID{2}}, DestroyedLineages: []uint64{first, second},
		}
		r.summary = loop.ReplicaSummary{RecoveredAfter: wire.Position{Index: 5, Term: 1}, IsLeaderOverdue: true, Latest: &wire.Membership{
			Lineage: wire.MakeLineage(11, 0), Position: wire.Position{Index: 6, Term: testUnixMicroseconds}, Voters: []wire.Member{{Host: 1}},
		}}
		isConfirmed, err := agent.checkRecovery(r, r.record)
		isWithheld := agent.isRecoveryWithheld(r)
		if isWithheld != isDestroyed || isConfirmed == isDestroyed || strings.Contains(getErrorText(err), "destroyed") != isDestroyed {
			t.Errorf("destroyed %t: the recovery has isWithheld %t, isConfirmed %t and the error %v", isDestroyed, isWithheld, isConfirmed, err)
		}
	}
}
