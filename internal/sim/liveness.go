package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const recoveryBound = 5 * time.Second

// runLivenessPhase stops all faults. Every group that kept a majority of its disks must then commit within recoveryBound,
// all its members must converge, and every queue and counter must return to empty.
func (w *world) runLivenessPhase() {
	w.faults.isStopped, w.clients.isStopped, w.network.intercept = true, true, nil
	w.runFor(max(0, w.faults.suspendedUntil-w.now))
	w.healFaults()
	if w.settings.hasBareMajorityPhase {
		w.runBareMajorityPhase()
		w.healFaults()
	}
	w.log("calm phase")
	w.runFor(w.getQuietTime() - w.now)
	w.requireCommits(func(g *groupRecord) bool { return g.isLive() && w.hasIntactMajority(g) })
	w.requireCatalogRecovery()
	w.requireCommits(w.hasIntactMajority)
	w.requireConvergence()
	if w.settings.hasCatalogOutagePhase {
		w.runCatalogOutagePhase()
		w.requireConvergence()
	}
	w.requireService()
	w.requireConvergence()
	w.checkFinalHistory()
	w.checkMajorities()
	w.requireTransfersExpired()
}

func (w *world) findUnwrittenEntry(groups []*groupRecord) string {
	for _, g := range groups {
		if leader := w.findLeader(g); leader != nil && leader.getRaft().GetDurableIndex() < leader.getRaft().GetLastIndex() {
			return fmt.Sprintf("the leader of group %d has not stored entry %d", g.id, leader.getRaft().GetLastIndex())
		}
	}
	return ""
}

// requireService checks that every voter of a converged group serves a read and a proposal.
func (w *world) requireService() {
	groups := slices.DeleteFunc(slices.Clone(w.groups), func(g *groupRecord) bool { return !w.hasIntactMajority(g) })
	hasStalledGroup := slices.ContainsFunc(w.groups, func(g *groupRecord) bool { return g.isLive() && !w.hasIntactMajority(g) })
	for i := 0; len(groups) > 0; i++ {
		// The entries of a stalled group may leave another one only its reserved share of the memory.
		if hasStalledGroup {
			w.requireSettled("P4", w.settings.electionTimeout, func() string { return w.findEntryInMemory(groups) })
		}
		// The followers can commit several rounds during one write of the leader, whose memory limit those would exceed.
		w.requireSettled("P4", w.settings.electionTimeout, func() string { return w.findUnwrittenEntry(groups) })
		groups = slices.DeleteFunc(groups, func(g *groupRecord) bool { return i >= len(g.membership.Voters) })
		var calls []*call
		for _, g := range groups {
			r := w.hosts[g.membership.Voters[i].Host-1].getReplica(g)
			calls = append(calls, r.submit(r.newCall(request.KindRead)))
			proposal := r.newProposal(0)
			if hasStalledGroup {
				w.limitToReservedShare(proposal)
			}
			calls = append(calls, r.submit(proposal))
		}
		for _, c := range calls {
			if !w.runUntil(2*w.settings.electionTimeout, c.request.IsDone) {
				w.fail("P1", "call %d has no result", c.id)
			} else if err := c.request.GetResult().Err; err != nil {
				w.fail("P4", "group %d: call %d fails on converged host %d: %v", c.replica.record.id, c.id,
					c.replica.process.host.id, err)
			}
		}
	}
}

// limitToReservedShare shortens the payload of c to the memory that budget.Fits reserves for its group on a host with all groups.
func (w *world) limitToReservedShare(c *call) {
	maxBytes := w.settings.limits.MemoryBytes/4/len(w.groups) - wire.EntryOverheadBytes
	c.request.Data = c.request.Data[:min(len(c.request.Data), maxBytes/8*8)] // it repeats the call's id of 8 bytes
}

// findEntryInMemory describes a leader of one of groups that has not released all its entries, or returns "".
func (w *world) findEntryInMemory(groups []*groupRecord) string {
	for _, g := range groups {
		if leader := w.findLeader(g); leader != nil && leader.getRaft().GetFirstInMemory() <= leader.getRaft().GetLastIndex() {
			return fmt.Sprintf("the leader of group %d keeps entry %d in memory", g.id, leader.getRaft().GetFirstInMemory())
		}
	}
	return ""
}

func (w *world) getConvergenceBound() time.Duration {
	return recoveryBound + 20*w.settings.electionTimeout
}

