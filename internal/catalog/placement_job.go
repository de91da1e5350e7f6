package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// placementJob is the state with which the catalog's leader places replicas in one term. Each of its decisions is an
// entry of the catalog's log, fenced by that term, before anybody acts on it.
type placementJob struct {
	state *catalogstate.State
	term  uint64
	// plan and schedule are empty unless isActive is set. The moves of plan are in schedule.
	records  catalogstate.Records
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
	catalogstate.Command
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
	stamp, _ := s.state.GetProgress()
	if !view.IsServing || stamp.Lineage != a.stored.Catalog.Lineage || a.hasUnannouncedCatalog() {
		return
	}
	if view.Term != j.term || s.state != j.state {
		*j = placementJob{state: s.state, term: view.Term, cancellationCounts: map[wire.GroupID]int{}}
	}
	if !a.finishJobCommand() {
		return
	}
	_, version := s.state.GetProgress()
	hasCatalogDelta := version != j.records.Version && a.isDue(j.refreshAt)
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
	var actions []catalogstate.Action
	if hasCatalogDelta || isTick || !j.monitor.hasSurveyed {
		actions = a.listJobActions(isTick)
	}
	if j.records.Version < j.commandVersion { // they would repeat the previous command
		actions = nil
	}
	changesHost := len(actions) > 0 && actions[0].Kind == catalogstate.ActionSetAvailability
	if j.monitor.hasSurveyed && !changesHost {
		actions = append(actions, j.schedule.takeAssignments(isTick)...)
	}
	a.submitJobCommand(actions)
}

// listJobActions requests the recorded moves, and returns the next decisions. A change of a host's availability
// outdates the plan, so it goes first.
func (a *Agent) listJobActions(isTick bool) []catalogstate.Action {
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
func (a *Agent) listDecommissions() (actions []catalogstate.Action) {
	j := &a.placementJob
	for i := range j.records.Hosts {
		host := &j.records.Hosts[i]
		needsHost := func(r *catalogstate.GroupRecord) bool { return r.NeedsHost(host.ID) }
		if !host.IsLeaving || slices.ContainsFunc(j.records.Groups, needsHost) {
			continue
		}
		if !host.IsVacated || !slices.Contains(a.listCatalogHosts(), host.ID) {
			actions = append(actions, catalogstate.Action{Kind: catalogstate.ActionDecommission, Host: host.ID, Since: j.records.Version})
		}
	}
	return actions
}

func (a *Agent) submitJobCommand(actions []catalogstate.Action) {
	j := &a.placementJob
	if len(actions) == 0 {
		return
	}
	c := &jobCommand{environment: a.environment}
	c.Command = catalogstate.Command{Host: a.self, Actions: actions[:min(len(actions), catalogstate.MaxExchangeReplicas)]}
	a.prepareProposal(&c.call, c.Command)
	c.call.Fence = j.term
	c.call.SetListener(c)
	j.command = c
	a.environment.Submit(a.server.group, &c.call)
}

// finishJobCommand reports whether no command is in progress.
func (a *Agent) finishJobCommand() bool {
	j := &a.placementJob
	if j.command != nil && j.command.call.IsDone() {
		if j.command.Actions[0].Kind == catalogstate.ActionDecommission {
			a.sendNotices(j.state.ListHosts())
		}
		a.notifyAssignedVoters(j.command.Actions)
		j.command = nil
		_, j.commandVersion = j.state.GetProgress()
	}
	return j.command == nil
}

// IsRepairPaused reports whether this host leads the catalog, and finds a mass failure.
func (a *Agent) IsRepairPaused() bool { return a.placementJob.plan.IsMassFailure }
