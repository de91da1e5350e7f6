//go:build !linux

package subprocess

import (
	"errors"
	"os/exec"
)

// ListCores always fails on this system.
func ListCores() ([]int, error) { return nil, errors.New("pinning processes to cores needs Linux") }

// startCommand starts a process. It ends with this one if it reads its standard input; if it is suspended, the kernel
// hangs up its orphaned process group.
func startCommand(command *exec.Cmd, _ Options) error { return command.Start() }

func waitUntilSuspended(int) {}
