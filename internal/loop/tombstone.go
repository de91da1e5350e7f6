package loop

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A tombstone stays for good, so the loop keeps only its hard state, and builds a replica again when it needs one.

// compactTombstone moves r to l.tombstones once nothing else is left of it. A queue may still hold r, and then finds it
// stopped.
func (l *Loop) compactTombstone(r *replica) {
	s := &r.stored
	hasWrite := r.isWriteQueued || !r.raft.IsStateDurable() || s.isPostponed || s.hasSnapshot() ||
		s.deletions != nil || s.writingDeletions != nil || s.heldDeletions != nil
	if !r.isTombstone() || hasWrite || r.id == wire.CatalogGroup || l.replicas[r.id] != r {
		return
	}
	if l.tombstones == nil {
		l.tombstones = map[wire.GroupID]wire.HardState{}
	}
	l.tombstones[r.id] = r.raft.GetHardState()
	delete(l.replicas, r.id)
	r.raft.ReleaseSlot()
}

// findReplica returns the stored replica of a group, or nil. It expands a tombstone, until the end of the step or of
// its next write.
func (l *Loop) findReplica(id wire.GroupID) *replica {
	state, isCompacted := l.tombstones[id]
	if !isCompacted {
		return l.replicas[id]
	}
	delete(l.tombstones, id)
	return l.addReplica(&wire.StoredGroup{ID: id, HardState: state})
}

// SetDestroyed sets wire.HardState.Destroyed of a stored replica.
type SetDestroyed struct {
	ID          wire.GroupID
	IsDestroyed bool
}

func (event SetDestroyed) handle(l *Loop) {
	if r := l.findReplica(event.ID); r != nil {
		r.raft.SetDestroyed(event.IsDestroyed)
		l.markDirty(r)
	}
}

func (l *Loop) expandTombstones() {
	for _, id := range slices.Sorted(maps.Keys(l.tombstones)) {
		l.findReplica(id)
	}
}
