package scenario

import (
	"errors"
	"fmt"
	"slices"
)

const (
	maxFileBytes    = 1 << 20
	maxErrorCount   = 20
	maxHosts        = 100_000
	maxGroups       = 1_000_000
	maxWorkers      = 100_000_000
	maxRate         = 100_000_000
	maxSeconds      = 7 * 24 * 3600
	maxLeaseSeconds = 3600
	maxQuotaSeconds = 3600
	maxOccurrences  = 100_000
	maxWindows      = 1_000_000 // the occurrences of all faults together
	maxBallastBytes = 3 << 29   // a group of the scheduler stores at most 2 GiB
	// MaxPayloadBytes leaves space for a command's header within the library's default entry limit of 8 MiB.
	MaxPayloadBytes = 8<<20 - 1024
)

// validator collects the errors of one JSON object, whose path is prefix.
type validator struct {
	prefix string
	errs   []error
}

func (v *validator) require(valid bool, field string, value any, requirement string) {
	if !valid && len(v.errs) < maxErrorCount {
		v.errs = append(v.errs, fmt.Errorf("%s%s is %v: %s", v.prefix, field, value, requirement))
	}
}

func requireRange[T ~int | ~int64 | ~float64](v *validator, field string, value, lowest, highest T) {
	requirement := fmt.Sprintf("must be from %.12g to %.12g", float64(lowest), float64(highest))
	v.require(value >= lowest && value <= highest, field, value, requirement)
}

func requireOneOf[T ~string](v *validator, field string, value T, allowed ...T) {
	requirement := fmt.Sprintf("must be one of %v", allowed)
	v.require(slices.Contains(allowed, value), field, fmt.Sprintf("%q", value), requirement)
}

func requireIndexes(v *validator, field string, indexes []int, count int) {
	for position, index := range indexes {
		element := fmt.Sprintf("%s[%d]", field, position)
		requireRange(v, element, index, 0, count-1)
		v.require(slices.Index(indexes, index) == position, element, index, "is listed twice")
	}
}