func (w *world) requireConvergence() {
	w.requireSettled("P4", w.getConvergenceBound(), w.findUnsettled)
	findProblem := func() string { return cmp.Or(w.findUnsettledCatalog(), w.findUnsettled()) }
	pollDeadline := w.now + max(w.getCatalogBound(), w.getPollBound())
	w.requireSettled("catalog liveness", w.getCatalogBound(), findProblem)
	// Only the replicas for which isWaitingForPoll holds are left.
	w.requireSettled("catalog liveness", pollDeadline-w.now, func() string {
		return cmp.Or(w.findDestroyedReplica(), findProblem())
	})
}

func (w *world) requireSettled(rule string, timeout time.Duration, findProblem func() string) {
	for end, problem := w.now+timeout, findProblem(); problem != ""; problem = findProblem() {
		if w.now >= end {
			w.fail(rule, "the cluster does not settle: %s", problem)
		}
		w.followRunbooks()
		w.emptyDestroyedDatabases()
		w.runFor(w.settings.electionTimeout / 16)
	}
}

// runBareMajorityPhase kills or isolates as many hosts as it can without taking a majority from any group.
func (w *world) runBareMajorityPhase() {
	excluded := map[wire.HostID]bool{}
	hasMajority := func(g *groupRecord) bool {
		return g.isLive() && !g.isEnding() && w.hasMajority(g, func(voter wire.Member) bool {
			return !excluded[voter.Host] && !w.hosts[voter.Host-1].hasFlippedBit && w.holdsReplica(g, voter) &&
				!w.hosts[voter.Host-1].hasReplicaHaltedAsLost(g)
		})
	}
	lacksMajority := func(g *groupRecord) bool { return !hasMajority(g) }
	groups := slices.DeleteFunc(slices.Clone(w.groups), lacksMajority)
	for _, i := range w.random.Perm(len(w.hosts)) {
		h := w.hosts[i]
		if excluded[h.id] = true; slices.ContainsFunc(groups, lacksMajority) {
			excluded[h.id] = false
			continue
		}
		w.log("h%d is outside the bare majority", h.id)
		w.count("excluded from the bare majority")
		if w.drawChance(0.5) {
			h.crash(true)
		}
		if h.process != nil || w.drawChance(0.5) {
			h.isolate(time.Hour)
		}
	}
	w.runFor(w.getQuietTime() - w.now)
	w.requireCommits(func(g *groupRecord) bool { return slices.Contains(groups, g) && hasMajority(g) })
}

// requireCommits checks that each group commits a new proposal within recoveryBound, as long as isRequired holds.
func (w *world) requireCommits(isRequired func(*groupRecord) bool) {
	probes := make([][]*call, len(w.groups))
	var stalled *groupRecord
	if !w.runUntil(recoveryBound, func() bool {
		w.deleteOrphanedReplicas()
		w.wipeRefusedHosts()
		w.emptyDestroyedDatabases()
		stalled = nil
		for i, g := range w.groups {
			if !slices.ContainsFunc(probes[i], (*call).isCommitted) && isRequired(g) {
				stalled, probes[i] = g, w.probeLeader(g, probes[i])
			}
		}
		return stalled == nil
	}) {
		w.fail("P4", "group %d commits nothing within %v", stalled.id, recoveryBound)
	}
}

// probeLeader keeps one proposal in flight on the group's leader.
func (w *world) probeLeader(g *groupRecord, probes []*call) []*call {
	leader := w.findLeader(g)
	isInFlight := func(c *call) bool { return c.replica == leader && !c.request.IsDone() }
	if leader == nil || slices.ContainsFunc(probes, isInFlight) {
		return probes
	}
	return append(probes, leader.propose(0))
}

func (w *world) holdsReplica(g *groupRecord, voter wire.Member) bool {
	h := w.hosts[voter.Host-1]
	protocol := h.getRaft(g)
	return !h.isLost && (h.process == nil || protocol != nil && protocol.GetHardState().Replica == voter.Replica)
}

// hasReplicaHaltedAsLost reports whether the host has learned that the operator declared it lost. It then keeps its data, and
// serves only after the operator has emptied it.
func (h *host) hasReplicaHaltedAsLost(g *groupRecord) bool {
	protocol := h.getRaft(g)
	return protocol != nil && errors.Is(protocol.GetHaltError(), wire.ErrHostLost)
}

func (w *world) holdsIntactReplica(g *groupRecord, voter wire.Member) bool {
	r := w.hosts[voter.Host-1].getReplica(g)
	return w.holdsReplica(g, voter) &&
		(r == nil || r.damagedIndex <= r.getRaft().GetBase().Index && !r.hasDamagedSnapshot)
}

