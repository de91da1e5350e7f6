package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// operator makes the calls on the cluster, and repeats each until it succeeds.
type operator struct {
	// pendingCount is the number of operations that have not succeeded yet.
	pendingCount                     int
	hasRequestedRebuild              bool
	declaredHosts                    []*host
	nextRebuildAt, nextDeclarationAt time.Duration
}

// groupOperation is what the operator is doing to a group id.
type groupOperation uint8

const (
	operationNone groupOperation = iota
	operationCreate
	operationDestroy
	operationForcedDestroy
)

// operatorTimeouts is the time, in election timeouts, after which the operator cancels a call.
const operatorTimeouts = 8

// initWaitTimeouts is the time, in election timeouts, for which InitCluster waits for contact from an existing cluster.
const initWaitTimeouts = 2

var errNoProcess = errors.New("the host's process has ended or is paused")

// callAgent makes one call on h, cancels it after timeout, and passes its result to handleResult.
func (h *host) callAgent(timeout time.Duration, begin func(*catalog.Agent) *catalog.Call, handleResult func(error)) {
	w, p := h.world, h.process
	if p == nil || w.now < p.pausedUntil || h.cluster != w.clusterRecord {
		handleResult(errNoProcess)
		return
	}
	call, deadline := begin(p.runner.agent), w.now+timeout
	var pollResult func()
	pollResult = func() {
		if h.process != p {
			p.runner.agent.Cancel(call, errNoProcess)
		} else if w.now >= deadline {
			p.runner.agent.Cancel(call, errCancelled)
		}
		select {
		case <-call.Done:
			handleResult(call.Err)
		default:
			w.schedule(w.settings.electionTimeout/32, pollResult)
		}
	}
	pollResult()
}

// repeatCall makes a call on random hosts until acceptResult returns true.
func (w *world) repeatCall(name string, begin func(*catalog.Agent) *catalog.Call, acceptResult func(error) bool) {
	w.operator.pendingCount++
	timeout := operatorTimeouts * w.settings.electionTimeout
	if !w.faults.isStopped && w.drawChance(w.settings.interruptionRate) {
		timeout = w.drawDuration(w.settings.electionTimeout / 2)
	}
	h := pick(w.random, w.hosts...)
	w.log("h%d operator: %s", h.id, name)
	h.callAgent(timeout, begin, func(err error) {
		w.log("h%d operator: %s returns %v", h.id, name, err)
		if errors.Is(err, errCancelled) {
			w.count("interrupted " + name)
		}
		if acceptResult(err) {
			w.count(name)
			w.operator.pendingCount--
			return
		}
		w.schedule(w.settings.electionTimeout/8, func() {
			w.operator.pendingCount--
			w.repeatCall(name, begin, acceptResult)
		})
	})
}

// startOperator initializes the cluster, and creates the groups that no program creates.
// It first lets the hosts wait for contact, so that the first faults hit the initialization itself.
func (w *world) startOperator() {
	w.operator.pendingCount++
	w.runFor(initWaitTimeouts * w.settings.electionTimeout)
	w.operator.pendingCount--
	for range w.settings.initCallCount {
		w.initCluster()
	}
	for _, g := range w.groups {
		if g.startsOnDemand {
			w.createGroup(g, g.initialVoters)
		}
	}
}

func (w *world) initCluster() {
	w.repeatCall("InitCluster", (*catalog.Agent).InitCluster, func(err error) bool {
		if err == nil && w.incarnation == 0 {
			w.fail("incarnation", "InitCluster succeeds before the catalog has committed")
		}
		return w.incarnation != 0 // a retired host causes ErrClusterExists too
	})
}

func (w *world) createGroup(g *groupRecord, voters []wire.HostID) {
	g.operation = max(g.operation, operationCreate)
	g.requestedVoters = append(g.requestedVoters, voters)
	begin := func(a *catalog.Agent) *catalog.Call {
		// The faults may leave too few hosts that take replicas.
		if w.settings.isManaged && !w.faults.isStopped {
			return a.CreateManagedGroup(g.id, len(voters))
		}
		return a.CreateGroup(g.id, voters)
	}
	w.repeatCall("CreateGroup", begin, func(err error) bool {
		if err != nil && !errors.Is(err, catalog.ErrGroupExists) {
			return false
		}
		if g.operation == operationCreate { // a destruction may overlap the first creation
			g.operation = operationNone
		}
		return true
	})
}

// destroyGroup destroys g, and then creates it again unless nextVoters is empty.
func (w *world) destroyGroup(g *groupRecord, operation groupOperation, nextVoters []wire.HostID) {
	g.operation = operation
	attemptCount := 0
	w.repeatCall("DestroyGroup", func(a *catalog.Agent) *catalog.Call {
		attemptCount++
		if w.faults.isStopped && attemptCount > 1 && w.needsForcedDestroy(g) {
			g.operation = operationForcedDestroy
		}
		return a.DestroyGroup(g.id, g.operation == operationForcedDestroy)
	}, func(err error) bool {
		if err != nil && !errors.Is(err, catalog.ErrGroupNotFound) {
			return false
		}
		if err == nil && g.isLive() && !w.hasFilledCatalog() {
			w.fail("lineage", "group %d: DestroyGroup succeeds, but lineage %x has not ended", g.id, g.lineage)
		}
		g.operation = operationNone
		if len(nextVoters) > 0 {
			w.createGroup(g, nextVoters)
		}
		return true
	})
}

// needsForcedDestroy reports whether g may be unable to commit its end, or to report it to a new catalog.
func (w *world) needsForcedDestroy(g *groupRecord) bool {
	return !w.hasMajority(g, func(voter wire.Member) bool { return w.holdsIntactReplica(g, voter) }) ||
		g.hasEnded() && w.hasFilledCatalog()
}

// declareHostLost calls handleDone once the catalog has given up h, or has answered that it does not know it.
func (w *world) declareHostLost(h *host, handleDone func()) {
	begin := func(a *catalog.Agent) *catalog.Call { return a.DeclareHostLost(h.id) }
	w.repeatCall("DeclareHostLost", begin, func(err error) bool {
		if errors.Is(err, errCancelled) || errors.Is(err, errNoProcess) {
			return false
		}
		w.operator.declaredHosts = append(w.operator.declaredHosts, h)
		handleDone()
		return true
	})
}

func (w *world) drawVoters() []wire.HostID {
	var voters []wire.HostID
	for _, i := range w.random.Perm(len(w.hosts))[:w.settings.voterCount] {
		voters = append(voters, w.hosts[i].id)
	}
	slices.Sort(voters)
	return voters
}
