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
	hasCatalogDelta = j.isActive && a.maintainPlan() || hasCatalogDelta
	if !j.isActive {
		return
	}
	a.updateAssignments()
	isTick := a.isDue(j.tickAt)
	if isTick {
		j.tickAt = a.scheduleStep(placementTickInterval.ToDuration(a.config.ElectionTimeout))
		a.probeHosts()
		a.notifyInitialVoters()
	}
	var actions []action
	if hasCatalogDelta || isTick || !j.monitor.hasSurveyed {
		actions = a.listJobActions(isTick)
	}
	if j.records.version < j.commandVersion { // they would repeat the previous command
		actions = nil
	}
	changesHost := len(actions) > 0 && actions[0].Kind == actionSetAvailability
	if j.monitor.hasSurveyed && !changesHost {
		actions = append(actions, j.schedule.takeAssignments(isTick)...)
	}
	a.submitJobCommand(actions)
}

// listJobActions requests the recorded moves, and returns the next decisions. A change of a host's availability
// outdates the plan, so it goes first.
func (a *Agent) listJobActions(isTick bool) []action {
	a.requestMoves(isTick)
	moveCounts := a.countMoves()
	if actions := a.judgeHosts(moveCounts); len(actions) > 0 || !a.placementJob.monitor.hasSurveyed {
		return actions
	}
	actions := a.listDecommissions()
	if a.placementJob.schedule.isOutdated {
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

func (a *Agent) submitJobCommand(actions []action) {
	j := &a.placementJob
	if len(actions) == 0 {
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
		a.notifyAssignedVoters(j.command.Actions)
		j.command = nil
		_, j.commandVersion = j.state.getProgress()
	}
	return j.command == nil
}

// IsRepairPaused reports whether this host leads the catalog, and finds a mass failure.
func (a *Agent) IsRepairPaused() bool { return a.placementJob.plan.IsMassFailure }
