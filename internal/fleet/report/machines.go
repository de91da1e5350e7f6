package report

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// SystemCounters are the cumulative counts of a machine's kernel. The times are in ticks, over the cores that the fleet may use.
type SystemCounters struct {
	User, Kernel, DiskWait, Steal, Idle int64
	SentSegments, RetransmittedSegments int64
}

// MachinePhase describes one machine during a step of the setup, or a phase of the load.
type MachinePhase struct {
	Machine         int     `json:"machine"`
	DurationSeconds float64 `json:"duration_s"`
	// FinishSeconds is the end of a step, from the start of the machine's processes; or of the last request of a phase,
	// from time 0. It is 0 if the machine had no such work.
	FinishSeconds float64 `json:"finished_s,omitzero"`

	UserPercent     float64 `json:"user_percent"`
	KernelPercent   float64 `json:"kernel_percent"`
	DiskWaitPercent float64 `json:"disk_wait_percent"`
	StealPercent    float64 `json:"steal_percent"`
	IdlePercent     float64 `json:"idle_percent"`
	// The rates are of TCP segments.
	SegmentRate        int64 `json:"segments_per_s"`
	RetransmissionRate int64 `json:"retransmissions_per_s"`
}

// NewMachinePhase returns the figures of a period of the given duration, from the counters at its start and its end.
func NewMachinePhase(machine int, duration time.Duration, start, end SystemCounters) MachinePhase {
	getTotal := func(c SystemCounters) int64 { return c.User + c.Kernel + c.DiskWait + c.Steal + c.Idle }
	toPercent := func(ticks int64) float64 {
		return roundToHundredths(100 * float64(ticks) / float64(max(getTotal(end)-getTotal(start), 1)))
	}
	toRate := func(count int64) int64 { return int64(float64(count) / max(duration, time.Millisecond).Seconds()) }
	return MachinePhase{
		Machine: machine, DurationSeconds: roundToHundredths(duration.Seconds()),
		UserPercent: toPercent(end.User - start.User), KernelPercent: toPercent(end.Kernel - start.Kernel),
		DiskWaitPercent: toPercent(end.DiskWait - start.DiskWait), StealPercent: toPercent(end.Steal - start.Steal),
		IdlePercent: toPercent(end.Idle - start.Idle), SegmentRate: toRate(end.SentSegments - start.SentSegments),
		RetransmissionRate: toRate(end.RetransmittedSegments - start.RetransmittedSegments),
	}
}

func roundToHundredths(value float64) float64 { return math.Round(100*value) / 100 }

// MachineFigures compares the machines in one step or phase.
type MachineFigures struct {
	// These are the FinishSeconds by which half, 90% and all of the machines with work had finished.
	HalfFinishedSeconds float64        `json:"half_finished_s"`
	MostFinishedSeconds float64        `json:"p90_finished_s"`
	LastFinishedSeconds float64        `json:"last_finished_s"`
	LastMachine         int            `json:"last_machine"`
	Machines            []MachinePhase `json:"machines"`
}

// SetupStep describes one step before time 0.
type SetupStep struct {
	Name string `json:"name"`
	MachineFigures
}

func compareMachines(machines []MachinePhase) MachineFigures {
	figures := MachineFigures{Machines: slices.SortedFunc(slices.Values(machines), func(a, b MachinePhase) int {
		return cmp.Compare(a.Machine, b.Machine)
	})}
	finished := slices.DeleteFunc(slices.Clone(machines), func(m MachinePhase) bool { return m.FinishSeconds == 0 })
	slices.SortFunc(finished, func(a, b MachinePhase) int { return cmp.Compare(a.FinishSeconds, b.FinishSeconds) })
	if count := len(finished); count > 0 {
		figures.HalfFinishedSeconds, figures.MostFinishedSeconds = finished[(count-1)/2].FinishSeconds, finished[(9*count-1)/10].FinishSeconds
		figures.LastFinishedSeconds, figures.LastMachine = finished[count-1].FinishSeconds, finished[count-1].Machine
	}
	return figures
}

// MachineStep is one machine's part of a SetupStep.
type MachineStep struct {
	Name string `json:"name"`
	MachinePhase
}

// listSetupSteps groups steps by name, in the order of their first occurrence.
func listSetupSteps(steps []MachineStep) (setup []SetupStep) {
	for _, step := range steps {
		index := slices.IndexFunc(setup, func(s SetupStep) bool { return s.Name == step.Name })
		if index < 0 {
			index, setup = len(setup), append(setup, SetupStep{Name: step.Name})
		}
		setup[index].Machines = append(setup[index].Machines, step.MachinePhase)
	}
	for index := range setup {
		setup[index].MachineFigures = compareMachines(setup[index].Machines)
	}
	return setup
}
