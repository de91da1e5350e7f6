package fleet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// cleanupProcess deletes a run's directories once every process that holds pipe has closed it or ended.
type cleanupProcess struct {
	command *exec.Cmd
	pipe    *os.File
}

func startCleanupProcess(directories ...string) (*cleanupProcess, error) {
	command, err := newSelfCommand(append([]string{CleanupSubcommand, "--"}, directories...)...)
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
	return &cleanupProcess{command: command, pipe: writer}, nil
}

func (p *cleanupProcess) finish() error {
	if err := errors.Join(p.pipe.Close(), p.command.Wait()); err != nil {
		return fmt.Errorf("delete the run's directories: %w", err)
	}
	return nil
}

// RunCleanup deletes directories when input ends.
func RunCleanup(input io.Reader, directories []string) error {
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	return removeDirectories(directories...)
}
