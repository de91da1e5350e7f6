package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Hosts that were restored from different backups derive different lineages, and a majority of them could elect a leader
// with the older data. So a restored voter compares its lineage with those of other hosts before its first campaign. The
// group may have moved between the backups, so those include hosts that are no voters, and voters that have no replica.
// Silence is no evidence, so the comparison lasts until each host has answered once or is excluded.

// restoreComparison is the progress of this run.
type restoreComparison struct {
	survey     survey
	isComplete bool
	// lineages is the request, and awaitedHosts the hosts that have yet to answer it.
	lineages     map[wire.GroupID]uint64
	awaitedHosts []wire.HostID
	// backupLineages holds those of identity.Content.RestoredGroups, which the fill may drop during a comparison.
	backupLineages map[wire.GroupID]uint64
}

func newRestoreComparison(restoredGroups []catalogstate.Report) restoreComparison {
	c := restoreComparison{backupLineages: map[wire.GroupID]uint64{}}
	for i := range restoredGroups {
		c.backupLineages[restoredGroups[i].Group] = restoredGroups[i].Lineage
	}
	return c
}

// restoreComparisonAnswer lists the groups of a request of which the host has a log with another lineage.
type restoreComparisonAnswer struct {
	ForeignGroups []wire.GroupID `json:"foreign,omitempty"`
	// MovedGroups lists those of which it has no log, and to which its backups give another lineage.
	MovedGroups []wire.GroupID `json:"moved,omitempty"`
}

// advanceRestoreComparison also runs before the host is verified, because another host need run only once.
func (a *Agent) advanceRestoreComparison() {
	c := &a.restoreComparison
	if c.isComplete {
		return
	}
	c.lineages = map[wire.GroupID]uint64{}
	for _, r := range a.replicas.list {
		if r.summary.IsRestoreUncompared {
			c.lineages[r.id] = r.summary.Latest.Lineage
		}
	}
	a.maintainStoredRestoreComparison()
	hosts := a.listUncomparedHosts()
	if len(hosts) > 0 {
		a.advanceSurvey(&c.survey, hosts, surveyRequest{RestoredLineages: c.lineages})
	}
	c.isComplete = a.host.IsVerified && len(hosts) == 0
	if c.isComplete || !slices.Equal(hosts, c.awaitedHosts) {
		c.awaitedHosts = hosts
		a.replicas.reviewedPhase = clientPhase{}
	}
}

// maintainStoredRestoreComparison limits the wait to a restored directory. A replica that catches up after a recovery
// or a restore of one group has the same kind of log, and must not depend on unrelated hosts.
func (a *Agent) maintainStoredRestoreComparison() {
	hasUncompared, isStored := len(a.restoreComparison.lineages) > 0, a.stored.RestoreComparison != nil
	// The restore of an earlier release has not stored RestoredGroups.
	isRestored := len(a.stored.RestoredGroups) > 0 || a.host.Incarnation == wire.InheritedIncarnation && a.stored.Catalog.Lineage == 0
	switch {
	case hasUncompared && !isStored && isRestored:
		var hosts []wire.HostID
		for i := range a.stored.RestoredGroups {
			hosts = append(hosts, a.stored.RestoredGroups[i].ListHosts()...)
		}
		a.rememberHosts(catalogstate.SortHosts(hosts)) // so that the catalog records them, and they can be declared lost
		a.registry.Update(func(content *identity.Content) { content.RestoreComparison = &identity.RestoreComparison{} })
	case !hasUncompared && isStored && a.host.IsVerified:
		a.registry.Update(func(content *identity.Content) { content.RestoreComparison = nil })
	}
}

// listUncomparedHosts returns the hosts of the backups, the address book and the catalog that have yet to answer.
func (a *Agent) listUncomparedHosts() []wire.HostID {
	stored := a.stored.RestoreComparison
	if stored == nil || len(a.restoreComparison.lineages) == 0 {
		return nil
	}
	peers := a.registry.GetPeers()
	return slices.DeleteFunc(catalogstate.SortHosts(append(a.listKnownHosts(), a.stored.KnownHosts.ListHosts()...)), func(host wire.HostID) bool {
		return host == a.self || stored.AnsweredHosts.HasHost(host) || peers[host].Exclusion != catalogstate.Exclusion{} ||
			slices.Contains(a.revokedHosts, host)
	})
}