// isEnding reports whether the current lineage has ended, or the operator is destroying it.
func (g *groupRecord) isEnding() bool { return g.hasEnded() || g.operation >= operationDestroy }

// hasIntactMajority reports whether P4 applies to a group whose hosts are all reachable.
func (w *world) hasIntactMajority(g *groupRecord) bool {
	return !g.isEnding() && w.hasMajority(g, func(voter wire.Member) bool { return w.holdsIntactReplica(g, voter) })
}

// hasMajority reports whether every membership that may be in force has a majority that satisfies isAvailable.
func (w *world) hasMajority(g *groupRecord, isAvailable func(wire.Member) bool) bool {
	for _, h := range g.hosts {
		if protocol := h.getRaft(g); protocol != nil {
			membership := protocol.GetMembership()
			if membership.Lineage == g.lineage && membership.Position.Index >= g.membership.Position.Index &&
				!hasQuorum(membership, isAvailable) {
				return false
			}
		}
	}
	// Only the catalog that has created a group hands out its entry 1, and nothing hands out that of the catalog.
	// That one is missing for good only if the disk of a voter has lost data.
	hasLostData := func(voter wire.Member) bool { return !w.hosts[voter.Host-1].isIntact() }
	isIntactCatalog := g == w.catalog && !slices.ContainsFunc(g.membership.Voters, hasLostData)
	canBegin := g.getCommit() > 0 || isIntactCatalog || g != w.catalog && !w.hasFilledCatalog() ||
		slices.ContainsFunc(g.membership.Voters, func(voter wire.Member) bool {
			protocol := w.hosts[voter.Host-1].getRaft(g)
			return isAvailable(voter) && protocol != nil && protocol.GetLastIndex() > 0
		})
	return canBegin && hasQuorum(g.membership, isAvailable)
}

// findUnsettled describes something that is still in progress, or returns "".
func (w *world) findUnsettled() string {
	isIntact := !w.isCatalogLost()
	for _, g := range w.groups {
		if !w.hasIntactMajority(g) {
			isIntact = isIntact && (g.hasEnded() || g.lineage == 0)
		} else if problem := w.findUnsettledMember(g); problem != "" {
			return fmt.Sprintf("group %d: %s", g.id, problem)
		}
	}
	for _, c := range w.clients.calls {
		p := c.replica.process
		if p.host.process == p && !c.request.IsDone() &&
			(isIntact || c.request.Kind != request.KindSnapshot || w.hasIntactMajority(c.replica.record)) {
			return fmt.Sprintf("call %d has no result", c.id)
		}
	}
	if !isIntact {
		w.count("lost a majority")
		if problem := w.findLeakedRequests(); problem != "" || w.isCatalogLost() {
			return problem
		}
	}
	for _, h := range w.hosts {
		if h.hasStalledReplica() { // the counters of bytes and tasks are not kept by group
			continue
		}
		if problem := h.process.findLeak(); problem != "" {
			return fmt.Sprintf("host %d: %s", h.id, problem)
		}
	}
	return ""
}

// hasStalledReplica reports whether h has a log of a group without a majority, or is a member of one.
func (h *host) hasStalledReplica() bool {
	return slices.ContainsFunc(h.world.groups, func(g *groupRecord) bool {
		protocol := h.getRaft(g)
		return !h.world.hasIntactMajority(g) && !g.hasEnded() && g.lineage != 0 &&
			(protocol != nil && protocol.GetLastIndex() > 0 || g.mayHaveMember(h.id))
	})
}

// mayHaveMember reports whether the committed membership of g, or the latest one of any replica, has host id.
func (g *groupRecord) mayHaveMember(id wire.HostID) bool {
	return g.membership.HasHost(id) || slices.ContainsFunc(g.hosts, func(h *host) bool {
		return h.getRaft(g) != nil && h.getRaft(g).GetMembership().HasHost(id)
	})
}

func (w *world) findUnsettledMember(g *groupRecord) string {
	leader := w.findLeader(g)
	if leader == nil || leader.getRaft().GetLastIndex() != g.getCommit() ||
		g.membership.IsJoint() || len(g.membership.Learners) > 0 {
		return "no leader, an uncommitted entry or an unfinished membership change"
	}
	for _, voter := range g.membership.Voters {
		r := w.hosts[voter.Host-1].getReplica(g)
		if r == nil {
			return fmt.Sprintf("host %d does not run it", voter.Host)
		}
		if view := r.handle.GetView(); !w.holdsReplica(g, voter) || r.handle.AppliedIndex.Load() != g.getCommit() ||
			view.Err != nil || view.Removed || view.Recovering || view.Leader != leader.process.host.id {
			return fmt.Sprintf("host %d has applied %d of %d, with %+v",
				voter.Host, r.handle.AppliedIndex.Load(), g.getCommit(), view.State)
		}
		if r.process.loop.IsAwaitingConfirmation(r.handle) {
			return fmt.Sprintf("the snapshot of host %d is unconfirmed", voter.Host)
		}
	}
	for _, id := range g.membership.NonVoters {
		if r := w.hosts[id-1].getReplica(g); r == nil || r == leader || r.handle.AppliedIndex.Load() != g.getCommit() {
			return fmt.Sprintf("the non-voter on host %d does not run, leads or has not applied %d", id, g.getCommit())
		}
	}
	return ""
}

