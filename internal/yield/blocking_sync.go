//go:build linux && (amd64 || arm64) && !go1.27

// This file calls into the runtime, and has the build constraint of vfs/blocking_write.go. See journal/blocking-write.md.

package yield

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// SyncDescriptor calls fdatasync, and hands its processor over at once. Two syncs would otherwise take both processors of a small host.
func SyncDescriptor(descriptor int) error {
	if errno := callSyncWithoutProcessor(descriptor); errno != 0 {
		return errno
	}
	return nil
}

//go:nosplit
//go:norace
func callSyncWithoutProcessor(descriptor int) syscall.Errno {
	enterBlockingSystemCall()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, uintptr(descriptor), 0, 0, 0, 0, 0)
	exitSystemCall()
	return errno
}

// The runtime exports these two by name, and keeps their signatures: https://go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
