package cpuload

import "runtime"

// UsageMeter measures the CPU time of this process. The zero value is ready for use, by one goroutine.
type UsageMeter struct{ last counters }

// TakeShare returns the part of its cores' time that the process has used since the previous call, or zero if that is
// unknown. Time that a quota, a hypervisor or another process has withheld counts as unused.
func (m *UsageMeter) TakeShare() float64 {
	return m.recordCounters(readProcessCounters(), min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
}

func (m *UsageMeter) recordCounters(current counters, coreCount int) (share float64) {
	last := m.last
	m.last = current
	if last.elapsed == 0 || current.elapsed <= last.elapsed {
		return 0
	}
	return float64(current.used-last.used) / float64(current.elapsed-last.elapsed) / float64(coreCount)
}
