package termraft

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// StartGroup starts this host's replica of a group, from its stored data if there is any. It does not wait for a
// leader. A program makes the same call on every start, also on an empty or restored disk.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("termraft: %w", err)
	}
	group := newGroup(h, &config)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed.Load() {
		return nil, fmt.Errorf("termraft: start group %d: %w", config.ID, ErrClosed)
	}
	if h.groups[config.ID] != nil {
		return nil, fmt.Errorf("termraft: GroupConfig.ID is %d, but that group is running or has not finished stopping",
			config.ID)
	}
	h.groups[config.ID], h.stored[config.ID] = group, false
	h.ledger.GroupCount.Add(1)
	h.engine.PostEvent(loop.StartGroup{Group: group.handle})
	return group, nil
}

func (h *Host) unregisterGroup(group *Group) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.groups, group.ID())
	h.stored[group.ID()] = true
	h.ledger.GroupCount.Add(-1)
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
// group counts it as a lost disk. A tombstone stays, so the host can rejoin the group but never forms it anew.
// If the group is started again, its status is Removed once a member confirms that, and until then it is not ready.
func (h *Host) DeleteGroup(ctx context.Context, id GroupID) error {
	if group, isRunning := h.Group(id); isRunning {
		if err := group.Stop(ctx); err != nil {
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
		call.Abort(ctx.Err())
	case <-h.closed:
		call.Abort(ErrClosed)
	}
	if err := call.GetResult().Err; err != nil {
		return fmt.Errorf("termraft: delete group %d: %w", id, err)
	}
	return nil
}

// maxQueuedUnknownGroups bounds the groups that wait for Config.OnUnknownGroup. Leaders ask again for dropped ones.
const maxQueuedUnknownGroups = 1024

func (h *Host) queueUnknownGroup(id wire.GroupID) {
	select {
	case h.unknownGroups <- GroupID(id):
	default:
	}
}

func (h *Host) startUnknownGroups() {
	for {
		select {
		case id := <-h.unknownGroups:
			if err := guard.Call(func() error { return h.startUnknownGroup(id) }); err != nil && !h.isClosed.Load() {
				h.engine.Log(loop.Notice{
					Level: slog.LevelError, Message: "Config.OnUnknownGroup failed", Group: wire.GroupID(id), Err: err,
				})
			}
		case <-h.closed:
			return
		}
	}
}

func (h *Host) startUnknownGroup(id GroupID) error {
	h.mutex.RLock()
	isHandled := h.groups[id] != nil || h.stored[id]
	h.mutex.RUnlock()
	if isHandled {
		return nil
	}
	config, shouldStart := h.config.OnUnknownGroup(id)
	if !shouldStart {
		return nil
	}
	config.ID = cmp.Or(config.ID, id)
	if config.ID != id {
		return fmt.Errorf("GroupConfig.ID is %d, but the call was for group %d", config.ID, id)
	}
	_, err := h.StartGroup(config)
	return err
}
