package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
)

// startFaults starts the faults that call the library. They end with ctx or with their schedule.
func (h *host) startFaults(ctx context.Context) {
	for _, fault := range h.Scenario.SelectFaults(h.Host, scenario.StepDown, scenario.StuckJob) {
		go func() {
			for _, window := range fault.ListWindows() {
				h.runStepDowns(ctx, window)
			}
		}()
	}
	for _, window := range h.Scenario.ListWindows() {
		if window.Fault.CatchUpTime > 0 && window.Fault.AffectsHost(h.Host) {
			go h.checkCatchUp(ctx, window)
		}
	}
	h.startFinalization(ctx)
	if h.isOperator() && h.Scenario.HasPlacementFaults() {
		h.startOperator(ctx)
	}
	if len(h.Scenario.ListReplacements()) > 0 {
		go h.runReplacements(ctx)
	}
}

// checkCatchUp reports a violation unless the host is ready at the fault's CatchUpTime. The check takes up to 4 election timeouts.
func (h *host) checkCatchUp(ctx context.Context, window scenario.Window) {
	catchUpTime := window.Fault.CatchUpTime.Duration()
	if dueTime := window.End + catchUpTime; h.readClock() > dueTime || !h.sleepUntil(ctx, dueTime) {
		return
	}
	waitCtx, cancel := context.WithTimeout(ctx, 4*h.Scenario.ElectionTimeout.Duration())
	defer cancel()
	if err := h.raft.WaitReady(waitCtx); err != nil && ctx.Err() == nil {
		h.sendViolation("P4", fmt.Sprintf("host %d has not caught up %v after the fault %s: %v", h.Host, catchUpTime, window.Fault.Kind, err))
	}
}

// runStepDowns steps down in the fault's groups once a period, with the groups spread evenly over the period. A
// stuck_job fault steps down once, at its start, so that there is a cancellation to ignore.
func (h *host) runStepDowns(ctx context.Context, window scenario.Window) {
	fault := window.Fault
	period, spread := window.End-window.Start, time.Duration(0)
	if fault.Kind == scenario.StepDown {
		period = scenario.Seconds(1 / fault.PerSecond).Duration()
		spread = period
	}
	origin := h.getOrigin()
	for start := window.Start; start < window.End; start += period {
		if h.readClock() >= start+2*period {
			continue
		}
		ranking := h.getRanking(start)
		for _, group := range ranking.localGroups {
			rank := ranking.ranks[group]
			due := start + spread/time.Duration(fault.Groups)*time.Duration(rank)
			if rank >= fault.Groups || due >= window.End || !h.sleepUntil(ctx, due) {
				break
			}
			// A term that began after the due time is the result of this period's step-down on another host.
			term, isLeader := h.getCurrentTerm(group)
			if isLeader && term.StartedAt().Before(origin.Add(due)) && h.readClock() < window.End {
				go h.stepDown(ctx, term.Group())
			}
		}
	}
}

func (h *host) getCurrentTerm(group int) (*termraft.Term, bool) {
	if replica, ok := h.raft.Group(workload.GetGroupID(group)); ok {
		return replica.CurrentTerm()
	}
	return nil, false
}

func (h *host) stepDown(ctx context.Context, group *termraft.Group) {
	ctx, cancel := context.WithTimeout(ctx, 2*h.Scenario.ElectionTimeout.Duration())
	defer cancel()
	if group.StepDown(ctx) == nil {
		h.measurements.addCount("step_downs", 1)
	} else {
		h.measurements.addCount("step_downs_failed", 1)
	}
}

// findReplacement returns the first replacement in group that this replica does not know to be complete, or nil.
func (h *host) findReplacement(group *termraft.Group) *scenario.Replacement {
	members := group.Status().Members
	var first *scenario.Replacement
	for _, replacement := range h.placement.ListReplacements(workload.GetGroupIndex(group.ID())) {
		hasOld := slices.ContainsFunc(members, func(member termraft.Member) bool {
			return member.HostID == workload.GetHostID(replacement.Old)
		})
		if hasOld && (first == nil || replacement.At < first.At) {
			first = &replacement
		}
	}
	return first
}

// runReplacements asks, in each group that this host leads, for the replacement that is due, until all are complete.
func (h *host) runReplacements(ctx context.Context) {
	timeout := h.Scenario.ElectionTimeout.Duration()
	pendingSince := map[termraft.GroupID]time.Duration{}
	for sleepFor(ctx, timeout/4) {
		var calls sync.WaitGroup
		callCtx, cancel := context.WithTimeout(ctx, 2*timeout)
		for _, group := range h.raft.Groups() {
			replacement := h.findReplacement(group)
			if replacement == nil || replacement.At > h.readClock() {
				if since, wasPending := pendingSince[group.ID()]; wasPending {
					h.measurements.recordDuration("replace_member_ms", h.readClock()-since)
					delete(pendingSince, group.ID())
				}
				continue
			}
			pendingSince[group.ID()] = replacement.At
			if _, isLeader := group.CurrentTerm(); isLeader {
				// A failed call is repeated in the next round; settle reports a replacement that never completes.
				old, spare := workload.GetHostID(replacement.Old), workload.GetHostID(replacement.Spare)
				calls.Go(func() { _ = group.ReplaceMember(callCtx, old, spare) })
			}
		}
		calls.Wait()
		cancel()
	}
}
