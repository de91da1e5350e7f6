package main

import (
	"bytes"
	"fmt"
	"os"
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

func TestClientIsServedAfterTheLossOfASeed(t *testing.T) {
	port, release, err := loopback.ReservePorts([]int{1, 2, 3, 11, 12, 13})
	require.NoError(t, err)
	t.Cleanup(release)
	directory := t.TempDir()
	listArguments := func(text string) []string { return strings.Fields(fmt.Sprint("-port ", port, " ", text)) }
	killFirstHost := testmain.StartProcess(t, directory, listArguments("-id 1 -init")...)
	testmain.StartProcess(t, directory, listArguments("-id 2")...)
	testmain.StartProcess(t, directory, listArguments("-id 3")...)
	require.WaitUntil(t, time.Minute, "the group serves", func() bool {
		return testmain.NewCommand(t, directory, listArguments("get a")...).Run() == nil
	})
	expectOutput := func(request, expected string) {
		t.Helper()
		output, err := testmain.NewCommand(t, directory, listArguments(request)...).Output()
		if strings.TrimSpace(string(output)) != expected || (err != nil) != (expected == "") {
			t.Fatalf("%q printed %q and ended with %v, expected %q", request, output, err, expected)
		}
	}
	expectOutput("grant a 10", "10")
	killFirstHost()
	expectOutput("reserve a 7", "3")
	expectOutput("reserve a 7", "")
	expectOutput("get a", "3")
}

func TestSnapshotRestoresQuotas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*quotas]{
			NewStateMachine: newQuotas, FormatState: func(state *quotas) string { return fmt.Sprint(state.remaining) },
		})
		cluster.Propose(1, []byte("grant a 10"))
		if _, isError := cluster.Propose(1, []byte("reserve a -1")).Value.(error); !isError {
			t.Error("a negative reservation gave no error")
		}
		cluster.CheckReplicas()
	})
}

// docs/remote.md states this limit.
func TestGenericCodeHasUnder60Lines(t *testing.T) {
	source, err := os.ReadFile("main.go")
	require.NoError(t, err)
	if lineCount := bytes.Count(source, []byte("\n")); lineCount >= 60 {
		t.Errorf("main.go has %d lines, expected under 60", lineCount)
	}
}
