// Package knownissue runs tests that assert the correct behavior, and fail because of an open bug.
package knownissue

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// testNameVariable holds the name of the test whose body a child process runs.
const testNameVariable = "TERMRAFT_TEST_KNOWN_ISSUE"

// ExpectFailure runs test in a child process. t passes only if test fails with output that contains expectedText, so
// a fix of the bug and an unrelated failure both fail t. It must be the only statement of its test or subtest.
func ExpectFailure(t *testing.T, expectedText string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(testNameVariable) == t.Name() {
		test(t)
		return
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	arguments := []string{"-test.run", "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		arguments = append(arguments, "-test.timeout", time.Until(deadline).String())
	}
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), testNameVariable+"="+t.Name(), "GORACE=atexit_sleep_ms=0")
	output, err := command.CombinedOutput()
	if problem := checkFailure(err != nil, string(output), expectedText); problem != "" {
		t.Fatalf("%s; expectedText is %q, and the child process ended with error %v:\n%s", problem, expectedText, err, output)
	}
	t.Logf("known issue: the test failed with %q", expectedText)
}

// checkFailure describes how the child's result differs from the expected failure, or returns "".
func checkFailure(hasFailed bool, output, expectedText string) string {
	switch {
	case !hasFailed:
		return "the test passes, so remove ExpectFailure and the README's known issue"
	case strings.Contains(output, "WARNING: DATA RACE"):
		return "the test has a data race"
	case expectedText == "" || !strings.Contains(output, expectedText):
		return "the test fails for another reason"
	}
	return ""
}
