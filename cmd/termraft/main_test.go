package main

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

// runMainVariable makes the test binary behave as the termraft binary. Child processes inherit it.
const runMainVariable = "TERMRAFT_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

// newTermraftCommand returns a command that runs main with arguments and is killed when the test ends.
func newTermraftCommand(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	checkError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), runMainVariable+"=1")
	return command
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; !condition(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// backgroundProcess is a running termraft command and its combined output.
type backgroundProcess struct {
	t       *testing.T
	command *exec.Cmd
	// exited is closed once the process has exited and so has every descendant that inherited its output.
	exited chan struct{}
	mutex  sync.Mutex
	output strings.Builder
}

func startBackgroundProcess(t *testing.T, arguments ...string) *backgroundProcess {
	p := &backgroundProcess{t: t, command: newTermraftCommand(t, arguments...), exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr = p, p
	checkError(t, p.command.Start())
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // waitForExit reports the exit code.
	}()
	t.Cleanup(func() {
		if <-p.exited; t.Failed() {
			t.Logf("output of %v:\n%s", arguments, p.getOutput())
		}
	})
	return p
}

func (p *backgroundProcess) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *backgroundProcess) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *backgroundProcess) waitForOutput(text string) {
	p.t.Helper()
	waitUntil(p.t, "the output contains "+text, func() bool { return strings.Contains(p.getOutput(), text) })
}

// waitForExit expects the exit code, which is -1 after a fatal signal.
func (p *backgroundProcess) waitForExit(expectedCode int) {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(time.Minute):
		p.t.Fatal("the process or one of its children is still running after a minute")
	}
	if code := p.command.ProcessState.ExitCode(); code != expectedCode {
		p.t.Fatalf("exit code is %d, expected %d", code, expectedCode)
	}
}
