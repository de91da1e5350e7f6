package termraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"weak"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrGroupRunning says that [Host.StartGroup] was called for a group that runs here, or has not finished stopping.
var ErrGroupRunning = errors.New("that group is running or has not finished stopping")

// StartGroup starts this host's replica of a group, from its stored data if there is any. It does not wait for a
// leader. A program makes the same call on every start, also on an empty or restored disk.
//
// If [Config].OnUnknownGroup has started the group with another state machine, StartGroup stops that replica first, and
// waits for its state machine.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("termraft: %w", err)
	}
	group := newGroup(h, &config)
	for {
		running, err := h.registerGroup(group)
		switch {
		case err == nil:
			return group, nil
		case running == nil || !running.isFromCallback.Swap(false):
			return nil, fmt.Errorf("termraft: GroupConfig.ID is %d, but %w", config.ID, err)
		case running.machine.isSameAs(group.machine):
			return running, nil
		}
		running.stopForTakeover()
	}
}

var errMachineUsed = errors.New("GroupConfig.StateMachine has state from the group's previous run; pass a new one")

// registerGroup starts group. If another replica with its id runs, it returns that with ErrGroupRunning.
func (h *Host) registerGroup(group *Group) (running *Group, err error) {
	id := group.ID()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isStored := h.stored[id]
	used := h.usedMachines[id]
	willRestore := used.hasSnapshot && isStored
	switch {
	case h.isClosed.Load():
		return nil, ErrClosed
	case h.groups[id] != nil:
		return h.groups[id], ErrGroupRunning
	case used.machine.isSameAs(group.machine) && !willRestore:
		return nil, errMachineUsed
	}
	delete(h.usedMachines, id)
	h.groups[id] = group
	h.stored[id] = false
	h.quota.GroupCount.Add(1)
	h.engine.PostEvent(loop.StartGroup{Group: group.handle})
	return nil, nil
}

func (h *Host) unregisterGroup(group *Group) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if group.ID() == CatalogGroupID {
		h.catalogRuns = slices.DeleteFunc(h.catalogRuns, func(run *Group) bool { return run == group })
		return
	}
	delete(h.groups, group.ID())
	h.quota.GroupCount.Add(-1)
	if _, isStored := h.stored[group.ID()]; isStored && group.isStopRequested.Load() {
		h.stored[group.ID()] = true
	}
	if group.handle.AppliedIndex.Load() > 0 {
		h.usedMachines[group.ID()] = usedMachine{machine: group.machine, hasSnapshot: group.hasSnapshot.Load()}
	}
}

// usedMachine is the state machine of a stopped group. Only the restore of a snapshot makes it fit for another run.
type usedMachine struct {
	machine     machineIdentity
	hasSnapshot bool
}

// machineIdentity identifies a state machine without keeping it in memory. It is zero unless that is a pointer to state.
type machineIdentity weak.Pointer[byte]

func identifyMachine(machine StateMachine) machineIdentity {
	value := reflect.ValueOf(machine)
	if value.Kind() != reflect.Pointer || value.Type().Elem().Size() == 0 {
		return machineIdentity{}
	}
	return machineIdentity(weak.Make((*byte)(value.UnsafePointer())))
}

func (m machineIdentity) isSameAs(other machineIdentity) bool {
	return m == other && m != machineIdentity{}
}

// Group returns the running replica of a group.
func (h *Host) Group(id GroupID) (*Group, bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	group, isRunning := h.groups[id]
	return group, isRunning
}

// Groups returns the running replicas in ascending order of id.
func (h *Host) Groups() []*Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(h.groups), func(a, b *Group) int { return cmp.Compare(a.ID(), b.ID()) })
}

// StoredGroups returns, in ascending order, the groups that have data on this host, whether they are running or not.
func (h *Host) StoredGroups() []GroupID {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Sorted(maps.Keys(h.stored))
}

// DeleteGroup stops this host's replica of a group and deletes its data. Remove the host from the group first, or the
// group counts it as a lost disk. [Host.DestroyGroup] deletes a group on all hosts.
// If the group is started again, its status is Removed once a member confirms that, and until then it is not ready.
//
// If ctx ends after the deletion has begun, the error wraps [ErrOutcomeUnknown]. After any other error the data is kept.
func (h *Host) DeleteGroup(ctx context.Context, id GroupID) error {
	if err := cmp.Or(ctx.Err(), checkGroupID(id)); err != nil {
		return wrapError(err, "delete group %d", id)
	}
	if group, isRunning := h.Group(id); isRunning {
		if err := group.stopAndWait(ctx); err != nil {
			return fmt.Errorf("termraft: stop group %d: %w", id, err)
		}
	}
	call := &request.Request{}
	h.mutex.Lock()
	switch {
	case h.groups[id] != nil:
		call.Abort(fmt.Errorf("group %d was started again", id))
	case h.isClosed.Load() || !h.engine.PostCommand(loop.DeleteGroup{ID: wire.GroupID(id), Request: call}):
		call.Abort(ErrClosed)
	default:
		delete(h.stored, id)
	}
	h.mutex.Unlock()
	select {
	case <-call.GetDoneChannel():
	case <-ctx.Done():
		call.Abort(joinOutcomeAndCause(request.Unknown, ctx.Err()))
	case <-h.closed:
		call.Abort(joinOutcomeAndCause(request.Unknown, ErrClosed))
	}
	if err := call.GetResult().Err; err != nil {
		return fmt.Errorf("termraft: delete group %d: %w", id, err)
	}
	return nil
}
