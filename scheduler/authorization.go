package scheduler

import (
	"fmt"
	"strings"

	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/remote"
)

// authorizeWorker refuses a request for worker from a caller whose certificate names another. Either may be empty.
func authorizeWorker[T string | []byte](callerID string, worker T) error {
	if callerID == "" || len(worker) == 0 || callerID == string(worker) {
		return nil
	}
	return fmt.Errorf("%w: the request is for worker %q, but the client's certificate names worker %q",
		access.ErrForbidden, string(worker), callerID)
}

// refuseNamedWorker refuses an action that concerns other workers, if the caller's certificate names one.
func refuseNamedWorker(callerID, action string) error {
	if callerID == "" {
		return nil
	}
	return fmt.Errorf("%w: the client's certificate names worker %q, which may not %s", access.ErrForbidden, callerID, action)
}

// mayReadSpec is false if the caller's certificate names a worker, and task has a spec that is not assigned to that one.
// Such a read is refused: a worker that got an empty spec instead could run it.
func mayReadSpec(callerID string, task *Task) bool {
	return callerID == "" || callerID == task.Worker || len(task.Spec) == 0
}

// authorizeRequest checks a request that validateRequest has accepted.
func authorizeRequest(caller *remote.Caller, request remote.Request) error {
	switch {
	case caller.WorkerID == "", request.Operation == remote.OperationRegisterSession:
		return nil
	case request.Operation == remote.OperationWatch:
		if !strings.HasPrefix(request.Keys.Key, caller.WorkerID+keySeparator) {
			return fmt.Errorf("%w: the watch is for %.200q, but the client's certificate names worker %q",
				access.ErrForbidden, request.Keys.Key, caller.WorkerID)
		}
	case request.Operation != remote.OperationRead:
		command, err := DecodeCommand(request.Data)
		if err != nil {
			return err
		}
		if command.Kind == CancelTask {
			return refuseNamedWorker(caller.WorkerID, "cancel a task")
		}
		return authorizeWorker(caller.WorkerID, command.Worker)
	case isListing(request.Data):
		return refuseNamedWorker(caller.WorkerID, "list a group")
	case getOperation(request.Data) == OperationGetWorker:
		return authorizeWorker(caller.WorkerID, request.Data[1:])
	}
	return nil
}
