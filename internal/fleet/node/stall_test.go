package node

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

const monitorVariable = "TERMRAFT_TEST_STALL_MONITOR"

func TestMain(m *testing.M) {
	if os.Getenv(monitorVariable) == "" {
		os.Exit(m.Run())
	}
	n := &node{output: json.NewEncoder(os.Stdout)}
	go n.monitorStalls(context.Background())
	// With GOMAXPROCS=1, this loop delays the monitor's timer until the runtime preempts it.
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		time.Sleep(5 * stallProbeInterval)
		n.sendMessage(Message{Progress: &Progress{}})
		for start := time.Now(); time.Since(start) < 5*stallProbeInterval; {
			continue
		}
	}
}

func TestStallsCoverAPauseAndNoCPUTime(t *testing.T) {
	const pauseDuration = 500 * time.Millisecond
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), monitorVariable+"=1", "GOMAXPROCS=1")
	output, err := command.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	startedAt := history.Now()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	decoder := json.NewDecoder(output)
	var total time.Duration
	readProgressMessages := func(count int) {
		for count > 0 {
			var message Message
			if err := decoder.Decode(&message); err != nil {
				t.Fatal(err)
			}
			if message.Stall == nil {
				count--
			} else {
				total += message.Stall.Duration() - message.Stall.CPU
			}
		}
	}
	// A stall that begins between two probes is missed, so the process is paused repeatedly.
	for range 3 {
		readProgressMessages(3)
		_ = command.Process.Signal(syscall.SIGSTOP)
		time.Sleep(pauseDuration)
		_ = command.Process.Signal(syscall.SIGCONT)
	}
	readProgressMessages(3)
	_ = command.Process.Kill()
	_ = command.Wait()
	state := command.ProcessState
	idleTime := history.Now().Sub(startedAt) - state.UserTime() - state.SystemTime()
	if total < pauseDuration || total > idleTime {
		t.Errorf("the stalls total %v, expected from one pause (%v) to the time without a CPU (%v)",
			total, pauseDuration, idleTime)
	}
}
