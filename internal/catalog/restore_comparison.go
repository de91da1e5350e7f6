package catalog

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Hosts that were restored from different backups derive different lineages, and a majority of them could elect a leader
// with the older data. So a restored voter compares its lineage with those of the other voters before its first campaign.

// restoreComparison is the progress of this run.
type restoreComparison struct {
	survey survey
	// firstID is that of the first request of this run.
	firstID uint64
	// isFinalRound says that survey began after the host had heard from every voter.
	isFinalRound, isComplete bool
	// lineages is the request, and answeredHosts the voters that have answered it.
	lineages      map[wire.GroupID]uint64
	answeredHosts []wire.HostID
}

// restoreComparisonAnswer lists the groups of a request of which the host has a log with another lineage.
type restoreComparisonAnswer struct {
	ForeignGroups []wire.GroupID `json:"foreign,omitempty"`
}

// advanceRestoreComparison also runs before the host is verified, because a voter need run only once.
func (a *Agent) advanceRestoreComparison() {
	c := &a.restoreComparison
	if c.isComplete {
		return
	}
	var voters []wire.HostID
	c.lineages = map[wire.GroupID]uint64{}
	for _, r := range a.replicas.list {
		if r.summary.IsRestoreUncompared {
			c.lineages[r.id] = r.summary.Latest.Lineage
			voters = append(voters, describeMembership(r.summary.Latest, false).Voters...)
		}
	}
	voters = slices.DeleteFunc(sortHosts(voters), func(host wire.HostID) bool {
		return host == a.self || slices.Contains(c.answeredHosts, host)
	})
	if a.host.IsVerified && !c.isFinalRound {
		c.survey, c.isFinalRound = survey{}, true
	}
	hasTimedOut := false
	if len(voters) > 0 { // one that has stopped since, or that runs an earlier release, gets one election timeout
		a.advanceSurvey(&c.survey, voters, surveyRequest{RestoredLineages: c.lineages})
		c.firstID = cmp.Or(c.firstID, c.survey.firstID)
		hasTimedOut = a.hasWaitedSince(c.survey.startedAt, 1)
	}
	if c.isFinalRound && (len(voters) == 0 || hasTimedOut) {
		c.isComplete = true
		a.replicas.reviewedPhase = clientPhase{}
	}
}

func (a *Agent) answerRestoreComparison(lineages map[wire.GroupID]uint64) *restoreComparisonAnswer {
	answer := &restoreComparisonAnswer{}
	for _, r := range a.replicas.list {
		if lineage := lineages[r.id]; lineage != 0 && r.summary.Latest != nil && r.summary.Latest.Lineage != lineage {
			answer.ForeignGroups = append(answer.ForeignGroups, r.id)
		}
	}
	return answer
}

// storeRestoreComparison makes a conflict durable, since the later silence of host would hide it.
func (a *Agent) storeRestoreComparison(host wire.HostID, received *surveyAnswer) {
	c, answer := &a.restoreComparison, received.RestoreComparison
	if answer == nil || received.ID > a.surveys.lastID || received.ID < c.firstID {
		return
	}
	c.answeredHosts = sortHosts(append(c.answeredHosts, host))
	for _, id := range answer.ForeignGroups {
		r := a.replicas.byID[id]
		if r == nil || !r.summary.IsRestoreUncompared || r.summary.Latest.Lineage != c.lineages[id] ||
			!slices.Contains(describeMembership(r.summary.Latest, false).Voters, host) {
			continue
		}
		a.registry.update(func(content *registryContent) {
			if content.ConflictingRestores == nil {
				content.ConflictingRestores = map[wire.GroupID]uint64{}
			}
			content.ConflictingRestores[id] = c.lineages[id]
		})
		a.replicas.reviewedPhase = clientPhase{}
	}
}

// hasRestoreConflict reports whether another voter of r was restored from a different backup.
func (a *Agent) hasRestoreConflict(r *replica) bool {
	return r.summary.Latest != nil && a.stored.ConflictingRestores[r.id] == r.summary.Latest.Lineage
}
