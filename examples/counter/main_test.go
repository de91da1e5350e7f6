package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const runMainVariable = "COUNTER_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	m.Run()
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// reserveAddress returns an address on which the example can listen. The kernel could assign a released port to another
// process at any moment, so an accepted connection keeps the port in use until the test ends.
func reserveAddress(t *testing.T) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	checkError(t, err)
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	checkError(t, err)
	accepted, err := listener.Accept()
	checkError(t, errors.Join(err, listener.Close()))
	t.Cleanup(func() { checkError(t, errors.Join(dialed.Close(), accepted.Close())) })
	return listener.Addr().String()
}

// readValues runs the example in directory until it has printed three values, then sends it SIGKILL.
func readValues(t *testing.T, directory string, arguments ...string) (values []int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	executable, err := os.Executable()
	checkError(t, err)
	arguments = append(arguments, reserveAddress(t), reserveAddress(t), reserveAddress(t))
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), runMainVariable+"=1"), t.Output()
	stdout, err := command.StdoutPipe()
	checkError(t, err)
	checkError(t, command.Start())
	for lines := bufio.NewScanner(stdout); len(values) < 3 && lines.Scan(); {
		var value int
		_, err := fmt.Sscanf(lines.Text(), "counter = %d", &value)
		checkError(t, err)
		values = append(values, value)
	}
	cancel()
	if err := command.Wait(); len(values) < 3 {
		t.Fatalf("the example printed %v and ended with %v, expected 3 values", values, err)
	}
	return values
}

func TestCounterContinuesAfterKill(t *testing.T) {
	directory, previous := t.TempDir(), 0
	values := append(readValues(t, directory, "-init"), readValues(t, directory)...)
	for _, value := range values {
		if value <= previous {
			t.Fatalf("two runs printed %v, expected increasing values", values)
		}
		previous = value
	}
}

func TestSnapshotRestoresValue(t *testing.T) {
	view, err := (&counter{value: 41}).Snapshot()
	checkError(t, err)
	var snapshot strings.Builder
	_, err = view.WriteTo(&snapshot)
	checkError(t, err)
	restored := &counter{}
	checkError(t, restored.Restore(strings.NewReader(snapshot.String())))
	if value := restored.Apply(termraft.Entry{}); value != 42 {
		t.Fatalf("the value after a restore and an increment is %v, expected 42", value)
	}
}
