package fleet

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
)

// The subcommands with which the test binary runs as a parent process that a test can kill.
const runSubcommand, machineSubcommand = "run", "machine"

func TestMain(m *testing.M) {
	if len(os.Args) < 3 || os.Args[1] != "fleet" {
		// A race in a child process must fail the run, even if the child is later killed.
		if err := os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0"); err != nil {
			panic(err)
		}
		os.Exit(m.Run())
	}
	if err := runSubcommandInChild(os.Args[2], os.Args[3:]); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func runSubcommandInChild(subcommand string, arguments []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch subcommand {
	case NodeSubcommand:
		return node.Run(ctx, os.Stdin, os.Stdout)
	case CleanupSubcommand:
		return RunCleanup(os.Stdin, arguments[1:])
	}
	s, err := scenario.Parse([]byte(arguments[0]))
	if err != nil {
		return err
	}
	options := newOptions(s, arguments[1], os.Stdout)
	if subcommand == runSubcommand {
		_, err = RunLocal(ctx, options)
		return err
	}
	var numbers [4]int
	for position := range numbers {
		if numbers[position], err = strconv.Atoi(arguments[2+position]); err != nil {
			return err
		}
	}
	_, err = RunMachine(ctx, options, Membership{
		Machines: strings.Fields(strings.Repeat("127.0.0.1 ", numbers[0])), Index: numbers[1], BasePort: numbers[2],
		StartAt: time.Unix(int64(numbers[3]), 0), DefersCheck: true,
	})
	return err
}

func newOptions(s *scenario.Scenario, directory string, progress io.Writer) Options {
	return Options{
		Scenario: s, OutputDirectory: directory, DataDirectory: directory, HistoryDirectory: directory,
		Progress: progress,
	}
}

// formatScenario returns a small scenario of 3 hosts. fields are further members of the JSON object.
func formatScenario(durationSeconds int, fields string) string {
	return fmt.Sprintf(`{"name": "test", "hosts": 3, "replicas": 3, "groups": 4, "workers": 40, "task_fraction": 0.1,
		"phases": [{"duration_s": %d, "rate": 200, "zipf_s": 0.5, "read_fraction": 0.3}], %s}`, durationSeconds, fields)
}

func parseScenario(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func mergeSummaries(t *testing.T, summaries ...*report.Summary) *report.Report {
	t.Helper()
	merged, err := report.Merge(summaries)
	if err != nil {
		t.Fatal(err)
	}
	if err := merged.Print(t.Output()); err != nil {
		t.Fatal(err)
	}
	t.Log(merged.Extras)
	return merged
}
