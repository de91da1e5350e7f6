// Package proposal tracks the calls on a replica from their submission to their outcome. It is pure.
//
// A proposal passes through Submit (submission.go), dispatchProposals and ResolveAttempts (proposal.go), which Flush
// calls, and AttachRequests and HandleApplied (tracker.go). window.go limits how many are between dispatchProposals and
// HandleApplied, and deadline.go ends those that take too long.
package proposal

import (
	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host is the state that all trackers of a host share.
type Host struct {
	Environment *raft.Environment
	// Peers and Monitor supply the latencies that the windows aim for.
	Peers         *peer.Table
	Monitor       *health.Monitor
	CommitLatency *health.Histogram
	// PublishView is called before an operation completes, and EnsureSnapshot while one waits for a snapshot at or
	// after index. Proposals and reads use neither.
	PublishView    func(wire.GroupID)
	EnsureSnapshot func(group wire.GroupID, index uint64) (isStored bool, err error)
	// Load sums the trackers' windows.
	Load admission.HostLoad

	turns        turns
	attemptCount uint64                          // numbers the proposal attempts, read requests and redundancy checks
	lastForwards map[forwardSource]forwardWindow // see recordForward
	// lastForward replaces the element of lastForwards for source, that of the latest frame.
	source      forwardSource
	lastForward forwardWindow
	entries     []wire.Entry // scratch space
	// delegatedEntryCount is the total length of the trackers' proposals.delegatedEntries.
	delegatedEntryCount int
}

// Tracker holds the calls on one replica.
type Tracker struct {
	host       *Host
	raft       *raft.Replica
	id         wire.GroupID
	group      *task.Group // nil while the replica is stopped
	proposals  proposals
	turn       turnState
	reads      reads
	operations fifo.Queue[operation]
	// firstRejections has an element for each follower whose latest attempt was rejected during a transfer.
	firstRejections map[wire.HostID]firstRejection
}

// Start binds t, which must hold no call, to one run of replica.
func (t *Tracker) Start(host *Host, replica *raft.Replica, group *task.Group) {
	t.host = host
	t.raft = replica
	t.id = group.ID
	t.group = group
	t.proposals.window = admission.Window{Host: &host.Load}
}

// Stop ends every call with request.ErrClosed, and releases the group's handle.
func (t *Tracker) Stop() {
	t.AbortRequests(request.ErrClosed)
	t.group.Quota.SetLimit(0)
	t.group = nil
}

// Resume must precede the first Submit after a period in which t held no call and was not flushed.
func (t *Tracker) Resume() { t.proposals.examined = t.raft.GetCommit() }

// AwaitsOtherEntries reports whether a call may need a Flush when entries commit that this host has not proposed.
func (t *Tracker) AwaitsOtherEntries() bool {
	return t.proposals.countPending()+t.proposals.delegatedEntries.GetLength()+t.operations.GetLength() > 0
}

// AwaitsIndex reports whether a read or another call waits until an index is applied.
func (t *Tracker) AwaitsIndex() bool { return t.reads.waiters.GetLength() > 0 }

// SkipEntries records that the committed entries since the last Flush, up to index, have passed ResolveBypassed.
func (t *Tracker) SkipEntries(index uint64) { t.proposals.examined = index }

// HandleLogDeleted forgets the indexes of a deleted log. t must hold no call.
func (t *Tracker) HandleLogDeleted() {
	t.proposals = proposals{window: admission.Window{Host: t.proposals.window.Host}}
}

// Flush passes the waiting calls to the protocol, flushes it, and gives them its results. isStatePartial is that of
// Faults.
func (t *Tracker) Flush(isStatePartial bool) {
	t.dispatchProposals()
	t.dispatchReads()
	t.advanceOperations()
	t.raft.Flush()
	t.ResolveAttempts()
	hasUnsentReads := t.reads.unconfirmed.GetLength() > 0 && t.reads.term != t.raft.GetTerm()
	if t.proposals.hasPending() || hasUnsentReads {
		// The flush may have won an election, or proved that an attempt can be repeated.
		t.dispatchProposals()
		t.dispatchReads()
		t.raft.Flush()
		t.ResolveAttempts()
	}
	t.reportDelegatedCommits()
	t.confirmReads(isStatePartial)
	t.abortUnstoredCalls()
	t.advanceOperations() // the flush may have committed a membership
	if t.raft.IsRemoved() {
		t.abortAfterRemoval()
	}
}

// DispatchCommands is Flush for a replica on the fast path, whose indexes may be outdated. It reports false if a proposal
// still waits. isApplyAwaited says that the state machine reports its progress.
func (t *Tracker) DispatchCommands(isApplyAwaited bool) bool {
	if committed := t.proposals.committed.GetItems(); len(committed) > 0 {
		applied := t.group.AppliedIndex.Load()
		t.releaseUpTo(applied, !isApplyAwaited && applied >= committed[len(committed)-1].index)
	}
	t.dispatchProposals()
	return !t.proposals.hasPending()
}

// AttachRequests sets the Request of those items that a call waits for. items holds consecutive entries, at least one.
func (t *Tracker) AttachRequests(items []task.ApplyItem) {
	first := items[0].Entry.Index
	waiters := t.proposals.committed.GetItems()
	for i := len(waiters) - 1; i >= 0 && waiters[i].index >= first; i-- {
		if offset := waiters[i].index - first; offset < uint64(len(items)) {
			waiters[i].request.Retain()
			items[offset].Request = waiters[i].request
		}
	}
}

// HandleApplied releases the calls up to the replica's applied index. isStatePartial is that of Faults, and
// isUpperBound that of admission.Completion.
func (t *Tracker) HandleApplied(isStatePartial, isUpperBound bool) {
	t.releaseUpTo(t.raft.GetApplied(), isUpperBound)
	if !isStatePartial {
		t.reads.waiters.Filter(t.completeUnlessWaiting)
	}
}

// releaseUpTo releases the proposals up to the index applied.
func (t *Tracker) releaseUpTo(applied uint64, isUpperBound bool) {
	committed := t.proposals.committed.GetItems()
	count := 0
	for ; count < len(committed) && committed[count].index <= applied; count++ {
		// The apply worker ends a request before it reports the index, unless a snapshot covered the entry.
		if committed[count].index <= t.group.RestoredIndex.Load() {
			committed[count].useRequest(func(call *request.Request) { call.Abort(request.ErrSkipped) })
		}
	}
	t.releaseApplied(count, isUpperBound)
}

// HasAttempts reports whether a proposal has been appended or forwarded, and is not known to be committed.
func (t *Tracker) HasAttempts() bool { return t.proposals.attempts.GetLength() > 0 }

// NeedsApplyProgress reports whether a call cannot proceed before the next HandleApplied.
func (t *Tracker) NeedsApplyProgress() bool {
	return t.AwaitsIndex() || t.proposals.isBlocked
}

// GetExaminedIndex returns the last index that ResolveAttempts has searched. It needs the later entries in memory.
func (t *Tracker) GetExaminedIndex() uint64 { return t.proposals.examined }

// GetWindowBytes returns the size of the proposals that are dispatched and not yet applied.
func (t *Tracker) GetWindowBytes() int { return t.proposals.window.GetUsedBytes() }

// Shrink frees the buffers that t has not needed since the previous call.
func (t *Tracker) Shrink() {
	t.proposals.urgent.Shrink()
	t.proposals.pending.Shrink()
	if t.proposals.backlog.GetLength() == 0 {
		t.proposals.backlog = nil
	}
	t.proposals.attempts.Shrink()
	t.proposals.committed.Shrink()
	t.proposals.delegatedEntries.Shrink()
	t.reads.unconfirmed.Shrink()
	t.reads.waiters.Shrink()
}
