// Package inject applies a scenario's schedule of faults to the disk and the connections of one host.
package inject

import (
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// WrapFS applies the slow_disk and disk_error faults of host to inner. Without such faults it returns inner. clock
// returns the time relative to time 0.
func WrapFS(inner vfs.FS, s *scenario.Scenario, host int, clock func() time.Duration) vfs.FS {
	if len(s.SelectFaults(host, scenario.SlowDisk, scenario.DiskError)) == 0 {
		return inner
	}
	delaySync, diskErrors := NewSyncDelay(s, host, clock), s.SelectFaults(host, scenario.DiskError)
	return vfs.WithFaults(inner, func(operation vfs.Operation, _ string) error {
		isSync := operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory
		if isSync {
			delaySync()
		}
		for _, fault := range diskErrors {
			if _, isActive := fault.FindWindow(clock()); isActive && (isSync || operation == vfs.OperationWrite) {
				return syscall.EIO
			}
		}
		return nil
	})
}

// NewSyncDelay returns a function that waits as the slow_disk faults of host require of one sync.
func NewSyncDelay(s *scenario.Scenario, host int, clock Clock) func() {
	faults := s.SelectFaults(host, scenario.SlowDisk)
	return func() {
		for _, fault := range faults {
			now := clock()
			if window, isActive := fault.FindWindow(now); isActive {
				// A delay longer than the fault is a stall, which ends with the fault.
				time.Sleep(min(fault.Delay.Duration(), window.End-now))
			}
		}
	}
}
