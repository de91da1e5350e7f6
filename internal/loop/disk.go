package loop

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// disk tracks the host's writes in flight. Everything that becomes due meanwhile joins the next batch.
type disk struct {
	// writes is a ring, whose writeCount elements up to lastIndex are in flight.
	writes                [raft.MaxWritesInFlight]pendingWrite
	writeCount, lastIndex int
	// maxWriteCount is Input.MaxWritesInFlight.
	maxWriteCount int
	number        uint64 // of the last batch
	// withdrawalCount is the number of results with IsWithdrawn.
	withdrawalCount uint64
	// waiting lists the replicas that have something to store.
	waiting fifo.Queue[*replica]

	// sealedAt is the start of the last sealed write, and isSealDue asks for the next.
	isSealDue bool
	sealedAt  time.Duration
	// largeSealCount is the number of consecutive sealed batches above maxCopiedBatchBytes, up to the last one.
	largeSealCount int

	// isWriteRequested comes from RequestWrite.
	isWriteRequested bool

	diskFullState diskFullState
	staging       staging

	err error // set while writes fail or stall
}

// pendingWrite is one batch on its way to the log.
type pendingWrite struct {
	batch     wal.Batch
	replicas  []*replica
	sequence  uint64
	startedAt time.Duration
	// stallsAt is the value of Loop.getRunningTime from which the write counts as stalled.
	stallsAt time.Duration
	// isPrimary says that the batch may hold more than entries. At most one such write is in flight, and it is the one that
	// storedState and peer.Table refer to.
	isPrimary  bool
	isUnsealed bool
}

func (d *disk) isWriting() bool { return d.writeCount > 0 }

// getWrite returns the write that started age writes before the last one.
func (d *disk) getWrite(age int) *pendingWrite {
	return &d.writes[(d.lastIndex+len(d.writes)-age)%len(d.writes)]
}

func (d *disk) getLastWrite() *pendingWrite   { return d.getWrite(0) }
func (d *disk) getOldestWrite() *pendingWrite { return d.getWrite(d.writeCount - 1) }

// storedState is what a replica has to store besides its hard state and entries.
type storedState struct {
	pending, writing *storedSnapshot
	hasNewBase       bool
	// These say that the batch in flight holds a base, and a commit index that was due by itself.
	isWritingBase, isWritingCommit bool
	// isPostponed says that the replica is in shortage.postponed, and isLogPostponed that more than a snapshot waits.
	isPostponed, isLogPostponed bool
	// deletions wait for the next batch, and writingDeletions for the batch in flight.
	deletions, writingDeletions []deletion
	// heldDeletions wait for the snapshot that replaces a retained log.
	heldDeletions []deletion
	// isSpareCopy says that the recovered group has served without this host, and with one voter.
	isSpareCopy bool
}

type storedSnapshot struct {
	snapshot                   wire.Snapshot
	inline                     []byte
	discardsLog, repairsDamage bool
	// wasWithdrawn says that a failed write, which may be durable, holds the snapshot's record.
	wasWithdrawn bool
	// skipped is set only for a replica's own snapshot.
	skipped *wire.SkippedCommands
}

type deletion struct {
	request *request.Request
	files   []uint64
}

// hasSnapshot reports whether a snapshot is on its way to the log.
func (s *storedState) hasSnapshot() bool { return s.pending != nil || s.writing != nil }

func (l *Loop) queueWrite(r *replica) {
	s := &r.stored
	if !r.isWriteQueued && (r.raft.HasWrite() || s.pending != nil || s.hasNewBase || s.deletions != nil) &&
		!r.isWaitingForSpace() {
		r.isWriteQueued = true
		l.disk.waiting.Push(r)
	}
}

func (l *Loop) isWriteDue() bool {
	return l.hasRecordsDue() || l.disk.isSealDue || l.environment.IsSealAwaited()
}

func (l *Loop) hasRecordsDue() bool {
	d := &l.disk
	return d.waiting.GetLength() > 0 || l.peers.HasWrite() || d.isWriteRequested || l.environment.HasBatchWrite()
}

// canStartWrite reports whether anything is due, and the writes in flight allow another.
func (l *Loop) canStartWrite() bool {
	if l.disk.isWriting() {
		return l.canOverlapWrite()
	}
	return l.isWriteDue()
}

