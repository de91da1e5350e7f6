package arrival

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer sleeps with microsecond precision, without spinning and without holding a thread.
//
// An idle Go process waits for its timers in epoll_wait, whose timeout is whole milliseconds; a timerfd in the poller
// ends that wait on time. A busy process polls descriptors rarely, but checks its timers whenever it schedules a
// goroutine; the read deadline covers that case.
type Timer struct {
	file   *os.File
	poller syscall.RawConn
	// poll is the method value of pollDescriptor, stored so that SleepUntil allocates no closure.
	poll     func(descriptor uintptr) bool
	deadline time.Time
	isArmed  bool
	errno    syscall.Errno
}

// NewTimer returns a timer that the caller must close.
func NewTimer() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	poller, err := file.SyscallConn()
	t := &Timer{file: file, poller: poller}
	t.poll = t.pollDescriptor
	return t, err
}

// SleepUntil blocks until deadline.
func (t *Timer) SleepUntil(deadline time.Time) error {
	if err := t.file.SetReadDeadline(deadline); err != nil {
		return err
	}
	t.deadline = deadline
	t.isArmed = false
	switch err := t.poller.Read(t.poll); {
	case t.errno != 0:
		return fmt.Errorf("set timerfd: %w", t.errno)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil
	default:
		return err
	}
}

// pollDescriptor arms the timer on its first call and ends the wait on its second.
func (t *Timer) pollDescriptor(descriptor uintptr) (isDone bool) {
	remaining := time.Until(t.deadline)
	if t.isArmed || remaining <= 0 {
		return true
	}
	// An ordinary system call would wake the runtime's monitor thread. Arming also clears the previous expiry, so the
	// descriptor is never read.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
	_, _, t.errno = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0,
		uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	t.isArmed = true
	return t.errno != 0
}

// Close releases the timer.
func (t *Timer) Close() { _ = t.file.Close() }
