package scheduler

import (
	"errors"
	"net/http"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
)

// errorKind is how one cause of failure appears in both protocols.
type errorKind struct {
	cause      error
	name       string
	httpStatus int
}

// errorKinds is searched in order. The pipelined protocol sends the index, so add new kinds at the end.
var errorKinds = []errorKind{
	{nil, "unavailable", http.StatusServiceUnavailable},
	{ErrInvalidRequest, "invalid_request", http.StatusBadRequest},
	{access.ErrForbidden, "forbidden", http.StatusForbidden},
	{ErrGroupNotFound, "group_not_found", http.StatusNotFound},
	{termraft.ErrTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{termraft.ErrOverloaded, "overloaded", http.StatusTooManyRequests},
	{termraft.ErrClosed, "closed", http.StatusServiceUnavailable},
	{termraft.ErrRemoved, "removed", http.StatusServiceUnavailable},
	{termraft.ErrApplyTimeout, "apply_timeout", http.StatusServiceUnavailable},
	{termraft.ErrTimeout, "timeout", http.StatusServiceUnavailable},
	{termraft.ErrHalted, "halted", http.StatusServiceUnavailable},
	{ErrWorkerNotFound, "worker_not_found", http.StatusNotFound},
	{ErrTaskNotFound, "task_not_found", http.StatusNotFound},
	{ErrTaskConflict, "task_conflict", http.StatusConflict},
	{ErrTaskNotAssigned, "task_not_assigned", http.StatusConflict},
	{ErrGroupFull, "group_full", http.StatusInsufficientStorage},
	{ErrWorkerConflict, "worker_conflict", http.StatusConflict},
	{termraft.ErrDiskFull, "disk_full", http.StatusInsufficientStorage},
}

// findErrorKind returns the index in errorKinds of the cause of err, or 0 if it has no listed cause.
func findErrorKind(err error) int {
	if errors.Is(err, termraft.ErrHalted) {
		err = termraft.ErrHalted // the error of a committed entry also matches ErrApplyTimeout, which has a lower index
	}
	for index := 1; index < len(errorKinds); index++ {
		if errors.Is(err, errorKinds[index].cause) {
			return index
		}
	}
	return 0
}

// requestError follows termraft's convention: it matches ErrNotLeader or ErrOutcomeUnknown according to the outcome,
// and otherwise it matches what its cause matches. It has no Unwrap method, which would expose the outcome of a cause
// that is the error of a single attempt.
type requestError struct {
	outcome termraft.Outcome
	cause   error
	message string
}

func (e *requestError) Error() string { return e.message }

func (e *requestError) Is(target error) bool {
	switch target {
	case termraft.ErrNotLeader:
		return e.outcome == termraft.NotLeader
	case termraft.ErrOutcomeUnknown:
		return e.outcome == termraft.Unknown
	default:
		return errors.Is(e.cause, target)
	}
}

// newFailure returns the Reply of a request or an attempt that failed in the client or in the server's own checks.
func newFailure(outcome termraft.Outcome, cause error) Reply {
	return Reply{Outcome: outcome, Err: &requestError{outcome: outcome, cause: cause, message: cause.Error()}}
}
