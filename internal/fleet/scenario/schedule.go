package scenario

import (
	"cmp"
	"slices"
	"time"
)

// Action is an operation that a machine performs on one of its host processes.
type Action uint8

// The actions.
const (
	// Backup copies the host's disk for a later rollback.
	Backup Action = iota
	// Stop ends the process in the way that the fault's kind defines.
	Stop
	// Start ends the fault that stopped the process.
	Start
	// Suspend sends SIGSTOP.
	Suspend
	// Resume sends SIGCONT.
	Resume
	// Restart drains the host, stops it and starts it again.
	Restart
)

// quotaPeriod is the default period of a CPU quota in Linux.
const quotaPeriod = 100 * time.Millisecond

// Event is one step of a host's process schedule.
type Event struct {
	At     time.Duration
	Action Action
	Window Window
}

// ListEvents returns, in time order, the actions on the process of host. The other faults are injected inside the
// process.
func (s *Scenario) ListEvents(host int) []Event {
	var events []Event
	for _, window := range s.ListWindows() {
		fault := window.Fault
		if !fault.AffectsHost(host) || fault.IsExternal {
			continue
		}
		switch fault.Kind {
		case Rollback:
			events = append(events, Event{window.Start - fault.BackupAge.Duration(), Backup, window})
			fallthrough
		case Kill, Wipe, PowerLoss, ZoneLoss:
			events = append(events, Event{window.Start, Stop, window}, Event{window.End, Start, window})
		case HostLoss:
			events = append(events, Event{window.Start, Stop, window})
		case AddHosts:
			events = append(events, Event{window.Start, Start, window})
		case Pause:
			events = append(events, Event{window.Start, Suspend, window}, Event{window.End, Resume, window})
		case CPUQuota:
			runTime := time.Duration(fault.RunShare * float64(quotaPeriod))
			for start := window.Start; start+quotaPeriod <= window.End; start += quotaPeriod {
				events = append(events, Event{start + runTime, Suspend, window}, Event{start + quotaPeriod, Resume, window})
			}
		case RollingRestart:
			position, count := host, s.Hosts
			if len(fault.Hosts) > 0 {
				position, count = slices.Index(fault.Hosts, host), len(fault.Hosts)
			}
			if position < count {
				interval := (window.End - window.Start) / time.Duration(count)
				events = append(events, Event{window.Start + time.Duration(position)*interval, Restart, window})
			}
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events
}

// Replacement is the replacement of one host, in all its groups, by a spare host.
type Replacement struct {
	At         time.Duration
	Old, Spare int
}

// ListReplacements returns the replacements of the replace_member faults. Spare hosts have the indexes from Hosts up.
func (s *Scenario) ListReplacements() []Replacement {
	var replacements []Replacement
	for _, fault := range s.Faults {
		if fault.Kind != ReplaceMember {
			continue
		}
		for _, host := range fault.Hosts {
			spare := s.Hosts + len(replacements)
			replacements = append(replacements, Replacement{At: fault.At.Duration(), Old: host, Spare: spare})
		}
	}
	return replacements
}
