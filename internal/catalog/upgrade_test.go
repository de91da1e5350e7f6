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

// discardingEnvironment drops the submitted calls.
type discardingEnvironment struct{ passiveEnvironment }

func (discardingEnvironment) Submit(*task.Group, *request.Request) {}

func TestMemberRefusesARegistrationBelowTheMinimumProtocolVersion(t *testing.T) {
	const older, current = catalogstate.Protocol6Rules, catalogstate.CurrentRules
	lineage := wire.MakeLineage(0, 1)
	for _, test := range []struct {
		minVersion, hostVersion uint64 // minVersion is zero before the first command
		isRefused               bool
	}{{0, current, false}, {older, older, false}, {current, older, true}, {current, current, false}} {
		member := newFillFixture(t, 2).agents[1]
		member.environment, member.stored.Catalog.Lineage = discardingEnvironment{}, lineage
		member.server.state, member.server.group = catalogstate.NewState(func() {}), task.NewGroup(wire.CatalogGroup, nil)
		member.server.group.PublishState(task.State{Membership: &wire.Membership{Lineage: lineage}})
		if test.minVersion != 0 {
			first := catalogstate.Command{CatalogLineage: lineage, Versioning: catalogstate.Versioning{Rules: test.minVersion}}
			member.server.state.Apply(wire.Position{}, catalogstate.EncodeJSON(&first))
		}
		received := forwardedRequest{Host: 2, Lineage: lineage, Request: &exchangeRequest{}}
		received.Request.Command.Registration = &catalogstate.Registration{
			HostSettings: catalogstate.HostSettings{MaxProtocolVersion: test.hostVersion},
		}
		r := member.startRequest(&caller{host: 2}, received)
		if isRefused := r.response != nil && r.response.IsRefused; isRefused != test.isRefused || isRefused != (r.served == nil) {
			t.Errorf("in case %+v the response is %+v, and proposed is %t", test, r.response, r.served != nil)
		}
	}
}
