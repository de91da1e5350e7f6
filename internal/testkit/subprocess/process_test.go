package subprocess

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// startEcho returns a worker that has run prologue and has echoed a value, and the description of its exit.
func startEcho(t *testing.T, prologue string) (*Worker, *string) {
	t.Helper()
	var exit string
	messages := make(chan int, 1)
	worker, err := StartWorker(exec.Command("sh", "-c", prologue+"; exec cat"), filepath.Join(t.TempDir(), "log"),
		func(message int) { messages <- message },
		Options{HandleExit: func(state *os.ProcessState, isRequested bool) { exit = fmt.Sprint(state, isRequested) }})
	require.NoError(t, err)
	t.Cleanup(worker.Kill)
	require.NoError(t, worker.Input.Encode(7))
	if message := <-messages; message != 7 {
		t.Fatalf("the message is %d, expected 7", message)
	}
	return worker, &exit
}

func TestStopReachesASuspendedProcess(t *testing.T) {
	worker, exit := startEcho(t, "true")
	worker.Suspend()
	if worker.Stop(t.Context(), syscall.SIGTERM, time.Minute) || *exit != "signal: terminated true" {
		t.Errorf("the exit is %q, expected a requested SIGTERM before the timeout", *exit)
	}
}

func TestStopKillsAfterTheTimeout(t *testing.T) {
	worker, exit := startEcho(t, "trap '' TERM")
	if !worker.Stop(t.Context(), syscall.SIGTERM, time.Millisecond) || *exit != "signal: killed true" {
		t.Errorf("the exit is %q, expected a requested SIGKILL after the timeout", *exit)
	}
}

func TestCrashIsNotRequested(t *testing.T) {
	worker, exit := startEcho(t, "true")
	worker.SendSignal(syscall.SIGKILL)
	if <-worker.Exited; *exit != "signal: killed false" {
		t.Errorf("the exit is %q, expected a SIGKILL that was not requested", *exit)
	}
}
