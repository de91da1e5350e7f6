package catalog

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The fill no longer awaits a host that is declared lost, so it sends that no further notice.
func TestEmptyHostAsksAgainWhileItWaitsForTheFill(t *testing.T) {
	f := newFillFixture(t, 2)
	f.startAgent(t, 2, &wire.HostState{})
	a := f.agents[2]
	a.stored.IsFromFormat1 = false
	f.runExchanges(2)
	a.reviewReplicas()
	f.runExchanges(2)
	f.assertHostState(t, 2, catalogstate.HostAwaited)
	f.applyCommand(&catalogstate.Command{Actions: []catalogstate.Action{{Kind: catalogstate.ActionDeclareLost, Host: 2, Generation: f.state.Hosts[2].Version}}})
	a.now += time.Second
	if a.reviewReplicas(); !a.client.isSyncDue {
		t.Fatal("the host does not ask the catalog again")
	}
	f.runExchanges(2, 2)
	f.assertHostState(t, 2, catalogstate.HostActive)
}
