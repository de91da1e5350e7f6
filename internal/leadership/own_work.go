package leadership

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
)

const (
	// From minSaturatedShare of its cores' time, the goroutines of a process wait for each other rather than for the machine.
	minSaturatedShare = 0.8
	// From minBusyShare, a process is not starved, so it waits at least in part for its own work.
	minBusyShare = 0.5
	// maxJobBurst is the net time for which a host lets its leader jobs saturate it. A longer saturation may have another cause.
	maxJobBurst = 10 * time.Second
)

// workload is the amount of work that a host has.
type workload struct {
	load int
	cpu  health.CPUUsage
}

func (w workload) isSaturatedWithJobs() bool {
	return w.cpu.HasJobs && w.cpu.Share >= minSaturatedShare
}

// exceeds reports whether w is so much more than earlier that the difference can explain a wait.
func (w workload) exceeds(earlier workload) bool {
	return w.load > 2*earlier.load+IdleWeight || w.cpu.HasJobs && w.cpu.Share > 2*earlier.cpu.Share ||
		w.isSaturatedWithJobs() && !earlier.isSaturatedWithJobs()
}

// ownWork recognizes a wait that the host's groups cause, and that a handover would only move to the next host. The first
// host cannot know that, so its handover is the trial: a successor that gets the wait with the work keeps both.
type ownWork struct {
	previous  workload
	burstTime time.Duration
	// inheritedWait is that of the peer which last became slow, and beforeHandover the workload here at that time. Both
	// apply until inheritedUntil.
	inheritedWait, inheritedUntil time.Duration
	beforeHandover                workload
}

// addPeriod reports whether the host's work explains its delays in the period of sample, in which it has led
// leaderCount groups with load.
func (o *ownWork) addPeriod(now time.Duration, sample *health.Sample, load, leaderCount int) (explainsDelays bool) {
	if sample.NewSlowPeerWait > 0 && now >= o.inheritedUntil {
		o.beforeHandover, o.inheritedWait = o.previous, 0
	}
	if sample.NewSlowPeerWait > 0 {
		o.inheritedWait, o.inheritedUntil = max(o.inheritedWait, sample.NewSlowPeerWait), now+minPenalty
	}
	current := workload{load, sample.CPU}
	o.previous = current
	step := sample.Elapsed
	if !current.isSaturatedWithJobs() {
		step = -step
	}
	o.burstTime = min(max(o.burstTime+step, 0), 2*maxJobBurst)
	wait := getWait(sample).Own
	switch {
	case wait <= minGain:
		return false
	case leavesOnlyMinority(sample) && sample.CPU.Share >= minBusyShare:
		return true // it is busy with the groups of the hosts that have a penalty, and no other host has room for them
	case leaderCount*IdleWeight > 2*sample.PeerLoad+IdleWeight:
		return false // it leads so many groups that a handover would divide the work
	case now < o.inheritedUntil && current.exceeds(o.beforeHandover) && computeExcess(wait, o.inheritedWait, 0) <= 0:
		o.inheritedUntil = now + minPenalty
		return true
	}
	return current.isSaturatedWithJobs() && o.burstTime < maxJobBurst
}
