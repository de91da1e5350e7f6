package main

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testmain"
)

func TestMain(m *testing.M) { testmain.RunTests(m, main) }

// reserveAddress returns an address on which the example can listen.
func reserveAddress(t *testing.T) string {
	address, release, err := loopback.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

// readValues runs the example in directory until it has printed three values, then sends it SIGKILL.
func readValues(t *testing.T, directory string, arguments ...string) (values []int) {
	command := testmain.NewCommand(t, directory, arguments...)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	kill := func() { _ = command.Process.Kill() }
	defer time.AfterFunc(time.Minute, kill).Stop()
	for lines := bufio.NewScanner(stdout); len(values) < 3 && lines.Scan(); {
		var value int
		_, err := fmt.Sscanf(lines.Text(), "counter = %d", &value)
		require.NoError(t, err)
		values = append(values, value)
	}
	kill()
	if err := command.Wait(); len(values) < 3 {
		t.Fatalf("the example printed %v and ended with %v, expected 3 values", values, err)
	}
	return values
}

func TestCounterContinuesAfterKill(t *testing.T) {
	directory, previous := t.TempDir(), 0
	addresses := []string{reserveAddress(t), reserveAddress(t), reserveAddress(t)}
	values := readValues(t, directory, append([]string{"-init"}, addresses...)...)
	values = append(values, readValues(t, directory, addresses...)...)
	for _, value := range values {
		if value <= previous {
			t.Fatalf("two runs printed %v, expected increasing values", values)
		}
		previous = value
	}
}

func TestSnapshotRestoresValue(t *testing.T) {
	view, err := (&counter{value: 41}).Snapshot()
	require.NoError(t, err)
	var snapshot strings.Builder
	_, err = view.WriteTo(&snapshot)
	require.NoError(t, err)
	restored := &counter{}
	require.NoError(t, restored.Restore(strings.NewReader(snapshot.String())))
	if value := restored.Apply(termraft.Entry{}); value != 42 {
		t.Fatalf("the value after a restore and an increment is %v, expected 42", value)
	}
}
