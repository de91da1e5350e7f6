package load

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps with microsecond precision, without spinning and without holding a thread.
//
// An idle Go process waits for its timers in epoll_wait, whose timeout is whole milliseconds; a timerfd in the poller
// ends that wait on time. A busy process polls descriptors rarely, but checks its timers whenever it schedules a
// goroutine; the read deadline covers that case.
type preciseTimer struct {
	file   *os.File
	poller syscall.RawConn
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	poller, err := file.SyscallConn()
	return &preciseTimer{file: file, poller: poller}, err
}

func (t *preciseTimer) sleepUntil(deadline time.Time) error {
	if err := t.file.SetReadDeadline(deadline); err != nil {
		return err
	}
	var errno syscall.Errno
	isArmed := false
	err := t.poller.Read(func(descriptor uintptr) (isDone bool) {
		remaining := time.Until(deadline)
		if isArmed || remaining <= 0 {
			return true
		}
		// An ordinary system call would wake the runtime's monitor thread. Arming also clears the previous expiry, so
		// the descriptor is never read.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
		_, _, errno = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0,
			uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		isArmed = true
		return errno != 0
	})
	switch {
	case errno != 0:
		return fmt.Errorf("set timerfd: %w", errno)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil
	default:
		return err
	}
}

func (t *preciseTimer) close() { _ = t.file.Close() }
