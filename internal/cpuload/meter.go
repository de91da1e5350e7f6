// Package cpuload measures how much CPU time this process uses, and how much more it could use.
package cpuload

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// samplePeriod is ten times the unit in which the kernel reports idle time.
const samplePeriod = 100 * time.Millisecond

// Meter measures the spare cores while its result is in use, and costs nothing otherwise. The zero value is ready for use.
type Meter struct {
	// spareCores holds the bits of a float64, or zero before the first measurement.
	spareCores atomic.Uint64
	sampleAt   atomic.Int64

	mutex  sync.Mutex // held during a measurement
	reader counterReader
	last   counters
}

// counters are totals since an arbitrary time.
type counters struct {
	// elapsed is the kernel's monotonic time, and used the CPU time of the process.
	elapsed, used time.Duration
	// idle is the time in which the cores that the process may use were idle or ran tasks of low priority. It is valid
	// only if hasIdle is set.
	idle    time.Duration
	hasIdle bool
}

// GetSpareCores returns the recent number of cores that were idle and within GOMAXPROCS, or 1 if that is unknown. It
// never blocks. now is the caller's monotonic time.
func (m *Meter) GetSpareCores(now time.Duration) float64 {
	if at := m.sampleAt.Load(); int64(now) >= at && m.sampleAt.CompareAndSwap(at, int64(now+samplePeriod)) && m.mutex.TryLock() {
		go func() {
			defer m.mutex.Unlock()
			m.recordCounters(m.reader.readCounters(), runtime.GOMAXPROCS(0))
		}()
	}
	return m.loadSpareCores()
}

func (m *Meter) loadSpareCores() float64 {
	if bits := m.spareCores.Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return 1
}

func (m *Meter) recordCounters(current counters, processorCount int) {
	last := m.last
	m.last = current
	elapsed := current.elapsed - last.elapsed
	if last.elapsed == 0 || elapsed < samplePeriod/2 {
		return
	}
	// GOMAXPROCS follows a container's CPU limit, which the machine's idle time does not show.
	spareCores := float64(processorCount) - float64(current.used-last.used)/float64(elapsed)
	if current.hasIdle && last.hasIdle {
		spareCores = min(spareCores, float64(current.idle-last.idle)/float64(elapsed))
	}
	m.spareCores.Store(math.Float64bits((m.loadSpareCores() + max(spareCores, 0.01)) / 2))
}
