//go:build linux

package load

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd through the runtime's network poller. time.Sleep rounds up to 1 ms in an idle
// process, and nanosleep(2) would occupy one of the host's two scheduler slots. This goroutine instead parks, and wakes
// exactly as a request handler does when its socket becomes readable.
type preciseTimer struct {
	file       *os.File
	connection syscall.RawConn
	// poll is the method value of pollDescriptor, stored so that sleepFor does not allocate.
	poll    func(descriptor uintptr) bool
	setting unix.ItimerSpec
	isArmed bool
	armErr  error
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	timer := &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	timer.poll = timer.pollDescriptor
	timer.connection, err = timer.file.SyscallConn()
	return timer, err
}

// sleepFor blocks for duration, which must be positive.
func (t *preciseTimer) sleepFor(duration time.Duration) error {
	t.setting.Value = unix.NsecToTimespec(int64(duration))
	t.isArmed = false
	return errors.Join(t.connection.Read(t.poll), t.armErr)
}

// pollDescriptor arms the timer on its first call and ends the wait on its second. Arming resets the expiration count,
// so the descriptor is never read.
func (t *preciseTimer) pollDescriptor(descriptor uintptr) (isDone bool) {
	if t.isArmed {
		return true
	}
	t.isArmed = true
	t.armErr = unix.TimerfdSettime(int(descriptor), 0, &t.setting, nil)
	return t.armErr != nil
}
