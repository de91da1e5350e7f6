package record

import (
	"syscall"
	"time"
	"unsafe"
)

// GetTime reads CLOCK_MONOTONIC. Unlike Go's monotonic readings, its values are comparable between processes.
func GetTime() time.Duration {
	const clockMonotonic = 1
	var now syscall.Timespec
	_, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockMonotonic, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(errno)
	}
	return time.Duration(now.Nano())
}
