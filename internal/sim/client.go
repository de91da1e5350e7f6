package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type clients struct {
	calls     []*call // by id
	isStopped bool
}

// call is one request, with what the checker needs to judge its result.
type call struct {
	request request.Request
	// submitted is the request that the loop has; see submit.
	submitted *request.Request
	id        uint64
	replica   *replica

	startedAt, endedAt, lostTimeAtStart time.Duration
	lineageAtStart                      *lineageRecord
	commitAtStart                       uint64
	isCancelled                         bool
	appliedAt                           wire.Position
	previousInBatch                     *call
}

func (w *world) startClients() {
	w.schedule(w.drawDuration(2*w.settings.callInterval), func() {
		if w.clients.isStopped {
			return
		}
		if r := w.drawReplica(); r != nil {
			for range pick(w.random, 1, 1, 1, 1, 2, 6) {
				w.issueRandomCall(r)
			}
			if w.drawChance(w.settings.burstRate) {
				w.issueBurst(r.process.host)
			}
		}
		w.startClients()
	})
}

// drawReplica returns a running replica, the leader as often as all others, or nil.
func (w *world) drawReplica() *replica {
	g := pick(w.random, w.groups...)
	if leader := w.findLeader(g); leader != nil && w.drawChance(0.4) {
		return leader
	}
	return pick(w.random, g.hosts...).getReplica(g)
}

func (h *host) getReplica(g *groupRecord) *replica {
	if !h.runsClusterOf(g) {
		return nil
	}
	return h.process.replicas[g.id]
}

func (h *host) runsClusterOf(g *groupRecord) bool {
	return h.process != nil && h.cluster.getGroup(g.id) == g
}

// getRaft returns the protocol state of the host's replica, running or not, or nil.
func (h *host) getRaft(g *groupRecord) *raft.Replica {
	if !h.runsClusterOf(g) {
		return nil
	}
	return h.process.loop.GetReplica(g.id)
}

// findLeader returns the replica that leads the highest term of the current lineage, or nil.
func (w *world) findLeader(g *groupRecord) *replica {
	var leader *replica
	for _, h := range g.hosts {
		if r := h.getReplica(g); r != nil && r.leadingTerm != 0 && r.lineage == g.lineageRecord &&
			(leader == nil || r.leadingTerm > leader.leadingTerm) {
			leader = r
		}
	}
	return leader
}

func (w *world) issueBurst(h *host) {
	for _, g := range w.groups {
		if r := h.getReplica(g); r != nil {
			w.issueRandomCall(r)
		}
	}
}

func (w *world) issueRandomCall(r *replica) {
	var c *call
	switch choice := w.random.IntN(10); {
	case choice < 2:
		c = r.submit(r.newCall(request.KindRead))
	case choice < 4 && r.servingTerm != 0:
		// Like a job, it keeps using its term after that has ended.
		c = r.proposeBatch(r.servingTerm, pick(w.random, 1, 1, 3))[0]
	default:
		c = r.propose(0)
	}
	if w.drawChance(0.03) {
		r.process.schedule(w.drawDuration(w.settings.diskDelay), func() {
			c.isCancelled = true
			c.submitted.Abandon(errCancelled)
		})
	}
}

var errCancelled = errors.New("cancelled by the caller")

func (r *replica) newCall(kind request.Kind) *call {
	w := r.process.host.world
	c := &call{
		id: uint64(len(w.clients.calls)), replica: r, startedAt: w.now, commitAtStart: r.record.getCommit(),
		lineageAtStart:  r.record.lineageRecord,
		lostTimeAtStart: r.process.lostTime - max(0, r.process.pausedUntil-w.now),
	}
	c.request.Kind = kind
	// Calls that wait are then reordered, which must change no outcome.
	c.request.Priority, c.request.Caller = request.Priority(c.id%3), request.CallerID(c.id%2)
	c.request.SetListener(c)
	w.clients.calls = append(w.clients.calls, c)
	return c
}

func (r *replica) newProposal(fence uint64) *call {
	w, c := r.process.host.world, r.newCall(request.KindPropose)
	c.request.Fence = fence
	repeatCount := 1 + w.random.IntN(w.settings.maxPayloadBytes/8)
	c.request.Data = bytes.Repeat(binary.LittleEndian.AppendUint64(nil, c.id), repeatCount)
	return c
}

// propose proposes a unique payload. fence is zero, or the only term in which it may be appended.
func (r *replica) propose(fence uint64) *call { return r.submit(r.newProposal(fence)) }

func (r *replica) proposeBatch(fence uint64, count int) []*call {
	calls, requests := make([]*call, count), make([]*request.Request, count)
	for i := range calls {
		calls[i] = r.newProposal(fence)
		if requests[i] = &calls[i].request; i > 0 {
			calls[i].previousInBatch, requests[i].StartedAt = calls[i-1], r.process.getTime()
		}
	}
	requests[0].Batch = &requests
	r.submit(calls[0])
	return calls
}

