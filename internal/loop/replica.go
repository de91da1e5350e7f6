package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// replica is one stored group: its protocol state, and the calls and background work that depend on it.
type replica struct {
	id wire.GroupID
	// group is the handle of the current run, or nil while the replica is stopped.
	group *Group

	// These flags say that the replica is in the corresponding list of the Loop.
	isDirty, isWriteQueued, isElectionWatched, isNoticeQueued bool
	// isIdle says that the last housekeeping found nothing in progress, and that nothing has happened since.
	isIdle, publishedRedundant bool

	raft            raft.Replica
	published       urgentState
	publishedCommit uint64
	proposals       proposals
	reads           reads
	operations      queue[operation]
	applier         applier
	stored          storedState
	snapshots       snapshots
	runningIndex    int // in Loop.running
}

func (l *Loop) addReplica(stored *wire.StoredGroup) *replica {
	r := &replica{id: stored.ID, raft: *raft.NewReplica(&l.environment, stored)}
	l.replicas[r.id] = r
	l.markDirty(r)
	return r
}

// StartGroup starts the replica of Group, which must not be running, and creates it if it is not stored.
type StartGroup struct{ Group *Group }

func (event StartGroup) handle(l *Loop) {
	group := event.Group
	r := l.replicas[group.ID]
	if r == nil {
		r = l.addReplica(&wire.StoredGroup{ID: group.ID})
	}
	r.group, group.replica, r.publishedCommit, r.publishedRedundant = group, r, 0, false
	r.applier = applier{lagSince: l.environment.Now}
	r.raft.Start(group.InitialVoters)
	r.runningIndex, l.running = len(l.running), append(l.running, r)
	l.environment.GroupCount = len(l.running)
	l.markDirty(r)
	l.publishView(r, true)
}

// stopReplica ends every call on a running replica. Its handle is dead from here on, so completions of the work that
// it has started are ignored.
func (l *Loop) stopReplica(r *replica) {
	r.raft.Stop()
	l.abortRequests(r, request.ErrClosed)
	l.abandonReceive(r)
	r.snapshots.isSaving, r.snapshots.isRequested = false, false
	group := r.group
	r.group, group.replica = nil, nil
	last := l.running[len(l.running)-1]
	l.running[r.runningIndex], last.runningIndex = last, r.runningIndex
	l.running = l.running[:len(l.running)-1]
	l.environment.GroupCount = len(l.running)
	l.replaceView(group, State{Term: r.raft.GetTerm(), Membership: r.raft.GetMembership(), Err: request.ErrClosed, Stopped: true})
	l.markDirty(r)
}

func (l *Loop) abortRequests(r *replica, cause error) {
	r.filterRequests(func(call *request.Request) bool {
		call.Abort(cause)
		return false
	})
}

// abortAfterRemoval ends the calls that need a leader. A forwarded proposal gets one tick for its rejection to arrive.
func (l *Loop) abortAfterRemoval(r *replica) {
	e, p := &l.environment, &r.proposals
	abort := func(call *request.Request) bool {
		call.Abort(request.ErrRemoved)
		return false
	}
	p.pending.filter(func(item *pendingProposal) bool { return abort(item.request) })
	r.reads.unconfirmed.filter(func(item *unconfirmedRead) bool { return abort(item.request) })
	p.attempts.filter(func(item *attempt) bool {
		return item.request != nil && (e.Now-item.request.StartedAt < e.GetHeartbeatInterval() || abort(item.request))
	})
}

// filterRequests drops the waiting calls for which keep returns false.
func (r *replica) filterRequests(keep func(*request.Request) bool) {
	p := &r.proposals
	p.pending.filter(func(item *pendingProposal) bool { return keep(item.request) })
	p.attempts.filter(func(item *attempt) bool { return item.request != nil && keep(item.request) })
	p.committed.filter(func(item *indexWaiter) bool { return keep(item.request) })
	r.reads.unconfirmed.filter(func(item *unconfirmedRead) bool { return keep(item.request) })
	r.reads.waiters.filter(func(item *indexWaiter) bool { return keep(item.request) })
	r.operations.filter(func(item *operation) bool { return keep(item.request) })
}

