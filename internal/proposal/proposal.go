package proposal

import (
	"slices"
	"sort"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// proposals holds a replica's proposals. Each moves from pending to attempts to committed. They belong to the replica
// and not to a term: after a step-down the log, or the deadline, gives the result.
type proposals struct {
	// urgent holds the pending membership changes and repeated attempts, which are dispatched first. The other proposals
	// are in pending until a dispatch leaves one behind, and from then on in backlog until that is empty.
	urgent, pending fifo.Queue[pendingProposal]
	backlog         *admission.FairQueue[request.CallerID, *request.Request] // or nil
	attempts        fifo.Queue[attempt]                                      // ascending by sequence and by term
	committed       fifo.Queue[committedProposal]                            // ascending by index; kept until applied
	window          admission.Window
	// isBlocked says that the last dispatch left proposals waiting for the window.
	isBlocked bool
	// mayHaveFenced is set if a pending proposal is fenced.
	mayHaveFenced bool
	// lateCheckAt is the earliest time of the next refuseLateProposals.
	lateCheckAt time.Duration
	// examined is the last committed index that has been searched for attempts.
	examined uint64
	// appliedTerm is the term of the last proposal that was applied.
	appliedTerm uint64
	// forwardLane is that of the last forwarded attempt, and lastLargeSequence names the last large one.
	forwardLane       wire.Lane
	lastLargeSequence uint64
	// rejected is set until a later attempt of its term has committed.
	rejected rejection
	// delegatedCount is the number of unresolved attempts with isDelegated. delegatedEntries are those of other hosts.
	delegatedCount   int
	delegatedEntries fifo.Queue[delegatedEntry]
}

type pendingProposal struct {
	request *request.Request
	// rejectedTerm is the term whose leader rejected the last attempt. It is not asked again before the next
	// housekeeping.
	rejectedTerm uint64
	// firstSequence, if not zero, is that of a command that the leader of attemptTerm has rejected. Such proposals
	// come first in proposals.urgent, in ascending order.
	firstSequence, attemptTerm uint64
}

// attempt is a proposal that was appended here, or forwarded once, and may be appended in term only.
type attempt struct {
	request        *request.Request // nil once resolved
	sequence, term uint64
	// firstSequence orders the forwarded commands. Unlike sequence, it outlasts a rejection.
	firstSequence uint64
	dispatch
	position admission.Position
	// isSkipped says that the attempt may be among entries that this replica never saw.
	isSkipped bool
	// isDelegated says that the leader reports the commit, at committedIndex.
	isDelegated    bool
	committedIndex uint64
}

// dispatch is a proposal's part of the window.
type dispatch struct {
	dispatchedAt time.Duration
	size         int32 // the argument of admission.Window.Take
	usage        admission.Usage
	isHigh       bool
}

type committedProposal struct {
	indexWaiter
	dispatch
	committedAt time.Duration
	term        uint64
	// isWeak says that the loop holds no reference to the request, which may serve another call unless it has generation.
	isWeak     bool
	generation uint32
}

// useRequest calls use with the request of c, unless that has ended and been released by all its holders.
func (c *committedProposal) useRequest(use func(*request.Request)) {
	if !c.isWeak {
		use(c.request)
	} else if c.request.RetainIfGeneration(c.generation) {
		use(c.request)
		c.request.Release()
	}
}

type indexWaiter struct {
	request *request.Request
	index   uint64
}

// dispatchProposals appends or forwards the pending proposals, as far as the window allows. Without a usable leader,
// those that are not fenced keep waiting.
func (t *Tracker) dispatchProposals() {
	p := &t.proposals
	switch {
	case !p.hasPending():
	case t.raft.IsLeader():
		// A transfer holds all proposals, so one check saves a pass over the queue.
		if t.raft.CheckAdmission(t.raft.GetTerm(), 0) != wire.RejectionRetry {
			t.appendProposals()
		}
	case t.raft.ShouldForward() || t.raft.ShouldDelegate():
		t.forwardProposals()
	}
	if p.mayHaveFenced && !t.raft.IsLeader() {
		p.mayHaveFenced = false
		p.filterWaiting(t.EnforceFence)
	}
}

// EnforceFence ends call if it is fenced to a term that the replica does not lead now, and reports whether it may
// proceed. It precedes every append and every forwarding of a call, so P3 depends on no state but the protocol's.
func (t *Tracker) EnforceFence(call *request.Request) bool {
	if call.Fence != 0 && call.Fence != t.raft.GetLeaderTerm() {
		call.Abort(request.ErrTermEnded)
		return false
	}
	return true
}

// appendProposals appends the pending proposals in order. None passes one that stays pending, or a barrier would commit
// before it. A membership change is exempt in both directions, because it may wait for long, or free the disk. A fenced
// proposal passes unfenced ones, which need more free space.
func (t *Tracker) appendProposals() {
	isHeld, isFencedHeld := false, false
	t.filterWithinWindow(func(item pendingProposal) bool {
		call := item.request
		switch {
		case call.EntryKind == wire.EntryMembership:
			return t.appendProposal(call)
		case isFencedHeld || isHeld && call.Fence == 0:
			return t.EnforceFence(call)
		case t.appendProposal(call):
			isHeld, isFencedHeld = true, call.Fence != 0
			return true
		}
		return false
	})
}

// appendProposal appends call, or its batch, to the leader's log. It reports whether the call must stay pending.
func (t *Tracker) appendProposal(call *request.Request) bool {
	if !t.EnforceFence(call) || call.Fence != 0 && call.EntryKind == wire.EntrySession && !t.enforceAppVersion(call) {
		return false
	}
	batch := call.ListBatch()
	size := 0
	for _, member := range batch {
		size += len(member.Data) + wire.EntryOverheadBytes
	}
	term := t.raft.GetTerm()
	reason := t.raft.CheckAdmission(term, size)
	if reason == wire.RejectionNone {
		reason = t.raft.CheckSpace(call.EntryKind, size)
	}
	if reason == wire.RejectionNone && call.Fence == 0 {
		reason = t.raft.CheckHeadroom(call.EntryKind, hasHighPriority(call))
	}
	// Every check precedes BeginAttempt, after which a timeout or a cancellation must report Unknown.
	if reason == wire.RejectionNone && call.EntryKind == wire.EntryMembership {
		reason = t.raft.CheckChange(call.Data) // a membership change is never in a batch
	}
	if reason == wire.RejectionNone && call.BeginAttempt(t.host.Environment.Now) {
		if call.Fence != 0 {
			t.raft.RecordFencedEntries(len(batch))
		}
		for _, member := range batch {
			entry := t.newEntry(member)
			if !t.raft.DeferEntry(&entry, term, nil) {
				if !t.host.Environment.CopiesData(&entry) {
					entry.Data = member.ShareData()
				}
				t.raft.Propose(&entry, nil)
			}
			t.addAttempt(member, entry.Origin.Sequence, term, 0)
		}
	}
	return handleRejection(call, reason)
}

// handleRejection ends call if reason is final. It reports whether the call is to be attempted again.
func handleRejection(call *request.Request, reason wire.RejectionReason) bool {
	switch reason {
	case wire.RejectionNone:
	case wire.RejectionOverloaded:
		call.Abort(request.ErrOverloaded)
	case wire.RejectionDiskFull:
		call.Abort(request.ErrDiskFull)
	case wire.RejectionInvalid:
		call.Abort(request.ErrInvalidChange)
	default:
		return true
	}
	return false
}

func (t *Tracker) newAttemptID() wire.AttemptID {
	t.host.attemptCount++
	return wire.AttemptID{Boot: t.host.Environment.Boot, Sequence: t.host.attemptCount}
}

func (t *Tracker) newEntry(call *request.Request) wire.Entry {
	return wire.Entry{Origin: t.newAttemptID(), Kind: call.EntryKind, Data: call.Data}
}

// forwardProposals sends the pending proposals to the leader. It ends those that are fenced.
func (t *Tracker) forwardProposals() {
	term := t.raft.GetTerm()
	size := 0
	sendEntries := func() {
		if len(t.host.entries) > 0 {
			entries, data := t.host.Environment.DetachLargeData(t.host.entries)
			t.sendForward(entries)
			t.host.Environment.AttachData(t.raft.GetLeaderLink(), t.proposals.forwardLane, data)
			t.host.entries = slices.Delete(t.host.entries, 0, len(t.host.entries))
			size = 0
		}
	}
	isReady := t.canForward()
	t.filterWithinWindow(func(item pendingProposal) bool {
		if item.rejectedTerm == term || !isReady {
			isReady = isReady && item.firstSequence == 0
			return true
		}
		if t.isRefusedForSpace(item.request) {
			item.request.Abort(request.ErrDiskFull)
			return false
		}
		if !t.raft.CanForward() && !t.canDelegate(item.request) {
			return true
		}
		isLarge := t.host.Environment.Limits.IsLarge(len(item.request.Data))
		var lane wire.Lane
		if lane, isReady = t.selectForwardLane(isLarge); !isReady {
			return true
		}
		if t.EnforceFence(item.request) && item.request.BeginAttempt(t.host.Environment.Now) {
			entry := t.newEntry(item.request)
			if hasHighPriority(item.request) {
				entry.Term = wire.ForwardHighPriority
			}
			t.proposals.forwardLane = lane
			if isLarge {
				entry.Data = item.request.ShareData() // the frame refers to it
				t.proposals.lastLargeSequence = entry.Origin.Sequence
			}
			t.host.entries = append(t.host.entries, entry)
			t.addAttempt(item.request, entry.Origin.Sequence, term, item.getFirstSequence(entry.Origin.Sequence))
			isReady = t.proposals.rejected.term != term
			size += entry.Size()
			if size >= t.host.Environment.Limits.AppendBytes {
				sendEntries()
			}
		}
		return false
	})
	sendEntries()
}

// selectForwardLane returns the lane for the next attempt, and reports false if that must wait for the earlier ones.
// The unresolved attempts of one term all take one lane. Otherwise abortOvertaken would be wrong: a small attempt on the
// data lane commits, the large one before it ends as NotLeader, and then arrives on the bulk lane and commits too.
func (t *Tracker) selectForwardLane(isLarge bool) (lane wire.Lane, isReady bool) {
	p := &t.proposals
	attempts := p.attempts.GetItems()
	hasInflight := len(attempts) > 0 && attempts[len(attempts)-1].term == t.raft.GetTerm()
	hasLarge := isLarge || hasInflight && attempts[0].sequence <= p.lastLargeSequence
	lane, isReady = raft.SelectLane(p.forwardLane, hasInflight, hasLarge)
	if !isReady && t.mayHaveLostAttempts() {
		return p.forwardLane, true
	}
	return lane, isReady
}

// HandleForward appends or explicitly rejects each forwarded proposal, except a duplicate. r is nil if the group cannot take them.
func (h *Host) HandleForward(r *raft.Replica, from *raft.Link, envelope *wire.Envelope, m wire.Forward) {
	h.Environment.RetainData(m.Entries)
	for i := range m.Entries {
		entry := &m.Entries[i]
		isInOrder, mayBeDuplicate := h.recordForward(entry.Origin)
		if mayBeDuplicate {
			continue // a rejection would let the origin propose again what this host has appended
		}
		reason := wire.RejectionRetry
		if isInOrder && r != nil {
			if r.DeferEntry(entry, envelope.Term, from) {
				continue
			}
			reason = r.CheckAdmission(envelope.Term, entry.Size())
			if reason == wire.RejectionNone {
				reason = r.CheckSpace(entry.Kind, entry.Size())
			}
			if reason == wire.RejectionNone {
				reason = r.CheckHeadroom(entry.Kind, entry.Term == wire.ForwardHighPriority)
			}
			if reason == wire.RejectionNone {
				reason = r.Propose(entry, from)
			}
		}
		if reason != wire.RejectionNone {
			rejection := wire.ForwardRejection{Attempt: entry.Origin, Reason: reason}
			raft.Send(h.Environment, from, wire.LaneData, &wire.Envelope{Group: envelope.Group}, rejection)
		}
	}
}

// forwardSource is one lane from one run of a host.
type forwardSource struct {
	boot wire.BootID
	lane wire.Lane
}

// forwardWindow has the highest sequence from one forwardSource. Bit i of received is set if sequence - i has arrived.
type forwardWindow struct{ sequence, received uint64 }

// recordForward reports whether the attempt id follows all that this host has received from its boot on the current
// lane. No other is appended, which abortOvertaken relies on.
func (h *Host) recordForward(id wire.AttemptID) (isInOrder, mayBeDuplicate bool) {
	if source := (forwardSource{id.Boot, h.Environment.FrameLane}); source != h.source || h.lastForwards == nil {
		if h.lastForwards == nil {
			h.lastForwards = make(map[forwardSource]forwardWindow)
		}
		h.lastForwards[h.source] = h.lastForward
		h.source, h.lastForward = source, h.lastForwards[source]
	}
	window := &h.lastForward
	if id.Sequence <= window.sequence {
		bit := uint64(1) << (window.sequence - id.Sequence) // zero outside the window
		mayBeDuplicate = bit&^window.received == 0
		window.received |= bit
		return false, mayBeDuplicate
	}
	*window = forwardWindow{id.Sequence, window.received<<(id.Sequence-window.sequence) | 1}
	return true, false
}

// HandleForwardRejection ends the call of the rejected attempt, or makes it pending again.
func (t *Tracker) HandleForwardRejection(m wire.ForwardRejection) {
	if a := t.findAttempt(m.Attempt); a != nil {
		call := t.releaseAttempt(a)
		call.RejectAttempt()
		// A rejection that names no reason counts as RejectionRetry.
		if handleRejection(call, max(m.Reason, wire.RejectionRetry)) {
			t.proposals.requeueRejected(call, a)
		}
	}
}

// findAttempt returns the unresolved attempt with id, or nil.
func (t *Tracker) findAttempt(id wire.AttemptID) *attempt {
	attempts := t.proposals.attempts.GetItems()
	if id.Boot != t.host.Environment.Boot || len(attempts) == 0 {
		return nil
	}
	i := 0
	if attempts[0].sequence != id.Sequence {
		i = sort.Search(len(attempts), func(i int) bool { return attempts[i].sequence >= id.Sequence })
	}
	if i == len(attempts) || attempts[i].sequence != id.Sequence || attempts[i].request == nil {
		return nil
	}
	return &attempts[i]
}

// ResolveAttempts gives this host's attempts the results that the newly committed entries prove.
func (t *Tracker) ResolveAttempts() {
	p := &t.proposals
	commit := t.raft.GetCommit()
	first := p.examined + 1
	p.examined = commit
	if p.attempts.GetLength() == 0 || first > commit {
		return
	}
	commitTerm := t.raft.GetCommitTerm()
	if firstInMemory := t.raft.GetFirstInMemory(); first < firstInMemory {
		first = firstInMemory
		p.markSkipped(t.raft.GetTermAt(min(firstInMemory-1, commit)))
	}
	var latest attempt
	entries := t.raft.GetEntries(first)
	for i := 0; i < len(entries) && entries[i].Index <= commit; i++ {
		if a := t.findAttempt(entries[i].Origin); a != nil {
			latest = t.commitAttempt(a, entries[i].Position())
		}
	}
	t.recordLatestCommit(&latest)
	t.dropLostAttempts(commitTerm)
}

// ResolveBypassed is ResolveAttempts for a record that never enters the log in memory. For each call that waits for
// it, it appends an item with the call and its index to items.
//
// A record bypasses the log only once the first entry of its term has been examined, so no attempt becomes pending.
func (t *Tracker) ResolveBypassed(items []task.ApplyItem, record *raft.BypassedRecord) []task.ApplyItem {
	var latest attempt
	for _, own := range record.OwnEntries {
		if a := t.findAttempt(wire.AttemptID{Boot: t.host.Environment.Boot, Sequence: own.Sequence}); a != nil {
			latest = t.commitAttempt(a, wire.Position{Index: own.Index, Term: record.Term})
			committed := t.proposals.committed.GetItems()
			committed[len(committed)-1].isWeak = true // the item takes over the loop's reference
			items = append(items, task.ApplyItem{Entry: wire.Entry{Index: own.Index}, Request: latest.request})
		}
	}
	t.recordLatestCommit(&latest)
	t.dropLostAttempts(0) // drops only the resolved ones
	return items
}

// commitAttempt resolves a, whose entry has committed at position, and returns its previous value.
func (t *Tracker) commitAttempt(a *attempt, position wire.Position) attempt {
	p, now, committed := &t.proposals, t.host.Environment.Now, *a
	a.request.MarkCommitted(position, now)
	if a.term == p.rejected.term {
		p.handleAccepted(a)
	}
	if t.id != wire.CatalogGroup {
		t.host.CommitLatency.Record(now - a.request.StartedAt)
	}
	p.committed.Push(committedProposal{
		indexWaiter: indexWaiter{request: a.request, index: position.Index}, dispatch: a.dispatch, committedAt: now,
		term: a.term, generation: a.request.GetGeneration(),
	})
	t.endAttempt(a)
	if a == &p.attempts.GetItems()[0] {
		p.attempts.Drop(1) // so that findAttempt finds the next one without a search
	}
	return committed
}

// markSkipped flags the attempts that may be among the committed entries up to lastTerm, which are not in memory.
func (p *proposals) markSkipped(lastTerm uint64) {
	attempts := p.attempts.GetItems()
	for i := range attempts {
		attempts[i].isSkipped = attempts[i].isSkipped || attempts[i].term <= lastTerm
	}
}

// dropLostAttempts removes the attempts of terms before commitTerm. One that is absent from all entries up to one of a
// later term can never commit, so its proposal is pending again, unless it is fenced or may have been skipped.
func (t *Tracker) dropLostAttempts(commitTerm uint64) {
	p := &t.proposals
	for p.attempts.GetLength() > 0 {
		a := p.attempts.GetItems()[0]
		if a.request != nil && a.term >= commitTerm {
			return
		}
		p.attempts.Drop(1)
		if a.request == nil {
			continue
		}
		switch call := t.releaseAttempt(&a); {
		case call.Fence != 0:
			call.Abort(request.ErrTermEnded)
		case a.isSkipped:
			call.Abort(request.ErrSkipped)
		default:
			p.urgent.Push(pendingProposal{request: call})
		}
	}
}
