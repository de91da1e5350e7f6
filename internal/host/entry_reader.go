package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// entryBatchBytes bounds the entries that one reader holds, beyond the first.
const entryBatchBytes = 256 << 10

// readerSyncPollInterval paces the lookups of a reader that waits for the sync that records it.
const readerSyncPollInterval = timing.ET / 200

// EntryReader reads the commands that a replica has applied. It is not safe for concurrent use.
type EntryReader struct {
	replica *Replica
	cursor  *feed.Cursor
	// position is that of the last entry that ReadCommand has passed, which precedes batch.
	position           wire.Position
	isPositionVerified bool
	hasFetched         bool
	batch              []wire.Entry
}

// OpenEntryReader returns a reader that begins after position. Until its Close, it delays the compaction of the log.
func (r *Replica) OpenEntryReader(position wire.Position) *EntryReader {
	return &EntryReader{replica: r, cursor: r.Handle.Feed.OpenCursor(position.Index + 1), position: position}
}

// Close releases the log.
func (r *EntryReader) Close() { r.replica.Handle.Feed.CloseCursor(r.cursor) }

// GetPosition returns the position of the last entry that ReadCommand has passed.
func (r *EntryReader) GetPosition() wire.Position { return r.position }

// ReadCommand waits for the next entry that has reached the state machine. Its Data is a copy of the command.
func (r *EntryReader) ReadCommand(ctx context.Context) (wire.Entry, error) {
	for {
		if err := r.ensureBatch(ctx); err != nil {
			return wire.Entry{}, err
		}
		entry := r.batch[0]
		isCommand, err := r.extractCommand(&entry)
		if err != nil {
			return wire.Entry{}, err
		}
		r.batch = r.batch[1:]
		r.position = entry.Position()
		r.cursor.NextIndex.Store(entry.Index + 1) // a compaction would drop what extractCommand needs for the rest of batch
		if isCommand {
			return entry, nil
		}
	}
}

func (r *EntryReader) ensureBatch(ctx context.Context) (err error) {
	if err = ctx.Err(); err == nil && len(r.batch) == 0 {
		r.batch, err = r.fetchBatch(ctx)
	}
	if r.replica.Handle.IsStopped.Load() {
		return request.ErrClosed // checked last, because the disk may hold another group with this id by now
	}
	return err
}

// waitForApplied does not involve the loop. It waits through a rebuild, and ends on a removed replica, which would otherwise
// look like a group without changes.
func (r *Replica) waitForApplied(ctx context.Context, index uint64) error {
	handle := r.Handle
	for {
		applied, view := handle.Applied.GetChannel(), handle.GetView()
		isApplied := handle.AppliedIndex.Load() >= index
		switch err := findApplyError(view); {
		case errors.Is(err, request.ErrRebuilding):
		case isApplied && (err == nil || errors.Is(err, request.ErrRemoved)):
			return nil
		case err != nil:
			return err
		}
		select {
		case <-applied:
		case <-view.Superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetPosition waits until the entry at index is applied, and returns its position.
func (r *Replica) GetPosition(ctx context.Context, index uint64) (wire.Position, error) {
	if err := r.waitForApplied(ctx, index); err != nil {
		return wire.Position{}, err
	}
	lookup, err := r.lookUpEntries(index, 0)
	if err != nil {
		return wire.Position{}, err
	}
	return wire.Position{Index: index, Term: lookup.AfterTerm}, nil
}

// waitForPosition returns once the entry at the reader's index is applied. Terms ascend along a log, so an earlier entry
// with a higher term already proves that the position will never be reached.
func (r *EntryReader) waitForPosition(ctx context.Context) error {
	for {
		appliedIndex := min(r.replica.Handle.AppliedIndex.Load(), r.position.Index)
		applied, err := r.replica.GetPosition(ctx, appliedIndex)
		isReached := appliedIndex == r.position.Index
		switch {
		case errors.Is(err, feed.ErrCompacted) && !isReached: // a snapshot is about to be restored
		case err != nil || applied == r.position:
			return err
		case isReached || applied.Term > r.position.Term:
			return newUnknownPositionError(applied)
		}
		if err = r.replica.waitForApplied(ctx, appliedIndex+1); err != nil {
			return err
		}
	}
}

func newUnknownPositionError(actual wire.Position) error {
	return fmt.Errorf("%w, whose entry %d has term %d", feed.ErrUnknownPosition, actual.Index, actual.Term)
}

func (r *EntryReader) fetchBatch(ctx context.Context) ([]wire.Entry, error) {
	if !r.isPositionVerified {
		if err := r.waitForPosition(ctx); err != nil {
			return nil, err
		}
		r.isPositionVerified = true
	}
	if err := r.replica.waitForApplied(ctx, r.position.Index+1); err != nil {
		return nil, err
	}
	handle := r.replica.Handle
	nextIndex := r.position.Index + 1
	appliedIndex := max(handle.AppliedIndex.Load(), nextIndex) // a rebuild can lower it
	lookup, err := r.lookUpBatch(ctx)
	if err != nil {
		return nil, err
	}
	if lookup.AfterTerm != r.position.Term {
		return nil, newUnknownPositionError(wire.Position{Index: r.position.Index, Term: lookup.AfterTerm})
	}
	if count := min(uint64(len(lookup.Entries)), appliedIndex+1-nextIndex); count > 0 {
		entries := slices.Clone(lookup.Entries[:count])
		wire.CloneData(entries)
		return entries, nil
	}
	lastIndex := min(appliedIndex, lookup.LastOnDisk)
	entries, err := r.replica.host.Engine.Storage.Log.ReadEntries(handle.ID, nextIndex, lastIndex, entryBatchBytes)
	if errors.Is(err, wal.ErrUnavailable) {
		return nil, feed.ErrCompacted
	}
	return entries, r.replica.host.ReportDamage(handle.ID, err)
}

// lookUpBatch delays the first entries of a group's only replica until a crash would no longer forget its reader, and so the retention.
func (r *EntryReader) lookUpBatch(ctx context.Context) (*loop.LookUpEntries, error) {
	for {
		lookup, err := r.replica.lookUpEntries(r.position.Index, entryBatchBytes)
		if err != nil || r.hasFetched || !lookup.IsReaderUnsynced {
			r.hasFetched = true
			return lookup, err
		}
		select {
		case <-time.After(readerSyncPollInterval.ToDuration(r.replica.host.config.ElectionTimeout)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// extractCommand reports whether entry has reached the state machine, and strips a session's header from its Data.
func (r *EntryReader) extractCommand(entry *wire.Entry) (isCommand bool, err error) {
	if entry.Kind != wire.EntrySession {
		return entry.Kind == wire.EntryCommand, nil
	}
	operation, err := session.DecodeOperation(entry.Data)
	if err != nil || operation.Kind != session.KindCommand {
		return false, err
	}
	entry.Data = operation.Data
	isSkipped, err := r.replica.Handle.Feed.IsSkipped(entry.Index, r.replica.Handle.RestoredIndex.Load())
	return !isSkipped, err
}
