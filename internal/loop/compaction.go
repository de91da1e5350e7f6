package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
)

// This file decides how much of the log that a snapshot has replaced is kept. See journal/compaction-index.md.
//
//	base <= (retained for readers that are away) <= released index <= (held) <= due index <= snapshot

// hostRetentionFactor, times Limits.RetainedLogBytes, is the log that the groups of a host share for absent members.
const hostRetentionFactor = 16

// compaction is the state of the part of a log that waits for its holders.
type compaction struct {
	// dueIndex, if not zero, is held at least until dueAt. appendedBytes is raft.GetAppendedBytes at that index, and
	// commandIndex that of the last command up to it.
	dueIndex, appendedBytes, commandIndex uint64
	dueAt                                 time.Duration
	// overdueIndex is that of the last release that reached its limit while a reader or a member needed the log after it.
	// The next one waits only for those.
	overdueIndex uint64
}

// logHolders each report whether they still need the log up to the due index.
var logHolders = [...]func(*Loop, *replica) bool{(*Loop).isLogHeldForCalls, (*Loop).isLogHeldForCheck, (*Loop).isLogHeldForProgress}

// maintainCompaction is the only compaction of a log, except for that which drops a damaged part.
func (l *Loop) maintainCompaction(r *replica) {
	s := &r.snapshots
	if s.compaction.dueIndex == 0 && r.raft.GetSnapshot().Position.Index > max(r.raft.GetBase().Index, s.stream.lastIndex) {
		r.extendCompactionToSnapshot()
		s.compaction.dueAt = l.environment.Now + compactionDelay.ToDuration(l.environment.ElectionTimeout) - s.confirmationTime
	}
	l.queryRetention(r)
	if index, isDue := l.computeCompactionIndex(r); isDue {
		s.stream.dropSpans(r.raft.GetBase().Index, index)
		r.compactLog(index)
		r.group.Feed.ForgetEntries(r.raft.GetBase().Index)
	}
}

// computeCompactionIndex releases the due log once it has no holder, and returns the last index that neither the
// retention nor a transfer needs.
func (l *Loop) computeCompactionIndex(r *replica) (index uint64, isDue bool) {
	s, baseIndex := &r.snapshots, r.raft.GetBase().Index
	if s.compaction.dueIndex != 0 && !slices.ContainsFunc(logHolders[:], func(isHeld func(*Loop, *replica) bool) bool { return isHeld(l, r) }) {
		l.releaseLog(r)
	}
	if len(s.stream.spans) == 0 {
		return 0, false
	}
	index = l.findEndOfRetention(r)
	return index, (index > baseIndex || s.stream.spans[0].lastIndex <= index) && !l.isLogHeldForFetch(r, index)
}

// extendCompactionToSnapshot makes the log up to the current snapshot due.
func (r *replica) extendCompactionToSnapshot() {
	c, current := &r.snapshots.compaction, r.raft.GetSnapshot()
	c.dueIndex, c.commandIndex, c.appendedBytes = current.Position.Index, current.GetCommandIndex(), r.snapshots.appendedBytes
}

// releaseLog hands the due log to the retention.
func (l *Loop) releaseLog(r *replica) {
	c := &r.snapshots.compaction
	switch {
	case !l.isLogAwaited(r):
	case l.isLogRangeNeeded(r, c.dueIndex, r.raft.GetSnapshot().Position.Index):
		c.overdueIndex = c.dueIndex
	default:
		r.extendCompactionToSnapshot() // the member needs a snapshot, and so none of these entries
	}
	l.retainDueLog(r)
	c.dueIndex = 0
}

func (r *replica) compactLog(index uint64) {
	// A leader's commit index can lag a snapshot that it received as a follower.
	if index > r.raft.GetBase().Index && index <= r.raft.GetCommit() {
		r.raft.Compact(index)
		r.stored.hasNewBase = true
	}
}

func (r *replica) countBytesAfterDueIndex() uint64 {
	return r.raft.GetAppendedBytes() - r.snapshots.compaction.appendedBytes
}

