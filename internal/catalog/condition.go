package catalog

import (
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// conditionIntervalTimeouts is the least time, in election timeouts, between two reports of a host's condition.
	conditionIntervalTimeouts = 2
	// A run is stable once it has lasted a fifth of DeadHostTimeout, and at least minStableTimeouts election timeouts.
	stableRunDivisor  = 5
	minStableTimeouts = 10
	// minCrashCount is the number of consecutive unstable runs from which a host may count as crashing.
	minCrashCount = 3
	// unwatchedRunCount is the number of runs after a stable one that are not watched, so that an ordinary start causes
	// no later write on an idle host.
	unwatchedRunCount = 2
)

func hasManyRuns(r identity.UnstableRuns) bool { return r.Count > unwatchedRunCount+minCrashCount }

// conditionReporter decides when the host has failed in a way that no probe can see.
type conditionReporter struct {
	// current is the loop's condition with the host's Fault, or nil.
	current *placement.Condition
	// measured is the loop's condition from which current was made.
	measured      *placement.Condition
	hasCountedRun bool
	isRestarting  bool // the value of the last loop.SetRestarting
	// fullSince is valid while measured says that the disk is full.
	fullSince, nextReportAt time.Duration
}

// maintainCondition updates the condition that the next exchange reports.
func (a *Agent) maintainCondition() {
	c, measured := &a.condition, a.host.Condition
	isCrashing := a.countUnstableRuns()
	if isRestarting := hasManyRuns(a.stored.UnstableRuns); isRestarting != c.isRestarting {
		c.isRestarting = isRestarting
		a.environment.PostEvent(loop.SetRestarting{IsRestarting: isRestarting})
	}
	if measured == nil {
		return
	}
	if measured.IsFull && (c.measured == nil || !c.measured.IsFull) {
		c.fullSince = a.now
	}
	fault := placement.Live
	if isCrashing {
		fault = placement.Crashing
	} else if measured.IsFull && a.isDue(c.fullSince+a.config.DeadHostTimeout) {
		fault = placement.Full
	}
	if measured == c.measured && fault == c.current.Fault {
		return
	}
	if fault != placement.Live && (c.current == nil || c.current.Fault != fault) {
		a.logAboutHost(0, slog.LevelWarn, "this host has been "+string(fault)+" for DeadHostTimeout; "+
			"its replicas of managed groups are replaced")
	}
	c.measured, c.current = measured, new(*measured)
	c.current.Fault = fault
}

// countUnstableRuns reports whether the host has restarted again and again for DeadHostTimeout. It answers a probe in
// each run, so the catalog's leader would never find it silent for that long.
func (a *Agent) countUnstableRuns() (isCrashing bool) {
	if !a.condition.hasCountedRun {
		a.condition.hasCountedRun = true
		a.registry.Update(func(content *identity.Content) {
			if content.UnstableRuns.Count++; content.UnstableRuns.Count == unwatchedRunCount+1 {
				content.UnstableRuns.FirstStart = a.environment.GetUnixMicroseconds()
			}
		})
	}
	runs := a.stored.UnstableRuns
	if runs.Count <= unwatchedRunCount {
		return false
	}
	stableTime := max(a.config.DeadHostTimeout/stableRunDivisor, minStableTimeouts*a.config.ElectionTimeout)
	if a.now >= a.startedAt+stableTime { // the steps of the poll are frequent enough to notice that
		a.registry.Update(func(content *identity.Content) { content.UnstableRuns = identity.UnstableRuns{} })
		return false
	}
	untilStart := time.Duration(int64(a.environment.GetUnixMicroseconds()-runs.FirstStart))*time.Microsecond -
		(a.now - a.startedAt)
	return hasManyRuns(runs) && untilStart >= a.config.DeadHostTimeout
}

// buildConditionReport returns nil unless the catalog's record of the condition is outdated.
func (a *Agent) buildConditionReport() *catalogstate.ConditionReport {
	c, own := &a.condition, a.client.hosts[a.self]
	if c.current == nil || own.IsDecommissioned {
		return nil
	}
	isDue := own.Condition != nil && c.current.Outdates(own.Condition) || own.Condition == nil && a.hasStartedGroups()
	if !isDue || !a.isDue(c.nextReportAt) {
		return nil
	}
	c.nextReportAt = a.now + conditionIntervalTimeouts*a.config.ElectionTimeout
	return &catalogstate.ConditionReport{Condition: c.current, Since: a.client.version}
}

// hasStartedGroups reports whether the program has probably started all the groups that it starts by itself. It does
// that after Open, when the host may have registered already, and nothing says that it has finished.
func (a *Agent) hasStartedGroups() bool {
	lastStartAt := a.startedAt
	for _, r := range a.replicas.list {
		if r.summary.Group != nil && r.id != wire.CatalogGroup && len(r.summary.Group.InitialVoters) > 0 {
			lastStartAt = max(lastStartAt, r.startedAt)
		}
	}
	return a.isDue(lastStartAt + a.config.ElectionTimeout)
}
