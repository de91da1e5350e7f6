package proposal

import (
	"sort"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A follower with a full disk cannot find its proposals in its own log, so it delegates them: the leader reports each
// commit. See journal/delegated-proposals.md.

// delegatedEntry is an entry that this replica has appended as a leader, and whose commit it must report to origin.
type delegatedEntry struct {
	origin     *raft.Link
	attempt    wire.AttemptID
	position   wire.Position
	appendedAt time.Duration
}

// canDelegate reports whether the commit of its entry decides call. That of a session entry does not.
func (t *Tracker) canDelegate(call *request.Request) bool {
	return call.EntryKind == wire.EntryCommand && call.Fence == 0 && t.host.Environment.IsProtocol6Finalized
}

// isRefusedForSpace reports whether call needs an entry that this host cannot store.
func (t *Tracker) isRefusedForSpace(call *request.Request) bool {
	return t.raft.LacksSpaceFor(call.EntryKind) && !t.canDelegate(call)
}

// sendForward sends entries to the leader.
func (t *Tracker) sendForward(entries []wire.Entry) {
	if m := (wire.Forward{Entries: entries}); t.raft.ShouldDelegate() {
		raft.SendToLeader(t.raft, t.proposals.forwardLane, wire.Delegation{Forward: m})
	} else {
		raft.SendToLeader(t.raft, t.proposals.forwardLane, m)
	}
}

// HandleDelegation is HandleForward for a wire.Delegation.
func (t *Tracker) HandleDelegation(from *raft.Link, envelope *wire.Envelope, m wire.Forward) {
	t.raft.LeaveFastPath()
	for i := range m.Entries {
		index := t.raft.GetLastIndex() + 1
		t.HandleForward(from, envelope, wire.Forward{Entries: m.Entries[i : i+1]})
		if m.Entries[i].Kind == wire.EntryCommand && t.raft.GetLastIndex() == index {
			t.proposals.delegatedEntries.Push(delegatedEntry{
				origin: from, attempt: m.Entries[i].Origin, position: wire.Position{Index: index, Term: envelope.Term},
				appendedAt: t.host.Environment.Now,
			})
			t.host.delegatedEntryCount++
		}
	}
}

// HasDelegatedEntries reports whether the replica must be flushed after a commit, and so must stay off the fast path.
func (t *Tracker) HasDelegatedEntries() bool { return t.proposals.delegatedEntries.GetLength() > 0 }

// reportDelegatedCommits also works after a step-down. It drops an entry that a later leader has replaced.
func (t *Tracker) reportDelegatedCommits() {
	entries := t.proposals.delegatedEntries.GetItems()
	count := 0
	for ; count < len(entries) && entries[count].position.Index <= t.raft.GetCommit(); count++ {
		if entry := &entries[count]; t.raft.GetTermAt(entry.position.Index) == entry.position.Term {
			raft.Send(t.host.Environment, entry.origin, wire.LaneData, &wire.Envelope{Group: t.id},
				wire.DelegatedCommit{Attempt: entry.attempt, Index: entry.position.Index})
		}
	}
	t.dropDelegatedEntries(count)
}

func (t *Tracker) dropDelegatedEntries(count int) {
	t.proposals.delegatedEntries.Drop(count)
	t.host.delegatedEntryCount -= count
}

// expireDelegatedEntries drops those whose calls have passed their deadline.
func (t *Tracker) expireDelegatedEntries() {
	e, entries := t.host.Environment, t.proposals.delegatedEntries.GetItems()
	t.dropDelegatedEntries(sort.Search(len(entries), func(i int) bool { return e.Now-entries[i].appendedAt < 2*e.ElectionTimeout }))
}

// CountDelegated returns the number of proposals that the host has delegated, or has appended for others, and whose commit has not
// been reported.
func (h *Host) CountDelegated() int {
	return h.Environment.Space.DelegatedCount + h.delegatedEntryCount
}

// HandleDelegatedCommit gives an attempt its outcome. The call keeps waiting for its value if the replica may yet store
// the entry.
func (t *Tracker) HandleDelegatedCommit(m wire.DelegatedCommit) {
	if a := t.findAttempt(m.Attempt); a != nil && a.isDelegated {
		a.request.MarkCommitted(wire.Position{Index: m.Index, Term: a.term}, t.host.Environment.Now)
		a.committedIndex = m.Index
		if a.term == t.proposals.rejected.term {
			t.proposals.handleAccepted(a)
		}
	}
}

// abortUnstoredCalls ends the delegated proposals and the reads that wait for an entry that the replica cannot store.
func (t *Tracker) abortUnstoredCalls() {
	p := &t.proposals
	if p.delegatedCount > 0 {
		attempts := p.attempts.GetItems()
		for i := range attempts {
			if a := &attempts[i]; a.request != nil && t.raft.IsStalledBefore(a.committedIndex) {
				t.releaseAttempt(a).Abort(request.ErrNotStored)
			}
		}
		t.dropLostAttempts(0) // drops only the resolved ones
	}
	if t.raft.LacksSpaceFor(wire.EntryCommand) {
		t.reads.waiters.Filter(func(waiter *readWaiter) bool {
			isUnserved := waiter.request.Kind == request.KindRead && t.raft.IsStalledBefore(waiter.index)
			if isUnserved {
				waiter.request.Abort(request.ErrDiskFull)
			}
			return !isUnserved
		})
	}
}

// countDelegated adds delta to the counts of the unresolved attempts that are delegated.
func (t *Tracker) countDelegated(delta int) {
	t.proposals.delegatedCount += delta
	t.host.Environment.Space.DelegatedCount += delta
}
