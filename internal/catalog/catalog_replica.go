package catalog

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (a *Agent) startCatalogReplica() {
	if s := &a.server; s.group == nil {
		s.state = newState(a.environment.Wake)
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
	isAbandoned := a.isInitialized() && !needsFill(latest.Lineage) && latest.Lineage != a.host.Incarnation
	// A crash can lose the first entry of a founded catalog, so no host is bound to it before that has committed.
	isEstablished := s.summary.Committed != nil || latest.Lineage == a.stored.Catalog.Lineage
	if s.summary.Latest != nil && a.isInitialized() && !isAbandoned && isEstablished {
		a.learnCatalog(new(describeMembership(cmp.Or(s.summary.Committed, latest), s.summary.Committed != nil)))
	}
	isMember := a.stored.Catalog.hasHost(a.self)
	isOutdated := s.summary.Latest != nil && (isAbandoned || latest.Lineage < a.stored.Catalog.Lineage)
	isUnused := !isMember && (s.summary.IsRemoved || s.summary.IsLeaderOverdue) && len(a.stored.Catalog.Voters) > 0 &&
		a.stored.Catalog.Index >= latest.Position.Index
	switch {
	case isOutdated || isUnused && (s.group != nil || s.summary.Latest != nil):
		a.environment.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup, Lineage: latest.Lineage})
	case isMember || s.summary.Latest != nil:
		a.startCatalogReplica()
	}
	// The log may end in a later membership that never committed. The loop decides whether the removal supersedes it.
	if known := &a.stored.Catalog; !isMember && !isUnused && s.summary.IsRemoved && known.Index > 0 &&
		known.Lineage == latest.Lineage {
		removedAt := &wire.Position{Index: known.Index, Term: known.Term}
		a.environment.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup, Lineage: latest.Lineage, RemovedAt: removedAt})
	}
	// Otherwise lost hosts that reach each other would create groups that the cluster has too.
	if a.isDeclaredLost && s.group != nil && s.group != s.haltedGroup {
		s.haltedGroup = s.group
		a.environment.PostEvent(loop.SetHint{Group: s.group, Hint: raft.Hint{IsHostLost: true}})
	}
	// A removed host may share no group with any other, so that no frame tells it of the new members.
	if s.group != nil && (s.summary.IsRemoved || s.summary.IsLeaderOverdue) && a.isDue(s.lookupAt) {
		s.lookupAt = a.scheduleStep(a.config.ElectionTimeout)
		a.client.isSyncDue = true
	}
	if s.state != nil {
		stamp, _ := s.state.getProgress()
		a.client.isSyncDue = a.client.isSyncDue || stamp.Lineage == a.stored.Catalog.Lineage && stamp.Epoch > a.stored.Epoch
	}
}
