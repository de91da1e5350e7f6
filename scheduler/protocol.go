package scheduler

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// The pipelined protocol is described in docs/scheduler.md.
const (
	// protocolMagic starts a connection and names the protocol version. No HTTP request starts with it.
	protocolMagic      = "\x00TRSCHD1"
	handshakeHostBytes = 8
	handshakeTimeout   = 5 * time.Second
	// controlID is the ID of the replies that concern the connection: first the answer to the handshake, and later the
	// shutdown notice.
	controlID = 0
)

// Operation selects what a Request does.
type Operation uint8

// Both reads are linearizable. The values are sent over the network.
const (
	OperationPropose Operation = iota
	OperationGetWorker
	OperationGetTask
	// operationProbe is a read barrier with no result. It tests whether a host can serve the group.
	operationProbe
)

// Reply is the result of an attempt or of a request.
type Reply struct {
	// Outcome, Index and Term are those of termraft.Result. A read that succeeded has the outcome Committed.
	Outcome     termraft.Outcome
	Index, Term uint64
	// Code is the result of the command or the read. It is CodeNone if Err is set.
	Code Code
	// Worker or Task is the result of a read with CodeOK.
	Worker Worker
	Task   Task
	// Err is nil if the command was applied or the read succeeded. It matches termraft's errors with errors.Is.
	Err error
}

// wireReply is a Reply with the fields that only the client's routing and its observer use.
type wireReply struct {
	Reply
	id           uint64
	operation    Operation
	leader       termraft.HostID
	callDuration time.Duration
}

func appendHandshake(buffer []byte, host termraft.HostID) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, protocolMagic...), uint64(host))
}

func checkHandshake(handshake []byte, localHost termraft.HostID) error {
	if magic := string(handshake[:len(protocolMagic)]); magic != protocolMagic {
		return fmt.Errorf("the connection starts with %q, expected %q: this port serves the pipelined protocol",
			magic, protocolMagic)
	}
	if host := termraft.HostID(binary.LittleEndian.Uint64(handshake[len(protocolMagic):])); host != localHost {
		return fmt.Errorf("the client expects host %d, but this is host %d", host, localHost)
	}
	return nil
}

func appendRequest(buffer []byte, id uint64, request *Request) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendNumbers(buffer, id, uint64(request.Group), uint64(request.Operation))
	if request.Operation == OperationPropose {
		return endFrame(append(buffer, request.Command...), start)
	}
	return endFrame(append(buffer, request.ID...), start)
}

func appendReply(buffer []byte, reply *wireReply) []byte {
	buffer, start := beginFrame(buffer)
	buffer = appendNumbers(buffer, reply.id, uint64(reply.operation), uint64(reply.Outcome), uint64(reply.Code),
		reply.Index, reply.Term, uint64(reply.leader), uint64(reply.callDuration))
	switch {
	case reply.Err != nil:
		buffer = append(appendNumbers(buffer, uint64(findErrorKind(reply.Err))), reply.Err.Error()...)
	case reply.Code == CodeOK && reply.operation == OperationGetWorker:
		buffer = appendNumbers(buffer, reply.Worker.RenewalIndex, uint64(reply.Worker.Capacity))
		for _, task := range reply.Worker.Tasks {
			buffer = appendField(buffer, task)
		}
	case reply.Code == CodeOK && reply.operation == OperationGetTask:
		buffer = appendField(appendNumbers(buffer, uint64(reply.Task.State)), reply.Task.Worker)
		buffer = append(buffer, reply.Task.Spec...)
	}
	return endFrame(buffer, start)
}

// decodeReply returns a reply that does not alias frame. Worker.ID and Task.ID are not transmitted.
func decodeReply(frame []byte) (wireReply, error) {
	reader := fieldReader{rest: frame}
	reply := wireReply{id: reader.readNumber(), operation: readBounded[Operation](&reader)}
	reply.Outcome, reply.Code = readBounded[termraft.Outcome](&reader), readBounded[Code](&reader)
	reply.Index, reply.Term = reader.readNumber(), reader.readNumber()
	reply.leader, reply.callDuration = termraft.HostID(reader.readNumber()), time.Duration(reader.readNumber())
	switch {
	case reply.Code == CodeNone:
		failure := &requestError{outcome: reply.Outcome}
		if kind := reader.readNumber(); kind < uint64(len(errorKinds)) {
			failure.cause = errorKinds[kind].cause
		}
		failure.message = string(reader.readRest())
		reply.Err = failure
	case reply.Code == CodeOK && reply.operation == OperationGetWorker:
		reply.Worker.RenewalIndex, reply.Worker.Capacity = reader.readNumber(), readBounded[uint16](&reader)
		for len(reader.rest) > 0 {
			reply.Worker.Tasks = append(reply.Worker.Tasks, string(reader.readField()))
		}
	case reply.Code == CodeOK && reply.operation == OperationGetTask:
		reply.Task.State, reply.Task.Worker = readBounded[TaskState](&reader), string(reader.readField())
		reply.Task.Spec = slices.Clone(reader.readRest())
	}
	if reader.failed {
		return wireReply{}, fmt.Errorf("%w: reply of %d bytes", errMalformedFrame, len(frame))
	}
	return reply, nil
}

func (r frameReader) readReply() (wireReply, error) {
	frame, err := r.readFrame()
	if err != nil {
		return wireReply{}, err
	}
	return decodeReply(frame)
}

// isPermanent reports whether a request that failed with err would fail on every replica and on every retry.
func isPermanent(err error) bool {
	return errors.Is(err, ErrInvalidRequest) || errors.Is(err, termraft.ErrTooLarge)
}
