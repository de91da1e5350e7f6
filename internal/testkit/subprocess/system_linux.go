package subprocess

import (
	"cmp"
	"errors"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// ListCores returns the cores that this process may run on.
func ListCores() ([]int, error) {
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

func startCommand(command *exec.Cmd, options Options) error {
	if !options.OutlivesParent {
		command.SysProcAttr = cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{})
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if len(options.Cores) == 0 {
		return command.Start()
	}
	// The process inherits the affinity of this thread, whose end would trigger Pdeathsig.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previous, pinned unix.CPUSet
	for _, core := range options.Cores {
		pinned.Set(core)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &previous), unix.SchedSetaffinity(0, &pinned)); err != nil {
		return err
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &previous))
}

func waitUntilSuspended(processID int) {
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		err = unix.Waitid(unix.P_PID, processID, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
}
