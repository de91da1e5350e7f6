package host

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// unknownGroups holds the groups that wait for Config.NewUnknownReplica.
type unknownGroups struct {
	mutex sync.Mutex
	// waiting is nil unless a goroutine is calling the callback.
	waiting map[wire.GroupID]bool
}

func (h *Host) queueUnknownGroup(id wire.GroupID) {
	if h.config.NewUnknownReplica != nil && !h.isStartedOrStopped(id) {
		h.requestReplica(id)
	}
}

// requestReplica schedules a call of Config.NewUnknownReplica.
func (h *Host) requestReplica(id wire.GroupID) {
	u := &h.unknownGroups
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.waiting == nil {
		u.waiting = make(map[wire.GroupID]bool)
		go h.startUnknownGroups()
	}
	u.waiting[id] = true
}

// takeWaiting returns the waiting groups. If there are none, the calling goroutine must end.
func (u *unknownGroups) takeWaiting() []wire.GroupID {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	ids := slices.Sorted(maps.Keys(u.waiting))
	clear(u.waiting)
	if len(ids) == 0 {
		u.waiting = nil
	}
	return ids
}

func (h *Host) startUnknownGroups() {
	for ids := h.unknownGroups.takeWaiting(); len(ids) > 0; ids = h.unknownGroups.takeWaiting() {
		for _, id := range ids {
			err := guard.Call(func() error { return h.startUnknownGroup(id) })
			h.markDeclinedUnlessRunning(id)
			h.endReplicaRequest(id)
			if err != nil && !errors.Is(err, ErrGroupRunning) && !h.isClosed.Load() {
				h.Engine.Log(loop.LogRecord{
					Level: slog.LevelError, Message: "Config.OnUnknownGroup failed", Group: id, Err: err,
				})
			}
		}
	}
}

func (h *Host) markDeclinedUnlessRunning(id wire.GroupID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if entry := h.groups[id]; entry != nil && entry.run == nil {
		entry.isDeclined = true
	}
}

// ListStartingGroups returns the stored groups that Config.NewUnknownReplica has yet to start, in ascending order.
func (h *Host) ListStartingGroups() []wire.GroupID {
	if h.config.NewUnknownReplica == nil {
		return nil
	}
	return h.listUnstartedGroups(false)
}

// listUnstartedGroups returns the stored groups that may list this host, and that have neither been started nor stopped.
func (h *Host) listUnstartedGroups(includesDeclined bool) []wire.GroupID {
	ids := h.listGroups(func(entry *groupEntry) bool {
		return entry.isStored && entry.run == nil && !entry.isStoppedByProgram && (includesDeclined || !entry.isDeclined)
	})
	if len(ids) == 0 {
		return nil
	}
	var missing []wire.GroupID
	var err error
	h.Agent.Use(func(agent *catalog.Agent) { missing, err = agent.ListMissingGroups() })
	if err != nil { // the agent has not decided yet which of them list this host
		return ids
	}
	slices.Sort(missing)
	return slices.DeleteFunc(ids, func(id wire.GroupID) bool {
		_, isMissing := slices.BinarySearch(missing, id)
		return !isMissing
	})
}

// isStartedOrStopped reports whether a group runs, or the program has stopped it.
func (h *Host) isStartedOrStopped(id wire.GroupID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	entry := h.groups[id]
	return entry != nil && (entry.isBusy() || entry.isStoppedByProgram)
}

func (h *Host) startUnknownGroup(id wire.GroupID) error {
	if h.isStartedOrStopped(id) || h.isClosed.Load() {
		return nil
	}
	replica, err := h.config.NewUnknownReplica(id)
	if replica == nil {
		return err
	}
	replica.Handle.IsFromCallback.Store(true)
	_, err = h.registerReplica(replica)
	return err
}
