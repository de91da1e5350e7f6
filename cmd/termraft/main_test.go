package main

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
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
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = getChildEnvironment()
	return command
}

// getChildEnvironment selects main in the test binary, and disables the race detector's sleep of 1 s at exit.
func getChildEnvironment() []string {
	return append(os.Environ(), runMainVariable+"=1", "GORACE=atexit_sleep_ms=0")
}

// reserveAddresses returns 15 addresses in the layout of `termraft cluster`, which no other test gets until t ends.
func reserveAddresses(t *testing.T) (addresses []string) {
	offsets := listClusterPortOffsets()
	basePort, release, err := loopback.ReservePorts(offsets)
	require.NoError(t, err)
	t.Cleanup(release)
	for _, offset := range offsets {
		addresses = append(addresses, loopback.FormatAddress(basePort+offset))
	}
	return addresses
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.WaitUntil(t, time.Minute, description, condition)
}

// backgroundProcess is a running termraft command and its combined output.
type backgroundProcess struct {
	// Exited is closed once the process has exited and so has every descendant that inherited its output.
	*subprocess.Process
	t      *testing.T
	mutex  sync.Mutex
	output strings.Builder
}

func startBackgroundProcess(t *testing.T, arguments ...string) *backgroundProcess {
	return startProcess(t, newTermraftCommand(t, arguments...))
}

func startProcess(t *testing.T, command *exec.Cmd) *backgroundProcess {
	p := &backgroundProcess{t: t}
	command.Stdout = p
	command.Stderr = p
	var err error
	p.Process, err = subprocess.Start(command, subprocess.Options{})
	require.NoError(t, err)
	t.Cleanup(func() {
		if <-p.Exited; t.Failed() {
			t.Logf("output of %v:\n%s", command.Args, p.getOutput())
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
	case <-p.Exited:
	case <-time.After(time.Minute):
		p.t.Fatal("the process or one of its children is still running after a minute")
	}
	if code := p.Command.ProcessState.ExitCode(); code != expectedCode {
		p.t.Fatalf("exit code is %d, expected %d", code, expectedCode)
	}
}
