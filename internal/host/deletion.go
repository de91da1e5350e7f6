package host

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"time"
	"weak"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// deletionState follows wire.HardState.DeletionUnreported through the call of ReplicaConfig.OnDeleted.
type deletionState uint8

const (
	deletionNone deletionState = iota
	deletionUnreported
	deletionReporting
	// deletionConfirmed lasts until the loop has handled loop.ConfirmDeletion. Without it, OnDeleted returns, the loop
	// publishes a summary that still has the flag before it takes the confirmation, and OnDeleted runs a second time.
	deletionConfirmed
)

// observeDeletion takes the flag from a summary, and reports whether that shows a new deletion.
func (e *groupEntry) observeDeletion(isUnreported bool) (isNew bool) {
	isNew = isUnreported && e.deletion == deletionNone
	if isNew {
		e.deletion = deletionUnreported
		e.isStoppedByProgram = false
	} else if !isUnreported && e.deletion != deletionReporting {
		e.deletion = deletionNone
	}
	return isNew
}

// beginDeletionReport tells the program of the deletion of a stopped group, through its last run or else through a new
// one, which the loop stops at once. The caller holds the mutex.
func (h *Host) beginDeletionReport(id wire.GroupID, entry *groupEntry) {
	if entry.previous.canReport {
		entry.deletion = deletionReporting
		go func() {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.reportDeletion(id, entry)
		}()
	} else if h.isStarted && h.config.NewUnknownReplica != nil {
		entry.awaitsReportingRun = true
		h.requestReplica(id)
	}
}

func (h *Host) endReplicaRequest(id wire.GroupID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if entry := h.groups[id]; entry != nil {
		entry.awaitsReportingRun = false
	}
}

func (h *Host) reportRecoveredDeletions() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isStarted = true
	for id, entry := range h.groups {
		h.advanceEntry(id, entry)
	}
}

// reportDeletion calls the OnDeleted of the previous run. The caller holds the mutex, which is released during the call.
func (h *Host) reportDeletion(id wire.GroupID, entry *groupEntry) {
	machine := entry.previous.machine
	if onDeleted := entry.previous.onDeleted; onDeleted != nil {
		h.mutex.Unlock()
		err := guard.Call(func() error {
			onDeleted()
			return nil
		})
		if err != nil {
			h.Engine.Log(loop.LogRecord{Level: slog.LevelWarn, Message: "GroupConfig.OnDeleted failed", Group: id, Err: err})
		} else if machine.isValue {
			machine = MachineIdentity{} // it may be a handle, which stays equal when OnDeleted has reset its state
		}
		h.mutex.Lock()
	}
	*entry = groupEntry{run: entry.run, isStored: entry.isStored, deletion: deletionConfirmed}
	h.Engine.PostEvent(loop.ConfirmDeletion{ID: id})
	// A state machine that refers to no memory has no state of its own, so it may run again.
	reference := &entryReference{host: weak.Make(h), id: id}
	for _, pointer := range machine.getPointers() {
		entry.previous.machine = machine
		reference.cleanups = append(reference.cleanups, runtime.AddCleanup(pointer, dropUnusedEntry, reference))
	}
}

// entryReference names an entry without keeping its host, and so the program's state machines, in memory.
type entryReference struct {
	host weak.Pointer[Host]
	id   wire.GroupID
	// cleanups end with the first that runs, because the others may wait for memory that all groups share.
	cleanups []runtime.Cleanup
}

// dropUnusedEntry runs once a deleted replica's state machine has been collected, so that no run can reuse it.
func dropUnusedEntry(reference *entryReference) {
	h := reference.host.Value()
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, cleanup := range reference.cleanups {
		cleanup.Stop()
	}
	if entry := h.groups[reference.id]; entry != nil && entry.isEmpty() {
		delete(h.groups, reference.id)
	}
}

// isReportInProgress reports whether the program is being told of a deletion of group id.
func (h *Host) isReportInProgress(id wire.GroupID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry := h.groups[id]
	return entry != nil && (entry.awaitsReportingRun || entry.deletion == deletionReporting ||
		entry.deletion == deletionUnreported && entry.run != nil)
}

// waitForDeletionReports lets a closing host wait for the calls of OnDeleted that belong to no registered run.
func (h *Host) waitForDeletionReports(timeout time.Duration) error {
	isReporting := func(entry *groupEntry) bool { return entry.run == nil && entry.deletion == deletionReporting }
	for deadline := time.Now().Add(timeout); ; time.Sleep(time.Millisecond) {
		ids := h.listGroups(isReporting)
		if len(ids) == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("GroupConfig.OnDeleted of group %d has not returned", ids[0])
		}
	}
}

// DeleteGroup deletes the data of group id, which must not be running, and waits until the program has been told. If it
// fails, isOutcomeUnknown says that the deletion has begun.
func (h *Host) DeleteGroup(ctx context.Context, id wire.GroupID) (isOutcomeUnknown bool, err error) {
	return h.waitForDeletion(ctx, id, h.postDeletion(id, false))
}

// DeleteStoppedIfRemoved is DeleteGroup for a stopped replica that is removed. For any other it returns loop.ErrNotRemoved.
func (h *Host) DeleteStoppedIfRemoved(ctx context.Context, id wire.GroupID) (isOutcomeUnknown bool, err error) {
	return h.waitForDeletion(ctx, id, h.postDeletion(id, true))
}

// DeleteIfRemoved is Host.DeleteGroup for this run of a replica, which must be running and removed.
func (r *Replica) DeleteIfRemoved(ctx context.Context) (isOutcomeUnknown bool, err error) {
	call := &request.Request{}
	if !r.host.Engine.PostCommand(loop.DeleteRemovedGroup{Group: r.Handle, Request: call}) {
		return false, request.ErrClosed
	}
	return r.host.waitForDeletion(ctx, r.Handle.ID, call)
}

func (h *Host) waitForDeletion(ctx context.Context, id wire.GroupID, call *request.Request) (isOutcomeUnknown bool, err error) {
	select {
	case <-call.GetDoneChannel():
	case <-ctx.Done():
		err = ctx.Err()
	case <-h.closed:
		err = request.ErrClosed
	}
	if !call.IsDone() {
		return true, err
	}
	if err = call.GetResult().Err; err != nil {
		return false, err
	}
	err = h.WaitUntil(ctx, time.Millisecond, func() bool { return !h.isReportInProgress(id) })
	return err != nil, err
}

func (h *Host) postDeletion(id wire.GroupID, isOnlyIfRemoved bool) *request.Request {
	call := &request.Request{}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch entry := cmp.Or(h.groups[id], &groupEntry{}); {
	case entry.run != nil && isOnlyIfRemoved:
		call.Abort(loop.ErrNotRemoved)
	case entry.run != nil:
		call.Abort(fmt.Errorf("group %d was started again", id))
	case h.isClosed.Load() || !h.Engine.PostCommand(loop.DeleteGroup{ID: id, Request: call, IsOnlyIfRemoved: isOnlyIfRemoved}):
		call.Abort(request.ErrClosed)
	}
	return call
}
