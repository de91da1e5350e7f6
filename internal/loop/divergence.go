package loop

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/divergence"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const rebuildAdvice = "find the non-determinism in Apply or Restore, then run termraft rebuild (Host.RebuildReplica)"

// ErrCallDisputed is the status of a replica with task.Group.IsDisputed, and the cause with which it refuses reads and commands.
var ErrCallDisputed = errors.New("a voter has another state hash, and no state has a majority; start the voters that are down, or " +
	rebuildAdvice + " on the wrong replicas")

func (l *Loop) startHashChecks(r *replica) {
	e := &l.environment
	// An undecided check must not stop the catalog's own repair.
	r.raft.RequireSnapshotRelease(r.group.HasHash && r.id != wire.CatalogGroup)
	r.snapshots.checkIndex, r.snapshots.savedCheckIndex = 0, 0
	if r.group.HasHash {
		r.machine.detector = divergence.NewDetector(e.Host, e.ElectionTimeout, e.Now)
		r.machine.detector.SkipsIdleChecks = r.id == wire.CatalogGroup
		if r.id != wire.CatalogGroup || r.raft.GetCommit() > 0 { // a new replica of the catalog has loaded no state
			r.machine.detector.HandleRestore(r.raft.GetSnapshot().IsUnconfirmedCopy)
		}
	}
	if r.raft.GetHardState().Diverged {
		l.haltDiverged(r, "in an earlier run")
	}
}

// restartHashChecks follows the success of work.
func (r *replica) restartHashChecks(work *task.Restore) {
	r.machine.detector.HandleRestore(work.Snapshot.IsUnconfirmedCopy)
	r.snapshots.checkIndex, r.snapshots.handoverDeadline = 0, 0
	if !work.KeepsState && r.isCurrentSnapshot(&work.Snapshot) {
		r.snapshots.checkIndex = work.Snapshot.Position.Index + 1
	}
}

// hasValidState reports whether the hashes of r's state machine count.
func (r *replica) hasValidState() bool {
	return r.applier.haltErr == nil && r.applier.assertionErr == nil && !r.applier.isRestoreRequired
}

func (l *Loop) maintainHashChecks(r *replica) {
	l.advanceRelease(r)
	l.compareStateHash(r)
	l.requestHashCheck(r)
}

// requestHashCheck appends a check, or asks the leader for one, if one is due.
func (l *Loop) requestHashCheck(r *replica) {
	detector := r.machine.detector
	now := l.environment.Now
	if l.isCheckDeferred(r) {
		r.snapshots.candidate.savedAt = now // its timeouts begin with its request
	} else {
		detector.AwaitCheck(max(l.getAwaitedCheckIndex(r), r.getStreamCheckIndex()))
	}
	isLeader := r.raft.IsServingLeader()
	canRequest := isLeader && len(r.raft.GetLinks()) > 0 || r.raft.CanForward() && !r.raft.IsReplaying()
	switch {
	case !canRequest || !r.hasValidState() || !detector.TakeCheckRequest(isLeader, r.raft.GetApplied(), now):
	case isLeader:
		l.handleSubmission(Submission{Group: r.group, Request: &request.Request{
			EntryKind: wire.EntryNoop, Data: []byte(wire.HashCheckData), Fence: r.raft.GetTerm(), StartedAt: now,
		}})
	default:
		raft.SendToLeader(&r.raft, wire.LaneControl, wire.StateHash{})
	}
}

func (l *Loop) handleStateHashed(event task.StateHashed) {
	if r := l.findRunning(event.Group); r != nil && r.hasValidState() {
		event.Hash.IsUnconfirmedCopy = r.group.HasHash && r.machine.detector.IsUnconfirmedCopy()
		sendToMembers(r, event.Hash)
		l.deferNextCheck(r, event)
		l.recordHash(r, l.environment.Host, event.Hash)
	}
}

func (l *Loop) recordHash(r *replica, host wire.HostID, hash wire.StateHash) {
	if e := &l.environment; r.machine.detector == nil && hash.Index == 0 {
		// This leader computes no hash, but must append the check for which a follower's readiness waits.
		r.machine.detector = divergence.NewDetector(e.Host, e.ElectionTimeout, e.Now)
	}
	if r.machine.detector != nil {
		r.machine.detector.RecordHash(host, hash, l.environment.Now)
		l.compareStateHash(r)
	}
}

func (l *Loop) publishConfirmation(r *replica) {
	confirmation := divergence.ConfirmationPending
	switch {
	case !r.hasValidState():
	case r.raft.IsServingLeader() && len(r.raft.GetLinks()) == 0: // the only member appends no check
		confirmation = divergence.ConfirmationComplete
	default:
		confirmation = r.machine.detector.GetConfirmation()
	}
	r.group.HashConfirmation.Store(uint32(confirmation))
}

func (l *Loop) compareStateHash(r *replica) {
	switch verdict, index := r.machine.detector.TakeVerdict(r.raft.GetMembership().Voters, l.environment.Now); {
	case !r.hasValidState():
	case verdict == divergence.VerdictDiverged:
		r.raft.SetDiverged(true)
		l.haltDiverged(r, fmt.Sprintf("at index %d", index))
	case verdict == divergence.VerdictDisputed:
		l.addLogRecord(LogRecord{
			Level: slog.LevelError, Message: "replicas differ, and no state has a majority", Group: r.id,
			Err: fmt.Errorf("state hashes at index %d: %s on the wrong replicas", index, rebuildAdvice),
		})
	}
	l.resolveCandidate(r)
	l.verifyStreams(r)
	l.updateOffers(r)
	l.publishConfirmation(r)
	l.publishDispute(r)
}

// publishDispute starts or ends the refusal of reads and commands. The replica still applies entries, so that a later check
// can decide. The catalog keeps serving, because its repair needs it.
func (l *Loop) publishDispute(r *replica) {
	isDisputed := r.machine.detector.IsDisputed() && r.hasValidState() && r.id != wire.CatalogGroup
	if isDisputed != r.group.IsDisputed.Load() {
		r.group.IsDisputed.Store(isDisputed)
		l.publishView(r, true)
	}
}

func (r *replica) getDisputeError() error {
	if r.group != nil && r.group.IsDisputed.Load() {
		return ErrCallDisputed
	}
	return nil
}

func (l *Loop) haltDiverged(r *replica, occasion string) {
	cause := fmt.Errorf("%w %s; %s", request.ErrDiverged, occasion, rebuildAdvice)
	r.applier.haltErr = newHaltError(cause)
	l.reportHalt(r, "replica has diverged", cause)
	l.markDirty(r)
}
