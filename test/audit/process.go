//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

// commandTimeout is far above the longest pause and the longest bounded call.
const commandTimeout = 30 * time.Second

var (
	errExited       = errors.New("the process has exited")
	errUnresponsive = fmt.Errorf("the process has not replied within %v", commandTimeout)
)

// process is one boot of a host.
type process struct {
	*subprocess.Worker
	boot uint64

	inputMutex sync.Mutex
	lastID     uint64
	replies    sync.Map // Command.ID to chan node.Reply
}

// startProcess runs this executable as a host. It calls reportCrash if anything but SIGKILL ends the process.
func startProcess(config node.Config, logPath string, reportCrash func(error)) (*process, error) {
	command, err := subprocess.NewSelfCommand()
	if err != nil {
		return nil, err
	}
	command.Env = append(os.Environ(), hostVariable+"=1", "GOMAXPROCS=4", "GORACE=halt_on_error=1")
	p := &process{boot: config.Boot}
	p.Worker, err = subprocess.StartWorker(command, logPath, p.dispatchReply, subprocess.Options{
		HandleExit: func(state *os.ProcessState, _ bool) {
			if state.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
				reportCrash(fmt.Errorf("the process exited by itself; see %s: %v", logPath, state))
			}
		},
	})
	if err != nil {
		return nil, err
	}
	return p, p.Input.Encode(config)
}

func (p *process) dispatchReply(reply node.Reply) {
	if waiter, exists := p.replies.LoadAndDelete(reply.ID); exists {
		waiter.(chan node.Reply) <- reply
	}
}

// sendCommand returns the reply to command. The error is the command's own, errExited or errUnresponsive.
func (p *process) sendCommand(command node.Command) (node.Reply, error) {
	waiter := make(chan node.Reply, 1)
	p.inputMutex.Lock()
	p.lastID++
	command.ID = p.lastID
	p.replies.Store(command.ID, waiter)
	_ = p.Input.Encode(command) // fails only if the process exits
	p.inputMutex.Unlock()
	select {
	case reply := <-waiter:
		return reply, parseError(reply.Error)
	case <-p.Exited:
		return node.Reply{}, errExited
	case <-time.After(commandTimeout):
		return node.Reply{}, errUnresponsive
	}
}

// parseError returns nil for an empty text.
func parseError(text string) error {
	if text == "" {
		return nil
	}
	return errors.New(text)
}
