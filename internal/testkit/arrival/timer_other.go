//go:build !linux

package arrival

import "time"

// Timer uses the runtime's timers, since kqueue takes its timeout in nanoseconds.
type Timer struct{}

// NewTimer returns a timer that the caller must close.
func NewTimer() (*Timer, error) { return &Timer{}, nil }

// SleepUntil blocks until deadline.
func (*Timer) SleepUntil(deadline time.Time) error {
	time.Sleep(time.Until(deadline))
	return nil
}

// Close releases the timer.
func (*Timer) Close() {}