// getOverdueLogBytes returns the growth of the log after which nothing waits for the transfer of snapshotBytes.
func (l *Loop) getOverdueLogBytes(snapshotBytes uint64) uint64 {
	return max(uint64(l.config.Limits.RetainedLogBytes), 8*snapshotBytes)
}

func (l *Loop) isLogOverdue(r *replica) bool {
	return uint64(r.countLogBytes()) > l.getOverdueLogBytes(r.raft.GetSnapshot().Size)
}

// isLogHeldForCalls makes entries outlive every call that may wait for them, so a briefly lagging replica still learns its results.
func (l *Loop) isLogHeldForCalls(r *replica) bool {
	return l.environment.Now < r.snapshots.compaction.dueAt && !l.environment.Space.IsScarce
}

// isLogHeldForCheck waits for the confirmation of the stored snapshot. A database that is an unconfirmed copy waits for an
// absent voter instead, which may have the only state that is independent of the copy's source.
func (l *Loop) isLogHeldForCheck(r *replica) bool {
	s := &r.snapshots
	if !r.applier.hasDatabase {
		return l.isCompactionWithheld(r)
	}
	return r.group.HasHash && r.machine.detector.HasUnconfirmedCopy() && s.compaction.dueIndex > r.machine.retention.replicatedIndex &&
		!l.mustFreeLog(r, r.countBytesAfterDueIndex(), s.stateBytes)
}

// isLogHeldForProgress waits for the followers and the readers that make progress. A database also waits for a member that
// is down. Its log is due within seconds, so that every restart under load would otherwise cost a transfer of all of it.
func (l *Loop) isLogHeldForProgress(r *replica) bool {
	s := &r.snapshots
	if !r.applier.hasDatabase {
		return !l.isLogOverdue(r) && l.isDueLogInUse(r)
	}
	var limitBytes uint64
	if minBytes := uint64(l.config.Limits.RetainedLogBytes); !l.environment.Space.IsScarce {
		limitBytes = max(minBytes, hostRetentionFactor*minBytes/uint64(l.environment.GroupCount))
	}
	if l.isDueLogInUse(r) {
		limitBytes = max(limitBytes, l.getOverdueLogBytes(s.stateBytes))
	}
	return l.isLogAwaited(r) && limitBytes > 0 && r.countBytesAfterDueIndex() <= limitBytes
}

func (l *Loop) isDueLogInUse(r *replica) bool {
	return !r.raft.CanCompact(r.snapshots.compaction.dueIndex) || l.isDueLogBeingRead(r)
}

func (l *Loop) isDueLogBeingRead(r *replica) bool {
	return !l.environment.Space.IsScarce && r.group.Feed.HasCursorIn(r.raft.GetBase().Index, r.snapshots.compaction.dueIndex)
}

// isLogAwaited reports whether r has a database, and a reader or a member may still need its due log.
func (l *Loop) isLogAwaited(r *replica) bool {
	c := &r.snapshots.compaction
	if !r.applier.hasDatabase || c.dueIndex <= r.machine.retention.replicatedIndex && !l.isDueLogBeingRead(r) {
		return false
	}
	return c.overdueIndex == 0 || c.overdueIndex != r.snapshots.stream.lastIndex || l.isLogRangeNeeded(r, c.overdueIndex, c.dueIndex)
}

// isLogRangeNeeded reports whether the next entry of a reader or a member is after baseIndex and at most lastIndex, and space
// allows keeping it.
func (l *Loop) isLogRangeNeeded(r *replica, baseIndex, lastIndex uint64) bool {
	isMemberInRange := func(link *raft.Link) bool {
		index := r.getStoredIndex(link.Host)
		return baseIndex <= index && index < lastIndex
	}
	return !l.environment.Space.IsScarce && (r.group.Feed.HasCursorIn(baseIndex, lastIndex) || slices.ContainsFunc(r.raft.GetLinks(), isMemberInRange))
}
