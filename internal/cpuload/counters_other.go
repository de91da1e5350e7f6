//go:build !linux

package cpuload

// counterReader measures nothing on this system.
type counterReader struct{}

func (*counterReader) readCounters() counters { return counters{} }

func readProcessCounters() counters { return counters{} }
