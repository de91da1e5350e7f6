package fleet

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// parentProcess is a run in its own process.
type parentProcess struct {
	command  *exec.Cmd
	progress *bufio.Scanner
}

func startParent(t *testing.T, arguments ...string) *parentProcess {
	t.Helper()
	command, err := newSelfCommand(arguments...)
	if err != nil {
		t.Fatal(err)
	}
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return &parentProcess{command: command, progress: bufio.NewScanner(output)}
}

// waitForLine reads the progress output up to the first line that contains text.
func (p *parentProcess) waitForLine(t *testing.T, text string) {
	t.Helper()
	for p.progress.Scan() {
		if t.Log(p.progress.Text()); strings.Contains(p.progress.Text(), text) {
			return
		}
	}
	t.Fatalf("the progress output ended without %q", text)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.WaitUntil(t, 30*time.Second, description, condition)
}

// The cleanup process deletes the directories only after every child process has ended, so their absence shows both.
func TestInterruptedRunLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		directory := t.TempDir()
		parent := startParent(t, runSubcommand,
			formatScenario(60, `"faults": [{"kind": "pause", "hosts": [0], "duration_s": 60}]`), directory)
		parent.waitForLine(t, "1 s  offered")
		if paths := listRunDirectories(t, directory); len(paths) != 2 {
			t.Fatalf("the run has the directories %v, expected one for the data and one for the history", paths)
		}
		if err := parent.command.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "the directories are deleted", func() bool { return len(listRunDirectories(t, directory)) == 0 })
		if err := parent.command.Wait(); err == nil {
			t.Errorf("the run succeeded after %v", signal)
		}
	}
}

