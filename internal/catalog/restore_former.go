package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A group that was destroyed by force may have changed its voters without the catalog. A majority of the recorded voters
// has stored the first such change. So each host keeps the voters of the log that it deletes, and a restore follows them.

// formerVoters holds the voter sets of a deleted log that differ from GroupRestore.FormerVoters.
type formerVoters struct {
	// Generation is that of the record at the deletion.
	Generation uint64          `json:"generation"`
	Sets       [][]wire.HostID `json:"sets"`
}

// formerGroupRequest describes a destroyed group. A membership with a lower term than Term precedes the recorded one.
type formerGroupRequest struct {
	Group    wire.GroupID `json:"group"`
	Lineages []uint64     `json:"lineages"`
	Term     uint64       `json:"term"`
}

type formerGroupAnswer struct {
	Group wire.GroupID `json:"group"`
	// HasLog says that the host has not deleted its replica.
	HasLog    bool            `json:"has_log,omitempty"`
	VoterSets [][]wire.HostID `json:"voter_sets,omitempty"`
}

func (r *GroupRecord) buildFormerGroupRequest() *formerGroupRequest {
	return &formerGroupRequest{Group: r.ID, Lineages: r.DestroyedLineages, Term: r.Term}
}

func (a *Agent) describeFormerGroup(asked *formerGroupRequest) *formerGroupAnswer {
	answer := &formerGroupAnswer{Group: asked.Group, VoterSets: slices.Clone(a.stored.FormerVoters[asked.Group].Sets)}
	r := a.replicas.byID[asked.Group]
	if r == nil || r.summary.Latest == nil || !slices.Contains(asked.Lineages, r.summary.Latest.Lineage) {
		return answer
	}
	answer.HasLog = true
	for _, membership := range []*wire.Membership{r.summary.Latest, cmp.Or(r.summary.Committed, r.summary.Latest)} {
		for _, voters := range [][]wire.Member{membership.Voters, membership.Outgoing} {
			if len(voters) > 0 && membership.Position.Term >= asked.Term {
				answer.VoterSets = append(answer.VoterSets, (&wire.Membership{Voters: voters}).ListHosts())
			}
		}
	}
	return answer
}

// maintainFormerVoters stores the voters of r before action deletes its log, until the group has a successor.
func (a *Agent) maintainFormerVoters(r *replica, action replicaAction) {
	stored, isStored := a.stored.FormerVoters[r.id]
	switch record := r.record; {
	case record == nil:
	case record.State == GroupCreated:
		if isStored && record.Generation >= stored.Generation {
			a.registry.update(func(content *registryContent) { delete(content.FormerVoters, r.id) })
		}
	case action == replicaDeleteDestroyed && len(record.FormerVoters) > 0:
		sets := a.describeFormerGroup(record.buildFormerGroupRequest()).VoterSets
		slices.SortFunc(sets, slices.Compare)
		sets = slices.DeleteFunc(slices.CompactFunc(sets, slices.Equal), func(voters []wire.HostID) bool {
			return slices.Equal(voters, record.FormerVoters)
		})
		if len(sets) == 0 {
			return
		}
		a.registry.update(func(content *registryContent) {
			if content.FormerVoters == nil {
				content.FormerVoters = map[wire.GroupID]formerVoters{}
			}
			content.FormerVoters[r.id] = formerVoters{Generation: record.Generation, Sets: sets}
		})
		a.postRegistry() // so that no write deletes the log without it
	}
}

// formerGroupCheck is the progress of one restore with the voters that the catalog has not recorded.
type formerGroupCheck struct {
	survey     survey
	askedHosts []wire.HostID
	answers    map[wire.HostID]*formerGroupAnswer
	hasPassed  bool
}

// advanceFormerGroupCheck reports whether the check has ended. err is its result, or else what it is waiting for.
func (a *Agent) advanceFormerGroupCheck(
	c *formerGroupCheck, record *GroupRecord, voters []wire.HostID, hosts []HostRecord,
) (hasEnded bool, err error) {
	if c.hasPassed || len(record.FormerVoters) == 0 || record.State == GroupCreated {
		return true, nil
	}
	var voterSets [][]wire.HostID
	for _, host := range c.askedHosts {
		if received := a.getContact(host).answer; c.survey.isAnsweredBy(a.getContact(host)) {
			if received.FormerGroup != nil && received.FormerGroup.Group == record.ID {
				c.answers[host] = received.FormerGroup
			} else if c.answers[host] == nil && a.hasWaitedSince(c.survey.startedAt, 1) { // an earlier release ignores the request
				c.answers[host] = &formerGroupAnswer{HasLog: true}
			}
		}
		voterSets = append(voterSets, cmp.Or(c.answers[host], &formerGroupAnswer{}).VoterSets...)
	}
	if asked := sortHosts(slices.Concat(c.askedHosts, record.FormerVoters, slices.Concat(voterSets...))); len(asked) > len(c.askedHosts) {
		c.askedHosts, c.survey = asked, survey{}
	}
	isComplete := a.advanceSurvey(&c.survey, c.askedHosts, surveyRequest{FormerGroup: record.buildFormerGroupRequest()})
	silent := slices.DeleteFunc(slices.Clone(voters), func(host wire.HostID) bool {
		return c.answers[host] != nil || !slices.Contains(c.askedHosts, host)
	})
	if len(silent) > 0 {
		return false, fmt.Errorf("hosts %v have not said which voters the destroyed group had", silent)
	}
	if !isComplete {
		return false, nil
	}
	informed := slices.Clone(voters)
	for _, host := range c.askedHosts {
		if answer := c.answers[host]; answer != nil && !answer.HasLog {
			informed = append(informed, host)
		}
	}
	for _, former := range voterSets {
		if err = checkFormerVoters(former, informed, hosts); err != nil {
			return true, err
		}
	}
	c.hasPassed = true
	return true, nil
}
