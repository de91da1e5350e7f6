package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// replyGracePeriod is how long after a command's deadline a process may take to answer.
const replyGracePeriod = 10 * time.Second

var errProcessExited = errors.New("the process has exited")

// The hidden subcommands of `termraft fleet` with which the executable runs as a child process.
const (
	// NodeSubcommand must call node.Run.
	NodeSubcommand = "node"
	// CleanupSubcommand must call RunCleanup with its arguments.
	CleanupSubcommand = "cleanup"
)

// newSelfCommand runs this executable in its own process group, so that Ctrl-C reaches only the parent.
func newSelfCommand(arguments ...string) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, append([]string{"fleet"}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command, nil
}

// launch describes how to start a host or a client.
type launch struct {
	name   string
	config node.Config
	cores  []int
	// maxProcs, if positive, is the default of GOMAXPROCS.
	maxProcs int
}

// process is one incarnation of a child process.
type process struct {
	name    string
	command *exec.Cmd
	input   *json.Encoder
	replies chan node.Message
	exited  chan struct{}
	// isStopping is set before the parent ends the process.
	isStopping atomic.Bool
}

func (m *machine) startProcess(l launch) (*process, error) {
	l.config.Incarnation, l.config.Start = m.journal.allocateIncarnation()*m.count+m.index, m.getLoadStart()
	if m.Profile {
		profileName := l.name + "-" + strconv.Itoa(l.config.Incarnation)
		l.config.ProfilePrefix = filepath.Join(m.OutputDirectory, "profiles", profileName)
	}
	command, err := newSelfCommand(NodeSubcommand)
	if err != nil {
		return nil, err
	}
	if l.maxProcs > 0 {
		// The last value of a variable wins, so the user's environment has priority.
		command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(l.maxProcs)}, os.Environ()...)
	}
	if m.livenessPipe != nil {
		command.ExtraFiles = []*os.File{m.livenessPipe}
	}
	log, err := os.OpenFile(m.getLogPath(l.name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command.Stderr = log
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	if err := startCommand(command, l.cores); err != nil {
		return nil, fmt.Errorf("start %s: %w", l.name, err)
	}
	p := &process{
		name: l.name, command: command, input: json.NewEncoder(input),
		replies: make(chan node.Message, 16), exited: make(chan struct{}),
	}
	go m.watchProcess(p, output)
	// A write fails only if the process has exited, which watchProcess reports.
	_ = p.input.Encode(l.config)
	return p, nil
}

// watchProcess stores the process's messages until it exits, and reports an exit that the parent did not cause.
func (m *machine) watchProcess(p *process, output io.Reader) {
	defer close(p.exited)
	for decoder := json.NewDecoder(output); ; {
		var message node.Message
		if decoder.Decode(&message) != nil {
			break
		}
		if message.CompletedStep != "" {
			p.replies <- message
		} else {
			m.journal.appendRecord(record{Message: message})
		}
	}
	_ = p.command.Wait() // the state below has the result
	if state := p.command.ProcessState; !p.isStopping.Load() || state.ExitCode() > 0 {
		m.reportCrash(p.name, state)
	}
}

// runStep sends a command and waits for its answer.
func (p *process) runStep(ctx context.Context, command node.Command) error {
	timeout := time.After(command.Deadline.Sub(history.Now()) + replyGracePeriod)
	_ = p.input.Encode(command)
	for {
		select {
		case reply := <-p.replies:
			if reply.CompletedStep != command.Step {
				continue
			}
			if reply.Error != "" {
				return errors.New(reply.Error)
			}
			return nil
		case <-p.exited:
			return errProcessExited
		case <-timeout:
			return fmt.Errorf("no answer within %v after the deadline", replyGracePeriod)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendSignal signals the process, unless it has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// stopWithSignal sends signal and waits for the exit. After timeout, or when ctx is done, it kills the process; it
// reports whether the timeout expired.
func (p *process) stopWithSignal(ctx context.Context, signal syscall.Signal, timeout time.Duration) (isTimedOut bool) {
	p.isStopping.Store(true)
	p.sendSignal(signal)
	p.sendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-ctx.Done():
	case <-time.After(timeout):
		isTimedOut = true
	}
	p.kill()
	return isTimedOut
}

func (p *process) kill() {
	p.isStopping.Store(true)
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}
