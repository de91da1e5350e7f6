package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// removals holds the replicas that have been removed from their groups, and that a move may have left behind.
type removals struct {
	// dueAt holds the time from which each may be deleted. Until then it finishes its calls and redirects its clients.
	dueAt map[wire.GroupID]time.Duration
	// lookups holds, in the order of their removal, those whose record has not been requested since that time.
	lookups fifo.Queue[wire.GroupID]
	// stoppedVersions holds the version of the record for which each empty replica was last stopped. That happens only
	// once, because the vote requests of an outdated member would start it again and again.
	stoppedVersions map[wire.GroupID]uint64
}

func newRemovals() removals {
	return removals{dueAt: map[wire.GroupID]time.Duration{}, stoppedVersions: map[wire.GroupID]uint64{}}
}

// observeRemoval schedules a lookup after every change, because the loop refuses to delete a replica that still leads.
func (a *Agent) observeRemoval(summary *loop.ReplicaSummary) {
	isRemoved := a.countRemovedLog(summary) > 0 || summary.IsRemoved && summary.Group != nil
	if !isRemoved {
		delete(a.removals.dueAt, summary.ID)
	} else if summary.ID != wire.CatalogGroup {
		a.removals.dueAt[summary.ID] = a.now + 2*a.config.ElectionTimeout
		a.removals.lookups.Push(summary.ID)
	}
}

func (a *Agent) lookUpRemovedReplicas() {
	lookups := &a.removals.lookups
	for lookups.GetLength() > 0 && a.isDue(a.removals.dueAt[lookups.GetItems()[0]]) {
		a.queueReplica(a.replicas.byID[lookups.GetItems()[0]])
		lookups.Drop(1)
	}
}

// deleteMovedReplicas deletes the replicas that moves have left behind, according to records.
//
// A record shows a committed membership without this host. The host may have been added again since, but it becomes a
// voter only after it has stored that later membership, in which case the loop keeps the replica.
func (a *Agent) deleteMovedReplicas(records []*GroupRecord) {
	for _, record := range records {
		dueAt, isRemoved := a.removals.dueAt[record.ID]
		if !isRemoved || a.now < dueAt || record.State != GroupCreated || record.Index == 0 || record.needsHost(a.self) {
			continue
		}
		latest := cmp.Or(a.replicas.byID[record.ID].summary.Latest, tombstoneMembership)
		isMoved := slices.Contains(record.Departed, a.self) || record.VoterCount > 0
		isEmpty := latest == tombstoneMembership && a.removals.stoppedVersions[record.ID] != record.Version
		if isEmpty {
			a.removals.stoppedVersions[record.ID] = record.Version
		}
		if isMoved && (latest.Lineage == record.Lineage || isEmpty) {
			removedAt := &wire.Position{Index: record.Index, Term: record.Term}
			a.environment.PostEvent(loop.DiscardGroup{ID: record.ID, Lineage: latest.Lineage, RemovedAt: removedAt})
		}
	}
}
