package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// These are the times, in election timeouts, after which a silent voter, and a silent learner, of the catalog is
// replaced. A voter gets time for a restart.
const silentVoterTimeouts, silentLearnerTimeouts = 60, 3

// voterReviewDelayPerHost keeps the registrations of a large cluster from each causing a plan over all hosts.
const voterReviewDelayPerHost = 10 * time.Microsecond

// planner is the state of the catalog's leader.
type planner struct {
	term      uint64
	startedAt time.Duration
	change    *request.Request // the last one, or nil
	changedAt time.Duration
	// The plan is made again when the view has changed, from reviewAt on when the state's version has, and at nextAt.
	view             *task.View
	version          uint64
	reviewAt, nextAt time.Duration
	// silences holds when each host was last found to be silent.
	silences map[wire.HostID]silenceObservation
	// storage holds when each member's log was last found to work.
	storage map[wire.HostID]storageObservation
	// hasReported says that the catalog has known all of this host's memberships at some time in this term.
	hasReported bool
}

// silenceObservation excludes a host from the voters for silentVoterTimeouts, or until it has another process.
type silenceObservation struct {
	process    identity.Process
	observedAt time.Duration
}

type storageObservation struct {
	matchIndex uint64
	workedAt   time.Duration
}

// maintainCatalogVoters is the work of the catalog's leader. Its changes are fenced by its term.
func (a *Agent) maintainCatalogVoters() {
	s, p := &a.server, &a.planner
	if s.group == nil || !s.group.GetView().IsServing {
		return
	}
	view := s.group.GetView()
	if view.Term != p.term {
		*p = planner{
			term: view.Term, startedAt: a.now,
			silences: map[wire.HostID]silenceObservation{}, storage: map[wire.HostID]storageObservation{},
		}
	}
	stamp, version := s.state.GetProgress()
	isPeriodic := a.isDue(p.nextAt)
	if isPeriodic {
		p.nextAt = a.scheduleStep(voterReviewInterval.ToDuration(a.config.ElectionTimeout))
		for _, host := range catalogstate.ListAwaitedHosts(a.client.hosts) {
			a.send(host, &message{IsNotice: true})
		}
		a.contactPastMembers(view.Membership)
	}
	isChanging := p.change != nil && !p.change.IsDone() || view.Membership.IsJoint()
	isOutdated := isPeriodic || view != p.view || version != p.version && a.isDue(p.reviewAt)
	if isChanging || stamp.Lineage != view.Membership.Lineage || !isOutdated {
		return
	}
	// A recovered catalog lists lost hosts as voters of groups, until this host has reported the recovered memberships.
	if p.hasReported = p.hasReported || a.hasReportedReplicas(); !p.hasReported {
		return
	}
	p.view = view
	p.version = version
	candidates := s.state.ListVoterCandidates()
	p.reviewAt = a.now + time.Duration(len(candidates))*voterReviewDelayPerHost
	a.markSilentHosts(view, candidates)
	if change, isDue := planVoterChange(view.Membership, candidates); isDue {
		p.changedAt = a.now
		p.change = &request.Request{EntryKind: wire.EntryMembership, Data: change.AppendTo(nil), Fence: view.Term}
		a.environment.Submit(s.group, p.change)
	}
}

func (a *Agent) hasReportedReplicas() bool {
	isUnreported := func(r *replica) bool {
		return a.findUnreported(r) != nil || a.isRecoveryWithheld(r) && !a.recovery.isComplete
	}
	return a.client.version != 0 && !slices.ContainsFunc(a.replicas.list, isUnreported)
}

// contactPastMembers tells former members where the catalog is. One that is recovered, or emptied and initialized, may
// know no current host, and would begin a second catalog.
func (a *Agent) contactPastMembers(current *wire.Membership) {
	for _, host := range a.server.state.ListPastMembers() {
		if !current.HasHost(host) && len(a.registry.GetAddresses(host)) > 0 {
			a.environment.Redial(host) // a backoff could outlast contactTimeouts
			a.sendSurvey(host, surveyRequest{})
		}
	}
}

