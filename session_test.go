package termraft

import (
	"fmt"
	"testing"
)

// proposal.Tracker ends an attempt with ErrSkipped when its follower catches up by a snapshot.
func TestSessionRepeatsAnAttemptThatASnapshotHasSkipped(t *testing.T) {
	attemptCount := 0
	result, _, err := retryCall(t.Context(), func() (Result, error) {
		if attemptCount++; attemptCount == 1 {
			return Result{Outcome: Unknown}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ErrSkipped)
		}
		return Result{Outcome: Committed}, nil
	})
	if err != nil {
		t.Errorf("the call has ended as %v with %v after %d attempts, expected a second attempt", result.Outcome, err, attemptCount)
	}
}
