//go:build linux

package node

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

const (
	samplePeriod = 4 * time.Millisecond
	minimumStall = 2 * time.Millisecond
	// samplesPerTick is also the period at which new threads are found.
	samplesPerTick = 8
)

type thread struct {
	schedstat *os.File
	runDelay  time.Duration
}

// monitorStalls records two measurements: the time by which its own timer is late, and the time for which the kernel
// has kept any thread of the process runnable without a CPU.
func (n *node) monitorStalls() {
	threads := map[string]*thread{}
	previousTime := record.GetTime()
	for sample := 1; ; sample++ {
		time.Sleep(samplePeriod)
		now := record.GetTime()
		duration := now - previousTime - samplePeriod
		previousTime = now
		for _, t := range threads {
			duration = max(duration, t.readAddedRunDelay())
		}
		if duration >= minimumStall {
			n.writeEvent(record.Event{Kind: record.Stall, Start: now - duration, Time: now})
		}
		if sample%samplesPerTick == 0 {
			n.writeEvent(record.Event{Kind: record.Tick, Time: now})
			openNewThreads(threads)
		}
	}
}

func openNewThreads(threads map[string]*thread) {
	entries, _ := os.ReadDir("/proc/self/task") // without measurements, no late call is excused
	for _, entry := range entries {
		if threads[entry.Name()] != nil {
			continue
		}
		if file, err := os.Open(filepath.Join("/proc/self/task", entry.Name(), "schedstat")); err == nil {
			threads[entry.Name()] = &thread{schedstat: file}
			threads[entry.Name()].readAddedRunDelay()
		}
	}
}

// readAddedRunDelay returns the thread's time in a run queue since the previous call, or zero if it has exited.
func (t *thread) readAddedRunDelay() time.Duration {
	var buffer [80]byte
	size, _ := t.schedstat.ReadAt(buffer[:], 0)
	var runTime, runDelay time.Duration
	if _, err := fmt.Sscan(string(buffer[:size]), &runTime, &runDelay); err != nil {
		return 0
	}
	added := runDelay - t.runDelay
	t.runDelay = runDelay
	return added
}
