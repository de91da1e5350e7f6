package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// These are the times, in election timeouts, after which a silent voter, and a silent learner, of the catalog is
// replaced. A voter gets time for a restart.
const silentVoterTimeouts, silentLearnerTimeouts = 60, 3

// voterCandidate is what the choice of the catalog's voters knows about one host.
type voterCandidate struct {
	host wire.HostID
	zone string
	// hasReplicas says that the host votes in a group. Any other may be a spare that is switched off without notice, or
	// a lost host that has yet to be emptied, so the catalog does not move to it.
	hasReplicas                   bool
	isActive, isSilent, mustLeave bool
}

// planner is the state of the catalog's leader.
type planner struct {
	term      uint64
	startedAt time.Duration
	change    *request.Request // the last one, or nil
	changedAt time.Duration
	// The plan is made again when the view or the state's version has changed, and at nextAt.
	view    *task.View
	version uint64
	nextAt  time.Duration
	// silentAt holds when each host was last found to be silent.
	silentAt map[wire.HostID]time.Duration
	// hasReported says that the catalog has known all of this host's memberships at some time in this term.
	hasReported bool
}

// maintainCatalogVoters is the work of the catalog's leader. Its changes are fenced by its term.
func (a *Agent) maintainCatalogVoters() {
	s, p := &a.server, &a.planner
	if s.group == nil || !s.group.GetView().IsServing {
		return
	}
	view := s.group.GetView()
	if view.Term != p.term {
		*p = planner{term: view.Term, startedAt: a.now, silentAt: map[wire.HostID]time.Duration{}}
	}
	stamp, version := s.state.getProgress()
	isPeriodic := a.isDue(p.nextAt)
	if isPeriodic {
		p.nextAt = a.scheduleStep(a.config.ElectionTimeout / 2)
		for _, host := range listAwaitedHosts(a.client.hosts) {
			a.send(host, &message{IsNotice: true})
		}
		a.contactPastMembers(view.Membership)
	}
	isChanging := p.change != nil && !p.change.IsDone() || view.Membership.IsJoint()
	if isChanging || stamp.Lineage != view.Membership.Lineage || !isPeriodic && view == p.view && version == p.version {
		return
	}
	// A recovered catalog lists lost hosts as voters of groups, until this host has reported the recovered memberships.
	if p.hasReported = p.hasReported || a.hasReportedReplicas(); !p.hasReported {
		return
	}
	p.view = view
	p.version = version
	candidates := s.state.listVoterCandidates()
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
	for _, host := range a.server.state.listPastMembers() {
		if !current.HasHost(host) && len(a.registry.GetAddresses(host)) > 0 {
			a.environment.Redial(host) // a backoff could outlast contactTimeouts
			a.sendSurvey(host, surveyRequest{})
		}
	}
}

func (a *Agent) markSilentHosts(view *task.View, candidates []voterCandidate) {
	p, timeout := &a.planner, a.config.ElectionTimeout
	for i := range view.Progress {
		host, contactAt := view.Progress[i].Host, time.Duration(view.Progress[i].ContactAt.Load())
		silentAfter := max(contactAt, p.startedAt) + silentVoterTimeouts*timeout
		if slices.ContainsFunc(view.Membership.Learners, func(learner wire.Learner) bool { return learner.Host == host }) {
			silentAfter = max(contactAt, p.startedAt, p.changedAt) + silentLearnerTimeouts*timeout
		}
		delete(p.silentAt, host)
		if a.now >= silentAfter && host != a.self {
			p.silentAt[host] = a.now
		}
	}
	for i := range candidates {
		silentAt, wasSilent := p.silentAt[candidates[i].host]
		candidates[i].isSilent = wasSilent && a.now-silentAt < silentVoterTimeouts*timeout
	}
}

// planVoterChange returns the next change that brings the catalog to maxVoterCount voters, in as many zones as
// possible, on running hosts that hold replicas.
func planVoterChange(membership *wire.Membership, candidates []voterCandidate) (wire.MembershipChange, bool) {
	var members, outsiders []voterCandidate
	zoneCounts := map[string]int{}
	for _, c := range candidates {
		if membership.HasHost(c.host) {
			members = append(members, c)
			zoneCounts[c.zone]++
		} else if c.hasReplicas && c.isActive && !c.isSilent && !c.mustLeave {
			outsiders = append(outsiders, c)
		}
	}
	for _, learner := range membership.Learners {
		isUseless := func(c voterCandidate) bool { return c.host == learner.Host && (c.isSilent || c.mustLeave) }
		if slices.ContainsFunc(members, isUseless) {
			return wire.MembershipChange{Kind: wire.ChangeRemove, Host: learner.Host}, true
		}
	}
	if len(membership.Learners) > 0 {
		return wire.MembershipChange{}, false
	}
	if len(outsiders) > 0 {
		best := slices.MinFunc(outsiders, func(x, y voterCandidate) int { return zoneCounts[x.zone] - zoneCounts[y.zone] })
		change := wire.MembershipChange{Kind: wire.ChangeAdd, Host: best.host}
		i := slices.IndexFunc(members, func(c voterCandidate) bool { return c.mustLeave || c.isSilent })
		if i < 0 && len(membership.Voters) >= maxVoterCount {
			i = slices.IndexFunc(members, func(c voterCandidate) bool { return zoneCounts[c.zone] > zoneCounts[best.zone]+1 })
		}
		if i >= 0 {
			change.Replaces = members[i].host
		}
		return change, i >= 0 || len(membership.Voters) < maxVoterCount
	}
	i := slices.IndexFunc(members, func(c voterCandidate) bool { return c.mustLeave || c.isSilent && !c.hasReplicas })
	if i < 0 || len(membership.Voters) == 1 {
		return wire.MembershipChange{}, false
	}
	return wire.MembershipChange{Kind: wire.ChangeRemove, Host: members[i].host}, true
}
