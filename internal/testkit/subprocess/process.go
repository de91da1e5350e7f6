// Package subprocess starts, signals and reaps the child processes of a local cluster.
package subprocess

import (
	"context"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

// NewSelfCommand returns a command that runs this executable in its own process group, so that the terminal's Ctrl-C
// reaches only the parent.
func NewSelfCommand(arguments ...string) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command, nil
}

// Options configures Start. All fields are optional.
type Options struct {
	// Cores is the affinity of the process, from which its runtime derives GOMAXPROCS. It needs Linux.
	Cores []int
	// OutlivesParent keeps Linux from killing the process when this one ends.
	OutlivesParent bool
	// ReadOutput receives the standard output in a new goroutine. The process is reaped after it has returned.
	ReadOutput func(output io.Reader)
	// HandleExit runs before Process.Exited is closed. isRequested says that Stop or Kill was called.
	HandleExit func(state *os.ProcessState, isRequested bool)
}

// Process is a child process.
type Process struct {
	// Command has a ProcessState once Exited is closed.
	Command *exec.Cmd
	Exited  <-chan struct{}

	isStopping atomic.Bool
}

// Start starts command, and reaps it when it exits.
func Start(command *exec.Cmd, options Options) (_ *Process, err error) {
	var output io.Reader
	if options.ReadOutput != nil {
		if output, err = command.StdoutPipe(); err != nil {
			return nil, err
		}
	}
	if err := startCommand(command, options); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	p := &Process{Command: command, Exited: exited}
	go func() {
		defer close(exited)
		if output != nil {
			options.ReadOutput(output)
		}
		_ = command.Wait() // ProcessState has the result
		if options.HandleExit != nil {
			options.HandleExit(command.ProcessState, p.isStopping.Load())
		}
	}()
	return p, nil
}

// SendSignal signals the process, unless it has exited.
func (p *Process) SendSignal(signal syscall.Signal) { _ = p.Command.Process.Signal(signal) }

// Suspend sends SIGSTOP. On Linux it returns once all threads have stopped, or the process has exited.
func (p *Process) Suspend() {
	p.SendSignal(syscall.SIGSTOP)
	waitUntilSuspended(p.Command.Process.Pid)
}

// Resume ends a suspension.
func (p *Process) Resume() { p.SendSignal(syscall.SIGCONT) }

// Stop sends signal, also to a suspended process, and waits for the exit. After timeout, or when ctx is done, it kills
// the process. It reports whether the timeout expired.
func (p *Process) Stop(ctx context.Context, signal syscall.Signal, timeout time.Duration) (isTimedOut bool) {
	p.isStopping.Store(true)
	p.SendSignal(signal)
	p.Resume()
	select {
	case <-p.Exited:
	case <-ctx.Done():
	case <-time.After(timeout):
		isTimedOut = true
	}
	p.Kill()
	return isTimedOut
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.isStopping.Store(true)
	p.SendSignal(syscall.SIGKILL)
	<-p.Exited
}
