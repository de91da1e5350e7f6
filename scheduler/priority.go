package scheduler

import (
	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// getCommandPriority puts renewals first, so that no flood of other commands lets a live worker expire.
func getCommandPriority(command []byte) termraft.Priority {
	if decodeKind(command) == RenewLease {
		return termraft.PriorityHigh
	}
	return termraft.PriorityNormal
}

func selectPriority(_ *remote.Caller, request remote.Request) termraft.Priority {
	if request.Operation == remote.OperationRead {
		return termraft.PriorityNormal
	}
	return getCommandPriority(request.Data)
}
