package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrGroupRunning says that a replica of the group runs here, or has not finished stopping.
var ErrGroupRunning = errors.New("that group is running or has not finished stopping")

// StartReplica starts replica and returns it. If Config.NewUnknownReplica has started the group, it returns that
// replica if it has the same state machine, and otherwise stops it first.
func (h *Host) StartReplica(replica *Replica) (*Replica, error) {
	for {
		running, err := h.registerReplica(replica)
		switch {
		case err == nil:
			return replica, nil
		case running == nil || !running.isFromCallback.Swap(false):
			return nil, err
		case running.machine.isSameAs(replica.machine):
			return running, nil
		}
		running.stopForTakeover()
	}
}

var errMachineUsed = errors.New("GroupConfig.StateMachine has state from the group's previous run; pass a new one")

// registerReplica starts replica. If another replica with its id runs, it returns that with ErrGroupRunning.
func (h *Host) registerReplica(replica *Replica) (running *Replica, err error) {
	id := replica.Handle.ID
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isStored := h.stored[id]
	used := h.usedMachines[id]
	willRestore := used.hasSnapshot && isStored
	switch {
	case h.isClosed.Load():
		return nil, request.ErrClosed
	case h.replicas[id] != nil:
		return h.replicas[id], ErrGroupRunning
	case used.machine.isSameAs(replica.machine) && !willRestore && !replica.Handle.HasDatabase:
		return nil, errMachineUsed
	}
	delete(h.usedMachines, id)
	h.replicas[id] = replica
	h.stored[id] = false
	h.Quota.GroupCount.Add(1)
	h.Engine.PostEvent(loop.StartGroup{Group: replica.Handle})
	return nil, nil
}

// finishDeletion tells the program that the loop has deleted replica, which is still registered.
func (h *Host) finishDeletion(replica *Replica) {
	h.mutex.Lock()
	delete(h.stored, replica.Handle.ID)
	h.mutex.Unlock()
	if replica.onDeleted == nil {
		return
	}
	err := guard.Call(func() error {
		replica.onDeleted()
		return nil
	})
	if err != nil {
		(*replicaDriver)(replica).HandleFailure("GroupConfig.OnDeleted failed", err)
	}
}

func (h *Host) unregisterReplica(replica *Replica) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if replica.Handle.ID == wire.CatalogGroup {
		h.catalogRuns = slices.DeleteFunc(h.catalogRuns, func(run *Replica) bool { return run == replica })
		return
	}
	delete(h.replicas, replica.Handle.ID)
	h.Quota.GroupCount.Add(-1)
	if _, isStored := h.stored[replica.Handle.ID]; isStored && replica.isStopRequested.Load() {
		h.stored[replica.Handle.ID] = true
	}
	if replica.Handle.AppliedIndex.Load() > 0 {
		h.usedMachines[replica.Handle.ID] = usedMachine{machine: replica.machine, hasSnapshot: replica.hasSnapshot.Load()}
	}
}

// GetReplica returns the running replica of group id, or nil.
func (h *Host) GetReplica(id wire.GroupID) *Replica {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.replicas[id]
}

// ListReplicas returns the running replicas, without the catalog's, in ascending order of id.
func (h *Host) ListReplicas() []*Replica {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	compareIDs := func(a, b *Replica) int { return cmp.Compare(a.Handle.ID, b.Handle.ID) }
	return slices.SortedFunc(maps.Values(h.replicas), compareIDs)
}

// ListStoredGroups returns, in ascending order, the groups that have data on this host, running or not.
func (h *Host) ListStoredGroups() []wire.GroupID {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Sorted(maps.Keys(h.stored))
}

// DeleteGroup deletes the data of group id, which must not be running. If it fails, isOutcomeUnknown says that the
// deletion has begun.
func (h *Host) DeleteGroup(ctx context.Context, id wire.GroupID) (isOutcomeUnknown bool, err error) {
	call := &request.Request{}
	h.mutex.Lock()
	switch {
	case h.replicas[id] != nil:
		call.Abort(fmt.Errorf("group %d was started again", id))
	case h.isClosed.Load() || !h.Engine.PostCommand(loop.DeleteGroup{ID: id, Request: call}):
		call.Abort(request.ErrClosed)
	default:
		delete(h.stored, id)
	}
	h.mutex.Unlock()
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
	return false, call.GetResult().Err
}