func (s *Scenario) validate() error {
	v := &validator{}
	requireRange(v, "hosts", s.Hosts, 1, maxHosts)
	requireRange(v, "groups", s.Groups, 1, maxGroups)
	requireRange(v, "replicas", s.Replicas, 1, max(s.Hosts, 1))
	requireRange(v, "workers", s.Workers, 0, maxWorkers)
	requireRange(v, "election_timeout_ms", s.ElectionTimeout, 50, 60_000)
	requireOneOf(v, "load", s.Load, LoadClient, LoadEmbedded, LoadWorkers)
	v.require(!s.DisablesRetries || s.Load == LoadEmbedded, "disable_retries", true, `needs the load "embedded"`)
	v.require(!s.ConnectsGradually || s.Load == LoadWorkers, "connect_gradually", true, `needs the load "workers"`)
	v.require(!s.ConnectsBeforeLoad || s.Load == LoadWorkers && !s.ConnectsGradually, "connect_before_load", true,
		`needs the load "workers", without connect_gradually`)
	v.require(!s.HasWatches || s.ConnectsBeforeLoad, "watches", true, "needs connect_before_load")
	if s.WatchTimeout != 0 {
		v.require(s.HasWatches, "watch_timeout_ms", s.WatchTimeout, "needs watches")
		requireRange(v, "watch_timeout_ms", s.WatchTimeout, s.ElectionTimeout/2, maxWatchTimeoutMilliseconds)
	}
	v.require(s.Controllers == 0 || s.HasWatches, "controllers", s.Controllers, "needs watches")
	requireRange(v, "controllers", s.Controllers, 0, 1000)
	v.require(slices.Contains([]Layout{"", LayoutRing, LayoutPlanner}, s.Layout), "layout", s.Layout,
		`must be "ring" or "planner"`)
	if s.ScatterWidth != 0 {
		v.require(s.Layout != LayoutPlanner, "scatter_width", s.ScatterWidth, `needs the layout "ring"`)
		requireRange(v, "scatter_width", s.ScatterWidth, max(s.Replicas-1, 1), maxHosts)
	}
	s.validateManagedFields(v)
	requireRange(v, "ballast_bytes", s.BallastBytes, 0, maxBallastBytes)
	requireRange(v, "client_machines", s.ClientMachines, 0, maxHosts)
	requireIndexes(v, "load_machines", s.LoadMachines, maxHosts)
	v.require(s.ClientMachines == 0 || s.Load != LoadEmbedded, "client_machines", s.ClientMachines,
		`must be 0 when load is "embedded"`)
	v.require(len(s.LoadMachines) == 0 || (s.Load != LoadEmbedded && s.ClientMachines == 0), "load_machines",
		s.LoadMachines, `must be absent when load is "embedded" or client_machines is set`)
	if s.Lease != 0 {
		requireRange(v, "lease_s", s.Lease, 0.1, maxLeaseSeconds)
	}
	requireRange(v, "dead_worker_fraction", s.DeadWorkerFraction, 0, 0.5)
	requireRange(v, "task_fraction", s.TaskFraction, 0, 0.5)
	s.validateConditions(v)
	s.validateState(v)
	validatePhases(v, s.Phases)
	s.validateClasses(v)
	// The limits of the faults depend on the fields above.
	if len(v.errs) > 0 {
		return errors.Join(v.errs...)
	}
	replacedHosts := map[int]bool{}
	for index := range s.Faults {
		v.prefix = fmt.Sprintf("faults[%d].", index)
		fault := &s.Faults[index]
		fault.validateTimes(v, Seconds(s.GetDuration().Seconds()))
		fault.validateParameters(v, s)
		if fault.Kind == ReplaceMember {
			for _, host := range fault.Hosts {
				v.require(!replacedHosts[host], "hosts", fault.Hosts, fmt.Sprintf("host %d is already replaced", host))
				replacedHosts[host] = true
			}
		}
	}
	s.validateManagedFaults(v)
	if len(v.errs) > 0 {
		return errors.Join(v.errs...)
	}
	windowCount := 0
	for index := range s.Faults {
		windowCount += s.Faults[index].countOccurrences()
	}
	if windowCount > maxWindows {
		return fmt.Errorf("faults has %d occurrences in total: must be at most %d", windowCount, maxWindows)
	}
	return nil
}

func validatePhases(v *validator, phases []Phase) {
	v.require(len(phases) > 0, "phases", "empty", "must list at least one phase")
	prefix := v.prefix
	for index := range phases {
		v.prefix = fmt.Sprintf("%sphases[%d].", prefix, index)
		phases[index].validate(v)
	}
	v.prefix = prefix
}

func (p *Phase) validate(v *validator) {
	requireRange(v, "duration_s", p.Duration, 0.001, maxSeconds)
	requireRange(v, "rate", p.Rate, 0, maxRate)
	requireOneOf(v, "arrival", p.Arrival, ArrivalPoisson, ArrivalUniform, ArrivalBurst)
	if p.Arrival == ArrivalBurst {
		requireRange(v, "burst_period_ms", p.BurstPeriod, 1, maxSeconds*1000)
	}
	requireRange(v, "zipf_s", p.ZipfExponent, 0, 10)
	if p.HotShift != 0 {
		requireRange(v, "hot_shift_s", p.HotShift, 0.01, maxSeconds)
	}
	requireRange(v, "read_fraction", p.ReadFraction, 0, 0.999)
	var totalWeight float64
	for index, payload := range p.PayloadBytes {
		requireRange(v, fmt.Sprintf("payload_bytes[%d].size", index), payload.Size, 0, MaxPayloadBytes)
		requireRange(v, fmt.Sprintf("payload_bytes[%d].weight", index), payload.Weight, 0, 1e12)
		totalWeight += payload.Weight
	}
	v.require(totalWeight > 0, "payload_bytes", p.PayloadBytes, "must have a positive weight")
}

