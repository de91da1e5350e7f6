//go:build linux

package systems

import (
	"syscall"
	"time"
	"unsafe"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// maxBlockingWriteBytes is the size up to which vfs.OS releases its processor during a synchronous write.
const maxBlockingWriteBytes = 64 << 10

// openTermraft is termraft.Open on the environment's volume. It is outside the adapter's file, so that it also exists in
// the builds of build-revision.
func (e Environment) openTermraft(config termraft.Config) (*termraft.Host, error) {
	if e.Volume != nil {
		e.Volume.SetSmallSyncSleep(maxBlockingWriteBytes, sleepWithoutProcessor)
		config.FS = diskfault.MountVolume(vfs.OS(), e.Volume)
	}
	host, err := termraft.Open(config)
	if err == nil {
		e.SetLoopTimeSource(func() time.Duration { return host.Stats().LoopBusyTime })
	}
	return host, err
}

// sleepWithoutProcessor blocks the thread in the same way as a small synchronous write of vfs.OS.
func sleepWithoutProcessor(duration time.Duration) {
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
