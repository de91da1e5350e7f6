//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/audit/internal/node"
)

// commandTimeout is far above the longest pause and the longest bounded call.
const commandTimeout = 30 * time.Second

var (
	errExited       = errors.New("the process has exited")
	errUnresponsive = fmt.Errorf("the process has not replied within %v", commandTimeout)
)

// process is one boot of a host.
type process struct {
	boot    uint64
	command *exec.Cmd
	exited  chan struct{}

	inputMutex sync.Mutex
	input      *json.Encoder
	lastID     uint64
	replies    sync.Map // Command.ID to chan node.Reply
}

// startProcess runs this executable as a host. It calls reportCrash if anything but SIGKILL ends the process.
func startProcess(config node.Config, logPath string, reportCrash func(error)) (*process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(executable)
	command.Env = append(os.Environ(), hostVariable+"=1", "GOMAXPROCS=4", "GORACE=halt_on_error=1")
	command.Stderr = log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	p := &process{boot: config.Boot, command: command, exited: make(chan struct{}), input: json.NewEncoder(input)}
	go func() {
		defer close(p.exited)
		p.dispatchReplies(json.NewDecoder(output))
		err := command.Wait()
		if command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			reportCrash(fmt.Errorf("the process exited by itself; see %s: %w", logPath, err))
		}
	}()
	return p, p.input.Encode(config)
}

func (p *process) dispatchReplies(decoder *json.Decoder) {
	for {
		var reply node.Reply
		if decoder.Decode(&reply) != nil {
			return
		}
		if waiter, exists := p.replies.LoadAndDelete(reply.ID); exists {
			waiter.(chan node.Reply) <- reply
		}
	}
}

// sendCommand returns the reply to command. The error is the command's own, errExited or errUnresponsive.
func (p *process) sendCommand(command node.Command) (node.Reply, error) {
	waiter := make(chan node.Reply, 1)
	p.inputMutex.Lock()
	p.lastID++
	command.ID = p.lastID
	p.replies.Store(command.ID, waiter)
	_ = p.input.Encode(command) // fails only if the process exits
	p.inputMutex.Unlock()
	select {
	case reply := <-waiter:
		return reply, parseError(reply.Error)
	case <-p.exited:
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

func (p *process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // fails only if the process has exited
}

func (p *process) killAndWait() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// stopAndWait sends SIGSTOP and returns once all threads have stopped, or the process has exited.
func (p *process) stopAndWait() {
	p.sendSignal(syscall.SIGSTOP)
	const idTypePID = 1
	for errno := syscall.EINTR; errno == syscall.EINTR; {
		_, _, errno = syscall.Syscall6(syscall.SYS_WAITID, idTypePID, uintptr(p.command.Process.Pid), 0,
			syscall.WSTOPPED|syscall.WEXITED|syscall.WNOWAIT, 0, 0)
	}
}

// reserveAddress binds a loopback port without listening on it. No other program gets the port while its host is down,
// and connections to it are refused.
func reserveAddress() (address string, socket *os.File, err error) {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", nil, err
	}
	socket = os.NewFile(uintptr(descriptor), "reserved port")
	bindErr := syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	optionErr := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	bound, err := syscall.Getsockname(descriptor)
	if err := errors.Join(bindErr, optionErr, err); err != nil {
		return "", nil, errors.Join(err, socket.Close())
	}
	return fmt.Sprintf("127.0.0.1:%d", bound.(*syscall.SockaddrInet4).Port), socket, nil
}
