package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testmain"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestMain(m *testing.M) { testmain.RunTests(m, main) }

func TestWorkerGetsItsAssignmentsAfterTheLossOfAHost(t *testing.T) {
	checkWorker(t, func(directory string, port int) *exec.Cmd {
		return testmain.NewCommand(t, directory, "-port", fmt.Sprint(port), "work", "w1")
	})
}

func TestPythonWorkerGetsItsAssignmentsAfterTheLossOfAHost(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	checkWorker(t, func(_ string, port int) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "python3", "worker.py", "w1", fmt.Sprint("127.0.0.1:", port+21), fmt.Sprint("127.0.0.1:", port+22))
		command.Env = append(os.Environ(), "no_proxy=127.0.0.1")
		return command
	})
}

func checkWorker(t *testing.T, newWorker func(directory string, port int) *exec.Cmd) {
	port, release, err := loopback.ReservePorts([]int{1, 2, 3, 11, 12, 13, 21, 22, 23})
	require.NoError(t, err)
	t.Cleanup(release)
	directory := t.TempDir()
	listArguments := func(text string) []string { return strings.Fields(fmt.Sprint("-port ", port, " ", text)) }
	killFirstHost := testmain.StartProcess(t, directory, listArguments("-id 1 -init")...)
	testmain.StartProcess(t, directory, listArguments("-id 2")...)
	testmain.StartProcess(t, directory, listArguments("-id 3")...)
	assignTask := func(command string) error {
		return testmain.NewCommand(t, directory, listArguments("assign "+command)...).Run()
	}
	require.WaitUntil(t, time.Minute, "the group serves", func() bool { return assignTask("w1/a=old") == nil })

	worker := newWorker(directory, port)
	output, err := worker.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, worker.Start())
	defer time.AfterFunc(time.Minute, func() { _ = worker.Process.Kill() }).Stop()
	t.Cleanup(func() { _, _ = worker.Process.Kill(), worker.Wait() })
	lines := bufio.NewScanner(output)
	expectLines := func(expectedLines ...string) {
		t.Helper()
		for _, expected := range expectedLines {
			if lines.Scan(); strings.TrimSpace(lines.Text()) != expected {
				t.Fatalf("the worker printed %q, expected %q", lines.Text(), expected)
			}
		}
	}
	expectLines("reset", "state w1/a old", "synced")
	killFirstHost()
	for _, command := range []string{"w2/b=other", "w1/c=new", "w1/a="} {
		require.NoError(t, assignTask(command))
	}
	expectLines("change w1/c new", "change w1/a")
	require.NoError(t, assignTask("w1/caf\xe9=na\xefve")) // Windows-1252
	expectLines("change w1/caf\xe9 na\xefve")
}

func TestEventsMatchTheState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[assignments]{
			NewStateMachine: func() assignments { return assignments{} }, FormatState: func(state assignments) string { return fmt.Sprint(state) },
		})
		for _, command := range []string{"w1/a=1", "w1/b=2", "w1/a="} {
			cluster.Propose(1, []byte(command))
		}
	})
}

// docs/push.md states this limit.
func TestGenericCodeHasUnder40Lines(t *testing.T) {
	source, err := os.ReadFile("main.go")
	require.NoError(t, err)
	if lineCount := len(regexp.MustCompile(`(?m)^\s*[^\s"]`).FindAll(source, -1)); lineCount >= 40 {
		t.Errorf("main.go has %d lines besides blank ones and imports, expected under 40", lineCount)
	}
}
