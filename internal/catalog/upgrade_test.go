package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// After a restore, the catalog's only member may be a host that was started empty.
func TestRegistrationFinalizesACatalogWhoseMemberHasMissedTheFinalization(t *testing.T) {
	f := newFillFixture(t, 2)
	member, restored := f.agents[1], f.agents[2]
	member.server.group = task.NewGroup(wire.CatalogGroup, nil)
	restored.stored.MinProtocolVersion, restored.stored.IsNew, restored.client.version = catalogstate.CurrentRules, false, 1
	var proposal request.Request
	member.prepareProposal(&proposal, restored.buildExchange().request.Command)
	if f.state.Apply(wire.Position{}, proposal.Data); f.state.MinProtocolVersion != catalogstate.CurrentRules {
		t.Errorf("MinProtocolVersion is %d, expected %d", f.state.MinProtocolVersion, catalogstate.CurrentRules)
	}
}
