package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// tombstone is what the agent keeps of a destroyed group whose replica it has deleted.
type tombstone struct {
	emptyID   wire.ReplicaID
	emptyTerm uint64
	// recordTerm is the Term of the group's record.
	recordTerm uint64
}

// compactionDivisor bounds the share of replicas.list that compactTombstones leaves, and so the cost of its passes.
const compactionDivisor = 8

// isDeleted reports whether the group is destroyed, and the host has at most a tombstone of it.
func (r *replica) isDeleted() bool {
	isTombstone := r.summary.IsTombstone && r.summary.Group == nil && r.summary.EmptyID != 0
	return r.record != nil && r.record.State == catalogstate.GroupDestroyed && (isTombstone || !r.isStored)
}

// maintainDestruction stores with a tombstone whether its group is destroyed, and repeats the destruction in a catalog
// that has learned of the id only from tombstones, which it takes for a lost group. That deletes no data, since the record
// has no lineage, and the report of any replica undoes it.
func (a *Agent) maintainDestruction(r *replica) {
	summary, record := &r.summary, r.record
	switch {
	case record == nil:
	case record.State == catalogstate.GroupDestroyed && summary.IsTombstone && !summary.IsDestroyed:
		a.environment.PostEvent(loop.SetDestroyed{ID: r.id, IsDestroyed: true})
	case record.State != catalogstate.GroupCreated || !summary.IsDestroyed:
	case record.Lineage != 0:
		a.environment.PostEvent(loop.SetDestroyed{ID: r.id})
	case summary.IsTombstone && !a.client.isCollectingHostReports && (r.destruction == nil || r.destruction.isDone):
		r.destruction = a.startAction(record.BuildAction(catalogstate.ActionDestroy))
		r.destruction.isRoutine = true
	}
}

// compactTombstones drops the deleted replicas that await no lookup.
func (a *Agent) compactTombstones() {
	s := &a.replicas
	if s.deletedCount*compactionDivisor <= len(s.list) {
		return
	}
	if s.tombstones == nil {
		s.tombstones = map[wire.GroupID]tombstone{}
	}
	s.deletedCount = 0
	s.list = slices.DeleteFunc(s.list, func(r *replica) bool {
		// lookupAt limits the lookups that the messages of an outdated member cause.
		if !r.isDeleted() || r.isQueued || a.now < r.lookupAt {
			return false
		}
		if r.isStored {
			s.tombstones[r.id] = tombstone{emptyID: r.summary.EmptyID, emptyTerm: r.summary.EmptyTerm, recordTerm: r.record.Term}
		}
		delete(s.byID, r.id)
		return true
	})
}

// buildReplica returns the entry for a group that byID lacks.
func (a *Agent) buildReplica(id wire.GroupID) *replica {
	r := &replica{id: id}
	if stored, exists := a.replicas.tombstones[id]; exists {
		r.summary = loop.ReplicaSummary{
			ID: id, IsTombstone: true, IsDestroyed: true, EmptyID: stored.emptyID, EmptyTerm: stored.emptyTerm,
		}
		r.isStored = true
		r.record = &catalogstate.GroupRecord{ID: id, State: catalogstate.GroupDestroyed, Members: catalogstate.Members{Term: stored.recordTerm}}
	}
	return r
}

// isKnownGroup reports whether this host has use for the record of a group, whatever that says.
func (a *Agent) isKnownGroup(id wire.GroupID) bool {
	_, isTombstone := a.replicas.tombstones[id]
	return isTombstone || a.replicas.byID[id] != nil
}

func (a *Agent) expandTombstones() {
	for _, id := range slices.Sorted(maps.Keys(a.replicas.tombstones)) {
		a.ensureReplica(id)
	}
}
