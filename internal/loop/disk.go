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

// disk tracks the host's one write in flight. Everything that becomes due meanwhile joins the next batch.
type disk struct {
	batch     wal.Batch
	number    uint64 // of the last batch
	isWriting bool
	startedAt time.Duration
	// stallsAt is the value of Loop.getRunningTime from which the write in flight counts as stalled.
	stallsAt time.Duration
	// waiting lists the replicas that have something to store, and writing those in the batch.
	waiting fifo.Queue[*replica]
	writing []*replica

	// isUnsealed describes the last batch, and sealedAt is the start of the last sealed one. isSealDue asks for the next.
	isUnsealed, isSealDue bool
	sealedAt              time.Duration

	// isWriteRequested comes from RequestWrite.
	isWriteRequested bool

	diskFullState diskFullState
	staging       staging

	err error // set while writes fail or stall
}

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
}

type storedSnapshot struct {
	snapshot                   wire.Snapshot
	inline                     []byte
	discardsLog, repairsDamage bool
	// wasWithdrawn says that a failed write, which may be durable, holds the snapshot's record.
	wasWithdrawn bool
	// These are set only for a replica's own snapshot. trailingCount is task.SaveSnapshot.TrailingCount.
	skipped       *wire.SkippedCommands
	trailingCount uint64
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

// startWrite encodes the next batch, if the previous one has completed and anything is due.
func (l *Loop) startWrite() {
	d := &l.disk
	if d.isWriting || l.holds.Write || !l.isWriteDue() {
		return
	}
	d.batch.Reset()
	canWithdraw := l.environment.Space.IsLimited && l.environment.Now >= d.diskFullState.withdrawnUntil && !l.peers.HasIdentityChange()
	if l.hasRecordsDue() {
		l.encodeBatch()
	} else {
		d.batch.SealEarlierBatches()
	}
	d.isUnsealed = l.selectSeal()
	d.number++
	d.isWriting = true
	d.startedAt = l.environment.Now
	d.stallsAt = l.getRunningTime() + l.environment.ElectionTimeout
	l.output.Write = Write{Number: d.number, Batch: &d.batch, IsUnsealed: d.isUnsealed, canWithdraw: canWithdraw}
}

func (l *Loop) encodeBatch() {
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
		if d.batch.Len() >= l.config.Limits.BatchBytes && !isAtomic {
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
		d.writing = append(d.writing, r)
		r.encodeWrite(&d.batch, scope)
		r.enterFastPath()
	}
	d.waiting.Drop(takenCount)
	if unfinished != nil {
		l.queueWrite(unfinished)
	}
	l.environment.TakeBatchWrite(l.config.Limits.BatchBytes, d.batch.AppendRecord)
	l.peers.EncodeWrite(&d.batch)
	l.calls.Load.LogBytes += d.batch.Len()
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

// WriteResult reports one try of the Write with Number. After an error the driver tries the same batch again,
// unless Write.IsWithdrawnBy holds for it.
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
	if !d.isWriting || event.Number != d.number {
		return
	}
	if event.IsWithdrawn {
		l.withdrawWrite()
	}
	if event.Err != nil {
		l.handleWriteFailure(event.Err)
		return
	}
	d.isWriting = false
	l.environment.RecordWrite(d.isUnsealed)
	l.chargeWrittenBatch()
	l.peers.HandleWritten()
	for _, r := range d.writing {
		l.handleWritten(r)
	}
	d.writing = d.writing[:0]
	l.environment.HandleBatchesWritten()
	l.stats.Syncs.Add(1)
	if d.isUnsealed {
		l.stats.UnsealedSyncs.Add(1)
	}
	l.monitor.RecordWrite(cmp.Or(event.Duration, l.environment.Now-d.startedAt), d.batch.Len())
	l.stats.SyncLatency.Record(l.environment.Now - d.startedAt)
	if d.err != nil {
		l.recordFailure()
		l.setDiskError(nil)
		l.addLogRecord(LogRecord{Level: slog.LevelInfo, Message: "the write-ahead log has recovered"})
	}
}

func (l *Loop) handleWritten(r *replica) {
	s := &r.stored
	isFlushDue := r.raft.HandleWritten() || r.awaitsWrite()
	if !isFlushDue && s.writing == nil && s.writingDeletions == nil && !r.raft.ExceedsEvictionThreshold() {
		return
	}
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
	if r.raft.ExceedsEvictionThreshold() {
		r.evictEntries()
	}
	l.markDirty(r)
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
	if d.isWriting && d.err == nil && l.getRunningTime() >= d.stallsAt && e.Now >= e.ResumeAt {
		l.setDiskError(errDiskStalled)
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "the disk is stalled; handing over leadership", Err: d.err,
		})
	}
	if !d.isWriting && e.Now-d.startedAt >= e.ElectionTimeout {
		d.batch.Shrink()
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
