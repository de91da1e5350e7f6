package host

import (
	"cmp"
	"errors"
	"slices"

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
		case running == nil || !running.Handle.IsFromCallback.Swap(false):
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
	entry := cmp.Or(h.groups[id], &groupEntry{})
	willRestore := entry.previous.hasSnapshot && entry.isStored
	replica.hasUsedMachine = entry.previous.machine.isSameAs(replica.machine) && !replica.Handle.HasDatabase
	switch {
	case h.isClosed.Load():
		return nil, request.ErrClosed
	case entry.isBusy():
		return entry.run, ErrGroupRunning
	case entry.isStoppedByProgram && replica.Handle.IsFromCallback.Load(): // it has run and stopped during the callback
		return nil, ErrGroupRunning
	case replica.hasUsedMachine && !willRestore:
		return nil, errMachineUsed
	}
	replica.hasSnapshot.Store(willRestore)
	// The loop may have deleted the snapshot that a used state machine needs, and then ends the run at once.
	reportsDeletion := entry.awaitsReportingRun || replica.onDeleted != nil || replica.hasUsedMachine
	*entry = groupEntry{run: replica, isStored: entry.isStored, deletion: entry.deletion}
	h.groups[id] = entry
	h.Quota.GroupCount.Add(1)
	h.Engine.PostEvent(loop.StartGroup{Group: replica.Handle, ReportsDeletion: reportsDeletion})
	return nil, nil
}

// unregisterReplica ends the run of replica, whose state machine and jobs have returned. It first reports a deletion.
func (h *Host) unregisterReplica(replica *Replica) {
	id := replica.Handle.ID
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if id == wire.CatalogGroup {
		h.catalogRuns = slices.DeleteFunc(h.catalogRuns, func(run *Replica) bool { return run == replica })
		return
	}
	entry := h.groups[id]
	entry.isStoppedByProgram = replica.isStopRequested.Load()
	entry.previous = previousRun{
		canReport: true, onDeleted: replica.onDeleted, hasSnapshot: replica.hasSnapshot.Load(),
	}
	// The commit index also covers an Apply or a Restore that has failed after it changed the state.
	if replica.hasUsedMachine || replica.Handle.AppliedIndex.Load() > 0 || replica.Handle.CommitIndex.Load() > 0 {
		entry.previous.machine = replica.machine
	}
	if entry.deletion == deletionUnreported {
		entry.deletion = deletionReporting
		h.reportDeletion(id, entry)
	}
	entry.run = nil
	h.Quota.GroupCount.Add(-1)
	h.advanceEntry(id, entry)
}

// GetReplica returns the running replica of group id, or nil.
func (h *Host) GetReplica(id wire.GroupID) *Replica {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if entry := h.groups[id]; entry != nil {
		return entry.run
	}
	return nil
}

// ListReplicas returns the running replicas, without the catalog's, in ascending order of id.
func (h *Host) ListReplicas() (replicas []*Replica) {
	h.mutex.RLock()
	for _, entry := range h.groups {
		if entry.run != nil {
			replicas = append(replicas, entry.run)
		}
	}
	h.mutex.RUnlock() // before the sort, because the loop's goroutine takes the mutex too
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.Handle.ID, b.Handle.ID) })
	return replicas
}

// ListStoredGroups returns, in ascending order, the groups that have data on this host, running or not.
func (h *Host) ListStoredGroups() []wire.GroupID {
	return h.listGroups(func(entry *groupEntry) bool { return entry.isStored || entry.run != nil })
}
