package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	maxCatalogVoterCount = 5
	// catalogTimeouts bounds, in election timeouts, a rebuild, a fill and the operator's calls in sequence. It exceeds
	// the time for which the catalog avoids a host that was silent.
	catalogTimeouts = 70
)

func (w *world) getCatalogBound() time.Duration {
	return recoveryBound + catalogTimeouts*w.settings.electionTimeout
}

// requireCatalogRecovery waits until the catalog serves, and every call of the operator and every creation has finished.
func (w *world) requireCatalogRecovery() {
	w.requireSettled("catalog liveness", w.getCatalogBound(), w.findUnfinishedOperation)
}

// followRunbooks does what the hosts' errors ask of the operator, but only if lost data justifies it.
func (w *world) followRunbooks() {
	w.deleteOrphanedReplicas()
	w.createForgottenGroups()
	w.wipeRefusedHosts()
	w.dropUnknownCatalog()
	w.declareEmptiedHostsLost()
	if w.now < w.operator.nextRebuildAt || !w.isCatalogLost() {
		return
	}
	hasJoined := func(h *host) bool { return h.process != nil && h.process.incarnation != 0 && !h.isLost }
	if h := pick(w.random, w.hosts...); hasJoined(h) {
		w.operator.nextRebuildAt = w.now + operatorTimeouts*w.settings.electionTimeout
		h.rebuildCatalog()
	}
}

// declareEmptiedHostsLost gives up each host that a fill awaits although its own volume is empty.
func (w *world) declareEmptiedHostsLost() {
	if w.findLeader(w.catalog) == nil || w.now < w.operator.nextDeclarationAt || w.areAllHostsIntact() {
		return
	}
	for _, h := range w.hosts {
		if h.detached == nil && h.hasNewDirectory() && w.readCatalog().Hosts[h.id].State == catalogstate.HostAwaited {
			w.operator.nextDeclarationAt = w.now + operatorTimeouts*w.settings.electionTimeout
			w.operator.declaredHosts = append(w.operator.declaredHosts, h)
			begin := func(a *catalog.Agent) *catalog.Call { return a.DeclareHostLost(h.id) }
			w.findLeader(w.catalog).process.host.callAgent(operatorTimeouts*w.settings.electionTimeout, begin, func(err error) {
				w.log("operator: DeclareHostLost of emptied host %d returns %v", h.id, err)
			})
		}
	}
}

// wipeRefusedHosts empties a lost host again that has rejoined through a lower catalog than the one that gave it up.
func (w *world) wipeRefusedHosts() {
	for _, h := range w.operator.declaredHosts {
		isRefusing := func(peer *host) bool {
			return peer != h && peer.process != nil &&
				peer.process.runner.registry.CheckHandshakeInfo(h.id, h.process.runner.registry.GetHandshakeInfo()) != nil
		}
		if w.hasFilledCatalog() && h.process != nil && !h.isLost && slices.ContainsFunc(w.hosts, isRefusing) {
			w.count("lost host emptied again")
			injectWipe(h, 0)
			h.start()
		}
	}
}

// dropUnknownCatalog falls back to a lower catalog if every disk that knew of the highest has been lost.
func (w *world) dropUnknownCatalog() {
	if !w.hasFilledCatalog() || !w.isCatalogLost() {
		return
	}
	var highest uint64
	for _, h := range w.hosts {
		if h.process != nil {
			highest = max(highest, h.process.runner.agent.Describe().Catalog.Lineage)
		}
	}
	if l := w.catalog.getLineage(highest); l.getCommit() > 0 {
		w.catalog.lineageRecord = l
	}
}

func (w *world) isCatalogLost() bool {
	hasLostHost := slices.ContainsFunc(w.hosts, func(h *host) bool { return h.isLost })
	if w.catalog.lineage == 0 { // no minority founds one by itself
		return hasLostHost
	}
	// A crash before the first sync undoes a founding, and leaves the hosts without a catalog again.
	isUndone := w.catalog.isFoundedCatalog() && w.catalog.getCommit() == 0 &&
		!slices.ContainsFunc(w.hosts, func(h *host) bool {
			return h.process != nil && h.process.storedLogs[wire.CatalogGroup].lineage == w.catalog.lineage
		})
	return isUndone && hasLostHost || !w.hasIntactMajority(w.catalog)
}