func (f *Fault) validateTimes(v *validator, loadDuration Seconds) {
	requireRange(v, "at_s", f.At, 0, loadDuration)
	switch f.Kind {
	case Kill, Wipe, PowerLoss, Rollback, ReplaceMember, AddHosts, Decommission, HostLoss, ZoneLoss:
		requireRange(v, "duration_s", f.Duration, 0, maxSeconds)
	default:
		requireRange(v, "duration_s", f.Duration, 0.001, maxSeconds)
	}
	if f.CatchUpTime != 0 {
		requireRange(v, "catch_up_s", f.CatchUpTime, 0, max(loadDuration-f.At-f.Duration, 0))
	}
	if f.RepeatEvery == 0 {
		return
	}
	v.require(!f.IsPermanent(), "repeat_every_s", f.RepeatEvery, "must be 0: a host joins or leaves only once")
	v.require(f.Until > f.At && f.Until <= maxSeconds, "until_s", f.Until,
		fmt.Sprintf("must be after at_s (%v) and at most %d", f.At, maxSeconds))
	requireRange(v, "repeat_every_s", f.RepeatEvery, max(f.Duration, 0.001, (f.Until-f.At)/maxOccurrences), maxSeconds)
}

func (f *Fault) validateParameters(v *validator, scenario *Scenario) {
	requireOneOf(v, "kind", f.Kind, Kinds...)
	requireIndexes(v, "hosts", f.Hosts, scenario.CountManagedHosts())
	v.require(len(f.Hosts) > 0 || f.Kind == StepDown || f.Kind == RollingRestart, "hosts", "empty",
		"must list at least one host index")
	requireRange(v, "host_step", f.HostStep, 0, maxHosts)
	v.require(f.HostStep == 0 || len(f.Hosts) > 0 && slices.Max(f.Hosts) < scenario.Hosts && !f.IsPermanent(),
		"host_step", f.HostStep, "needs initial hosts, and a fault that ends")
	requireRange(v, "delay_ms", f.Delay, 0, maxSeconds*1000)
	requireRange(v, "loss", f.Loss, 0, 1)
	requireRange(v, "groups", f.Groups, 0, scenario.Groups)
	v.require(!f.IsExternal || !f.IsPermanent(), "external", f.IsExternal, "must be false for "+string(f.Kind))
	v.require(!f.IsUpgrade || f.Kind == RollingRestart && len(f.Hosts) == 0 && !f.IsExternal, "upgrade", true,
		"needs a rolling_restart of all hosts that is not external")
	v.require(f.Kind != SlowApply || scenario.State.Store != StorePebble, "kind", f.Kind, `needs a state.store other than "pebble"`)
	switch f.Kind {
	case Bridge:
		v.require(len(f.Hosts) == 2, "hosts", f.Hosts, "must list exactly two hosts for a bridge")
	case Partition:
		v.require(len(f.Hosts) < scenario.Hosts, "hosts", f.Hosts, "must leave a host outside the partition")
	case Flaky:
		v.require(f.Delay > 0 || f.Loss > 0, "delay_ms", f.Delay, "must be positive when loss is 0")
	case LossyLink:
		v.require(len(f.Hosts) == 2 && f.HostStep == 0, "hosts", f.Hosts, "must list exactly the sender and the receiver")
		v.require(f.Loss > 0, "loss", f.Loss, "must be positive")
	case CPUQuota:
		requireRange(v, "run_share", f.RunShare, 0.05, 0.95)
		requireRange(v, "duration_s", f.Duration, 0.1, maxQuotaSeconds)
		v.require(f.RepeatEvery == 0, "repeat_every_s", f.RepeatEvery, "must be 0 for a cpu_quota")
	case SlowDisk:
		v.require(f.Delay > 0, "delay_ms", f.Delay, "must be positive")
	case StepDown:
		requireRange(v, "per_second", f.PerSecond, 0.001, 1000)
	case Rollback:
		requireOneOf(v, "restore", f.Restore, RestoreFiles, RestoreBlocks)
		requireRange(v, "backup_age_s", f.BackupAge, 0, f.At)
	}
}