// startWrite encodes the next batch, if it can start.
func (l *Loop) startWrite() {
	d, e := &l.disk, &l.environment
	if l.holds.Write || !l.canStartWrite() {
		return
	}
	isPrimary, isSealRequired := !d.hasPrimaryWrite(), l.isSealRequired()
	canWithdraw := e.Space.IsLimited && e.Now >= d.diskFullState.withdrawnUntil && !l.peers.HasIdentityChange()
	if d.isWriting() { // writes that do not overlap share one buffer
		d.lastIndex = (d.lastIndex + 1) % len(d.writes)
		l.stats.OverlappingSyncs.Add(1)
	}
	d.number++
	d.writeCount++
	w := d.getLastWrite()
	w.batch.Reset()
	switch w.isPrimary = isPrimary; {
	case !isPrimary:
		l.encodeEntries(w)
	case l.hasRecordsDue():
		l.encodeBatch(w)
	default:
		w.batch.SealEarlierBatches()
		e.TakeBatchWrite(0, nil)
	}
	l.calls.Load.LogBytes += w.batch.Len()
	w.isUnsealed = l.selectSeal(&w.batch, isSealRequired)
	w.startedAt, w.stallsAt = e.Now, l.getRunningTime()+e.ElectionTimeout
	l.output.Write = Write{
		Number: d.number, Batch: &w.batch, MayOverlap: w.isUnsealed && d.maxWriteCount > 1, WithdrawalCount: d.withdrawalCount,
		canWithdraw: canWithdraw,
	}
}

// encodeBatch fills a primary write.
func (l *Loop) encodeBatch(w *pendingWrite) {
	d := &l.disk
	d.isWriteRequested = false
	// A changed identity is stored in one atomic batch with all new replica ids.
	isAtomic := l.peers.HasIdentityChange()
	if isAtomic {
		l.queuePostponedWrites()
	}
	isShort := !isAtomic && l.isShortOfSpace()
	if isAtomic || isShort {
		d.staging = staging{}
	}
	pieceBytes, takenCount := l.getPieceBytes(), 0
	var unfinished *replica
	for _, r := range d.waiting.GetItems() {
		if w.batch.Len() >= l.config.Limits.BatchBytes && !isAtomic {
			break
		}
		takenCount++
		scope, isHeld := writeScope{hasLog: true, hasSnapshot: true}, false
		if isShort {
			scope = l.selectWriteScope(r)
		} else if !isAtomic {
			scope, isHeld = l.stageEntry(r, pieceBytes)
		}
		if isHeld || scope.lastIndex != 0 {
			unfinished = r
		}
		r.isWriteQueued = false
		if isHeld {
			continue
		}
		w.replicas = append(w.replicas, r)
		r.encodeWrite(&w.batch, scope)
		r.enterFastPath()
	}
	d.waiting.Drop(takenCount)
	if unfinished != nil {
		l.queueWrite(unfinished)
	}
	l.environment.TakeBatchWrite(l.config.Limits.BatchBytes, w.batch.AppendRecord)
	w.sequence = l.peers.EncodeWrite(&w.batch)
}

func (r *replica) encodeWrite(batch *wal.Batch, scope writeScope) {
	s := &r.stored
	var write raft.Write
	if scope.hasLog {
		write = r.raft.TakeWriteUpTo(cmp.Or(scope.lastIndex, r.raft.GetLastIndex()))
		s.protectRetainedLog(&write)
		s.writingDeletions = s.deletions
		s.deletions = nil
	}
	if scope.hasSnapshot {
		s.writing = s.pending
		s.pending = nil
	}
	s.isWritingCommit = write.HasCommit
	s.isWritingBase = s.hasNewBase && (scope.hasLog || r.raft.GetBase().Index <= r.raft.GetDurableIndex())
	if s.writingDeletions != nil {
		batch.DeleteGroup(r.id)
	}
	if write.HasState {
		batch.PutHardState(r.id, write.State)
	}
	if write.HasCommit || s.writing != nil && r.needsSeal(s.writing) {
		batch.RequireSeal()
	}
	if s.writing != nil && s.writing.discardsLog {
		batch.PutSnapshot(r.id, s.writing.snapshot, s.writing.inline, true, r.raft.ListSnapshotStarts(&s.writing.snapshot)...)
	}
	if len(write.Entries) > 0 || write.HasCommit {
		batch.AppendEntries(r.id, write.Entries, write.Commit)
	}
	if s.writing != nil && !s.writing.discardsLog {
		starts := r.raft.ListSnapshotStarts(&s.writing.snapshot)
		batch.PutSnapshotWithSkipped(r.id, s.writing.snapshot, s.writing.inline, false, starts, s.writing.skipped)
	}
	if s.isWritingBase {
		s.hasNewBase = false
		batch.Compact(r.id, r.raft.GetBase())
	}
}

