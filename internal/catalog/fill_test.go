package catalog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// fillFixture connects agents directly to the state of a catalog that is being filled.
type fillFixture struct {
	state  *catalogstate.State
	agents map[wire.HostID]*Agent
	peers  map[wire.HostID]string
}

// passiveEnvironment ignores the notifications of an agent that stores no replica.
type passiveEnvironment struct{ Environment }

func (passiveEnvironment) PostEvent(loop.Event)        {}
func (passiveEnvironment) Wake()                       {}
func (passiveEnvironment) Redial(wire.HostID)          {}
func (passiveEnvironment) Disconnect(wire.HostID)      {}
func (passiveEnvironment) GetUnixMicroseconds() uint64 { return testUnixMicroseconds }

const testUnixMicroseconds, testGroupID = 1 << 50, 7

// newFillFixture returns a fixture with the hosts 1 to hostCount, each of which has had its first answer.
func newFillFixture(t *testing.T, hostCount wire.HostID) *fillFixture {
	t.Helper()
	f := &fillFixture{state: catalogstate.NewState(func() {}), agents: map[wire.HostID]*Agent{}}
	first, peers := &catalogstate.Command{CatalogLineage: wire.MakeLineage(1, 0)}, map[wire.HostID]string{}
	for host := wire.HostID(1); host <= hostCount; host++ {
		first.CatalogHosts = append(first.CatalogHosts, host)
		peers[host] = "unused"
	}
	f.peers = peers
	f.applyCommand(first)
	for host := range peers {
		f.startAgent(t, host, &wire.HostState{})
		f.runExchanges(host)
	}
	return f
}

func (f *fillFixture) startAgent(t *testing.T, host wire.HostID, state *wire.HostState) {
	t.Helper()
	registry, err := identity.NewRegistry(identity.RegistryConfig{Host: host, Peers: f.peers, OnChange: func() {}}, state)
	if err != nil {
		t.Fatal(err)
	}
	agent := NewAgent(Config{
		ElectionTimeout: time.Second, Random: rand.New(rand.NewPCG(1, uint64(host))), Registry: registry,
		Environment: passiveEnvironment{},
	}, &wire.StoredHost{WasIntactFormat1: true}, 0)
	agent.host.Incarnation = wire.InheritedIncarnation
	agent.learnCatalog(&catalogstate.Members{Lineage: f.state.Lineage})
	f.agents[host] = agent
}

func (f *fillFixture) applyCommand(c *catalogstate.Command) {
	f.state.Apply(wire.Position{}, catalogstate.EncodeJSON(c))
}

// runExchanges completes one exchange for each of hosts, in order.
func (f *fillFixture) runExchanges(hosts ...wire.HostID) {
	for _, host := range hosts {
		agent := f.agents[host]
		agent.now += time.Second
		agent.client.isSyncDue = true
		agent.client.current = agent.buildExchange()
		sent := &agent.client.current.request
		f.applyCommand(&sent.Command)
		agent.handleAnswer(f.state.AnswerQuery(host, &sent.Query))
	}
}

func (f *fillFixture) assertHostState(t *testing.T, host wire.HostID, expected catalogstate.HostState) {
	t.Helper()
	if actual := f.state.Hosts[host].State; actual != expected {
		t.Fatalf("host %d has state %q, expected %q", host, actual, expected)
	}
}

func TestFillNeedsConstantNumberOfExchangesPerHost(t *testing.T) {
	f := newFillFixture(t, 20)
	f.runExchanges(slices.Repeat(f.state.ListHosts(), 3)...)
	if f.state.IsCollectingHostReports {
		t.Fatalf("after 3 exchanges per host, the fill awaits hosts %v", catalogstate.ListAwaitedHosts(f.state.Hosts))
	}
}

func TestFirstRegistrationOfUpgradedHostBeginsRound(t *testing.T) {
	f := newFillFixture(t, 2)
	f.agents[2].stored.JoinedAt = wire.CatalogStamp{}
	f.runExchanges(1, 2, 2)
	f.assertHostState(t, 1, catalogstate.HostAwaited)
}

func TestGivenUpHostRepeatsOutdatedRegistration(t *testing.T) {
	f := newFillFixture(t, 2)
	f.agents[1].revokedHosts = []wire.HostID{2}
	f.runExchanges(1)
	f.assertHostState(t, 2, catalogstate.HostLost)
	f.runExchanges(2, 2)
	f.assertHostState(t, 2, catalogstate.HostActive)
}

func TestGivingUpHostBeginsRound(t *testing.T) {
	f := newFillFixture(t, 3)
	f.runExchanges(1, 2, 2, 1)
	f.agents[1].revokedHosts = []wire.HostID{3}
	f.runExchanges(1)
	f.assertHostState(t, 3, catalogstate.HostLost)
	f.assertHostState(t, 2, catalogstate.HostAwaited)
}

func TestFillAwaitsGivenUpHostThatHasReturned(t *testing.T) {
	f := newFillFixture(t, 3)
	f.agents[1].revokedHosts = []wire.HostID{2}
	f.runExchanges(2, 1, 1)
	f.assertHostState(t, 2, catalogstate.HostAwaited)
}

func TestFillAwaitsHostThatEarlierCatalogListedAsLost(t *testing.T) {
	f := newFillFixture(t, 2)
	f.agents[1].storeHosts(&catalogstate.Answer{KnownHosts: catalogstate.HostSet{{3, 3}}, Hosts: []catalogstate.HostRecord{{ID: 3, State: catalogstate.HostLost}}}, false)
	f.agents[1].restartClient(0)
	f.runExchanges(1, 1)
	f.assertHostState(t, 3, catalogstate.HostAwaited)
}

func TestCreateGroupDuringFillFailsIfGroupIsReported(t *testing.T) {
	reports := map[string]catalogstate.Report{
		"replica":   {Group: 7, Members: catalogstate.Members{Lineage: 5, Index: 1, Term: 1, Voters: []wire.HostID{2}}},
		"tombstone": {Group: 7},
	}
	for name, reported := range reports {
		t.Run(name, func(t *testing.T) {
			f := newFillFixture(t, 3)
			call := f.agents[1].CreateGroup(7, []wire.HostID{3})
			f.runExchanges(1, 1)
			f.applyCommand(&catalogstate.Command{Host: 2, Reports: []catalogstate.Report{reported}})
			f.runExchanges(1)
			if !errors.Is(call.Err, ErrGroupExists) {
				t.Fatalf("CreateGroup has result %v, expected ErrGroupExists", call.Err)
			}
		})
	}
}

func TestDestroyGroupDuringFillWaitsForReport(t *testing.T) {
	f := newFillFixture(t, 2)
	call := f.agents[1].DestroyGroup(7, true)
	f.runExchanges(1)
	f.applyCommand(&catalogstate.Command{Host: 2, Reports: []catalogstate.Report{{Group: 7, Members: catalogstate.Members{Lineage: 5, Index: 1}}}})
	f.runExchanges(1, 1)
	if lineages := f.state.ReadGroup(7).DestroyedLineages; call.Err != nil || !slices.Equal(lineages, []uint64{5}) {
		t.Fatalf("DestroyGroup has result %v and destroyed lineages %v, expected nil and [5]", call.Err, lineages)
	}
}
