package host

import (
	"context"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// entryBatchBytes bounds the entries that one reader holds, beyond the first.
const entryBatchBytes = 256 << 10

// EntryReader reads the commands that a replica has applied. It is not safe for concurrent use.
type EntryReader struct {
	replica *Replica
	cursor  *feed.Cursor
	// nextIndex is that of the first entry of batch, if that has any.
	nextIndex uint64
	batch     []wire.Entry
}

// OpenEntryReader returns a reader that begins at nextIndex. Until its Close, it delays the compaction of the log.
func (r *Replica) OpenEntryReader(nextIndex uint64) *EntryReader {
	return &EntryReader{replica: r, cursor: r.Handle.Feed.OpenCursor(nextIndex), nextIndex: nextIndex}
}

// Close releases the log.
func (r *EntryReader) Close() { r.replica.Handle.Feed.CloseCursor(r.cursor) }

// GetNextIndex returns the first index that ReadCommand has not passed.
func (r *EntryReader) GetNextIndex() uint64 { return r.nextIndex }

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
		r.nextIndex++
		if isCommand {
			return entry, nil
		}
	}
}

func (r *EntryReader) ensureBatch(ctx context.Context) (err error) {
	if err = ctx.Err(); err == nil && len(r.batch) == 0 {
		r.batch, err = r.fetchBatch(ctx)
		r.cursor.NextIndex.Store(r.nextIndex + uint64(len(r.batch)))
	}
	if r.replica.Handle.IsStopped.Load() {
		return request.ErrClosed // checked last, because the disk may hold another group with this id by now
	}
	return err
}

// waitForNextEntry ends on a removed replica, which would otherwise look like a group without changes.
func (r *EntryReader) waitForNextEntry(ctx context.Context) error {
	handle := r.replica.Handle
	call := r.replica.beginCall(request.KindWaitApplied, r.nextIndex)
	for {
		view := handle.GetView()
		if view.Removed && handle.AppliedIndex.Load() < r.nextIndex {
			call.request.Abort(request.ErrRemoved)
		}
		select {
		case <-view.Superseded:
			continue
		case <-call.request.GetDoneChannel():
		case <-ctx.Done():
		}
		return call.waitForResult(ctx).Err
	}
}

func (r *EntryReader) fetchBatch(ctx context.Context) ([]wire.Entry, error) {
	if err := r.waitForNextEntry(ctx); err != nil {
		return nil, err
	}
	handle := r.replica.Handle
	engine := r.replica.host.Engine
	appliedIndex := max(handle.AppliedIndex.Load(), r.nextIndex) // a rebuild can lower it
	lookup := &loop.LookUpEntries{Group: handle, First: r.nextIndex, MaxBytes: entryBatchBytes, Done: make(chan struct{})}
	if !engine.PostCommand(lookup) {
		return nil, request.ErrClosed
	}
	<-lookup.Done
	if lookup.Err != nil {
		return nil, lookup.Err
	}
	if count := min(uint64(len(lookup.Entries)), appliedIndex+1-r.nextIndex); count > 0 {
		wire.CloneData(lookup.Entries[:count])
		return lookup.Entries[:count], nil
	}
	lastIndex := min(appliedIndex, lookup.LastOnDisk)
	entries, err := engine.Storage.Log.ReadEntries(handle.ID, r.nextIndex, lastIndex, entryBatchBytes)
	if errors.Is(err, wal.ErrUnavailable) {
		return nil, feed.ErrCompacted
	}
	return entries, err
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
	if entry.Index <= r.replica.Handle.RestoredIndex.Load() {
		return false, feed.ErrCompacted // this run has not applied it, so it may be a duplicate
	}
	entry.Data = operation.Data
	isSkipped, err := r.replica.Handle.Feed.IsSkipped(entry.Index)
	return !isSkipped, err
}
