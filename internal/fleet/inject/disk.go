// Package inject applies a scenario's schedule of faults to the disk and the connections of one host.
package inject

import (
	"slices"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// WrapFS applies the slow_disk, disk_error and disk_full faults of host to inner. Without such faults it returns inner. clock
// returns the time relative to time 0.
func WrapFS(inner vfs.FS, s *scenario.Scenario, host int, clock func() time.Duration) vfs.FS {
	if faults := s.SelectFaults(host, scenario.DiskFull); len(faults) > 0 {
		inner = newFullVolume(inner, func() bool { return isAnyActive(faults, clock()) })
	}
	if len(s.SelectFaults(host, scenario.SlowDisk, scenario.DiskError)) == 0 {
		return inner
	}
	delaySync, diskErrors := NewSyncDelay(s, host, clock), s.SelectFaults(host, scenario.DiskError)
	return vfs.WithFaults(inner, func(operation vfs.Operation, _ string) error {
		isSync := operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory
		if isSync {
			delaySync()
		}
		if (isSync || operation == vfs.OperationWrite) && isAnyActive(diskErrors, clock()) {
			return syscall.EIO
		}
		return nil
	})
}

func isAnyActive(faults []*scenario.Fault, now time.Duration) bool {
	return slices.ContainsFunc(faults, func(fault *scenario.Fault) bool {
		_, isActive := fault.FindWindow(now)
		return isActive
	})
}

// fullVolume has no free space and refuses every write while isFull returns true, as a copy-on-write filesystem does.
type fullVolume struct {
	vfs.FS
	isFull func() bool
}

func newFullVolume(inner vfs.FS, isFull func() bool) fullVolume {
	return fullVolume{isFull: isFull, FS: vfs.WithFaults(inner, func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite && isFull() {
			return syscall.ENOSPC
		}
		return nil
	})}
}

// SupportsConcurrentSyncs does not call the function of vfs, which the previous release lacks.
func (v fullVolume) SupportsConcurrentSyncs() bool { return diskfault.SupportsConcurrentSyncs(v.FS) }

func (v fullVolume) MeasureSpace(path string) (vfs.Space, error) {
	space, err := vfs.MeasureSpace(v.FS, path)
	if v.isFull() {
		space.FreeBytes = 0
	}
	return space, err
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
