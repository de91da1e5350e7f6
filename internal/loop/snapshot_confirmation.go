package loop

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// This file decides when a state machine with a hash may store, compact to and offer a snapshot. A snapshot is confirmed
// once a majority has had the replica's hash at a check that followed its capture. See journal/confirmed-snapshots.md.

// None of these timeouts confirms a snapshot.
const (
	// callConfirmationTimeout bounds the wait of a snapshot call. A leader appends one requested check in each ET.
	callConfirmationTimeout = 3 * timing.ET
	// catalogConfirmationTimeout bounds the wait of a replica of the catalog, for which no operator ends a dispute.
	catalogConfirmationTimeout = timing.ET / 2
	// copyHandoverTimeout bounds the wait of an unconfirmed copy for another leader. It exceeds catchUpFaultDelay.
	copyHandoverTimeout = 4 * timing.ET
	// minConfirmationTimeout gives a check time even if the log reaches its limit sooner.
	minConfirmationTimeout = 10 * timing.ET
	// maxCheckDeferral is the interval of the periodic checks.
	maxCheckDeferral = 10 * timing.ET
)

// checkDeferralFactor is the time between a hash and a candidate's request for the next, as a multiple of its duration.
const checkDeferralFactor = 10

// ErrStateDisputed ends a snapshot call that would replace a snapshot with one of a disputed state.
var ErrStateDisputed = errors.New("a voter has another state hash, so the stored snapshot is kept; " + rebuildAdvice)

var errUnconfirmedCopy = errors.New("its state is an unconfirmed copy, whose source may still have the entries")

// snapshotCandidate is a saved snapshot that has yet to replace the stored one. The log does not name its file, so a
// restart deletes that.
type snapshotCandidate struct {
	*task.SaveSnapshot
	skipped *wire.SkippedCommands
	savedAt time.Duration
	// hasCaller says that a snapshot call has waited for it.
	hasCaller bool
}

func (l *Loop) deferNextCheck(r *replica, event task.StateHashed) {
	e := &l.environment
	r.snapshots.hashedIndex = event.Hash.Index
	r.snapshots.checkDeferredUntil = e.Now + min(checkDeferralFactor*event.Duration, maxCheckDeferral.ToDuration(e.ElectionTimeout))
}

// isCheckDeferred reports whether r has a candidate that must not request its check yet, because no entry is applied
// during HashState.
func (l *Loop) isCheckDeferred(r *replica) bool {
	s, c := &r.snapshots, r.snapshots.candidate
	return c != nil && !c.hasCaller && !r.isCandidateNeeded() && c.CheckIndex > s.hashedIndex && l.environment.Now < s.checkDeferredUntil
}

// confirmsBeforeCompaction reports whether r keeps its stored snapshot and log until a newer snapshot is confirmed. A
// database has no older state to keep.
func (r *replica) confirmsBeforeCompaction() bool { return r.group.HasHash && !r.applier.hasDatabase }

// isConfirmed reports whether a snapshot with the task.SaveSnapshot.CheckIndex checkIndex is confirmed.
func (l *Loop) isConfirmed(r *replica, checkIndex uint64) bool {
	membership := r.raft.GetMembership()
	isSoleVoter := !membership.IsJoint() && len(membership.Voters) == 1 && membership.Voters[0].Host == l.environment.Host
	return r.group.HasHash && checkIndex != 0 && r.hasValidState() && (isSoleVoter || r.machine.detector.IsConfirmed(checkIndex))
}

// isChecked is isConfirmed, but also holds if the state machine has returned no hash to confirm.
func (l *Loop) isChecked(r *replica, checkIndex uint64) bool {
	return l.isConfirmed(r, checkIndex) || checkIndex != 0 && r.machine.detector.IsChecked(checkIndex)
}

// mustFreeLog reports whether r may keep no more log for lack of a confirmation. It has logBytes after an unconfirmed
// snapshot of snapshotBytes. In a dispute, or beside an unconfirmed copy, only the log lets another voter check the state,
// so it stays for as long as the volume has space.
func (l *Loop) mustFreeLog(r *replica, logBytes, snapshotBytes uint64) bool {
	detector := r.machine.detector
	isEvidence := (detector.IsDisputed() || detector.HasUnconfirmedCopy()) && l.environment.Space.IsLimited && r.id != wire.CatalogGroup
	return l.lacksSpaceToWait() || logBytes > l.getOverdueLogBytes(snapshotBytes) && !isEvidence
}

func (l *Loop) lacksSpaceToWait() bool {
	space := &l.environment.Space
	return space.IsScarce || space.IsFull || space.IsNearlyFull()
}

