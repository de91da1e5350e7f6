package fleet

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// observeProcessRecord keeps an outage from each unexpected exit of a host to its next start, if there is one.
func (o *observations) observeProcessRecord(r *record) {
	if r.CrashedHost != nil && *r.CrashedHost != history.NoHost {
		o.crashes = append(o.crashes, history.Outage{Host: *r.CrashedHost, Start: r.Time, Kind: history.OutageDown})
	}
	for i := range o.crashes {
		if crash := &o.crashes[i]; r.StartedHost != nil && *r.StartedHost == crash.Host {
			crash.End = cmp.Or(crash.End, r.Time)
		}
	}
}

// addCrashes tells the checker about the hosts that exited unexpectedly. It would otherwise take the entries that such
// a host has missed for lost ones.
func (m *machine) addCrashes(run *report.Run) {
	for _, crash := range m.journal.crashes {
		if crash.End == 0 {
			crash.End = max(m.journal.end, crash.Start)
			run.CrashedHosts = append(run.CrashedHosts, crash.Host)
		}
		run.Faults = append(run.Faults, report.Fault{
			Kind: report.UnexpectedExit, Hosts: []int{crash.Host}, At: crash.Start.Sub(m.start),
			Duration: crash.End.Sub(crash.Start),
		})
		crash.Start = crash.Start.Add(-clockMargin)
		crash.End = crash.End.Add(m.getStartupMargin())
		run.Outages = append(run.Outages, crash)
	}
}
