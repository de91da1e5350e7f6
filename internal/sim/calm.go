package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const recoveryBound = 5 * time.Second

// runCalmPhase stops all faults. Every group that kept a majority of its disks must then commit within recoveryBound,
// all its members must converge, and every queue and counter must return to empty.
func (w *world) runCalmPhase() {
	w.faults.isStopped, w.clients.isStopped, w.network.intercept = true, true, nil
	w.runFor(max(0, w.faults.suspendedUntil-w.now))
	w.healFaults()
	if w.settings.hasBareMajorityPhase {
		w.runBareMajorityPhase()
		w.healFaults()
	}
	w.log("calm phase")
	w.runFor(w.getQuietTime() - w.now)
	w.requireCommits(w.hasIntactMajority)
	w.requireConvergence()
	w.requireService()
	w.requireConvergence()
	w.checkFinalHistory()
}

// requireService checks that every voter of a converged group serves a read and a proposal.
func (w *world) requireService() {
	groups := slices.DeleteFunc(slices.Clone(w.groups), func(g *groupRecord) bool { return !w.hasIntactMajority(g) })
	for i := 0; len(groups) > 0; i++ {
		groups = slices.DeleteFunc(groups, func(g *groupRecord) bool { return i >= len(g.membership.Voters) })
		var calls []*call
		for _, g := range groups {
			r := w.hosts[g.membership.Voters[i].Host-1].getReplica(g)
			calls = append(calls, r.submit(r.newCall(request.KindRead)), r.propose(0))
		}
		for _, c := range calls {
			if !w.runUntil(2*w.settings.electionTimeout, c.request.IsDone) {
				w.fail("P1", "call %d has no result", c.id)
			} else if err := c.request.GetResult().Err; err != nil && !errors.Is(err, request.ErrOverloaded) {
				w.fail("P4", "group %d: call %d fails on converged host %d: %v", c.replica.record.id, c.id,
					c.replica.process.host.id, err)
			}
		}
	}
}

func (w *world) requireConvergence() {
	var problem string
	if !w.runUntil(recoveryBound+20*w.settings.electionTimeout, func() bool {
		problem = w.findUnsettled()
		return problem == ""
	}) {
		w.fail("P4", "the cluster does not settle: %s", problem)
	}
}

// runBareMajorityPhase kills or isolates as many hosts as it can without taking a majority from any group.
func (w *world) runBareMajorityPhase() {
	excluded := map[wire.HostID]bool{}
	hasMajority := func(g *groupRecord) bool {
		return g.getCommit() > 0 && w.hasMajority(g, func(voter wire.Member) bool {
			return !excluded[voter.Host] && !w.hosts[voter.Host-1].hasFlippedBit && w.holdsReplica(g, voter)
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
	r := w.hosts[voter.Host-1].getReplica(g)
	return r == nil || r.getRaft() == nil || r.getRaft().GetHardState().Replica == voter.Replica
}

// hasIntactMajority reports whether P4 applies to a group whose hosts are all reachable.
func (w *world) hasIntactMajority(g *groupRecord) bool {
	return w.hasMajority(g, func(voter wire.Member) bool {
		r := w.hosts[voter.Host-1].getReplica(g)
		return w.holdsReplica(g, voter) && (r == nil || !r.hasDamagedLog && !r.hasDamagedSnapshot)
	})
}

// hasMajority reports whether every membership that may be in force has a majority that satisfies isAvailable.
// A tombstone also keeps a group from forming.
func (w *world) hasMajority(g *groupRecord, isAvailable func(wire.Member) bool) bool {
	for _, h := range g.hosts {
		r := h.getReplica(g)
		if r == nil || r.getRaft() == nil {
			continue
		}
		if g.getCommit() == 0 && r.getRaft().GetHardState().Tombstone {
			return false
		}
		for _, membership := range []*wire.Membership{g.membership, r.getRaft().GetMembership()} {
			if len(membership.Voters) > 0 && membership.Position.Index >= g.membership.Position.Index &&
				!hasQuorum(membership, isAvailable) {
				return false
			}
		}
	}
	return true
}

// findUnsettled describes something that is still in progress, or returns "".
func (w *world) findUnsettled() string {
	isIntact := true
	for _, g := range w.groups {
		if !w.hasIntactMajority(g) {
			isIntact = false
		} else if problem := w.findUnsettledMember(g); problem != "" {
			return fmt.Sprintf("group %d: %s", g.id, problem)
		}
	}
	for _, c := range w.clients.calls {
		p := c.replica.process
		if p.host.process == p && !c.request.IsDone() && (isIntact || c.request.Kind != request.KindSnapshot) {
			return fmt.Sprintf("call %d has no result", c.id)
		}
	}
	if !isIntact {
		w.count("lost a majority")
		return ""
	}
	for _, h := range w.hosts {
		if problem := h.process.findLeak(); problem != "" {
			return fmt.Sprintf("host %d: %s", h.id, problem)
		}
	}
	return ""
}

func (w *world) findUnsettledMember(g *groupRecord) string {
	leader := w.findLeader(g)
	if leader == nil || leader.getRaft().GetLastIndex() != g.getCommit() ||
		g.membership.IsJoint() || len(g.membership.Learners) > 0 {
		return "no leader, an uncommitted entry or an unfinished membership change"
	}
	for _, voter := range g.membership.Voters {
		r := w.hosts[voter.Host-1].getReplica(g)
		if view := r.handle.GetView(); !w.holdsReplica(g, voter) || r.handle.AppliedIndex.Load() != g.getCommit() ||
			view.Err != nil || view.Removed || view.Recovering || view.Leader != leader.process.host.id {
			return fmt.Sprintf("host %d has applied %d of %d, with %+v",
				voter.Host, r.handle.AppliedIndex.Load(), g.getCommit(), view.State)
		}
	}
	return ""
}

func (p *process) findLeak() string {
	stats, uncommittedBytes, requestCount := p.loop.GetStats(), 0, 0
	for _, g := range p.host.groups {
		r := p.host.getReplica(g)
		requestCount += p.loop.CountRequests(r.handle)
		// A host outside the group keeps the entries whose fate it never learned.
		if protocol := r.getRaft(); protocol != nil && !r.record.membership.HasHost(p.host.id) {
			for _, entry := range protocol.GetEntries(protocol.GetFirstInMemory()) {
				uncommittedBytes += entry.Size()
			}
		}
	}
	memoryBytes := stats.MemoryBytes.Load() - int64(uncommittedBytes)
	if requestCount != 0 || memoryBytes != 0 || stats.InflightBytes.Load() != 0 || p.ledger.Bytes.Load() != 0 ||
		p.loop.GetAttemptBytes() != 0 || p.loop.CountBackgroundWork() != 0 {
		return fmt.Sprintf("%d requests, %d entry bytes, %d bytes in flight, %d bytes admitted, %d bytes attempted, "+
			"%d background tasks", requestCount, memoryBytes, stats.InflightBytes.Load(), p.ledger.Bytes.Load(),
			p.loop.GetAttemptBytes(), p.loop.CountBackgroundWork())
	}
	return ""
}

// checkFinalHistory checks that every proposal that was reported as committed has been applied.
func (w *world) checkFinalHistory() {
	for _, c := range w.clients.calls {
		if c.isCommand() && c.isCommitted() && c.appliedAt.Index == 0 && w.hasIntactMajority(c.replica.record) {
			w.fail("P2", "call %d is Committed, but no replica has applied it", c.id)
		}
	}
}
