package termraft

import (
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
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

func TestSessionRepeatsAnUnknownAttemptUnlessItsCauseIsPermanent(t *testing.T) {
	for cause, expectedCount := range map[error]int{
		ErrDiskFull: 2, ErrOverloaded: 2, ErrForwardLost: 2, ErrRebuilding: 2,
		ErrClosed: 1, ErrHalted: 1, ErrClientEvicted: 1, ErrSequenceExpired: 1, ErrSequenceReused: 1,
	} {
		attemptCount := 0
		_, _, _ = retryCall(t.Context(), func() (Result, error) {
			if attemptCount++; attemptCount == 1 {
				return Result{Outcome: Unknown}, joinOutcomeAndCause(request.Unknown, cause)
			}
			return Result{Outcome: Committed}, nil
		})
		if attemptCount != expectedCount {
			t.Errorf("the call has made %d attempts after the error %q, expected %d", attemptCount, cause, expectedCount)
		}
	}
}