// resolveCandidate discards or stores the candidate of r, if it has one that must wait no longer.
func (l *Loop) resolveCandidate(r *replica) {
	s, a := &r.snapshots, &r.applier
	switch c := s.candidate; {
	case c == nil:
	case s.isSaveObsolete || !r.canStoreSnapshot(&c.Snapshot):
		l.discardCandidate(r)
	case !r.confirmsBeforeCompaction() || c.RepairsDamage:
		l.storeCandidate(r)
	case a.haltErr != nil || a.isRestoreRequired || s.isDamaged:
		l.discardCandidate(r)
	case l.isChecked(r, c.CheckIndex) || l.lacksSpaceToWait() || l.isCandidateReleased(r):
		l.storeCandidate(r)
	case l.isCandidateOverdue(r):
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "storing an unconfirmed snapshot, because too few voters report its hash", Group: r.id,
		})
		l.storeCandidate(r)
	}
}

func (l *Loop) hasCandidateWaited(r *replica, timeout timing.Multiple) bool {
	return l.environment.Now-r.snapshots.candidate.savedAt >= timeout.ToDuration(l.environment.ElectionTimeout)
}

// isCandidateOverdue counts the log from the point at which a snapshot became due, because each restart takes a new candidate.
func (l *Loop) isCandidateOverdue(r *replica) bool {
	logBytes := uint64(r.countLogBytes())
	logBytes -= min(logBytes, l.getSnapshotLogBytes(r.id, r.raft.GetSnapshot()))
	return l.hasCandidateWaited(r, minConfirmationTimeout) && l.mustFreeLog(r, logBytes, r.snapshots.candidate.Snapshot.Size)
}

// isCandidateNeeded reports whether a follower cannot use the stored snapshot, because it replaces a later state.
func (r *replica) isCandidateNeeded() bool {
	return r.snapshots.candidate != nil && r.snapshots.isRequested && r.raft.IsLeader()
}

func (l *Loop) isCandidateReleased(r *replica) bool {
	if r.id == wire.CatalogGroup {
		return r.isCandidateNeeded() && l.hasCandidateWaited(r, catalogConfirmationTimeout)
	}
	return r.isCandidateNeeded() && r.machine.detector.IsReleased(r.snapshots.candidate.CheckIndex)
}

// resolveCandidateForCall is resolveCandidate while a snapshot call waits. A first snapshot replaces none, and only the
// compaction waits for its confirmation.
func (l *Loop) resolveCandidateForCall(r *replica) error {
	r.snapshots.candidate.hasCaller = true
	switch l.resolveCandidate(r); {
	case r.snapshots.candidate == nil:
	case !r.raft.GetSnapshot().HasState() || r.applier.assertionErr != nil:
		l.storeCandidate(r)
	case !l.hasCandidateWaited(r, callConfirmationTimeout) && !r.raft.IsLeaderOverdue():
	case r.machine.detector.IsDisputed():
		return ErrStateDisputed
	default:
		l.storeCandidate(r)
	}
	return nil
}

func (l *Loop) discardCandidate(r *replica) {
	if c := r.snapshots.candidate; c != nil {
		r.snapshots.candidate = nil
		l.removeSnapshotFile(r.id, c.Snapshot.File)
	}
}

func (l *Loop) storeCandidate(r *replica) {
	s, c := &r.snapshots, r.snapshots.candidate
	if r.group.HasHash && l.environment.IsProtocol6Finalized {
		c.Snapshot.IsConfirmed = l.isConfirmed(r, c.CheckIndex) && !c.Snapshot.IsCheckpoint
		c.Snapshot.IsUnconfirmedCopy = r.machine.detector.IsUnconfirmedCopy() && !l.isConfirmed(r, c.CheckIndex)
	}
	if !l.environment.IsProtocol6Finalized {
		c.Snapshot.DatabaseTagID = 0
	}
	l.stats.SnapshotsSaved.Add(1)
	s.candidate = nil
	s.appendedBytes = c.AppendedBytes
	s.savedCheckIndex = c.CheckIndex
	s.confirmationTime = l.environment.Now - c.savedAt
	s.saved = &storedSnapshot{
		snapshot: c.Snapshot, inline: c.Inline, repairsDamage: c.RepairsDamage, skipped: c.skipped,
	}
	r.stored.pending = s.saved
	l.markDirty(r)
}

// getReceivedProvenance returns the provenance with which r stores a snapshot that was offered with offered.
func (l *Loop) getReceivedProvenance(r *replica, offered wire.Provenance) wire.Provenance {
	if !l.environment.IsProtocol6Finalized {
		return wire.Provenance{IsConfirmed: offered.IsConfirmed}
	}
	return wire.Provenance{
		IsConfirmed: offered.IsConfirmed, IsUnconfirmedCopy: r.group.HasHash && !offered.IsConfirmed,
		FollowsDivergence: r.raft.GetHardState().Diverged && r.machine.rebuild == nil,
	}
}

