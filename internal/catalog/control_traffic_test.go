package catalog

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recordingEnvironment keeps the messages that an agent sends.
type recordingEnvironment struct {
	passiveEnvironment
	messages map[wire.HostID][]*message
}

func (e *recordingEnvironment) Release(wire.HostID) {}

func (e *recordingEnvironment) PostEvent(event loop.Event) {
	if sent, isMessage := event.(loop.SendCatalogMessage); isMessage {
		var m message
		_ = json.Unmarshal(sent.Message.Data, &m)
		e.messages[sent.Peer] = append(e.messages[sent.Peer], &m)
	}
}

// trafficFixture is the state of a new catalog with 300 hosts, whose member is host 1.
type trafficFixture struct {
	t     *testing.T
	state *catalogstate.State
	peers map[wire.HostID]string
}

const trafficLineage = 7

func newTrafficFixture(t *testing.T) *trafficFixture {
	f := &trafficFixture{t: t, state: catalogstate.NewState(func() {}), peers: map[wire.HostID]string{}}
	for host := wire.HostID(1); host <= 300; host++ {
		f.peers[host] = "unused"
		f.applyCommand(catalogstate.Command{Host: host, Registration: &catalogstate.Registration{}})
	}
	return f
}

func (f *trafficFixture) applyCommand(c catalogstate.Command) {
	c.CatalogLineage, c.Rules = trafficLineage, catalogstate.CurrentRules
	f.state.Apply(wire.Position{}, catalogstate.EncodeJSON(&c))
}

// startAgent returns the agent of host, which is registered and has nothing to ask.
func (f *trafficFixture) startAgent(host wire.HostID) (*Agent, *recordingEnvironment) {
	stored := &wire.StoredHost{State: wire.HostState{Incarnation: trafficLineage}}
	registry, err := identity.NewRegistry(identity.RegistryConfig{Host: host, Peers: f.peers, OnChange: func() {}}, &stored.State)
	if err != nil {
		f.t.Fatal(err)
	}
	e := &recordingEnvironment{messages: map[wire.HostID][]*message{}}
	a := NewAgent(Config{
		ElectionTimeout: time.Second, DeadHostTimeout: time.Minute, Random: rand.New(rand.NewPCG(1, uint64(host))),
		Registry: registry, Environment: e,
	}, stored, time.Hour)
	a.learnCatalog(&catalogstate.Members{Lineage: trafficLineage, Voters: []wire.HostID{1}})
	a.host.DurableRevision = 1 << 30
	f.synchronize(a)
	return a, e
}

func (f *trafficFixture) synchronize(a *Agent) {
	a.client.isSyncDue = true
	a.client.current = a.buildExchange()
	a.handleAnswer(f.state.AnswerQuery(a.self, &a.client.current.request.Query))
}

func buildRequest(id uint64, depth int) *message {
	return &message{Catalog: catalogstate.Members{Lineage: trafficLineage}, Request: &exchangeRequest{ID: id}, Depth: depth}
}

func TestForwarderCombinesRequestsAndHasOneAttemptAtATime(t *testing.T) {
	a, e := newTrafficFixture(t).startAgent(19)
	for child := wire.HostID(20); child < 36; child++ {
		a.acceptRequests(child, buildRequest(uint64(child), 4))
		a.now += burstDelay.ToDuration(a.config.ElectionTimeout)
		a.advanceUplink()
	}
	if len(e.messages) != 1 || len(e.messages[1]) != 1 {
		t.Fatalf("the forwarder has sent %v, expected one message to host 1", e.messages)
	}
	a.handleResponses(1, &message{
		Catalog: a.stored.Catalog, ForwardedResponses: []*exchangeResponse{{ID: 20, Answer: &catalogstate.Answer{}}},
	})
	a.answerCallers()
	a.advanceUplink()
	if len(e.messages[20]) != 1 || e.messages[20][0].Response.Answer == nil {
		t.Errorf("host 20 has received %v, expected its answer", e.messages[20])
	}
	if len(e.messages[1]) != 2 || len(e.messages[1][1].Forwarded) != 15 {
		t.Errorf("host 1 has received %v, expected a second message with 15 requests", e.messages[1])
	}
}

