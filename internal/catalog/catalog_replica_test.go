package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// discardCounter counts the deletions that an agent requests.
type discardCounter struct {
	passiveEnvironment
	discardCount int
}

func (e *discardCounter) PostEvent(event loop.Event) {
	if _, isDiscard := event.(loop.DiscardGroup); isDiscard {
		e.discardCount++
	}
}

// A joining host stores a snapshot whose membership lacks it, and then becomes a voter. A block rollback to that
// snapshot makes it look like a former member, although it still has the replica id of the voter.
func TestCatalogReplicaIsDeletedOnlyAfterTheRollbackCheck(t *testing.T) {
	f := newFillFixture(t, 2)
	agent, environment := f.agents[2], &discardCounter{}
	agent.environment = environment
	membership := &wire.Membership{
		Position: wire.Position{Index: 23, Term: 3}, Lineage: f.state.Lineage, Voters: []wire.Member{{Host: 1, Replica: 1}},
	}
	agent.observeReplica(&loop.ReplicaSummary{ID: wire.CatalogGroup, Latest: membership, Committed: membership})
	for expectedCount, isVerified := range []bool{false, true} {
		agent.host.IsVerified = isVerified
		agent.maintainCatalogReplica()
		if environment.discardCount != expectedCount {
			t.Fatalf("discardCount is %d with IsVerified %t, expected %d", environment.discardCount, isVerified, expectedCount)
		}
	}
}
