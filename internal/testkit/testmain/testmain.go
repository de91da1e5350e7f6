// Package testmain runs the main function of the package under test in child processes.
package testmain

import (
	"os"
	"os/exec"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

const runMainVariable = "TERMRAFT_TEST_RUN_MAIN"

// RunTests is the body of TestMain. In a child process it calls main instead.
func RunTests(m *testing.M, main func()) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

// NewCommand returns a command that runs main in directory, and is killed when the test ends.
func NewCommand(t *testing.T, directory string, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Dir = directory
	command.Env = append(os.Environ(), runMainVariable+"=1", "GORACE=atexit_sleep_ms=0")
	command.Stderr = t.Output()
	return command
}

// StartProcess starts the command of NewCommand. kill sends it SIGKILL and waits for it.
func StartProcess(t *testing.T, directory string, arguments ...string) (kill func()) {
	command := NewCommand(t, directory, arguments...)
	require.NoError(t, command.Start())
	kill = func() {
		_ = command.Process.Kill() // fails if the process has ended
		_ = command.Wait()         // reports the signal
	}
	t.Cleanup(kill)
	return kill
}