func TestForwarderRefusesACallerThatIsNotBelowIt(t *testing.T) {
	a, e := newTrafficFixture(t).startAgent(19)
	a.acceptRequests(20, buildRequest(20, len(a.listOwnForwarders())))
	a.acceptRequests(18, buildRequest(18, 9))
	a.answerCallers()
	for _, caller := range []wire.HostID{18, 20} {
		if sent := e.messages[caller]; len(sent) != 1 || sent[0].Response.Answer != nil || sent[0].IsForwarder {
			t.Errorf("host %d has received %v, expected a refusal", caller, sent)
		}
	}
}

func TestFullQueueShedsRequestsWithGrowingDelays(t *testing.T) {
	a, e := newTrafficFixture(t).startAgent(19)
	const firstCaller, lastCaller = 1000, 1000 + 3*maxQueuedRequests
	for caller := wire.HostID(firstCaller); caller <= lastCaller; caller++ {
		a.acceptRequests(caller, buildRequest(uint64(caller), 4))
	}
	if a.callers.requestCount != maxQueuedRequests {
		t.Fatalf("%d requests are queued, expected %d", a.callers.requestCount, maxQueuedRequests)
	}
	first, last := e.messages[firstCaller+maxQueuedRequests][0].Wait, e.messages[lastCaller][0].Wait
	if first.Delay <= 0 || last.Delay < 4*first.Delay {
		t.Errorf("the first shed request returns after %v and the last after %v", first.Delay, last.Delay)
	}
}

func TestWaitNoticeKeepsACallerAtItsServer(t *testing.T) {
	a, e := newTrafficFixture(t).startAgent(20)
	a.FetchHosts(1)
	for range 10 {
		a.advanceUplink()
		a.handleWaitNotice(19, &waitNotice{Delay: 4 * time.Second})
		a.now += 5 * time.Second
	}
	if len(e.messages) != 1 || len(e.messages[19]) != 10 || a.describeUnavailability() != nil {
		t.Errorf("the host has sent %v, and has the error %v; expected 10 messages to host 19 and no error",
			e.messages, a.describeUnavailability())
	}
}

func TestOnlyAnOperatorCallPassesOverSilentForwardersAtOnce(t *testing.T) {
	for _, isOperator := range []bool{false, true} {
		a, e := newTrafficFixture(t).startAgent(299)
		if a.FetchHosts(1); isOperator {
			a.Synchronize(false)
		}
		for endAt := a.now + 3*time.Second; a.now < endAt; a.now += time.Millisecond {
			a.advanceUplink()
			a.handleServerFailure(a.client.server, failureSilence)
		}
		if hasCalledMember := len(e.messages[1]) > 0; hasCalledMember != isOperator {
			t.Errorf("with an operator's call: %t, the host has called the member: %t", isOperator, hasCalledMember)
		}
	}
}

func TestHostMovesUpALevelOnlyAfterItsNearestForwardersHaveStayedSilent(t *testing.T) {
	a, _ := newTrafficFixture(t).startAgent(299)
	nearest, startedAt := a.listOwnForwarders()[:1+substituteCount], a.now
	for range 100 {
		server, _ := a.selectServer()
		if !slices.Contains(nearest, server) {
			break
		}
		a.avoidServer(server, failureSilence)
		a.now += a.config.ElectionTimeout / 4
	}
	limit := levelTimeouts * a.config.ElectionTimeout
	if elapsed := a.now - startedAt; elapsed < limit || elapsed > 2*limit {
		t.Errorf("the host has called only hosts %v for %v, expected %v to %v", nearest, elapsed, limit, 2*limit)
	}
}

