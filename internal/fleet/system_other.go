//go:build !linux

package fleet

import (
	"errors"
	"net"
	"os/exec"
)

const sharedMemoryDirectory = ""

func measureSharedMemory() uint64 { return 0 }

func readBootID() string { return "" }

func listCores() ([]int, error) { return nil, errors.New("pinning processes to cores needs Linux") }

// startCommand starts a process. It ends with this one because its standard input closes; if it is paused, the kernel
// hangs up its orphaned process group.
func startCommand(command *exec.Cmd, _ []int) error { return command.Start() }

// reserveLoopbackPort returns a port that is free now. The kernel reuses it only after all its other ephemeral ports.
func reserveLoopbackPort() (port int, release func(), err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return 0, nil, err
	}
	return listener.Addr().(*net.TCPAddr).Port, func() {}, listener.Close()
}