// CountRequests returns the number of calls that the loop holds for group. It is for tests that drive the loop.
func (l *Loop) CountRequests(group *Group) int {
	if group.replica == nil {
		return 0
	}
	return group.replica.countRequests()
}

func (r *replica) countRequests() int {
	p := &r.proposals
	return p.pending.getLength() + p.attempts.getLength() + p.committed.getLength() +
		r.reads.unconfirmed.getLength() + r.reads.waiters.getLength() + r.operations.getLength()
}

// handleSubmission admits a call. Admission and step-down are both steps of the loop, so they cannot interleave.
func (l *Loop) handleSubmission(submission Submission) {
	r, call := submission.Group.replica, submission.Request
	switch {
	case r == nil:
		call.Abort(request.ErrClosed)
		return
	case call.Kind == request.KindStop:
		l.stopReplica(r)
		call.Complete(wire.Position{}, nil, nil)
		return
	case call.Fence != 0 && call.Fence != r.getLeaderTerm():
		call.Abort(request.ErrTermEnded)
		return
	}
	l.markDirty(r)
	if call.Kind == request.KindStepDown || call.Kind == request.KindTransfer {
		l.addOperation(r, call)
		return
	}
	switch {
	case r.applier.haltErr != nil:
		call.Abort(r.applier.haltErr)
	case call.Kind == request.KindWaitApplied:
		r.awaitIndex(call, call.Argument)
	case call.Kind == request.KindSnapshot:
		l.addOperation(r, call)
	case r.raft.IsRemoved():
		call.Abort(request.ErrRemoved)
	case call.Kind == request.KindRead:
		r.reads.unconfirmed.push(unconfirmedRead{request: call})
	case l.disk.err != nil && !r.raft.CanForward() && !r.raft.IsLeader():
		call.Abort(l.disk.err)
	default:
		r.proposals.pending.push(pendingProposal{request: call})
	}
}

// getLeaderTerm returns the term that the replica leads, or zero.
func (r *replica) getLeaderTerm() uint64 {
	if r.raft.IsLeader() {
		return r.raft.GetTerm()
	}
	return 0
}

// flushReplica turns everything that the step has done to r into work.
func (l *Loop) flushReplica(r *replica) {
	if r.group == nil {
		r.raft.Evict(r.raft.GetLastIndex())
		r.raft.Shrink()
		l.queueWrite(r)
		return
	}
	if a := &r.applier; a.isAwaited || r.proposals.committed.getLength() > 0 {
		l.observeApplied(r)
	}
	l.dispatchProposals(r)
	l.dispatchReads(r)
	l.advanceOperations(r)
	r.raft.Flush()
	l.resolveAttempts(r)
	if r.proposals.pending.getLength() > 0 || r.reads.unconfirmed.getLength() > 0 && r.reads.term != r.raft.GetTerm() {
		// The flush may have won an election, or proved that an attempt can be repeated.
		l.dispatchProposals(r)
		l.dispatchReads(r)
		r.raft.Flush()
		l.resolveAttempts(r)
	}
	l.confirmReads(r)
	if r.raft.IsRemoved() {
		l.abortAfterRemoval(r)
	}
	if !l.canDeferApply(r) {
		l.dispatchApply(r)
	}
	l.watchApply(r)
	l.collectRequestedWork(r)
	l.queueWrite(r)
	l.watchTimers(r)
	l.publishView(r, false)
}

// collectRequestedWork takes over what the protocol needs from the disk or from a peer.
func (l *Loop) collectRequestedWork(r *replica) {
	for _, read := range r.raft.LogReads {
		l.queueRead(&ReadEntriesTask{
			Group: r.group, First: read.First, Last: read.Last, MaxBytes: l.config.Limits.AppendBytes, forFollower: read,
		})
	}
	r.raft.LogReads = r.raft.LogReads[:0]
	if r.raft.Offer != nil {
		l.handleOffer(r, r.raft.Offer, r.raft.OfferSource)
		r.raft.Offer = nil
	}
	if r.raft.SnapshotRequested {
		r.raft.SnapshotRequested, r.snapshots.isRequested = false, true
	}
}