func TestDeltaFromAPeerNeedsTheCatalogOnlyIfItConcernsTheHost(t *testing.T) {
	f := newTrafficFixture(t)
	f.applyCommand(catalogstate.Command{Reports: []catalogstate.Report{{Group: 9, Members: catalogstate.Members{Lineage: 5, Index: 1, Term: 1}}}})
	peer, _ := f.startAgent(20)
	bystander, _ := f.startAgent(21)
	member, _ := f.startAgent(22)
	member.ensureReplica(9)
	f.applyCommand(catalogstate.Command{Host: 301, Registration: &catalogstate.Registration{}})
	f.applyCommand(catalogstate.Command{Actions: []catalogstate.Action{{Kind: catalogstate.ActionDecommission, Host: 150}}})
	f.applyCommand(catalogstate.Command{Actions: []catalogstate.Action{*new(f.state.ReadGroup(9)).BuildAction(catalogstate.ActionDestroy)}})
	f.synchronize(peer)
	bystander.storeCatalogDelta(peer.buildCatalogDelta(bystander.stored.Epoch))
	if bystander.client.isSyncDue || bystander.stored.Epoch != f.state.Epoch ||
		!bystander.registry.IsDecommissioned(150) || !bystander.stored.KnownHosts.HasHost(301) {
		t.Errorf("the host has stored %+v, and asks the catalog: %t", bystander.stored, bystander.client.isSyncDue)
	}
	epoch := member.stored.Epoch
	if member.storeCatalogDelta(bystander.buildCatalogDelta(epoch)); !member.client.isSyncDue || member.stored.Epoch != epoch {
		t.Error("a host that stores the destroyed group does not ask the catalog")
	}
	restarted, _ := f.startAgent(23)
	restarted.client.version = 0
	if f.synchronize(restarted); restarted.buildCatalogDelta(epoch).Epoch != 0 {
		t.Error("a host sends a catalog delta from before its restart, whose records it lacks")
	}
}

func TestLeaderProbesASilentHostAgainBeforeItIsDead(t *testing.T) {
	a, _ := newTrafficFixture(t).startAgent(1)
	a.placementJob.records.Hosts = []catalogstate.HostRecord{{
		ID: 2, HostPlacement: catalogstate.HostPlacement{Availability: placement.Silent, AvailabilityVersion: 1},
	}}
	runTicks := func(count int) (actions []catalogstate.Action) {
		for range count {
			a.now += a.config.ElectionTimeout / 2
			a.probeHosts()
			actions = a.judgeHosts(a.countMoves())
		}
		return actions
	}
	runTicks(40)
	a.now += a.config.DeadHostTimeout // the leader is paused, and the host may return meanwhile
	if actions := runTicks(silentProbeCount); len(actions) > 0 {
		t.Fatalf("the actions are %+v, expected none before the probes have failed", actions)
	}
	if actions := runTicks(1); len(actions) != 1 || actions[0].Availability != placement.Dead {
		t.Errorf("the actions are %+v, expected the host to be dead", actions)
	}
}

// Thousands of such hosts start at once, and the members of the catalog must get time to recover.
func TestHostThatKnowsOnlyASeedRetriesRarely(t *testing.T) {
	f := newTrafficFixture(t)
	f.peers = map[wire.HostID]string{2: "unused"}
	a, e := f.startAgent(299)
	a.FetchHosts(1)
	for endAt := a.now + 2*time.Minute; a.now < endAt; a.now += 10 * time.Millisecond {
		a.advanceUplink()
		a.handleServerFailure(1, failureRefusal)
	}
	if count := len(e.messages[1]); count < 5 || count > 20 {
		t.Errorf("the member has received %d requests in two minutes, expected 5 to 20", count)
	}
}

func (*recordingEnvironment) Submit(*task.Group, *request.Request) {}

// The forwarder has not heard of the exclusions, so its handshake has admitted the hosts.
func TestMemberRefusesForwardedRequestsOfExcludedHosts(t *testing.T) {
	f := newTrafficFixture(t)
	const decommissioned, lost, active = 30, 31, 32
	f.applyCommand(catalogstate.Command{Actions: []catalogstate.Action{
		{Kind: catalogstate.ActionDecommission, Host: decommissioned},
		{Kind: catalogstate.ActionDeclareLost, Host: lost, Generation: f.state.Hosts[lost].Version},
	}})
	a, _ := f.startAgent(1)
	a.server = server{group: task.NewGroup(wire.CatalogGroup, nil), state: f.state}
	a.server.group.PublishState(task.State{Membership: &wire.Membership{Lineage: trafficLineage}})
	for _, host := range []wire.HostID{decommissioned, lost, active} {
		r := a.startRequest(&caller{host: 19}, forwardedRequest{Host: host, Lineage: trafficLineage, Request: &exchangeRequest{}})
		if isServed := r.served != nil; isServed != (host == active) {
			t.Errorf("the request of host %d is served: %t", host, isServed)
		}
	}
}

