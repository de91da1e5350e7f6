package host

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupTable holds the groups that the host runs or stores, without the catalog. Host.mutex guards it. Only the loop's
// summaries say what is stored or deleted.
type groupTable map[wire.GroupID]*groupEntry

// groupEntry is the state of one group on this host.
type groupEntry struct {
	run *Replica // until its state machine and jobs have returned
	// previous is the last run of this process, while no other is registered.
	previous previousRun
	// isStored says that the loop has more than a tombstone of the group.
	isStored bool
	// isStoppedByProgram keeps Config.NewUnknownReplica from starting the group.
	isStoppedByProgram bool
	// isDeclined says that Config.NewUnknownReplica has been called since the last run, and has started none.
	isDeclined bool

	deletion deletionState
	// awaitsReportingRun says that Config.NewUnknownReplica is due for a run that reports the deletion.
	awaitsReportingRun bool
}

// previousRun is what outlasts a run.
type previousRun struct {
	// machine is zero if it is still in its initial state. Only the restore of a snapshot makes it fit for another run.
	machine     MachineIdentity
	hasSnapshot bool
	// canReport says that the run has reported no deletion. It does that by calling onDeleted, unless that is nil.
	canReport bool
	onDeleted func()
}

func newGroupTable(stored *wire.StoredHost) groupTable {
	table := groupTable{}
	for i := range stored.Groups {
		group := &stored.Groups[i]
		entry := &groupEntry{isStored: group.LastIndex > 0 || !group.HardState.Tombstone}
		entry.observeDeletion(group.HardState.DeletionUnreported)
		if group.ID != wire.CatalogGroup && !entry.isEmpty() {
			table[group.ID] = entry
		}
	}
	return table
}

// isBusy reports whether the group must not start, because the program's code for its last run has not returned.
func (e *groupEntry) isBusy() bool { return e.run != nil || e.deletion == deletionReporting }

func (e *groupEntry) isEmpty() bool {
	return e.run == nil && !e.isStored && !e.isStoppedByProgram && e.deletion == deletionNone &&
		!e.previous.canReport && e.previous.machine.getPointers() == nil
}

// advanceEntry must follow every change of a stopped group's entry. The caller holds the mutex.
func (h *Host) advanceEntry(id wire.GroupID, entry *groupEntry) {
	switch {
	case entry.isEmpty():
		delete(h.groups, id)
	case entry.run == nil && entry.deletion == deletionUnreported && !h.isClosed.Load():
		h.beginDeletionReport(id, entry)
	}
}

// observeReplicas runs on the loop's goroutine.
func (h *Host) observeReplicas(summaries []loop.ReplicaSummary) {
	if len(summaries) == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for i := range summaries {
		if summary := &summaries[i]; summary.ID != wire.CatalogGroup {
			entry := cmp.Or(h.groups[summary.ID], &groupEntry{})
			h.groups[summary.ID] = entry
			entry.isStored = !summary.IsTombstone
			if entry.observeDeletion(summary.IsDeletionUnreported) || entry.isEmpty() {
				h.advanceEntry(summary.ID, entry)
			}
		}
	}
}

// listGroups returns the ids of the entries that isSelected accepts, in ascending order.
func (h *Host) listGroups(isSelected func(*groupEntry) bool) (ids []wire.GroupID) {
	h.mutex.RLock()
	for id, entry := range h.groups {
		if isSelected(entry) {
			ids = append(ids, id)
		}
	}
	h.mutex.RUnlock()
	slices.Sort(ids)
	return ids
}