func (r *replica) changeMembership(change wire.MembershipChange, fence uint64) *call {
	if change.Kind != wire.ChangePromote && r.record.id != wire.CatalogGroup {
		change.IsManual = r.process.runner.registry.IsProtocol6Finalized()
		r.record.pins.hasChangeWithoutPin = r.record.pins.hasChangeWithoutPin || !change.IsManual
	}
	c := r.newCall(request.KindPropose)
	c.request.EntryKind, c.request.Data, c.request.Fence = wire.EntryMembership, change.AppendTo(nil), fence
	return r.submit(c)
}

// promoteMembers stands in for the built-in job.
func (r *replica) promoteMembers() {
	view := r.handle.GetView()
	if view.IsServing && view.HasPromotable && (r.promotion == nil || r.promotion.request.IsDone()) {
		r.process.host.world.count("promotion")
		r.promotion = r.newCall(request.KindPropose)
		call := &r.promotion.request
		call.EntryKind, call.Fence = wire.EntryMembership, view.Term
		call.Data = wire.MembershipChange{Kind: wire.ChangePromote}.AppendTo(nil)
		r.process.submit(r, call)
	}
}

func (c *call) isCommand() bool {
	return c.request.Kind == request.KindPropose && c.request.EntryKind == wire.EntryCommand
}

func (c *call) isCommitted() bool {
	return c.request.IsDone() && c.request.GetResult().Outcome == request.Committed
}

var outcomeNames = [...]string{
	request.Unknown: "unknown", request.NotLeader: "not leader", request.Committed: "committed",
}

// HandleDone implements request.Listener. It checks the result against the record.
func (c *call) HandleDone() {
	p, g, result := c.replica.process, c.replica.record, c.request.GetResult()
	w := p.host.world
	if c.endedAt = w.now; w.trace != nil {
		w.log("h%d g%d call %d kind %d: %+v", p.host.id, g.id, c.id, c.request.Kind, *result)
	}
	elapsed := w.now - c.startedAt - (p.lostTime - c.lostTimeAtStart)
	if elapsed > 2*w.settings.electionTimeout && c.request.Kind != request.KindSnapshot {
		w.fail("P1", "call %d took %v", c.id, elapsed)
	}
	if c.request.Kind == request.KindRead && result.Err == nil {
		w.count("read")
		c.checkRead()
	}
	if !c.isCommand() {
		return
	}
	w.count(outcomeNames[result.Outcome])
	c.checkOutcome()
	if result.IsApplied && result.Value != c.replica.lineage.applied[result.Index].chain {
		w.fail("P1", "call %d got the value of another entry", c.id)
	}
	if w.settings.isGraceful && result.Err != nil && c.request.Fence == 0 && !c.isCancelled && c.commitAtStart > 0 &&
		g.membership.HasHost(p.host.id) {
		w.fail("graceful handover", "call %d on host %d failed: %v", c.id, p.host.id, result.Err)
	}
}

func (c *call) checkRead() {
	r := c.replica
	w := r.process.host.world
	applied := r.handle.AppliedIndex.Load()
	isStale := applied < c.commitAtStart
	if r.lineage != c.lineageAtStart {
		isStale = r.lineage.isSucceeded && !r.lineage.isGivenUp && c.commitAtStart > 0 && !c.lineageAtStart.isSucceeded
	}
	if isStale || r.state.chain != r.lineage.applied[r.state.index].chain {
		w.fail("P6", "read %d on host %d sees index %d, but %d was committed before it",
			c.id, r.process.host.id, applied, c.commitAtStart)
	}
}

// checkOutcome runs when the call has ended and when its entry is first applied, in either order.
func (c *call) checkOutcome() {
	if !c.request.IsDone() {
		return
	}
	w, result := c.replica.process.host.world, c.request.GetResult()
	switch position := (wire.Position{Index: result.Index, Term: result.Term}); {
	case result.Outcome == request.NotLeader && c.appliedAt.Index != 0:
		w.fail("P1", "call %d is NotLeader, but was applied at %v", c.id, c.appliedAt)
	case result.Outcome == request.Committed && position != c.appliedAt &&
		(c.appliedAt.Index != 0 || c.replica.lineage.applied[position.Index].term != 0):
		w.fail("P1", "call %d is Committed at %v, but was applied at %v", c.id, position, c.appliedAt)
	}
}

// checkFirstApply checks an entry that no replica has applied before against the call that proposed it.
func (w *world) checkFirstApply(g *groupRecord, position wire.Position, data []byte) {
	decoder := wire.NewDecoder(data)
	id := decoder.ReadFixed64()
	if id >= uint64(len(w.clients.calls)) || !bytes.Equal(w.clients.calls[id].request.Data, data) ||
		w.clients.calls[id].replica.record != g {
		w.fail("P2", "group %d applies data at %v that nobody proposed to it", g.id, position)
		return
	}
	c := w.clients.calls[id]
	if c.appliedAt.Index != 0 {
		w.fail("P1", "call %d is applied at %v and again at %v", id, c.appliedAt, position)
	}
	if fence := c.request.Fence; fence != 0 && position.Term != fence {
		w.fail("P3", "call %d of term %d is applied in term %d", id, fence, position.Term)
	}
	if previous := c.previousInBatch; previous != nil && previous.appliedAt.Index+1 != position.Index {
		w.fail("P3", "call %d is not adjacent to its predecessor in the batch", id)
	}
	c.appliedAt = position
	c.checkOutcome()
}