// describeRestoreComparison returns why r may not campaign yet, or nil.
func (a *Agent) describeRestoreComparison(r *replica) error {
	hosts := a.restoreComparison.awaitedHosts
	if !r.summary.IsRestoreUncompared || len(hosts) == 0 {
		return nil
	}
	return fmt.Errorf("this replica was restored, and waits for hosts %v, which may have a newer backup; start them, or run "+
		"`termraft hosts declare-lost` (Host.DeclareHostLost) for each", hosts)
}

// isRestoreAwaitingCatalog reports whether an operator is declaring a host lost in a restored cluster whose running hosts
// have had the time to found a catalog. They may be a minority only because of the lost hosts.
func (a *Agent) isRestoreAwaitingCatalog() bool {
	return a.stored.RestoreComparison != nil &&
		slices.ContainsFunc(a.calls, func(call *Call) bool { return call.isLossDeclaration && !call.isDone }) &&
		a.hasWaitedSince(a.startedAt, rebuildDelayTimeouts)
}

// answerRestoreComparison also stores the conflicts that it finds, because this host may not ask the sender of lineages.
func (a *Agent) answerRestoreComparison(lineages map[wire.GroupID]uint64) *restoreComparisonAnswer {
	answer := &restoreComparisonAnswer{}
	for _, id := range slices.Sorted(maps.Keys(lineages)) {
		r, backupLineage := a.replicas.byID[id], a.restoreComparison.backupLineages[id]
		switch hasLog := r != nil && r.summary.Latest != nil; {
		case hasLog && r.summary.Latest.Lineage != lineages[id]:
			answer.ForeignGroups = append(answer.ForeignGroups, id)
			if r.summary.Latest.Lineage == backupLineage {
				a.storeRestoreConflict(r)
			}
		case !hasLog && backupLineage != 0 && backupLineage != lineages[id]:
			answer.MovedGroups = append(answer.MovedGroups, id)
		}
	}
	return answer
}

func (a *Agent) storeRestoreComparison(host wire.HostID, received *surveyAnswer) {
	c, answer := &a.restoreComparison, received.RestoreComparison
	stored := a.stored.RestoreComparison
	if answer == nil || stored == nil || c.survey.firstID == 0 || received.ID > a.surveys.lastID || received.ID < c.survey.firstID {
		return
	}
	a.registry.Update(func(*identity.Content) {
		stored.AnsweredHosts = catalogstate.MergeRanges(stored.AnsweredHosts, []catalogstate.HostRange{{host, host}})
	})
	for i, id := range slices.Concat(answer.ForeignGroups, answer.MovedGroups) {
		r := a.replicas.byID[id]
		if r == nil || r.summary.Latest == nil || r.summary.Latest.Lineage != c.lineages[id] {
			continue
		}
		// A host that is a member in neither backup does not need the group's latest one.
		isConflicting := c.backupLineages[id] == c.lineages[id] && (i < len(answer.ForeignGroups) || r.summary.Latest.HasHost(host))
		if isConflicting || slices.Contains(catalogstate.DescribeMembership(r.summary.Latest, false).Voters, host) {
			a.storeRestoreConflict(r)
		}
	}
}

// storeRestoreConflict makes a conflict durable, since the later silence of the other host would hide it. A group that
// has had a leader continues: it may have acknowledged writes that no backup has.
func (a *Agent) storeRestoreConflict(r *replica) {
	if !r.summary.IsRestoreUncompared || a.hasRestoreConflict(r) {
		return
	}
	a.registry.Update(func(content *identity.Content) {
		if content.ConflictingRestores == nil {
			content.ConflictingRestores = map[wire.GroupID]uint64{}
		}
		content.ConflictingRestores[r.id] = r.summary.Latest.Lineage
	})
	a.replicas.reviewedPhase = clientPhase{}
}

// hasRestoreConflict reports whether another host was restored from a different backup of the group of r.
func (a *Agent) hasRestoreConflict(r *replica) bool {
	return r.summary.Latest != nil && a.stored.ConflictingRestores[r.id] == r.summary.Latest.Lineage
}
