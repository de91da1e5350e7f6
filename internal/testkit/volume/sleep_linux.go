package volume

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// blockThread waits in a system call, as a sync does. An idle process rounds the runtime's timers up to milliseconds.
func blockThread(duration time.Duration) {
	remaining := unix.NsecToTimespec(int64(duration))
	for isPending := duration > 0; isPending; {
		isPending = errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR)
	}
}
