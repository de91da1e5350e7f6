package fleet

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// clockMargin covers the offset between the clocks of two machines, and the lateness of a fault on a busy one.
const clockMargin = 250 * time.Millisecond

// describeRun returns what the checker needs to know of the finished run.
func (m *machine) describeRun() report.Run {
	s, observed := m.Scenario, &m.journal.observations
	run := report.Run{
		Options: history.Options{
			Directory: filepath.Join(m.historyDirectory, "records"), ElectionTimeout: s.ElectionTimeout.Duration(),
			Start: m.start, End: observed.end, FinalReplicas: map[uint64][]int{},
			Outages: append(m.listScheduledOutages(), observed.outages...), Stalls: observed.stalls,
		},
		Name: s.Name, Machine: m.index, MachineCount: m.count, ReplicaCount: s.Replicas,
		Samples: observed.samples, Violations: observed.violations, Classes: s.ListClassNames(),
		Lateness: observed.lateness, SetupSteps: observed.setupSteps, PhaseUsage: observed.phaseUsage,
	}
	if len(s.Faults) > 0 {
		run.LastFaultEnd = max(m.start.Add(s.GetFaultsEnd()), observed.faultsEnd)
	}
	for _, group := range m.drivenGroups {
		run.DrivenGroups = append(run.DrivenGroups, uint64(workload.GetGroupID(group)))
	}
	for _, host := range slices.DeleteFunc(slices.Clone(m.hosts), m.placement.IsReplaced) {
		groups := observed.finalGroups[host]
		if !s.IsManaged {
			groups = m.placement.ListGroups(host)
		}
		for _, group := range groups {
			id := uint64(workload.GetGroupID(group))
			run.FinalReplicas[id] = append(run.FinalReplicas[id], host)
		}
	}
	for _, phase := range s.Phases {
		name := cmp.Or(phase.Name, fmt.Sprintf("%.0f/s", phase.Rate))
		run.Phases = append(run.Phases, report.Phase{Name: name, Duration: phase.Duration.Duration()})
	}
	for _, window := range s.ListWindows() {
		if fault := window.Fault; m.index == 0 || slices.ContainsFunc(fault.Hosts, m.isLocalHost) {
			if fault.IsPermanent() {
				window.End = max(window.End, s.GetDuration())
			}
			run.Faults = append(run.Faults, report.Fault{
				Kind: string(fault.Kind), Hosts: fault.Hosts, At: window.Start, Duration: window.End - window.Start,
				IsPermanent: fault.IsPermanent(),
			})
		}
	}
	for _, progress := range observed.progress {
		run.Extras = append(run.Extras, progress.Extras...)
	}
	run.Extras = append(run.Extras, observed.extras...)
	m.addCrashes(&run)
	return run
}

func (m *machine) isLocalHost(host int) bool { return m.placement.GetMachine(host) == m.index }

// listScheduledOutages derives from the schedule the outages that this machine has not timed itself: those of other
// machines' hosts, those of external faults, and the losses of a disk.
func (m *machine) listScheduledOutages() []history.Outage {
	var outages []history.Outage
	for _, window := range m.Scenario.ListWindows() {
		kind, isOutage := getOutageKind(window.Fault)
		// An external fault hits a whole machine, whose clients then get no answer from any host.
		affectsClients := window.Fault.IsExternal && kind != history.OutageDiskLoss &&
			slices.ContainsFunc(window.Fault.Hosts, m.isLocalHost)
		for host := range m.placement.CountHosts() {
			isTimed := m.isLocalHost(host) && !window.Fault.IsExternal && kind != history.OutageDiskLoss &&
				window.Fault.Kind != scenario.HostLoss
			if !isOutage || isTimed || !affectsClients && !window.Fault.AffectsHost(host) {
				continue
			}
			outage := history.Outage{Host: host, Kind: kind}
			outage.Start, outage.End = m.start.Add(window.Start), m.start.Add(window.End)
			if !m.isLocalHost(host) || window.Fault.IsExternal {
				outage.Start, outage.End = outage.Start.Add(-clockMargin), outage.End.Add(clockMargin)
			}
			if kind != history.OutagePause {
				outage.End = outage.End.Add(m.getStartupMargin())
			}
			outages = append(outages, outage)
		}
	}
	return outages
}

func getOutageKind(fault *scenario.Fault) (history.OutageKind, bool) {
	switch fault.Kind {
	case scenario.Pause:
		return history.OutagePause, true
	case scenario.Wipe, scenario.Rollback:
		return history.OutageDiskLoss, true
	case scenario.Kill, scenario.PowerLoss, scenario.RollingRestart, scenario.HostLoss, scenario.ZoneLoss:
		return history.OutageDown, true
	case scenario.Isolate, scenario.Partition, scenario.OneWay, scenario.Bridge, scenario.Flaky, scenario.LossyLink:
		// A fault in a real network also separates the hosts from the clients.
		return history.OutageDown, fault.IsExternal
	default:
		return 0, false
	}
}
