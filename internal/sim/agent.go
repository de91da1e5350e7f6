package sim

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// startUnixMicroseconds is the wall-clock time at which the virtual clock is zero.
const startUnixMicroseconds = 1_800_000_000_000_000

// agentRunner drives the catalog agent of a process. As in production, its steps are independent of the loop's.
type agentRunner struct {
	process  *process
	agent    *catalog.Agent
	registry *identity.Registry

	observations    loop.Observations
	isStepScheduled bool
	deadline        time.Duration
	// stamp is the last one that the agent has passed to the loop.
	stamp wire.CatalogStamp
}

func formatAddress(id wire.HostID) string { return fmt.Sprintf("h%d", id) }

func buildPeers(hosts ...wire.HostID) map[wire.HostID]string {
	peers := map[wire.HostID]string{}
	for _, id := range hosts {
		peers[id] = formatAddress(id)
	}
	return peers
}

func (h *host) getZone() string {
	if s := &h.world.settings; s.zoneCount > 0 {
		return fmt.Sprint(int(h.id) * s.zoneCount / s.hostCount)
	}
	return ""
}

func newAgentRunner(p *process, stored *wire.StoredHost) *agentRunner {
	h, w := p.host, p.host.world
	a := &agentRunner{process: p}
	identity.RecordMigration(stored)
	var err error
	a.registry, err = identity.NewRegistry(identity.RegistryConfig{
		Host: h.id, Address: formatAddress(h.id), Peers: h.peers, OnChange: a.Wake,
		Process: w.countProcess(), FetchHandshakeInfos: h.fetchHandshakeInfos,
	}, &stored.State)
	if err != nil {
		w.fail("recovery", "host %d cannot read its registry: %v", h.id, err)
	}
	settings := catalogstate.HostSettings{Address: formatAddress(h.id), Zone: h.getZone(), StartsGroups: true}
	a.agent = catalog.NewAgent(catalog.Config{
		Settings: settings, ElectionTimeout: w.settings.electionTimeout, Random: w.newRandom(),
		Registry: a.registry, Environment: a, DeadHostTimeout: w.settings.deadHostTimeout, Fanout: w.settings.fanout,
	}, stored, p.getTime())
	a.Wake()
	return a
}

func (a *agentRunner) observe(observations *loop.Observations) {
	if !observations.IsEmpty() {
		a.observations.Merge(observations)
		a.Wake()
	}
}

func (a *agentRunner) reportUnreachable(peer wire.HostID, refusal wire.RefusalError) {
	a.process.schedule(0, func() {
		a.agent.HandleUnreachable(a.process.getTime(), peer, refusal)
		a.Wake()
	})
}

func (a *agentRunner) runStep() {
	p, observations := a.process, a.observations
	a.observations = loop.Observations{}
	a.agent.Step(p.getTime(), &observations)
	deadline := a.agent.GetDeadline()
	if deadline != raft.Never && (deadline != a.deadline || deadline <= p.getTime()) {
		p.schedule(max(deadline-p.getTime(), time.Microsecond), func() {
			if a.deadline == deadline {
				a.runStep()
			}
		})
	}
	a.deadline = deadline
}

// Wake implements catalog.Environment.
func (a *agentRunner) Wake() {
	if !a.isStepScheduled {
		w := a.process.host.world
		a.isStepScheduled = true
		a.process.schedule(w.drawDuration(w.settings.applyDelay), func() {
			a.isStepScheduled = false
			a.runStep()
		})
	}
}

// PostEvent implements catalog.Environment.
func (a *agentRunner) PostEvent(event loop.Event) {
	if stored, isRegistry := event.(loop.StoreRegistry); isRegistry {
		a.stamp = stored.Stamp
	}
	a.process.PostEvent(event)
}

// Submit implements catalog.Environment.
func (a *agentRunner) Submit(group *task.Group, call *request.Request) {
	if a.process.host.world.network.dropsCatalogMessages && group.ID == wire.CatalogGroup {
		call.Abort(request.ErrTimeout) // a catalog with one voter would otherwise work without any traffic
		return
	}
	a.process.submit(group.Driver.(*replica), call)
}

// StartCatalog implements catalog.Environment.
func (a *agentRunner) StartCatalog(state *catalogstate.State) *task.Group {
	r := a.process.startGroup(a.process.host.cluster.catalog)
	r.machine.StateMachine = &catalogMachine{State: state, replica: r}
	r.machine.Hasher = state
	r.handle.HasHash = true
	return r.handle
}

// RequestStart implements catalog.Environment, for a program whose OnUnknownGroup accepts every group.
func (a *agentRunner) RequestStart(id wire.GroupID) {
	if p := a.process; p.replicas[id] == nil && !p.stoppedGroups[id] {
		p.startGroup(p.host.cluster.getGroup(id))
	}
}

// Redial implements catalog.Environment. The simulated network dials for every frame, so it has no backoff to end.
func (a *agentRunner) Redial(wire.HostID) {}

// Release implements catalog.Environment. A simulated connection costs nothing.
func (a *agentRunner) Release(wire.HostID) {}

// Disconnect implements catalog.Environment.
func (a *agentRunner) Disconnect(peer wire.HostID) {
	h := a.process.host
	h.world.getRoute(h.id, peer).resetCount++
	h.world.getRoute(peer, h.id).resetCount++
}

// GetUnixMicroseconds implements catalog.Environment.
func (a *agentRunner) GetUnixMicroseconds() uint64 {
	return startUnixMicroseconds + uint64(a.process.host.world.now.Microseconds())
}
