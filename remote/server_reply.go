package remote

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/lorimer-scheduling/termraft"
)

// ResultEncoder is a [Querier] that also converts the values of its replica's Apply, and so can add current state to them.
type ResultEncoder interface {
	Querier
	// EncodeReplicaResult is called in place of [ServerOptions].EncodeResult.
	EncodeReplicaResult(termraft.Result) (Value, error)
}

func (s *Server) buildReply(call *serverCall) wireReply {
	result := &call.result
	reply := wireReply{
		id: call.id, opcode: call.opcode, leader: result.Leader, callDuration: call.duration,
		Reply: Reply{Outcome: result.Outcome, Index: result.Index, Term: result.Term, Err: call.err},
	}
	if reply.Err != nil {
		return reply
	}
	if call.opcode.isRead() && result.Index < call.minIndex {
		reply.Reply = newFailure(termraft.NotLeader, fmt.Errorf("%w: MinIndex is %d, but the group has committed only index %d",
			ErrInvalidRequest, call.minIndex, result.Index))
		return reply
	}
	reply.Outcome = termraft.Committed
	value, err := s.computeValue(call, result)
	switch stateErr := call.checkState(); {
	case stateErr != nil:
		reply.Reply = newFailure(termraft.NotLeader, stateErr)
	case errors.Is(err, errAbandoned):
		reply.Reply = newFailure(termraft.NotLeader, err)
	case err != nil:
		reply.Err = fmt.Errorf("%w: %w", ErrApplication, err)
	case len(value.Data) > MaxValueBytes:
		reply.Err = fmt.Errorf("%w: the value has %d bytes, expected at most %d",
			ErrApplication, len(value.Data), MaxValueBytes)
	default:
		reply.Value = value
	}
	return reply
}

func (s *Server) computeValue(call *serverCall, result *termraft.Result) (value Value, err error) {
	defer s.recoverPanic(&err)
	switch {
	case call.opcode.isProposal():
		if encoder, isEncoder := call.querier.(ResultEncoder); isEncoder {
			return encoder.EncodeReplicaResult(*result)
		}
		return s.options.EncodeResult(*result)
	case call.opcode.isRead() && call.checkState() == nil:
		if querier, needsContext := call.querier.(ContextQuerier); needsContext {
			return call.connection.queryWithContext(querier, call)
		}
		if querier, needsCaller := call.querier.(CallerQuerier); needsCaller {
			return querier.QueryAs(&call.connection.caller, call.query)
		}
		return call.querier.Query(call.query)
	}
	return Value{}, nil
}

// checkState returns an error if the state that a read's barrier confirmed may have been replaced. The error is permanent
// for the call, so a check after the query also covers a query that was skipped.
func (c *serverCall) checkState() error {
	if !c.opcode.isRead() {
		return nil
	}
	return c.group.CheckStateEpoch(c.epoch)
}

// recoverPanic keeps one request from ending the process through a panic in the service's code.
func (s *Server) recoverPanic(err *error) {
	if value := recover(); value != nil {
		s.options.Logger.Error("a client's request caused a panic", "panic", value, "stack", string(debug.Stack()))
		*err = fmt.Errorf("the request caused a panic, which host %d has logged", s.host.ID())
	}
}

// encodeResult is the default of ServerOptions.EncodeResult.
func encodeResult(result termraft.Result) (Value, error) {
	switch value := result.Value.(type) {
	case nil:
		return Value{}, nil
	case Value:
		return value, nil
	case []byte:
		return Value{Data: value}, nil
	case string:
		return Value{Data: []byte(value)}, nil
	case error:
		return Value{}, value
	}
	return Value{}, fmt.Errorf("entry %d has a result of type %T, which needs ServerOptions.EncodeResult",
		result.Index, result.Value)
}
