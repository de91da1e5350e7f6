package remote

import (
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
)

// connectionCount numbers the connections of all servers, which may share a host.
var connectionCount atomic.Uint32

// newCallerID returns the termraft.CallOptions.Caller of a new connection. A repeated value only merges two shares.
func newCallerID() uint32 { return 1<<31 | connectionCount.Add(1) }

// selectPriority returns the priority of a command or a query.
func (s *Server) selectPriority(caller *Caller, request *wireRequest) (_ termraft.Priority, err error) {
	if s.options.SelectPriority == nil || request.opcode == opcodeWatch {
		return termraft.PriorityNormal, nil
	}
	defer s.recoverPanic(&err)
	return s.options.SelectPriority(caller, Request{Group: request.group, Operation: request.opcode.getOperation(), Data: request.data}), nil
}

// getOperation returns the Operation of a command or a query.
func (o opcode) getOperation() Operation {
	switch o {
	case opcodeProposeIdempotent:
		return OperationProposeIdempotent
	case opcodeProposeOnce:
		return OperationPropose
	}
	return OperationRead
}
