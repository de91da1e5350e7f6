package termraft_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func expectTrue(t *testing.T, condition bool, format string, arguments ...any) {
	t.Helper()
	if !condition {
		t.Errorf(format, arguments...)
	}
}

func expectEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	expectTrue(t, actual == expected, "%s is %v, expected %v", description, actual, expected)
}

// expectError checks that err wraps all of targets.
func expectError(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		expectTrue(t, errors.Is(err, target), "error is %q, expected it to wrap %q", err, target)
	}
}

func containsAll(text string, parts []string) bool {
	return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
}

// expectMessage checks that the message of err contains all of parts.
func expectMessage(t *testing.T, err error, parts ...string) {
	t.Helper()
	expectTrue(t, err != nil && containsAll(err.Error(), parts), "error is %v, expected it to contain %q", err, parts)
}

// expectClassified checks that err says the same as the outcome of result.
func expectClassified(t *testing.T, result termraft.Result, err error) {
	t.Helper()
	isConsistent := errors.Is(err, termraft.ErrNotLeader) == (result.Outcome == termraft.NotLeader) &&
		errors.Is(err, termraft.ErrOutcomeUnknown) == (result.Outcome == termraft.Unknown) &&
		(err == nil || errors.Is(err, termraft.ErrApplyTimeout)) == (result.Outcome == termraft.Committed)
	if !isConsistent {
		t.Errorf("outcome is %q, but error is %v", result.Outcome, err)
	}
}

// expectOutcome checks a failed proposal's outcome, its classification and its causes.
func expectOutcome(t *testing.T, result termraft.Result, err error, outcome termraft.Outcome, causes ...error) {
	t.Helper()
	expectEqual(t, "outcome", result.Outcome, outcome)
	expectClassified(t, result, err)
	expectError(t, err, causes...)
}
