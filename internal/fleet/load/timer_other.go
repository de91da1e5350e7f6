//go:build !linux

package load

import "time"

// preciseTimer uses the runtime's timers, since kqueue takes its timeout in nanoseconds.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleepUntil(deadline time.Time) error {
	time.Sleep(time.Until(deadline))
	return nil
}

func (*preciseTimer) close() {}
