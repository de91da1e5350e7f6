package rawio

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm makes a short Go timer precise. An idle process waits in epoll_wait, whose timeout is whole milliseconds, so the
// alarm ends that wait with an event when the timer is due. The zero value is ready for use by one goroutine at a time.
type Alarm struct {
	file       *os.File // registers descriptor with the runtime's poller
	descriptor uintptr
}

// SetDelay must follow the start of a Go timer with the same delay, and replaces the previous call. If the process has
// no free descriptor, the timer is up to a millisecond late.
func (a *Alarm) SetDelay(delay time.Duration) {
	if a.file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		a.descriptor = uintptr(descriptor)
		a.file = os.NewFile(a.descriptor, "timerfd")
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Close releases the descriptor.
func (a *Alarm) Close() {
	if a.file != nil {
		_ = a.file.Close()
		a.file = nil
	}
}
