package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Hosts that were restored from different backups derive different lineages, and a majority of them could elect a leader
// with the older data. So a restored voter compares its lineage with those of other hosts before its first campaign. The
// group may have moved between the backups, so those include hosts that are no voters, and voters that have no replica.

// restoreComparison is the progress of this run.
type restoreComparison struct {
	survey survey
	// firstID is that of the first request of this run.
	firstID uint64
	// isFinalRound says that survey began after the host had heard from every voter.
	isFinalRound, isComplete bool
	// lineages is the request, and answeredHosts the hosts that have answered it.
	lineages      map[wire.GroupID]uint64
	answeredHosts []wire.HostID
	// backupLineages holds those of registryContent.RestoredGroups, which the fill may drop during a comparison.
	backupLineages map[wire.GroupID]uint64
}

func newRestoreComparison(restoredGroups []report) restoreComparison {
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

// advanceRestoreComparison also runs before the host is verified, because a voter need run only once.
func (a *Agent) advanceRestoreComparison() {
	c := &a.restoreComparison
	if c.isComplete {
		return
	}
	var hosts []wire.HostID
	c.lineages = map[wire.GroupID]uint64{}
	for _, r := range a.replicas.list {
		if r.summary.IsRestoreUncompared {
			c.lineages[r.id] = r.summary.Latest.Lineage
		}
	}
	if len(c.lineages) > 0 {
		hosts = slices.Concat(a.listMemberHosts(), a.registry.ListContacts())
	}
	hosts = slices.DeleteFunc(sortHosts(hosts), func(host wire.HostID) bool {
		return host == a.self || slices.Contains(c.answeredHosts, host)
	})
	if a.host.IsVerified && !c.isFinalRound {
		c.survey, c.isFinalRound = survey{}, true
	}
	hasTimedOut := false
	if len(hosts) > 0 { // one that has stopped since, or that runs an earlier release, gets one election timeout
		a.advanceSurvey(&c.survey, hosts, surveyRequest{RestoredLineages: c.lineages})
		c.firstID = cmp.Or(c.firstID, c.survey.firstID)
		hasTimedOut = a.hasWaitedSince(c.survey.startedAt, 1)
	}
	if c.isFinalRound && (len(hosts) == 0 || hasTimedOut) {
		c.isComplete = true
		a.replicas.reviewedPhase = clientPhase{}
	}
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
	if answer == nil || received.ID > a.surveys.lastID || received.ID < c.firstID {
		return
	}
	c.answeredHosts = sortHosts(append(c.answeredHosts, host))
	for i, id := range slices.Concat(answer.ForeignGroups, answer.MovedGroups) {
		r := a.replicas.byID[id]
		if r == nil || r.summary.Latest == nil || r.summary.Latest.Lineage != c.lineages[id] {
			continue
		}
		// A host that is a member in neither backup does not need the group's latest one.
		isConflicting := c.backupLineages[id] == c.lineages[id] && (i < len(answer.ForeignGroups) || r.summary.Latest.HasHost(host))
		if isConflicting || slices.Contains(describeMembership(r.summary.Latest, false).Voters, host) {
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
	a.registry.update(func(content *registryContent) {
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
