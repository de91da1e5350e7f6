package fleet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// The hidden subcommands of `termraft fleet` with which the executable runs as a child process.
const (
	// NodeSubcommand must call node.Run.
	NodeSubcommand = "node"
	// JanitorSubcommand must call RunJanitor with its arguments.
	JanitorSubcommand = "janitor"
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

// janitor is a process that deletes a run's directories once every process that holds pipe has closed it or ended.
type janitor struct {
	command *exec.Cmd
	pipe    *os.File
}

func startJanitor(directories ...string) (*janitor, error) {
	command, err := newSelfCommand(append([]string{JanitorSubcommand, "--"}, directories...)...)
	if err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	command.Stdin, command.Stderr = reader, os.Stderr
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return &janitor{command: command, pipe: writer}, nil
}

func (j *janitor) finish() error {
	if err := errors.Join(j.pipe.Close(), j.command.Wait()); err != nil {
		return fmt.Errorf("delete the run's directories: %w", err)
	}
	return nil
}

// RunJanitor deletes directories when input ends.
func RunJanitor(input io.Reader, directories []string) error {
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	return removeDirectories(directories...)
}
