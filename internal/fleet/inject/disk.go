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
	faults := s.SelectFaults(host, scenario.SlowDisk, scenario.DiskError)
	if len(faults) == 0 {
		return inner
	}
	return vfs.WithFaults(inner, func(operation vfs.Operation, _ string) error {
		isSync := operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory
		for _, fault := range faults {
			now := clock()
			window, isActive := fault.FindWindow(now)
			switch {
			case isActive && fault.Kind == scenario.SlowDisk && isSync:
				// A delay longer than the fault is a stall, which ends with the fault.
				time.Sleep(min(fault.Delay.Duration(), window.End-now))
			case isActive && fault.Kind == scenario.DiskError && (isSync || operation == vfs.OperationWrite):
				return syscall.EIO
			}
		}
		return nil
	})
}