// keepsDisputedState reports whether r declines offered, because its own state may be the correct one.
func (r *replica) keepsDisputedState(offered *wire.Snapshot) bool {
	return r.group.HasHash && r.machine.detector.IsDisputed() && !offered.IsConfirmed && !r.raft.NeedsRepair() && r.id != wire.CatalogGroup
}

// isCompactionWithheld reports whether the compaction that is due waits for the confirmation of the stored snapshot.
func (l *Loop) isCompactionWithheld(r *replica) bool {
	s := &r.snapshots
	return r.confirmsBeforeCompaction() && s.compaction.dueIndex != 0 && !r.raft.IsSnapshotConfirmed() && !l.isChecked(r, s.checkIndex) &&
		!l.mustFreeLog(r, r.countBytesAfterDueIndex(), r.raft.GetSnapshot().Size)
}

// getAwaitedCheckIndex returns the least index of a check for which a candidate or a compaction waits, or zero.
func (l *Loop) getAwaitedCheckIndex(r *replica) uint64 {
	switch s := &r.snapshots; {
	case s.candidate != nil:
		return s.candidate.CheckIndex
	case l.isCompactionWithheld(r):
		return s.checkIndex
	}
	return 0
}

// getOfferCheckIndex returns the least index of a check for which the offers of an unconfirmed stored snapshot wait.
func (r *replica) getOfferCheckIndex() uint64 {
	return cmp.Or(r.snapshots.checkIndex, r.raft.GetSnapshot().Position.Index+1)
}

// advanceRelease tells the detector which unconfirmed snapshot a follower needs.
func (l *Loop) advanceRelease(r *replica) {
	var neededIndex uint64
	var witnesses []wire.HostID
	if r.isCandidateNeeded() {
		neededIndex = r.snapshots.candidate.CheckIndex
	} else if r.raft.IsSnapshotNeeded() && !r.raft.IsSnapshotConfirmed() {
		neededIndex = r.getOfferCheckIndex()
	}
	if neededIndex != 0 {
		witnesses = r.raft.ListCaughtUpQuorum()
		for _, link := range r.raft.GetLinks() {
			if r.raft.HasRequestedRepair(link.Host) {
				r.machine.detector.ForgetHost(link.Host)
			}
		}
	}
	r.machine.detector.AdvanceRelease(neededIndex, witnesses, l.environment.Now)
	l.handOverFromCopy(r, witnesses != nil)
}

// handOverFromCopy lets a leader whose state is an unconfirmed copy look for a successor, once, before its snapshot replaces
// the state of a voter. That state may be the last correct one. canCommit says that the group does not need that voter.
func (l *Loop) handOverFromCopy(r *replica, canCommit bool) {
	s, e := &r.snapshots, &l.environment
	lacksEntries := func(voter wire.Member) bool {
		match, _ := r.raft.GetProgress(voter.Host)
		return voter.Host != e.Host && match < r.raft.GetBase().Index && !r.raft.HasRequestedRepair(voter.Host)
	}
	s.isHandingOver = false
	if canCommit && r.machine.detector.IsUnconfirmedCopy() && slices.ContainsFunc(r.raft.GetMembership().Voters, lacksEntries) &&
		r.id != wire.CatalogGroup {
		s.handoverDeadline = cmp.Or(s.handoverDeadline, e.Now+copyHandoverTimeout.ToDuration(e.ElectionTimeout))
		if s.isHandingOver = e.Now < s.handoverDeadline; s.isHandingOver {
			l.recordCatchUpFailure(r, errUnconfirmedCopy)
		}
	}
}

// updateOffers passes to the protocol whether the stored snapshot is confirmed, and whether it may be offered otherwise.
func (l *Loop) updateOffers(r *replica) {
	if l.isConfirmed(r, r.snapshots.checkIndex) {
		r.raft.ConfirmSnapshot()
	}
	r.raft.SetSnapshotReleased(r.machine.detector.IsReleased(r.getOfferCheckIndex()) && !r.snapshots.isHandingOver)
}

// hasOutdatedProvenance reports whether the stored snapshot would make a restart forget that r's state is confirmed.
func (r *replica) hasOutdatedProvenance() bool {
	return r.raft.GetSnapshot().IsUnconfirmedCopy && r.group.HasHash && !r.machine.detector.IsUnconfirmedCopy()
}

// IsAwaitingConfirmation reports whether a new snapshot or a compaction of group waits for a hash check.
func (l *Loop) IsAwaitingConfirmation(group *task.Group) bool {
	r := l.findRunning(group)
	return r != nil && l.getAwaitedCheckIndex(r) != 0
}
