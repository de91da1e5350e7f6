package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// PollEvents is unix.EpollWait with a timeout of zero. events must not be empty.
func PollEvents(epoll uintptr, events []unix.EpollEvent) (eventCount int, err error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events[0])),
		uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// ModifyEvent is unix.EpollCtl with EPOLL_CTL_MOD.
func ModifyEvent(epoll, descriptor uintptr, event *unix.EpollEvent) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, descriptor,
		uintptr(unsafe.Pointer(event)), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
