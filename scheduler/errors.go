package scheduler

import (
	"errors"
	"net/http"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
)

// errorKind is how one cause of failure appears in the HTTP API.
type errorKind struct {
	cause      error
	name       string
	httpStatus int
}

// errorKinds is searched in order.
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
	{ErrStaleLeaseClock, "stale_lease_clock", http.StatusPreconditionFailed},
	{errPreconditionRequired, "precondition_required", http.StatusPreconditionRequired},
	{ErrTaskEnded, "task_ended", http.StatusConflict},
	{termraft.ErrUpgradeNotFinalized, "upgrade_not_finalized", http.StatusConflict},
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