// observeStorage takes a member's log to work unless the polls report its host as silent, and it lacks entries and has
// stored none since the last observation. A host whose disk fails reports itself, and still answers heartbeats.
func (a *Agent) observeStorage(view *task.View) {
	var highestIndex uint64
	for i := range view.Progress {
		highestIndex = max(highestIndex, view.Progress[i].MatchIndex.Load())
	}
	reported := a.collectPresence(true).Silent
	for i := range view.Progress {
		host, matchIndex := view.Progress[i].Host, view.Progress[i].MatchIndex.Load()
		if matchIndex != a.planner.storage[host].matchIndex || matchIndex >= highestIndex || !reported.HasHost(host) {
			a.planner.storage[host] = storageObservation{matchIndex: matchIndex, workedAt: a.now}
		}
	}
}

func (a *Agent) markSilentHosts(view *task.View, candidates []catalogstate.VoterCandidate) {
	p, timeout := &a.planner, a.config.ElectionTimeout
	a.observeStorage(view)
	for i := range view.Progress {
		host := view.Progress[i].Host
		contactAt := min(view.Progress[i].GetContactTime(), p.storage[host].workedAt)
		silentAfter := max(contactAt, p.startedAt) + silentVoterTimeouts*timeout
		if slices.ContainsFunc(view.Membership.Learners, func(learner wire.Learner) bool { return learner.Host == host }) {
			silentAfter = max(contactAt, p.startedAt, p.changedAt) + silentLearnerTimeouts*timeout
		}
		delete(p.silences, host)
		if a.now >= silentAfter && host != a.self {
			p.silences[host] = silenceObservation{process: a.registry.GetAdmittedProcess(host), observedAt: a.now}
		}
	}
	for i := range candidates {
		c := &candidates[i]
		silence, wasSilent := p.silences[c.Host]
		c.IsSilent = wasSilent && a.registry.HasAdmitted(c.Host, silence.process) && a.now-silence.observedAt < silentVoterTimeouts*timeout
	}
}

// planVoterChange returns the next change that brings the catalog to maxVoterCount voters. The planner chooses them as
// for any managed group. Unlike those, the catalog shrinks if a voter that must go has no replacement.
func planVoterChange(membership *wire.Membership, candidates []catalogstate.VoterCandidate) (wire.MembershipChange, bool) {
	members := catalogstate.DescribeMembership(membership, false)
	view := &placement.View{Groups: []placement.Group{{Voters: members.Voters, VoterCount: identity.MaxVoterCount}}}
	var uselessVoter wire.HostID
	for _, c := range candidates {
		if members.HasLearner(c.Host) && (c.IsSilent || c.MustLeave) {
			return wire.MembershipChange{Kind: wire.ChangeRemove, Host: c.Host}, true
		}
		if slices.Contains(members.Voters, c.Host) && (c.MustLeave || c.IsSilent && !c.HasReplicas) {
			uselessVoter = cmp.Or(uselessVoter, c.Host)
		}
		view.Hosts = append(view.Hosts, placement.Host{
			ID: c.Host, Zone: c.Zone, AcceptsReplicas: c.HasReplicas && c.IsActive, IsLeaving: c.MustLeave || c.IsSilent,
		})
	}
	if len(members.Learners) > 0 {
		return wire.MembershipChange{}, false
	}
	if moves := placement.ListRequiredMoves(view); len(moves) > 0 {
		return buildChange(moves[0]), true
	}
	isSuccessor := func(c catalogstate.VoterCandidate) bool { return c.IsActive && !c.IsSilent && !c.MustLeave }
	isLastLeaving := func(c catalogstate.VoterCandidate) bool {
		return c.IsLeaving && c.Host == uselessVoter && len(members.Voters) == 1
	}
	if i := slices.IndexFunc(candidates, isSuccessor); i >= 0 && slices.ContainsFunc(candidates, isLastLeaving) {
		return buildChange(placement.Move{Add: candidates[i].Host, Remove: uselessVoter}), true
	}
	return buildChange(placement.Move{Remove: uselessVoter}), uselessVoter != 0 && len(members.Voters) > 1
}
