package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A group that was destroyed by force may have changed its voters without the catalog. A majority of the recorded voters
// has stored the first such change. So each host keeps the voters of the log that it deletes. That majority may be lost, so a
// call that uses the id again asks every host.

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

func buildFormerGroupRequest(r *catalogstate.GroupRecord) *formerGroupRequest {
	return &formerGroupRequest{Group: r.ID, Lineages: r.DestroyedLineages, Term: r.Term}
}

// describeFormerGroup returns nil until the host is verified, because its disk may have been rolled back.
func (a *Agent) describeFormerGroup(asked *formerGroupRequest) *formerGroupAnswer {
	if !a.host.IsVerified {
		return nil
	}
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
	case record.State == catalogstate.GroupCreated:
		if isStored && record.Generation >= stored.Generation {
			a.registry.Update(func(content *identity.Content) { delete(content.FormerVoters, r.id) })
		}
	case action == replicaDeleteDestroyed && len(record.FormerVoters) > 0:
		sets := a.describeFormerGroup(buildFormerGroupRequest(record)).VoterSets
		slices.SortFunc(sets, slices.Compare)
		sets = slices.DeleteFunc(slices.CompactFunc(sets, slices.Equal), func(voters []wire.HostID) bool {
			return slices.Equal(voters, record.FormerVoters)
		})
		if len(sets) == 0 {
			return
		}
		a.registry.Update(func(content *identity.Content) {
			if content.FormerVoters == nil {
				content.FormerVoters = map[wire.GroupID]identity.FormerVoters{}
			}
			content.FormerVoters[r.id] = identity.FormerVoters{Generation: record.Generation, Sets: sets}
		})
		a.postRegistry() // so that no write deletes the log without it
	}
}

// formerGroupCheck establishes, for one call, that the previous group with an id can no longer serve.
type formerGroupCheck struct {
	// voters are those of the new group, if known. Each deletes its old replica before it enrolls.
	voters []wire.HostID
	// skippedHosts are asked, but not awaited. One that is a known voter of the previous group still counts as running it.
	skippedHosts []wire.HostID
	// isUnattended makes the call wait for a silent majority instead of failing, because no caller would repeat it.
	isUnattended bool

	request     formerGroupRequest
	survey      survey
	answers     map[wire.HostID]*formerGroupAnswer
	namedVoters []wire.HostID
	hasPassed   bool
}

// storeFormerGroupAnswer passes an answer to the calls that need it, since contact.answer holds only the latest one.
func (a *Agent) storeFormerGroupAnswer(host wire.HostID, received *surveyAnswer) {
	if received.FormerGroup == nil || received.ID > a.surveys.lastID {
		return
	}
	for _, call := range a.calls {
		c := call.formerGroup
		if c != nil && c.request.Group == received.FormerGroup.Group && c.survey.firstID != 0 && received.ID >= c.survey.firstID {
			c.storeAnswer(host, received.FormerGroup, a.surveys.lastID+1)
		}
	}
}

// storeAnswer voids what the voters that answer is the first to name have said before the request nextID. The group may
// have added them since.
func (c *formerGroupCheck) storeAnswer(host wire.HostID, answer *formerGroupAnswer, nextID uint64) {
	for _, voter := range slices.Concat(answer.VoterSets...) {
		if !slices.Contains(c.namedVoters, voter) {
			c.namedVoters = append(c.namedVoters, voter)
			c.survey.firstID = nextID
			delete(c.answers, voter)
		}
	}
	c.answers[host] = answer
}

// advanceFormerGroupCheck reports whether call may use the id of record. Otherwise it ends call, or schedules its next
// exchange and says what it is waiting for.
func (a *Agent) advanceFormerGroupCheck(call *Call, record *catalogstate.GroupRecord) (hasPassed bool) {
	c := call.formerGroup
	if len(record.FormerVoters) == 0 {
		return true
	}
	if !call.query.AllHosts { // the next answer completes client.hosts
		call.query.AllHosts = true
		return false
	}
	if c.answers == nil || !slices.Equal(c.request.Lineages, record.DestroyedLineages) {
		*c = formerGroupCheck{
			voters: c.voters, skippedHosts: c.skippedHosts, isUnattended: c.isUnattended,
			request: *buildFormerGroupRequest(record),
			answers: map[wire.HostID]*formerGroupAnswer{}, namedVoters: slices.Clone(record.FormerVoters),
		}
	}
	if c.hasPassed {
		return true
	}
	isRefused, err := a.surveyFormerGroup(c, record.FormerVoters)
	switch call.Err = err; {
	case isRefused:
		call.finish(err)
	case err != nil:
		call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
	}
	c.hasPassed = err == nil
	return c.hasPassed
}

// surveyFormerGroup returns why the previous group may still serve, or nil. isRefused says that a known majority is silent.
func (a *Agent) surveyFormerGroup(c *formerGroupCheck, recordedVoters []wire.HostID) (isRefused bool, err error) {
	voterSets := [][]wire.HostID{recordedVoters}
	var silent, withLog []wire.HostID
	informed := slices.Clone(c.voters)
	for _, host := range slices.Sorted(maps.Keys(c.answers)) {
		voterSets = append(voterSets, c.answers[host].VoterSets...)
		if c.answers[host].HasLog {
			withLog = append(withLog, host)
		} else {
			informed = append(informed, host)
		}
	}
	for host, record := range a.client.hosts {
		if record.IsIncluded() && c.answers[host] == nil {
			silent = append(silent, host)
		}
	}
	if a.now >= c.survey.nextAt {
		for _, host := range withLog {
			a.send(host, &message{IsNotice: true})
		}
	}
	asked := catalogstate.SortHosts(slices.Concat(silent, withLog, slices.Concat(voterSets...)))
	a.advanceSurvey(&c.survey, asked, surveyRequest{FormerGroup: &c.request})
	for _, former := range voterSets {
		if err = a.checkFormerVoters(former, slices.Concat(informed, withLog)); err != nil && !c.isUnattended {
			return a.hasWaitedSince(c.survey.startedAt, 1), err
		}
	}
	silent = slices.DeleteFunc(catalogstate.SortHosts(silent), func(host wire.HostID) bool { return slices.Contains(c.skippedHosts, host) })
	if len(silent) > 0 {
		return false, fmt.Errorf("hosts %v do not answer, and the previous group with this id may have moved to them; start "+
			"them, run `termraft hosts declare-lost`, or list those that never had the group in SkippedHosts "+
			"(--skip-hosts of `groups create` and `restore-group`)", silent)
	}
	for _, former := range voterSets {
		if a.checkFormerVoters(former, informed) != nil {
			return false, fmt.Errorf("hosts %v have not deleted the previous group with this id yet; check that they reach "+
				"the catalog", withLog)
		}
	}
	return false, nil
}

// checkFormerVoters fails if the voters former of a group that was destroyed by force could still elect a leader. An
// excluded host is refused; any other outside informed may not have heard of the destruction.
func (a *Agent) checkFormerVoters(former, informed []wire.HostID) error {
	uninformed := slices.DeleteFunc(slices.Clone(former), func(voter wire.HostID) bool {
		state := a.client.hosts[voter].State
		return slices.Contains(informed, voter) || state == catalogstate.HostLost || state == catalogstate.HostDecommissioned
	})
	if len(uninformed) > len(former)/2 {
		return fmt.Errorf("hosts %v are a majority of the group that was destroyed by force, and could still run it; "+
			"make them voters of the new group, or declare them lost with `termraft hosts declare-lost`", uninformed)
	}
	return nil
}
