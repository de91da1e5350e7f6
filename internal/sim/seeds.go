package sim

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// TuneGarbageCollector lets the heap grow to 1 GiB between collections. A run has a small live heap and allocates
// constantly, so by default the collector would run almost continuously.
func TuneGarbageCollector() {
	debug.SetGCPercent(1600)
	debug.SetMemoryLimit(1 << 30)
}

// RunSeeds runs count seeds from first on all cores, and passes each report to handle. Calls of handle do not overlap.
// No further seed is started once handle has returned false.
func RunSeeds(first, count uint64, handle func(seed uint64, report *Report) bool) {
	runInParallel(func(seed uint64) Report { return Run(seed, nil) }, first, count, handle)
}

func runInParallel(run func(seed uint64) Report, first, count uint64, handle func(seed uint64, report *Report) bool) {
	var started atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := started.Add(1) - 1; offset < count; offset = started.Add(1) - 1 {
				report := run(first + offset)
				mutex.Lock()
				if !handle(first+offset, &report) {
					started.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
