package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestSelectRules(t *testing.T) {
	const newLineage, rebuiltLineage = 7, 1<<wire.LineageCounterShift + 7
	current := versioning{Rules: currentRules}
	finalized := versioning{Rules: currentRules, FinalizedVersion: currentRules}
	for _, test := range []struct {
		name                         string
		lineage, version, minVersion uint64
		versioning                   versioning
		expectsCurrentRules          bool
	}{
		{"first command of a new cluster", newLineage, 1, 0, current, true},
		{"first command of an earlier release", newLineage, 1, 0, versioning{}, false},
		{"during an upgrade", newLineage, 9, 0, current, false},
		{"finalized by an earlier release", newLineage, 9, currentRules - 1, current, false},
		{"after the finalization", newLineage, 9, currentRules, current, true},
		{"older proposer after the finalization", newLineage, 9, currentRules, versioning{}, false},
		{"rebuilt during an upgrade", rebuiltLineage, 1, 0, current, false},
		{"rebuilt after the finalization", rebuiltLineage, 1, 0, finalized, true},
	} {
		state := State{stateContent: stateContent{Version: test.version, MinProtocolVersion: test.minVersion}}
		c := command{CatalogLineage: test.lineage, versioning: test.versioning}
		state.selectRules(&c)
		if c.hasProtocol6Rules() != test.expectsCurrentRules {
			t.Errorf("%s: rules version %d, expected current rules: %t", test.name, c.Rules, test.expectsCurrentRules)
		}
	}
}

// After a restore, the catalog's only member may be a host that was started empty.
func TestRegistrationFinalizesACatalogWhoseMemberHasMissedTheFinalization(t *testing.T) {
	f := newFillFixture(t, 2)
	member, restored := f.agents[1], f.agents[2]
	member.server.group = task.NewGroup(wire.CatalogGroup, nil)
	restored.stored.MinProtocolVersion, restored.stored.IsNew, restored.client.version = currentRules, false, 1
	var proposal request.Request
	member.prepareProposal(&proposal, restored.buildExchange().request.Command)
	if f.state.Apply(wire.Position{}, proposal.Data); f.state.MinProtocolVersion != currentRules {
		t.Errorf("MinProtocolVersion is %d, expected %d", f.state.MinProtocolVersion, currentRules)
	}
}
