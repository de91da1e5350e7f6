//go:build linux && (amd64 || arm64) && !go1.27

// This file has the build constraint of vfs/blocking_write.go, whose behaviour it mirrors.

package volume

import (
	"syscall"
	"time"
	"unsafe"
)

// blockThreadWithoutProcessor is blockThread, except that it hands its processor over at once.
func blockThreadWithoutProcessor(duration time.Duration) {
	remaining := syscall.NsecToTimespec(int64(duration))
	for isPending := duration > 0; isPending; {
		isPending = callNanosleep(&remaining) == syscall.EINTR
	}
}

// callNanosleep must neither grow the stack nor run the race detector between its two calls into the runtime.
//
//go:nosplit
//go:norace
func callNanosleep(remaining *syscall.Timespec) syscall.Errno {
	enterBlockingSystemCall()
	_, _, errno := syscall.RawSyscall6(
		syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(remaining)), uintptr(unsafe.Pointer(remaining)), 0, 0, 0, 0)
	exitSystemCall()
	return errno
}

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
