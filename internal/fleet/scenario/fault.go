package scenario

import (
	"cmp"
	"slices"
	"time"
)

// Kind is the type of a fault.
type Kind string

// The fault kinds.
const (
	Kill           Kind = "kill"
	Wipe           Kind = "wipe"
	PowerLoss      Kind = "power_loss"
	Rollback       Kind = "rollback"
	Pause          Kind = "pause"
	Isolate        Kind = "isolate"
	Partition      Kind = "partition"
	OneWay         Kind = "one_way"
	Bridge         Kind = "bridge"
	Flaky          Kind = "flaky"
	LossyLink      Kind = "lossy_link"
	CPUQuota       Kind = "cpu_quota"
	DiskFull       Kind = "disk_full"
	SlowDisk       Kind = "slow_disk"
	DiskError      Kind = "disk_error"
	RollingRestart Kind = "rolling_restart"
	StepDown       Kind = "step_down"
	StuckJob       Kind = "stuck_job"
	SlowApply      Kind = "slow_apply"
	ReplaceMember  Kind = "replace_member"
	AddHosts       Kind = "add_hosts"
	Decommission   Kind = "decommission"
	HostLoss       Kind = "host_loss"
	ZoneLoss       Kind = "zone_loss"
)

// Kinds lists every fault kind.
var Kinds = []Kind{
	Kill, Wipe, PowerLoss, Rollback, Pause, Isolate, Partition, OneWay, Bridge, Flaky, LossyLink, CPUQuota, SlowDisk, DiskError, DiskFull,
	RollingRestart, StepDown, StuckJob, SlowApply, ReplaceMember, AddHosts, Decommission, HostLoss, ZoneLoss,
}

// RestoreMode selects how a rollback restores the earlier copy of a disk.
type RestoreMode string

// The restore modes.
const (
	// RestoreFiles creates new files, as a file-level backup does.
	RestoreFiles RestoreMode = "files"
	// RestoreBlocks overwrites the original inodes, as a volume snapshot does.
	RestoreBlocks RestoreMode = "blocks"
)

// Fault is one entry of the fault schedule.
type Fault struct {
	At          Seconds      `json:"at_s"`
	Kind        Kind         `json:"kind"`
	Hosts       []int        `json:"hosts"`
	HostStep    int          `json:"host_step,omitzero"`
	Duration    Seconds      `json:"duration_s"`
	RepeatEvery Seconds      `json:"repeat_every_s,omitzero"`
	Until       Seconds      `json:"until_s,omitzero"`
	Delay       Milliseconds `json:"delay_ms,omitzero"`
	Loss        float64      `json:"loss,omitzero"`
	RunShare    float64      `json:"run_share,omitzero"`
	PerSecond   float64      `json:"per_second,omitzero"`
	Groups      int          `json:"groups,omitzero"`
	Restore     RestoreMode  `json:"restore,omitzero"`
	BackupAge   Seconds      `json:"backup_age_s,omitzero"`
	// CatchUpTime, if positive, is the time after the fault's end at which its hosts must be ready.
	CatchUpTime Seconds `json:"catch_up_s,omitzero"`
	// IsUpgrade marks a rolling restart before which the hosts run the previous release.
	IsUpgrade bool `json:"upgrade,omitzero"`
	// IsExternal marks a fault that another tool injects. It is reported and checked, but not injected.
	IsExternal bool `json:"external,omitzero"`
}

// Window is one occurrence of a fault: the half-open interval from Start to End, relative to time 0.
type Window struct {
	Fault      *Fault
	Start, End time.Duration
}

func (f *Fault) applyDefaults(scenario *Scenario) {
	if f.RepeatEvery > 0 && f.Until == 0 {
		f.Until = Seconds(scenario.GetDuration().Seconds())
	}
	switch f.Kind {
	case Rollback:
		f.Restore = cmp.Or(f.Restore, RestoreFiles)
		f.BackupAge = cmp.Or(f.BackupAge, min(f.At, 3))
	case SlowApply:
		f.Delay = cmp.Or(f.Delay, 1)
		f.Groups = cmp.Or(f.Groups, scenario.Groups)
	case StuckJob, StepDown:
		f.Groups = cmp.Or(f.Groups, scenario.Groups)
	}
}

