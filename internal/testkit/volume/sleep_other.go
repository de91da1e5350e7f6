//go:build !linux

package volume

import "time"

// blockThread uses the runtime's timers, since kqueue takes its timeout in nanoseconds.
func blockThread(duration time.Duration) { time.Sleep(duration) }
