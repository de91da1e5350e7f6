package fleet

import (
	"context"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// usageMeter divides a machine's time into consecutive periods.
type usageMeter struct {
	machine  int
	readAt   history.Time
	counters report.SystemCounters
}

func newUsageMeter(machine int) *usageMeter {
	return &usageMeter{machine, history.Now(), readSystemCounters()}
}

// endPeriod returns the figures since the previous call, or since the creation of u.
func (u *usageMeter) endPeriod() report.MachinePhase {
	previous := *u
	u.readAt, u.counters = history.Now(), readSystemCounters()
	return report.NewMachinePhase(u.machine, u.readAt.Sub(previous.readAt), previous.counters, u.counters)
}

// recordSetupStep records the period of step, which has ended elapsed after the start of the processes.
func (m *machine) recordSetupStep(meter *usageMeter, step node.Step, elapsed time.Duration) {
	usage := report.MachineStep{Name: string(step), MachinePhase: meter.endPeriod()}
	hasWork := len(m.drivenGroups) > 0
	if step == node.StepInitialize || step == node.StepForm {
		hasWork = len(m.hosts) > 0
	}
	if hasWork && step != node.StepBegin {
		usage.FinishSeconds = report.ToMilliseconds(elapsed.Round(time.Millisecond)) / 1000
	}
	m.journal.appendRecord(record{SetupStep: &usage})
}

// phaseUsage is the machine's usage in the phase with the index Phase.
type phaseUsage struct {
	Phase int
	Usage report.MachinePhase
}

// recordPhases records the usage of each phase that has not ended yet.
func (m *machine) recordPhases(ctx context.Context) error {
	if err := sleepUntil(ctx, m.start); err != nil {
		return err
	}
	meter, end := newUsageMeter(m.index), m.start
	firstReadAt := meter.readAt
	for index, phase := range m.Scenario.Phases {
		if end = end.Add(phase.Duration.Duration()); end < firstReadAt {
			continue
		}
		if err := sleepUntil(ctx, end); err != nil {
			return err
		}
		m.journal.appendRecord(record{PhaseUsage: &phaseUsage{index, meter.endPeriod()}})
	}
	return nil
}