// deleteOrphanedReplicas deletes what is left of destroyed groups, if the record of that may be lost with a catalog.
func (w *world) deleteOrphanedReplicas() {
	if !w.hasFilledCatalog() {
		return
	}
	for _, g := range w.groups {
		for _, h := range g.hosts {
			if h.storesEndedLineage(g) && (w.operator.hasRequestedRebuild || len(w.catalog.lineages) > 2 ||
				w.isForgotten(g.getLineage(h.getRaft(g).GetMembership().Lineage))) {
				h.process.deleteGroup(g, 0)
			}
		}
	}
}

// createForgottenGroups requests the groups that a rebuilt or recovered catalog lacks, which initial voters do not create.
func (w *world) createForgottenGroups() {
	firstCounter := uint64(0)
	if w.incarnation == wire.InheritedIncarnation {
		firstCounter = 1
	}
	if w.catalog.lineage>>wire.LineageCounterShift <= firstCounter || w.operator.pendingCount > 0 || w.findUnsettledMember(w.catalog) != "" {
		return
	}
	content := w.readCatalog()
	for _, g := range w.groups {
		record, exists := content.Groups[g.id]
		if !g.startsOnDemand && !content.IsCollectingHostReports && (!exists || record.State == catalogstate.GroupPending && record.RequestID == 0) {
			w.createGroup(g, g.initialVoters)
		}
	}
}

func (h *host) storesEndedLineage(g *groupRecord) bool {
	protocol := h.getRaft(g)
	return protocol != nil && g.getLineage(protocol.GetMembership().Lineage).hasEnded()
}

// findUnfinishedOperation describes what the operator or the catalog has yet to do, or returns "".
func (w *world) findUnfinishedOperation() string {
	if w.operator.pendingCount > 0 {
		return fmt.Sprintf("%d operations of the operator have not finished", w.operator.pendingCount)
	}
	if problem := w.findUnsettledMember(w.catalog); problem != "" {
		return "the catalog: " + problem
	}
	content := w.readCatalog()
	for _, h := range w.hosts {
		state := content.Hosts[h.id].State
		if !h.isDecommissioned && (state != catalogstate.HostActive || content.IsCollectingHostReports || !h.isInitialized) {
			return fmt.Sprintf("host %d has state %q; initialized: %v; filling: %v",
				h.id, state, h.isInitialized, content.IsCollectingHostReports)
		}
	}
	for _, g := range w.groups {
		record, exists := content.Groups[g.id]
		// Nothing creates a forgotten group again, unless a program has initial voters for it.
		if !exists && (!g.startsOnDemand || !w.hasFilledCatalog()) || record.State == catalogstate.GroupPending {
			return fmt.Sprintf("group %d has not been created: %+v", g.id, record)
		}
		g.followRecord(&record)
		for i, id := range record.Replicas {
			protocol := w.hosts[record.Voters[i]-1].getRaft(g)
			if protocol != nil && protocol.GetHardState().Replica == id && protocol.GetLastIndex() == 0 {
				return fmt.Sprintf("host %d has not stored entry 1 of group %d", record.Voters[i], g.id)
			}
		}
	}
	return ""
}

// readCatalog returns the state of the catalog's leader, which must exist.
func (w *world) readCatalog() catalogContent {
	return w.findLeader(w.catalog).machine.StateMachine.(*catalogMachine).readContent()
}

// followRecord makes the lineage of record the one that must commit, if it has not done so yet.
func (g *groupRecord) followRecord(record *catalogstate.GroupRecord) {
	l := g.getLineage(record.Lineage)
	if g.isLive() || l.getCommit() > 0 {
		return
	}
	g.lineageRecord = l
	if l.membership.Lineage == 0 && record.Replicas != nil {
		l.membership = &wire.Membership{Lineage: l.lineage}
		for i, id := range record.Replicas {
			l.membership.Voters = append(l.membership.Voters, wire.Member{Host: record.Voters[i], Replica: id})
		}
	}
}

