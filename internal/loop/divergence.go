package loop

import (
	"fmt"
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/divergence"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const rebuildAdvice = "find the non-determinism in Apply or Restore, then run termraft rebuild (Host.RebuildReplica)"

func (l *Loop) startHashChecks(r *replica) {
	e := &l.environment
	r.raft.WithholdSnapshots(0)
	if r.group.HasHash {
		r.machine.detector = divergence.NewDetector(e.Host, e.ElectionTimeout, e.Now)
		r.machine.detector.SkipsIdleChecks = r.id == wire.CatalogGroup
		r.raft.WithholdSnapshots(1)
		if r.id != wire.CatalogGroup || r.raft.GetCommit() > 0 { // a new replica of the catalog has loaded no state
			r.machine.detector.HandleRestore()
		}
	}
	if r.raft.GetHardState().Diverged {
		l.haltDiverged(r, "in an earlier run")
	}
}

// hasValidState reports whether the hashes of r's state machine count.
func (r *replica) hasValidState() bool {
	return r.applier.haltErr == nil && r.applier.assertionErr == nil && !r.applier.isRestoreRequired
}

func (l *Loop) maintainHashChecks(r *replica) {
	detector := r.machine.detector
	now := l.environment.Now
	l.compareStateHash(r)
	var neededIndex uint64
	var witnesses []wire.HostID
	if r.raft.IsSnapshotNeeded() {
		neededIndex = r.raft.GetSnapshot().Position.Index
		witnesses = r.raft.ListCaughtUpQuorum()
		for _, link := range r.raft.GetLinks() {
			if r.raft.HasRequestedRepair(link.Host) {
				detector.ForgetHost(link.Host)
			}
		}
	}
	r.raft.WithholdSnapshots(detector.ReleaseSnapshots(neededIndex, witnesses, now) + 1)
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
		sendToMembers(r, event.Hash)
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
		confirmation = r.machine.detector.GetConfirmation(l.environment.Now)
	}
	r.group.HashConfirmation.Store(uint32(confirmation))
}

func (l *Loop) compareStateHash(r *replica) {
	defer l.publishConfirmation(r)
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
}

func (l *Loop) haltDiverged(r *replica, occasion string) {
	cause := fmt.Errorf("%w %s; %s", request.ErrDiverged, occasion, rebuildAdvice)
	r.applier.haltErr = newHaltError(cause)
	l.reportHalt(r, "replica has diverged", cause)
	l.markDirty(r)
}
