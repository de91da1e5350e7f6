package termraft

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestRefusalOfARepeatedAttemptDoesNotAdviseARetry(t *testing.T) {
	for _, cause := range []error{ErrForwardLost, ErrOverloaded} {
		for attemptCount, expectedErr := range map[int]error{1: ErrNotLeader, 2: ErrOutcomeUnknown} {
			call := &request.Request{}
			for range attemptCount {
				call.BeginAttempt(0)
			}
			call.RejectAttempt()
			call.Abort(cause)
			err := classifyError(call.GetResult())
			if !errors.Is(err, expectedErr) || errors.Is(err, cause) != IsRetryable(err) {
				t.Errorf("%d attempts: error %q matches its cause = %v, but IsRetryable = %v; expected %q",
					attemptCount, err, errors.Is(err, cause), IsRetryable(err), expectedErr)
			}
		}
	}
}