// findUnsettledCatalog describes a difference between the catalog and the hosts, or returns "".
func (w *world) findUnsettledCatalog() string {
	if w.isCatalogLost() {
		return "the catalog has lost its majority"
	}
	if problem := w.findUnsettledMember(w.catalog); problem != "" {
		return "the catalog: " + problem
	}
	for _, h := range w.hosts {
		if problem := h.findUnsettledAgent(); problem != "" && !h.isDecommissioned {
			return fmt.Sprintf("host %d: %s", h.id, problem)
		}
	}
	content, voters := w.readCatalog(), w.catalog.membership.ListHosts()
	for _, g := range w.groups {
		if !w.hasIntactMajority(g) {
			continue
		}
		record, hosts := content.Groups[g.id], g.membership.ListHosts()
		nonVoters := slices.Sorted(slices.Values(g.membership.NonVoters))
		hosts = slices.DeleteFunc(hosts, func(id wire.HostID) bool { return slices.Contains(nonVoters, id) })
		if record.Lineage != g.lineage || !slices.Equal(record.Voters, hosts) || !slices.Equal(record.Others, nonVoters) ||
			record.Replicas != nil {
			return fmt.Sprintf("group %d has lineage %d on hosts %v, but the record %+v", g.id, g.lineage, hosts, record)
		}
		lacksHost := slices.ContainsFunc(hosts, func(id wire.HostID) bool {
			return !slices.Contains(voters, id) && !content.Hosts[id].IsLeaving
		})
		if len(voters) > maxCatalogVoterCount || len(voters) < maxCatalogVoterCount && lacksHost {
			return fmt.Sprintf("the catalog has voters %v, while group %d has hosts %v", voters, g.id, hosts)
		}
	}
	return w.findUnsettledPlacement(&content)
}

// findUnsettledAgent allows a timer other than that of the poll only on the catalog's leader, and for a replica that is leaderless or keeps
// its log after a removal.
func (h *host) findUnsettledAgent() string {
	w := h.world
	needsTimer := w.findLeader(w.catalog).process.host == h
	for _, g := range h.groups[1:] {
		if h.storesEndedLineage(g) && !h.isWaitingForPoll(g) {
			return fmt.Sprintf("it stores destroyed group %d", g.id)
		}
		// The record of a group without a majority may list a removed replica for good, which then keeps asking for it.
		if r := h.getReplica(g); r != nil && r.handle.GetView().Leader == 0 &&
			(!r.handle.GetView().Removed || !w.hasIntactMajority(g)) {
			needsTimer = true
		}
		if protocol := h.getRaft(g); protocol != nil && protocol.GetLastIndex() > 0 &&
			(protocol.IsRemoved() || !protocol.GetMembership().HasHost(h.id)) {
			needsTimer = true
		}
	}
	if h.getReplica(w.catalog) != nil && !w.catalog.membership.HasHost(h.id) {
		return "it runs a replica of the catalog without being a member"
	}
	if !needsTimer && !h.process.runner.agent.IsIdle() {
		return "its agent is not idle"
	}
	return ""
}

// runCatalogOutagePhase drops all traffic of the catalog and its agents. The converged groups must restart, elect,
// commit and change their members without it.
func (w *world) runCatalogOutagePhase() {
	w.log("catalog outage")
	w.count("catalog outage")
	w.network.dropsCatalogMessages = true
	for _, h := range w.hosts {
		if !h.hasFlippedBit {
			h.crash(true)
		}
	}
	w.healFaults()
	w.requireCommits(w.hasIntactMajority)
	for _, g := range w.groups {
		change := wire.MembershipChange{Kind: wire.ChangeAdd, Host: pick(w.random, w.hosts...).id}
		if g.membership.HasHost(change.Host) && len(g.membership.Voters) > 1 {
			change.Kind = wire.ChangeRemove
		}
		w.requireMembershipChange(g, change)
	}
	w.network.dropsCatalogMessages = false
}

func (w *world) requireMembershipChange(g *groupRecord, change wire.MembershipChange) {
	var attempt *call
	if !w.runUntil(w.getConvergenceBound(), func() bool {
		if g.membership.HasHost(change.Host) == (change.Kind == wire.ChangeAdd) && w.findUnsettledMember(g) == "" {
			return true
		}
		if leader := w.findLeader(g); leader != nil && (attempt == nil || attempt.request.IsDone() && !attempt.isCommitted()) {
			attempt = leader.changeMembership(change, 0)
		}
		return !w.hasIntactMajority(g)
	}) {
		w.fail("P4", "group %d does not finish the change %+v: %s", g.id, change, w.findUnsettledMember(g))
	}
}
