package load

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps with microsecond precision, without spinning and without holding a thread.
//
// An idle Go process waits for its timers in epoll_wait, whose timeout is whole milliseconds; a timerfd in the poller
// ends that wait on time. A busy process polls descriptors rarely, but checks its timers whenever it schedules a
// goroutine; the read deadline covers that case.
type preciseTimer struct {
	descriptor int
	file       *os.File
	buffer     [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t *preciseTimer) sleepUntil(deadline time.Time) error {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return nil
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
	if err := unix.TimerfdSettime(t.descriptor, 0, &setting, nil); err != nil {
		return fmt.Errorf("set timerfd: %w", err)
	}
	if err := t.file.SetReadDeadline(deadline); err != nil {
		return err
	}
	if _, err := t.file.Read(t.buffer[:]); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

func (t *preciseTimer) close() { _ = t.file.Close() }
