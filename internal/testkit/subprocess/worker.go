package subprocess

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
)

// Worker is a process that exchanges JSON values with its parent over its standard input and output.
type Worker struct {
	*Process
	// Input fails only if the process has exited.
	Input *json.Encoder
}

// StartWorker starts command, appends its standard error to logPath, and passes each value that it writes to
// handleMessage. It replaces options.ReadOutput.
func StartWorker[Message any](
	command *exec.Cmd, logPath string, handleMessage func(Message), options Options,
) (*Worker, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command.Stderr = log
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	options.ReadOutput = func(output io.Reader) {
		for decoder := json.NewDecoder(output); ; {
			var message Message
			if decoder.Decode(&message) != nil {
				return
			}
			handleMessage(message)
		}
	}
	process, err := Start(command, options)
	if err != nil {
		return nil, err
	}
	return &Worker{Process: process, Input: json.NewEncoder(input)}, nil
}