// extendByHostStep adds every HostStep-th host after each listed one.
func (f *Fault) extendByHostStep(s *Scenario) {
	listed := f.Hosts
	f.Hosts = selectIndexes(s.Hosts, func(host int) bool {
		return slices.ContainsFunc(listed, func(first int) bool { return host >= first && (host-first)%f.HostStep == 0 })
	})
}

// IsPermanent reports whether the fault changes the set of hosts, and so has no end.
func (f *Fault) IsPermanent() bool {
	return f.Kind == ReplaceMember || f.Kind == AddHosts || f.Kind == Decommission || f.Kind == HostLoss
}

// HasRandomLoss reports whether the fault loses the fraction Loss of the packets on its links, instead of all.
func (f *Fault) HasRandomLoss() bool { return f.Kind == Flaky || f.Kind == LossyLink }

// AffectsHost reports whether the fault lists host. A fault without hosts affects all of them.
func (f *Fault) AffectsHost(host int) bool {
	return len(f.Hosts) == 0 || slices.Contains(f.Hosts, host)
}

// AffectsLink reports whether the fault is injected into the packets that host from sends to host to.
func (f *Fault) AffectsLink(from, to int) bool {
	if f.IsExternal {
		return false
	}
	switch f.Kind {
	case Isolate, Flaky:
		return f.AffectsHost(from) || f.AffectsHost(to)
	case Partition:
		return f.AffectsHost(from) != f.AffectsHost(to)
	case OneWay:
		return f.AffectsHost(from)
	case Bridge:
		return f.AffectsHost(from) && f.AffectsHost(to)
	case LossyLink:
		return from == f.Hosts[0] && to == f.Hosts[1]
	default:
		return false
	}
}

func (f *Fault) countOccurrences() int {
	if f.RepeatEvery == 0 {
		return 1
	}
	return int((f.Until.Duration()-f.At.Duration()-1)/f.RepeatEvery.Duration()) + 1
}

func (f *Fault) getWindow(occurrence int) Window {
	start := f.At.Duration() + time.Duration(occurrence)*f.RepeatEvery.Duration()
	return Window{Fault: f, Start: start, End: start + f.Duration.Duration()}
}

// ListWindows returns the fault's occurrences in time order.
func (f *Fault) ListWindows() []Window {
	windows := make([]Window, f.countOccurrences())
	for occurrence := range windows {
		windows[occurrence] = f.getWindow(occurrence)
	}
	return windows
}

// FindWindow returns the occurrence that is active at time now, if any.
func (f *Fault) FindWindow(now time.Duration) (Window, bool) {
	if now < f.At.Duration() {
		return Window{}, false
	}
	occurrence := 0
	if f.RepeatEvery > 0 {
		occurrence = min(int((now-f.At.Duration())/f.RepeatEvery.Duration()), f.countOccurrences()-1)
	}
	window := f.getWindow(occurrence)
	return window, now < window.End
}

// SelectFaults returns the faults of the given kinds that are injected into host.
func (s *Scenario) SelectFaults(host int, kinds ...Kind) []*Fault {
	var faults []*Fault
	for index := range s.Faults {
		fault := &s.Faults[index]
		if slices.Contains(kinds, fault.Kind) && fault.AffectsHost(host) && !fault.IsExternal {
			faults = append(faults, fault)
		}
	}
	return faults
}

// FindUpgrade returns the first rolling restart that is an upgrade, if any.
func (s *Scenario) FindUpgrade() (first Window, exists bool) {
	for index := range s.Faults {
		if fault := &s.Faults[index]; fault.IsUpgrade && (!exists || fault.At < first.Fault.At) {
			first, exists = fault.getWindow(0), true
		}
	}
	return first, exists
}

// ListWindows returns the occurrences of every fault, ordered by start time.
func (s *Scenario) ListWindows() []Window {
	var windows []Window
	for index := range s.Faults {
		windows = append(windows, s.Faults[index].ListWindows()...)
	}
	slices.SortStableFunc(windows, func(a, b Window) int { return cmp.Compare(a.Start, b.Start) })
	return windows
}

// GetFaultsEnd returns the time at which the last fault ends, or 0 without faults.
func (s *Scenario) GetFaultsEnd() time.Duration {
	var end time.Duration
	for _, window := range s.ListWindows() {
		end = max(end, window.End)
	}
	return end
}
