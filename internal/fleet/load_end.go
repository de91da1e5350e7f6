package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// finishLoad waits for the end of the load and of its requests.
//
// In a fleet, the other machines let their replicas catch up from requestsEnd on, and then kill their hosts at slightly
// different times. A write that is acknowledged in between is not applied by every replica, which the checker cannot
// tell from a lost one. So a load that has not ended by requestsEnd is stopped, and fails the run.
func (m *machine) finishLoad(ctx context.Context, requestsEnd history.Time) {
	// A slow answer is for the checker to judge, so this deadline only bounds the run.
	deadline := max(requestsEnd, history.Now()).Add(localStepTimeout)
	if m.count == 1 {
		_ = m.runStep(ctx, node.StepFinish, deadline, "fleet")
		return
	}
	var steps sync.WaitGroup
	lateNames := make([]string, len(m.supervisors))
	for index, s := range m.supervisors {
		switch {
		case s.process == nil:
		case len(s.launch.config.Assignments) == 0:
			steps.Go(func() { _ = m.runProcessStep(ctx, s.process, node.StepFinish, deadline, "fleet") })
		default:
			steps.Go(func() {
				if !s.finishLoadBy(ctx, requestsEnd) {
					lateNames[index] = s.launch.name
				}
			})
		}
	}
	steps.Wait()
	if lateNames = slices.DeleteFunc(lateNames, func(name string) bool { return name == "" }); len(lateNames) > 0 {
		m.reportViolation(report.LateLoadViolation, fmt.Sprintf(
			"machine %d: the load of %s had not ended at %.1f s, when the fleet checks its replicas, and was stopped",
			m.index, strings.Join(lateNames, ", "), requestsEnd.Sub(m.start).Seconds()))
	}
}

// finishLoadBy runs StepFinish in a process that sends load. It returns false if deadline has passed first. A host then
// stops its generator itself; a client is killed, because one that lacks CPU time would react too late.
func (s *supervisor) finishLoadBy(ctx context.Context, deadline history.Time) bool {
	stepCtx, cancel := context.WithTimeout(ctx, deadline.Sub(history.Now()))
	defer cancel()
	// The process gets a later deadline than this machine, so that only one of the two reports the lateness.
	err := s.machine.runProcessStep(stepCtx, s.process, node.StepFinish, deadline.Add(signalLatency), "fleet")
	if err == nil || history.Now() < deadline || ctx.Err() != nil {
		return true
	}
	if s.launch.config.Host == history.NoHost {
		s.process.Kill()
		s.process = nil
	}
	return false
}

// explainRecoveryFailure adds a violation if the clients sent their requests so late that this alone can exceed the
// bound of P4, which counts from the intended times. An embedded generator is left out: its host can delay it.
func (m *machine) explainRecoveryFailure(summary *report.Summary) {
	if m.Scenario.Load == scenario.LoadEmbedded || summary.Findings[history.RuleRecovery].Failed == 0 {
		return
	}
	for _, extra := range summary.Extras {
		lateness := time.Duration(extra.Value) * time.Millisecond
		if extra.Name == node.GeneratorLatenessName+"_max_ms" && lateness > history.RecoveryLimit {
			summary.Violations = append(summary.Violations, history.Violation{
				Promise: report.LateLoadViolation,
				Detail: fmt.Sprintf("machine %d sent requests up to %v after their intended times; "+
					"its commit gaps (P4) include that delay", m.index, lateness),
			})
		}
	}
}