// WriteResult reports one try of the Write with Number, after all earlier writes have succeeded. After an error the driver
// tries the same batch again, unless Write.IsWithdrawnBy holds for it. That withdraws the later writes too.
type WriteResult struct {
	Number uint64
	// Duration leaves out the wait for the loop. Zero stands for the time until the step.
	Duration time.Duration
	Err      error
	// IsWithdrawn is the result of Write.IsWithdrawnBy.
	IsWithdrawn bool
}

func (event WriteResult) handle(l *Loop) {
	d := &l.disk
	if !d.isWriting() || event.Number != d.number+1-uint64(d.writeCount) {
		return
	}
	w := d.getOldestWrite()
	if event.IsWithdrawn {
		l.withdrawWrites()
	}
	if event.Err != nil {
		l.handleWriteFailure(event.Err)
		return
	}
	d.writeCount--
	l.environment.RecordWrite(w.isUnsealed)
	l.chargeWrittenBatch(&w.batch)
	if l.peers.RecordDurableSequence(w.sequence); w.isPrimary {
		l.peers.HandleWritten()
	}
	for _, r := range w.replicas {
		l.handleWritten(r, w.isPrimary)
	}
	w.replicas = w.replicas[:0]
	l.environment.HandleBatchesWritten()
	l.stats.Syncs.Add(1)
	if w.isUnsealed {
		l.stats.UnsealedSyncs.Add(1)
	}
	l.monitor.RecordWrite(cmp.Or(event.Duration, l.environment.Now-w.startedAt), w.batch.Len())
	l.stats.SyncLatency.Record(l.environment.Now - w.startedAt)
	if d.err != nil {
		l.recordFailure()
		l.setDiskError(nil)
		l.addLogRecord(LogRecord{Level: slog.LevelInfo, Message: "the write-ahead log has recovered"})
	}
}

func (l *Loop) handleWritten(r *replica, isPrimary bool) {
	s := &r.stored
	isFlushDue := r.raft.HandleWritten() || r.awaitsWrite()
	if isPrimary && (s.writing != nil || s.writingDeletions != nil) {
		l.handleStateWritten(r)
		isFlushDue = true
	}
	if r.raft.ExceedsEvictionThreshold() {
		r.evictEntries()
		isFlushDue = true
	}
	if isFlushDue {
		l.markDirty(r)
	}
}

func (l *Loop) handleStateWritten(r *replica) {
	s := &r.stored
	for _, deletion := range s.writingDeletions {
		for _, file := range deletion.files {
			l.removeSnapshotFile(r.id, file)
		}
		deletion.request.Complete(wire.Position{}, nil, nil)
	}
	if s.writing != nil {
		l.handleSnapshotStored(r, s.writing)
	}
	s.writing = nil
	s.writingDeletions = nil
}

func (l *Loop) handleWriteFailure(cause error) {
	if l.disk.err == nil || errors.Is(l.disk.err, errDiskStalled) {
		l.setDiskError(fmt.Errorf("write-ahead log: %w", cause))
		l.addLogRecord(LogRecord{
			Level: slog.LevelError, Message: "a write failed; giving up all leadership", Err: cause,
		})
	}
	for _, r := range l.running {
		if r.raft.IsLeader() {
			r.raft.Resign()
			l.markDirty(r)
		}
	}
}

var errDiskStalled = errors.New("a write to the write-ahead log has taken more than one election timeout")

func (l *Loop) tickDisk() {
	d := &l.disk
	e := &l.environment
	if d.isWriting() && d.err == nil && l.getRunningTime() >= d.getOldestWrite().stallsAt && e.Now >= e.ResumeAt {
		l.setDiskError(errDiskStalled)
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "the disk is stalled; handing over leadership", Err: d.err,
		})
	}
	if !d.isWriting() && e.Now-d.getLastWrite().startedAt >= e.ElectionTimeout {
		for i := range d.writes {
			d.writes[i].batch.Shrink()
		}
	}
	l.tickSeals()
	l.updateDiskFull()
	l.priority.IsDiskFull = e.Space.IsFull
}

func (l *Loop) setDiskError(err error) {
	l.disk.err = err
	l.environment.DiskFaulty = err != nil
	l.stats.DiskErr.Store(&err)
	l.priority.HasDiskFault = err != nil
	l.updatePriority()
	l.endIdleness()
}