func TestUnaskedExitFailsTheRun(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	m, err := newMachine(newOptions(parseScenario(t, formatScenario(2, `"seed": 1`)), directory, t.Output()), 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	release, err := m.reserveLoopbackAddresses()
	defer release()
	if err != nil {
		t.Fatal(err)
	}
	m.nameRun("crash")
	// SIGABRT makes the Go runtime print its stacks and exit.
	m.Progress = writerFunc(func(line string) {
		if strings.Contains(line, "1 s  offered") {
			m.supervisors[1].process.SendSignal(syscall.SIGABRT)
		}
	})
	require.NoError(t, m.run(t.Context(), time.Time{}))
	summary, err := m.checkHistory(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	result := mergeSummaries(t, summary)
	if result.Passed || !strings.Contains(fmt.Sprint(result.Violations), "host-1 exited unasked") {
		t.Errorf("the violations are %v, expected the exit of host-1", result.Violations)
	}
	for _, violation := range result.Violations {
		if violation.Promise == "P2" || violation.Promise == "P5" {
			t.Errorf("the exit is reported as lost data: %s", violation.Detail)
		}
	}
	if faults := result.Faults; len(faults) != 1 || fmt.Sprint(faults[0].Kind, faults[0].Hosts) != "unexpected exit[1]" {
		t.Errorf("the faults are %v, expected the exit of host 1", faults)
	}
	log, err := os.ReadFile(filepath.Join(directory, "logs", "host-1.crash.log"))
	if !strings.Contains(string(log), "goroutine") {
		t.Errorf("the crash log has %d bytes and no stack (%v)", len(log), err)
	}
}

type writerFunc func(text string)

func (f writerFunc) Write(data []byte) (int, error) {
	f(string(data))
	return len(data), nil
}

// reservePorts returns the first of count consecutive loopback ports, which no other test gets until t ends.
func reservePorts(t *testing.T, count int) int {
	offsets := make([]int, count)
	for index := range offsets {
		offsets[index] = index
	}
	basePort, release, err := loopback.ReservePorts(offsets)
	require.NoError(t, err)
	t.Cleanup(release)
	return basePort
}

func TestMachinesRunWithoutACoordinatorAndResume(t *testing.T) {
	t.Parallel()
	const machineCount = 3
	text := formatScenario(5, `"hosts": 6, "groups": 6, "election_timeout_ms": 500, "faults": [
		{"at_s": 4, "kind": "kill", "hosts": [1, 4], "duration_s": 0.5, "external": true},
		{"at_s": 3.5, "kind": "wipe", "hosts": [2]}]`)
	directory := t.TempDir()
	basePort, startAt := reservePorts(t, 4*machineCount), time.Now().Add(8*time.Second).Unix()
	getOutput := func(index int) string { return filepath.Join(directory, strconv.Itoa(index)) }
	startMachine := func(index int) *parentProcess {
		return startParent(t, machineSubcommand, text, getOutput(index), strconv.Itoa(machineCount),
			strconv.Itoa(index), strconv.Itoa(basePort), strconv.FormatInt(startAt, 10))
	}
	machines := []*parentProcess{startMachine(0), startMachine(1), startMachine(2)}
	machines[1].waitForLine(t, "1 s  offered")
	_ = machines[1].command.Process.Kill()
	_ = machines[1].command.Wait()
	time.Sleep(time.Until(time.Unix(startAt+2, 0)))
	machines[1] = startMachine(1)
	machines[1].waitForLine(t, "resuming the run")
	for index, machine := range machines {
		for machine.progress.Scan() {
			t.Log(machine.progress.Text())
		}
		require.NoError(t, machine.command.Wait())
		_, err := RunMachine(t.Context(), newOptions(parseScenario(t, text), getOutput(index), t.Output()), Membership{
			Machines: slices.Repeat([]string{"127.0.0.1"}, machineCount), Index: index, BasePort: basePort,
			StartAt: time.Unix(startAt, 0), FaultTimes: []FaultTime{{Start: float64(startAt + 1), End: float64(startAt + 3)}},
		})
		if err != nil || len(listRunDirectories(t, getOutput(index))) > 0 {
			t.Errorf("machine %d returned %v and left %v", index, err, listRunDirectories(t, getOutput(index)))
		}
		defer printLogsOnFailure(t, getOutput(index))
	}
	summaries, err := report.ReadSummaries([]string{directory})
	if err != nil {
		t.Fatal(err)
	}
	result := mergeSummaries(t, summaries...)
	if !result.Passed || result.Committed == 0 || result.MachineCount != 3 {
		t.Error("expected a passed run of 3 machines")
	}
	if kill := result.Faults[0]; kill.Kind != "kill" || kill.AtSeconds != 1 || kill.DurationSeconds != 2 {
		t.Errorf("the first fault is %+v, expected the kill at its real time", kill)
	}
	if result := mergeSummaries(t, summaries[:2]...); result.Passed || !slices.Equal(result.MissingMachines, []int{2}) {
		t.Errorf("the missing machines are %v, expected [2] and a failed run", result.MissingMachines)
	}
}

func TestRunMachineRefusesInvalidArguments(t *testing.T) {
	machines := []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}
	for expected, membership := range map[string]Membership{
		"index is 3":         {Machines: machines, Index: 3},
		"replicas is 3":      {Machines: machines[:2]},
		"empty name":         {Machines: []string{"127.0.0.1", "", "127.0.0.1"}},
		"base port is 16380": {Machines: machines, BasePort: 16380},
		"the scenario ended": {Machines: machines, BasePort: 7400, StartAt: time.Now().Add(-time.Hour)},
	} {
		directory := t.TempDir()
		options := newOptions(parseScenario(t, formatScenario(1, `"seed": 1`)), directory, t.Output())
		_, err := RunMachine(t.Context(), options, membership)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
		if remaining := listRunDirectories(t, directory); len(remaining) > 0 {
			t.Errorf("%s: the call left %v behind", expected, remaining)
		}
	}
}

func TestAddressBookFollowsTheGroupsNotTheFleet(t *testing.T) {
	s := parseScenario(t, formatScenario(1, `"hosts": 3000, "groups": 6000, "replicas": 5, "workers": 200000`))
	names := make([]string, 1000)
	for index := range names {
		names[index] = fmt.Sprintf("machine-%d.invalid", index)
	}
	m, err := newMachine(newOptions(s, t.TempDir(), t.Output()), 999, len(names))
	if err == nil {
		err = m.assignAddresses(Membership{Machines: names, Index: 999, BasePort: 7400})
	}
	if err != nil {
		t.Fatal(err)
	}
	m.createSupervisors()
	var bookSizes []int
	for _, supervisor := range m.supervisors {
		bookSizes = append(bookSizes, len(supervisor.launch.config.AddressBook))
	}
	// A host has the nine members of its groups and one seed, which for host 2999 is such a member. The client is last.
	if expected := []int{10, 10, 9, 15}; !slices.Equal(bookSizes, expected) {
		t.Errorf("the address books have %v entries, expected %v", bookSizes, expected)
	}
	config := m.supervisors[2].launch.config
	if config.Listen.Peer != ":7404" || config.AddressBook[0].Client != "machine-0.invalid:7401" ||
		!config.IsOffLoopback {
		t.Errorf("host 2999 listens on %v and has the address book %v", config.Listen, config.AddressBook)
	}
}
