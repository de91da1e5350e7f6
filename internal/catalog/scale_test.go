package catalog

import (
	"math"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const largeHostCount = 3000

// newLargeFixture returns a filled catalog of largeHostCount hosts, and the agent of host 1, which knows no peer.
func newLargeFixture(t *testing.T) (*fillFixture, *Agent) {
	t.Helper()
	f := newFillFixture(t, 1)
	f.finishExchanges()
	for host := wire.HostID(2); host <= largeHostCount; host++ {
		f.registerHost(host, catalogstate.HostSettings{Address: "first"})
	}
	f.finishExchanges()
	return f, f.agents[1]
}

func (f *fillFixture) registerHost(host wire.HostID, settings catalogstate.HostSettings) {
	f.applyCommand(&catalogstate.Command{Host: host, Registration: &catalogstate.Registration{HostSettings: settings, Version: f.state.Version}})
}

func TestHostOfALargeClusterStoresFewRecordsButNamesEveryHost(t *testing.T) {
	f, agent := newLargeFixture(t)
	state := &wire.HostState{Incarnation: wire.InheritedIncarnation, Registry: catalogstate.EncodeJSON(agent.stored)}
	if len(state.Registry) > 2<<10 {
		t.Errorf("the registry has %d bytes, expected at most 2 KiB", len(state.Registry))
	}
	f.startAgent(t, 1, state)
	f.finishExchanges()
	agent = f.agents[1]
	if recordCount := len(agent.client.hosts); recordCount != 1 {
		t.Errorf("a restart has fetched %d host records, expected only its own", recordCount)
	}
	agent.client.isCollectingHostReports = true
	if namedCount := len(agent.buildRegistration().Named); namedCount != largeHostCount-1 {
		t.Errorf("the registration names %d hosts, expected %d", namedCount, largeHostCount-1)
	}
}

func TestHostOfALargeClusterLearnsAddressesAndExclusions(t *testing.T) {
	f, agent := newLargeFixture(t)
	assertAddresses := func(expected ...string) {
		t.Helper()
		f.runExchanges(1)
		if actual := agent.registry.GetAddresses(700); !slices.Equal(actual, expected) {
			t.Fatalf("host 700 has the addresses %q, expected %q", actual, expected)
		}
	}
	epoch := f.state.Epoch
	if f.registerHost(700, catalogstate.HostSettings{Address: "first", Zone: "east"}); f.state.Epoch != epoch {
		t.Error("a new zone has raised the epoch")
	}
	assertAddresses()
	agent.HandleUnreachable(agent.now, 700, wire.RefusalError{})
	assertAddresses("first")
	f.registerHost(700, catalogstate.HostSettings{Address: "second"})
	f.applyCommand(&catalogstate.Command{Actions: []catalogstate.Action{{Kind: catalogstate.ActionDecommission, Host: 701}}})
	assertAddresses("second")
	if !agent.registry.IsDecommissioned(701) {
		t.Error("host 701 is not known to be decommissioned")
	}
}

func TestHostSetMergesAdjacentAndOverlappingRanges(t *testing.T) {
	set := catalogstate.MergeRanges(catalogstate.NewHostSet([]wire.HostID{math.MaxUint64, 4, 2, 2, 6}), catalogstate.HostSet{{1, 3}})
	expected := []wire.HostID{1, 2, 3, 4, 6, math.MaxUint64}
	if len(set) != 3 || !slices.Equal(set.ListHosts(), expected) {
		t.Errorf("the set is %v, expected three ranges with hosts %v", set, expected)
	}
}
