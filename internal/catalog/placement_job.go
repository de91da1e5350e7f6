package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// placementJob is the state with which the catalog's leader places replicas in one term. Each of its decisions is an
// entry of the catalog's log, fenced by that term, before anybody acts on it.
type placementJob struct {
	state *State
	term  uint64
	// plan and schedule are empty unless isActive is set. The moves of plan are in schedule.
	records  records
	plan     placement.Plan
	schedule schedule
	isActive bool
	// refreshAt is the earliest time for the next copy of the records. Probes and requests are repeated at tickAt.
	refreshAt, tickAt time.Duration
	command           *jobCommand // nil unless one is in progress
	commandVersion    uint64      // of the state after the last command
	monitor           hostMonitor
	formation         formation
	sentMoves         map[wire.GroupID]sentMove
	// cancellationCounts counts, for each group, the learners that have not caught up in time since one last has.
	cancellationCounts map[wire.GroupID]int
	// notifiedGenerations holds the generation of each pending group whose initial voters have been notified.
	notifiedGenerations map[wire.GroupID]uint64
}

type jobCommand struct {
	command
	call        request.Request
	environment Environment
}

// HandleDone implements request.Listener.
func (c *jobCommand) HandleDone() { c.environment.Wake() }

// maintainPlacement is the placement job. It does nothing until a group is managed or a host is leaving.
func (a *Agent) maintainPlacement() {
	s, j := &a.server, &a.placementJob
	if s.group == nil || !s.group.GetView().IsServing {
		*j = placementJob{}
		return
	}
	view := s.group.GetView()
	stamp, _ := s.state.getProgress()
	if !view.IsServing || stamp.Lineage != a.stored.Catalog.Lineage || a.hasUnannouncedCatalog() {
		return
	}
	if view.Term != j.term || s.state != j.state {
		*j = placementJob{state: s.state, term: view.Term, cancellationCounts: map[wire.GroupID]int{}}
	}
	if !a.finishJobCommand() {
		return
	}
	_, version := s.state.getProgress()
	hasCatalogDelta := version != j.records.version && a.isDue(j.refreshAt)
	if hasCatalogDelta {
		a.refreshRecords()
	}
	if !j.isActive {
		return
	}
	hasCatalogDelta = a.maintainPlan() || hasCatalogDelta
	isTick := a.isDue(j.tickAt)
	if isTick {
		j.tickAt = a.scheduleStep(placementTickInterval.ToDuration(a.config.ElectionTimeout))
		a.probeHosts()
	}
	if hasCatalogDelta || isTick || !j.monitor.hasSurveyed {
		a.submitJobCommand(a.listJobActions(isTick))
	}
}

// listJobActions requests the recorded moves, and returns the next decisions. A change of a host's availability
// outdates the plan, so it goes first.
func (a *Agent) listJobActions(isTick bool) []action {
	a.notifyInitialVoters(isTick)
	a.requestMoves(isTick)
	moveCounts := a.countMoves()
	if actions := a.judgeHosts(moveCounts); len(actions) > 0 || !a.placementJob.monitor.hasSurveyed {
		return actions
	}
	actions := a.listDecommissions()
	s := &a.placementJob.schedule
	actions = append(actions, s.assignments[:min(len(s.assignments), maxExchangeReplicas)]...)
	if s.isOutdated {
		return actions
	}
	return append(actions, a.selectMoves(moveCounts)...)
}

// listDecommissions returns the next step for each leaving host that no group needs any more.
func (a *Agent) listDecommissions() (actions []action) {
	j := &a.placementJob
	for i := range j.records.hosts {
		host := &j.records.hosts[i]
		needsHost := func(r *GroupRecord) bool { return r.needsHost(host.ID) }
		if !host.IsLeaving || slices.ContainsFunc(j.records.groups, needsHost) {
			continue
		}
		if !host.IsVacated || !slices.Contains(a.listCatalogHosts(), host.ID) {
			actions = append(actions, action{Kind: actionDecommission, Host: host.ID, Since: j.records.version})
		}
	}
	return actions
}

// notifyInitialVoters makes the assigned hosts enroll, even if the call that created their group has ended.
func (a *Agent) notifyInitialVoters(shouldRepeat bool) {
	j := &a.placementJob
	generations := map[wire.GroupID]uint64{}
	var hosts []wire.HostID
	for _, record := range j.records.groups {
		if record.State == GroupPending && record.VoterCount > 0 {
			generations[record.ID] = record.Generation
			if shouldRepeat || j.notifiedGenerations[record.ID] != record.Generation {
				hosts = append(hosts, record.RequestedVoters...)
			}
		}
	}
	j.notifiedGenerations = generations
	a.sendNotices(sortHosts(hosts))
}

// submitJobCommand drops actions while the plan lacks the previous command, because they would repeat it.
func (a *Agent) submitJobCommand(actions []action) {
	j := &a.placementJob
	if len(actions) == 0 || j.records.version < j.commandVersion {
		return
	}
	c := &jobCommand{environment: a.environment}
	c.command = command{Host: a.self, Actions: actions[:min(len(actions), maxExchangeReplicas)]}
	a.prepareProposal(&c.call, c.command)
	c.call.Fence = j.term
	c.call.SetListener(c)
	j.command = c
	a.environment.Submit(a.server.group, &c.call)
}

// finishJobCommand reports whether no command is in progress.
func (a *Agent) finishJobCommand() bool {
	j := &a.placementJob
	if j.command != nil && j.command.call.IsDone() {
		if j.command.Actions[0].Kind == actionDecommission {
			a.sendNotices(j.state.listHosts())
		}
		j.command = nil
		_, j.commandVersion = j.state.getProgress()
	}
	return j.command == nil
}

// IsRepairPaused reports whether this host leads the catalog, and finds a mass failure.
func (a *Agent) IsRepairPaused() bool { return a.placementJob.plan.IsMassFailure }
