package catalog

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (a *Agent) startCatalogReplica() {
	if s := &a.server; s.group == nil {
		s.state = catalogstate.NewState(a.environment.Wake)
		s.group = a.environment.StartCatalog(s.state)
	}
}

// maintainCatalogReplica runs a replica of the catalog while the host is a member, and deletes it afterwards.
func (a *Agent) maintainCatalogReplica() {
	s := &a.server
	// The summary of the stop also shows the deletion, so the replica is not started again for its old log.
	if s.group != nil && s.group.IsStopped.Load() && s.summary.Group == nil {
		s.group = nil
		s.state = nil
	}
	latest := cmp.Or(s.summary.Latest, tombstoneMembership)
	// A crash can lose the first entry of a founded catalog, so no host is bound to it before that has committed.
	isEstablished := s.summary.Committed != nil && !a.isRebuildUnfinished() || latest.Lineage == a.stored.Catalog.Lineage
	if s.summary.Latest != nil && a.isInitialized() && !a.isAbandonedCatalog(latest.Lineage) && isEstablished {
		a.learnCatalog(new(catalogstate.DescribeMembership(cmp.Or(s.summary.Committed, latest), s.summary.Committed != nil)))
	}
	a.reconcileCatalogReplica(loop.NoContact)
	// A removed host may share no group with any other, so that no frame tells it of the new members.
	if s.group != nil && (s.summary.IsRemoved || s.summary.IsLeaderOverdue) && a.isDue(s.lookupAt) {
		s.lookupAt = a.scheduleStep(a.config.ElectionTimeout)
		a.client.isSyncDue = true
	}
	if s.state != nil {
		stamp, _ := s.state.GetProgress()
		a.client.isSyncDue = a.client.isSyncDue || stamp.Lineage == a.stored.Catalog.Lineage && stamp.Epoch > a.stored.Epoch
	}
}

// reconcileCatalogReplica is reconcileReplica for the catalog. Every message refreshes what stands for its record, and its
// replica has no clients to redirect, so that record needs no confirmation.
func (a *Agent) reconcileCatalogReplica(contact loop.ContactKind) {
	facts := replicaFacts{
		self: a.self, summary: &a.server.summary, isStored: true, record: a.buildCatalogRecord(), isRecordConfirmed: true,
		contact: contact,
	}
	switch action := decideReplicaAction(&facts); action {
	case replicaDeleteDestroyed, replicaDeleteMoved, replicaStop:
		if a.host.IsVerified { // otherwise the disk may have been rolled back to before the host rejoined
			a.environment.PostEvent(facts.buildDiscardEvent(action))
		}
	case replicaStart:
		a.startCatalogReplica()
	default:
	}
}

// buildCatalogRecord returns what this host knows of the catalog, as the record of a group that the cluster places.
func (a *Agent) buildCatalogRecord() *catalogstate.GroupRecord {
	record := &catalogstate.GroupRecord{
		Members: a.stored.Catalog, GroupPlacement: catalogstate.GroupPlacement{Departed: []wire.HostID{a.self}},
	}
	if latest := a.server.summary.Latest; latest != nil && a.isCatalogLogObsolete(latest.Lineage) {
		record.DestroyedLineages = []uint64{latest.Lineage}
	}
	return record
}

// isCatalogLogObsolete reports whether this host's log of the catalog, which has lineage, is of no further use: another
// catalog has superseded it, or it was founded here and cannot commit its first entry.
func (a *Agent) isCatalogLogObsolete(lineage uint64) bool {
	known := &a.stored.Catalog
	hasFailedToCommit := lineage > known.Lineage && a.server.summary.IsLeaderOverdue && known.Index > 0 &&
		!known.HasHost(a.self)
	return a.isAbandonedCatalog(lineage) || lineage < known.Lineage || hasFailedToCommit
}

// isAbandonedCatalog reports whether lineage is that of an initialization other than the cluster's.
func (a *Agent) isAbandonedCatalog(lineage uint64) bool {
	return a.isInitialized() && !catalogstate.NeedsReconstruction(lineage) && lineage != a.host.Incarnation
}
