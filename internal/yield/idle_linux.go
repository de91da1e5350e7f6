package yield

import (
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// getEvent returns the process's eventfd, which the runtime's poller watches.
var getEvent = sync.OnceValues(func() (syscall.RawConn, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
})

// waitForIdleProcessor signals an event, and waits for the runtime's poller to report it. The runtime polls when a processor has
// nothing to run, and otherwise every 10 ms. runtime.Gosched would resume before the sockets are polled. runInTurn
// serializes its callers.
func waitForIdleProcessor() {
	event, err := getEvent()
	if err == nil {
		isSignaled := false
		err = event.Read(func(descriptor uintptr) (isDone bool) {
			counter := [8]byte{1} // not zero in either byte order
			if isSignaled {
				_, _ = unix.Read(int(descriptor), counter[:]) // it only resets the counter
				return true
			}
			_, err := unix.Write(int(descriptor), counter[:])
			isSignaled = true
			return err != nil
		})
	}
	if err != nil {
		runtime.Gosched()
	}
}
