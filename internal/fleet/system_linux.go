package fleet

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const sharedMemoryDirectory = "/dev/shm"

// measureSharedMemory returns the capacity of sharedMemoryDirectory in bytes, or 0 if there is none.
func measureSharedMemory() uint64 {
	var status unix.Statfs_t
	if unix.Statfs(sharedMemoryDirectory, &status) != nil {
		return 0
	}
	return status.Blocks * uint64(status.Bsize)
}

// readBootID returns a file name suffix that changes with each boot.
func readBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	prefix, _, _ := strings.Cut(string(id), "-")
	return "-" + prefix
}

// listCores returns the cores that this process may run on.
func listCores() ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// startCommand starts a process that is killed when this one ends, even while it is paused. If cores is not empty, the
// process inherits that affinity, so that its runtime sizes itself accordingly.
func startCommand(command *exec.Cmd, cores []int) error {
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if len(cores) == 0 {
		return command.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previous, pinned unix.CPUSet
	for _, core := range cores {
		pinned.Set(core)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &previous), unix.SchedSetaffinity(0, &pinned)); err != nil {
		return err
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &previous))
}

// reserveLoopbackPort binds a socket that does not listen. The kernel then gives its port to no other socket, refuses
// connections to it, and still lets a host listen on it.
func reserveLoopbackPort() (port int, release func(), err error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, nil, err
	}
	release = func() { _ = unix.Close(socket) }
	bindError := errors.Join(unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	address, err := unix.Getsockname(socket)
	if err = errors.Join(bindError, err); err != nil {
		release()
		return 0, nil, err
	}
	return address.(*unix.SockaddrInet4).Port, release, nil
}
