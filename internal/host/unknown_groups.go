package host

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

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
			h.endReplicaRequest(id)
			if err != nil && !errors.Is(err, ErrGroupRunning) && !h.isClosed.Load() {
				h.Engine.Log(loop.LogRecord{
					Level: slog.LevelError, Message: "Config.OnUnknownGroup failed", Group: id, Err: err,
				})
			}
		}
	}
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
	replica.isFromCallback.Store(true)
	_, err = h.registerReplica(replica)
	return err
}