func TestSubstituteOfATopHostCallsTheMembersWithoutAPause(t *testing.T) {
	f := newTrafficFixture(t)
	a, e := f.startAgent(275)
	a.FetchHosts(1)
	a.advanceUplink()
	a.handleServerFailure(274, failureSilence)
	a.now += a.config.ElectionTimeout / 8
	a.advanceUplink()
	if len(e.messages[1]) != 1 {
		t.Errorf("the host has sent %v, expected a request to the member after the failure of its parent", e.messages)
	}
}

func TestHostWithdrawsItsReportFromThePreviousServer(t *testing.T) {
	a, e := newTrafficFixture(t).startAgent(25)
	a.poller.unreachablePeers[26] = &unreachablePeer{isReported: true}
	for _, server := range []wire.HostID{20, 19} {
		a.poller.server = server
		a.beginPoll(false)
	}
	if sent := e.messages[20]; len(sent) != 1 || len(sent[0].Presence.Silent) > 0 || !sent[0].Presence.Heard.HasHost(25) {
		t.Errorf("host 20 has received %v, expected a presence of host 25 without silent hosts", sent)
	}
}

func TestForwardedAnswersShareTheKnownHosts(t *testing.T) {
	known := catalogstate.HostSet{{1, 2}, {4, 9}}
	var sent, received message
	for id, hosts := range []catalogstate.HostSet{known, nil, {{1, 2}}} {
		sent.addResponse(&exchangeResponse{ID: uint64(id), Answer: &catalogstate.Answer{KnownHosts: hosts}}, false)
	}
	data := catalogstate.EncodeJSON(&sent)
	if err := json.Unmarshal(data, &received); err != nil || bytes.Count(data, []byte("[1,2]")) != 1 {
		t.Fatalf("the message is %s with error %v, expected one copy of the known hosts", data, err)
	}
	received.restoreKnownHosts()
	for i, expected := range []catalogstate.HostSet{known, nil, known} {
		if actual := received.ForwardedResponses[i].Answer.KnownHosts; !slices.Equal(actual, expected) {
			t.Errorf("answer %d has the hosts %v, expected %v", i, actual, expected)
		}
	}
}

func TestRepeatedListingFetchesOnlyTheChanges(t *testing.T) {
	f := newTrafficFixture(t)
	createGroup := func(id wire.GroupID) {
		f.applyCommand(catalogstate.Command{Actions: []catalogstate.Action{{Kind: catalogstate.ActionCreate, Group: id, State: catalogstate.GroupPending, Voters: []wire.HostID{7}}}})
	}
	createGroup(2)
	a, _ := f.startAgent(20)
	listRecords := func() (call *Call, fetched catalogstate.Answer) {
		call = a.Synchronize(true)
		a.client.current = a.buildExchange()
		fetched = *f.state.AnswerQuery(a.self, &a.client.current.request.Query)
		a.handleAnswer(new(fetched))
		return call, fetched
	}
	listRecords()
	createGroup(1)
	f.applyCommand(catalogstate.Command{Actions: []catalogstate.Action{{Kind: catalogstate.ActionSetAvailability, Host: 200, Availability: placement.Silent}}})
	call, fetched := listRecords()
	if len(fetched.Groups) != 1 || len(fetched.Hosts) != 2 {
		t.Errorf("the answer has %d groups and %d hosts, expected group 1 and hosts 20 and 200", len(fetched.Groups), len(fetched.Hosts))
	}
	hosts := f.state.Hosts
	_, groups := f.state.ReadRecords()
	if !slices.Equal(call.Groups, groups) || !reflect.DeepEqual(a.client.hosts, hosts) {
		t.Errorf("the host lists the groups %v and %d hosts, expected the catalog's records", call.Groups, len(a.client.hosts))
	}
}
