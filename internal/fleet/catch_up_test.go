package fleet

import (
	"slices"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// The second fault keeps the host cut off beyond the check of the first.
func TestHostThatHasNotCaughtUpFailsTheRun(t *testing.T) {
	t.Parallel()
	text := formatScenario(3, `"election_timeout_ms": 250, "faults": [
		{"at_s": 0.1, "kind": "isolate", "hosts": [1], "duration_s": 0.5, "catch_up_s": 1},
		{"at_s": 0.1, "kind": "isolate", "hosts": [1], "duration_s": 5}]`)
	summary, err := RunLocal(t.Context(), newOptions(parseScenario(t, text), t.TempDir(), t.Output()))
	require.NoError(t, err)
	result := mergeSummaries(t, summary)
	if result.Passed || !slices.ContainsFunc(result.Violations, func(v history.Violation) bool {
		return strings.Contains(v.Detail, "host 1 has not caught up 1s after the fault isolate")
	}) {
		t.Errorf("the violations are %v, expected the catch-up of host 1", result.Violations)
	}
}
