package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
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

func newSelfCommand(arguments ...string) (*exec.Cmd, error) {
	return subprocess.NewSelfCommand(append([]string{"fleet"}, arguments...)...)
}

// launch describes how to start a host or a client.
type launch struct {
	name   string
	config node.Config
	cores  []int
	// maxProcs, if positive, is the default of GOMAXPROCS.
	maxProcs int
	// executable, if not empty, replaces this process's own.
	executable string
}

// process is one incarnation of a child process.
type process struct {
	*subprocess.Worker
	name    string
	replies chan node.Message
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
	if l.config.IsPreviousRelease {
		l.executable = m.previousExecutable
	}
	if l.executable != "" {
		command.Path, command.Args[0] = l.executable, l.executable
	}
	if l.maxProcs > 0 {
		// The last value of a variable wins, so the user's environment has priority.
		command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(l.maxProcs)}, os.Environ()...)
	}
	if m.livenessPipe != nil {
		command.ExtraFiles = []*os.File{m.livenessPipe}
	}
	p := &process{name: l.name, replies: make(chan node.Message, 16)}
	handleMessage := func(message node.Message) {
		if message.CompletedStep != "" {
			p.replies <- message
		} else {
			m.journal.appendRecord(record{Message: message})
		}
	}
	m.journal.appendRecord(record{StartedHost: &l.config.Host})
	p.Worker, err = subprocess.StartWorker(command, m.getLogPath(l.name), handleMessage, subprocess.Options{
		Cores: l.cores,
		HandleExit: func(state *os.ProcessState, isRequested bool) {
			if !isRequested || state.ExitCode() > 0 {
				m.journal.appendRecord(record{CrashedHost: &l.config.Host})
				m.reportCrash(l.name, state)
			}
		},
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", l.name, err)
	}
	_ = p.Input.Encode(l.config) // HandleExit reports a failure
	return p, nil
}

// runStep sends a command and waits for its answer.
func (p *process) runStep(ctx context.Context, command node.Command) error {
	timeout := time.After(command.Deadline.Sub(history.Now()) + replyGracePeriod)
	_ = p.Input.Encode(command)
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
		case <-p.Exited:
			return errProcessExited
		case <-timeout:
			return fmt.Errorf("no answer within %v after the deadline", replyGracePeriod)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