// findLeakedRequests is the part of findLeak that applies to a group while another one has lost its majority.
func (w *world) findLeakedRequests() string {
	for _, g := range w.groups {
		if !w.hasIntactMajority(g) {
			continue
		}
		for _, h := range g.hosts {
			if r := h.getReplica(g); r != nil && h.process.loop.CountRequests(r.handle) != 0 {
				return fmt.Sprintf("host %d keeps %d requests of group %d", h.id, h.process.loop.CountRequests(r.handle), g.id)
			}
		}
	}
	return ""
}

func (p *process) findLeak() string {
	stats, uncommittedBytes, requestCount := p.loop.GetStats(), 0, 0
	for _, g := range p.host.groups {
		if r := p.host.getReplica(g); r != nil {
			count := p.loop.CountRequests(r.handle)
			if g.id == wire.CatalogGroup && p.host.isDecommissioned {
				// Decommissioned hosts reach only each other, so each one's agent may always have a request waiting here.
				count = max(count-len(p.host.world.listDecommissionedHosts()), 0)
			}
			requestCount += count
		}
		// A host outside the group keeps the entries whose fate it never learned.
		if protocol := p.host.getRaft(g); protocol != nil && !g.membership.HasHost(p.host.id) {
			for _, entry := range protocol.GetEntries(protocol.GetFirstInMemory()) {
				uncommittedBytes += entry.Size()
			}
		}
	}
	memoryBytes := stats.MemoryBytes.Load() - int64(uncommittedBytes)
	// A decommissioned host stays cut off, so it may keep a suspended snapshot transfer until that expires.
	hasLeakedWork := p.loop.CountBackgroundWork() != 0 && !p.host.isDecommissioned
	if requestCount != 0 || memoryBytes != 0 || stats.InflightBytes.Load() != 0 || p.quota.Bytes.Load() != 0 ||
		p.loop.GetAttemptBytes() != 0 || hasLeakedWork {
		return fmt.Sprintf("%d requests, %d entry bytes, %d bytes in flight, %d bytes admitted, %d bytes attempted, "+
			"%d background tasks", requestCount, memoryBytes, stats.InflightBytes.Load(), p.quota.Bytes.Load(),
			p.loop.GetAttemptBytes(), p.loop.CountBackgroundWork())
	}
	if stats.BatchBytes.Load() != 0 || p.loop.CountBatches() != 0 { // MemoryBytes omits the fast path
		return fmt.Sprintf("%d batches, %d entry bytes on the fast path", p.loop.CountBatches(), stats.BatchBytes.Load())
	}
	return ""
}

// checkMajorities checks that no group is excused from P4 unless faults have removed the replica ids of a majority.
func (w *world) checkMajorities() {
	for _, g := range w.groups {
		if g.lineage == 0 || g.hasEnded() || w.hasIntactMajority(g) {
			continue
		}
		if w.areAllHostsIntact() {
			w.fail("P4", "group %d has lost its majority, although no disk has lost data", g.id)
		}
		mustVote := func(voter wire.Member) bool {
			hasUnjustifiedLoss := !w.holdsReplica(g, voter) && w.hosts[voter.Host-1].mustHoldReplicaID(voter.Replica)
			return hasUnjustifiedLoss || w.holdsIntactReplica(g, voter)
		}
		if w.hasMajority(g, mustVote) {
			w.fail("P4", "group %d has lost its majority, although faults have removed only a minority of %v", g.id,
				g.membership.Voters)
		}
	}
}

// checkFinalHistory checks that every proposal that was reported as committed has been applied.
func (w *world) checkFinalHistory() {
	for _, c := range w.clients.calls {
		if c.isCommand() && c.isCommitted() && c.appliedAt.Index == 0 && !c.replica.lineage.hasEnded() &&
			w.hasIntactMajority(c.replica.record) {
			w.fail("P2", "call %d is Committed, but no replica has applied it", c.id)
		}
	}
}
