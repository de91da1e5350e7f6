package node

import (
	"context"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

const (
	stallProbeInterval = 10 * time.Millisecond
	// minStallDuration exceeds the lateness of a timer in an idle process.
	minStallDuration = 2 * time.Millisecond
)

// monitorStalls reports the periods in which this process had a timer due and did not run. Time that the process
// spends on other work is not a stall, however late that makes the timer.
func (n *node) monitorStalls(ctx context.Context) {
	for {
		startCPU := getCPUTime(readUsage())
		dueAt := history.Now().Add(stallProbeInterval)
		if !sleepFor(ctx, stallProbeInterval) {
			return
		}
		stall := history.Stall{Interval: history.Interval{Start: dueAt, End: history.Now()}}
		if stall.CPU = getCPUTime(readUsage()) - startCPU; stall.Duration()-stall.CPU >= minStallDuration {
			n.sendMessage(Message{Stall: &HostStall{Host: n.Host, Stall: stall}})
		}
	}
}

func readUsage() *syscall.Rusage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return &usage
}

func getCPUTime(usage *syscall.Rusage) time.Duration {
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
