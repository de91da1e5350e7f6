package fleet

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestLateClientIsStoppedAndFailsTheRun(t *testing.T) {
	t.Parallel()
	const machineCount = 4
	text := formatScenario(3, `"client_machines": 1, "election_timeout_ms": 500`)
	membership := Membership{
		Machines: slices.Repeat([]string{"127.0.0.1"}, machineCount), BasePort: reservePorts(t, 4*machineCount),
	}
	machines := make([]*machine, machineCount)
	for index := range machines {
		m, err := newMachine(newOptions(parseScenario(t, text), t.TempDir(), t.Output()), index, machineCount)
		require.NoError(t, err)
		membership.Index = index
		require.NoError(t, m.assignAddresses(membership))
		m.nameRun("late")
		machines[index] = m
	}
	clientMachine := machines[machineCount-1]
	clientMachine.Progress = writerFunc(func(line string) {
		if strings.Contains(line, "1 s  offered") {
			clientMachine.supervisors[0].process.Suspend()
		}
	})
	startAt := time.Now().Add(8 * time.Second)
	var runs sync.WaitGroup
	for _, m := range machines {
		runs.Go(func() {
			if err := m.run(t.Context(), startAt); err != nil {
				t.Errorf("machine %d: %v", m.index, err)
			}
		})
	}
	runs.Wait()
	var summaries []*report.Summary
	for _, m := range machines {
		summary, err := m.checkHistory(t.Context())
		require.NoError(t, err)
		summaries = append(summaries, summary)
	}
	result := mergeSummaries(t, summaries...)
	if result.Passed || len(result.Violations) == 0 || result.Violations[0].Promise != report.LateLoadViolation ||
		!strings.Contains(result.Violations[0].Detail, "machine 3: the load of client-0 had not ended at 11.0 s") {
		t.Errorf("the violations are %v, expected the late client-0 of machine 3 first", result.Violations)
	}
	if clientMachine.supervisors[0].process != nil {
		t.Error("the late client was not stopped")
	}
	for _, check := range result.Checks {
		if check.Rule == history.RuleDurability.String() && check.Status != report.StatusPassed {
			t.Errorf("the check of durability is %+v, expected it to pass", check)
		}
	}
}

func TestRecoveryFailureNamesALateGenerator(t *testing.T) {
	for _, test := range []struct {
		load          string
		failureCount  int64
		latenessMs    float64
		expectedCount int
	}{{"client", 1, 27_000, 1}, {"client", 0, 27_000, 0}, {"client", 1, 4000, 0}, {"embedded", 1, 27_000, 0}} {
		m := &machine{Options: Options{Scenario: parseScenario(t, formatScenario(1, `"load": "`+test.load+`"`))}}
		summary := &report.Summary{Extras: []report.Extra{{Name: "generator_lateness_max_ms", Value: test.latenessMs}}}
		summary.Findings[history.RuleRecovery].Failed = test.failureCount
		m.explainRecoveryFailure(summary)
		if len(summary.Violations) != test.expectedCount ||
			summary.Findings[history.RuleRecovery].Failed != test.failureCount {
			t.Errorf("%+v: the violations are %v, and P4 has %+v", test, summary.Violations,
				summary.Findings[history.RuleRecovery])
		}
	}
}
