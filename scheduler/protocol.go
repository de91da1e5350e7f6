package scheduler

import (
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// Operation selects what a Request does.
type Operation uint8

// Both reads are linearizable. The values are sent over the network.
const (
	OperationPropose Operation = iota
	OperationGetWorker
	OperationGetTask
	operationGetLeaseClock
	operationListTasks
	operationListWorkers
)

// extendedQueryFlag in the first byte of a query adds the lease clock and the attempts to its value. Hosts of a release
// without those refuse it.
const extendedQueryFlag = 0x40

func getOperation(query []byte) Operation { return Operation(query[0] &^ extendedQueryFlag) }

func isExtendedQuery(query []byte) bool { return query[0]&extendedQueryFlag != 0 }

// isRefusedByOldHost reports whether a host did not know the query of response, which the client has validated.
func isRefusedByOldHost(response *remote.Response) bool {
	return response.Request.Operation == remote.OperationRead && Operation(response.Request.Data[0]) > OperationGetTask &&
		errors.Is(response.Err, ErrInvalidRequest)
}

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

// encodeRequest returns request in the form of package remote. A query is the operation as one byte, then the ID.
func encodeRequest(request *Request) (remote.Request, error) {
	encoded := remote.Request{Group: request.Group, Tag: request.Tag}
	if request.Operation != OperationPropose {
		encoded.Operation = remote.OperationRead
		encoded.Data = append(append(make([]byte, 0, 1+len(request.ID)), byte(request.Operation)|extendedQueryFlag), request.ID...)
		if request.Operation > OperationGetTask {
			return encoded, fmt.Errorf("%w: unknown operation %d", ErrInvalidRequest, request.Operation)
		}
		return encoded, validateQuery(encoded.Data)
	}
	encoded.Operation, encoded.Data = remote.OperationPropose, request.Command
	// A late copy of a renewal only postpones an expiry. The other commands need a session: any retry can leave a copy that
	// would revive an expired worker, submit a finished task again, or take effect after the caller has seen a refusal.
	if len(request.Command) > 0 && CommandKind(request.Command[0]) == RenewLease {
		encoded.Operation, encoded.AllowSecondCopy, encoded.IsUrgent = remote.OperationProposeIdempotent, true, true
	} else if validateClientCommand(request.Command) != nil {
		encoded.Operation = remote.OperationProposeIdempotent // the server refuses it, which must not wait for a session
	}
	return encoded, nil
}

// decodeRequest reverses encodeRequest.
func decodeRequest(encoded *remote.Request) Request {
	if encoded.Operation != remote.OperationRead {
		return Request{Group: encoded.Group, Command: TrimLeaseClock(encoded.Data), Tag: encoded.Tag}
	}
	return Request{
		Group: encoded.Group, Operation: getOperation(encoded.Data), ID: string(encoded.Data[1:]), Tag: encoded.Tag,
	}
}

func (s *Service) validateRequest(operation remote.Operation, data []byte) error {
	if operation == remote.OperationRead {
		return validateQuery(data)
	}
	err := validateClientCommand(data)
	if err == nil && decodeKind(TrimLeaseClock(data)).isLifecycleCommand() && !s.host.IsUpgradeFinalized() {
		return termraft.ErrUpgradeNotFinalized
	}
	if err == nil && operation == remote.OperationProposeIdempotent && s.host.IsUpgradeFinalized() {
		return requireLeaseClock(data)
	}
	return err
}

func validateQuery(query []byte) error {
	switch {
	case len(query) == 0:
		return fmt.Errorf("%w: the query is empty", ErrInvalidRequest)
	case Operation(query[0]) == operationGetLeaseClock && len(query) == 1, isListing(query) && len(query) <= 1+MaxIDBytes:
		return nil
	case getOperation(query) == OperationGetWorker:
		return validateID("worker", query[1:])
	case getOperation(query) == OperationGetTask:
		return validateID("task", query[1:])
	}
	return fmt.Errorf("%w: unknown operation %d", ErrInvalidRequest, query[0])
}

// encodeValue sends CodeOK as the code 0 of package remote.
func encodeValue(code Code, data []byte) remote.Value {
	return remote.Value{Code: uint8(code - CodeOK), Data: data}
}

func decodeCode(value remote.Value) Code { return Code(value.Code) + CodeOK }

// EncodeReplicaResult implements remote.ResultEncoder.
func (q querier) EncodeReplicaResult(result termraft.Result) (remote.Value, error) {
	code, err := getCode(&result)
	return encodeValue(code, q.shard.issueEncodedClock()), err
}

// getCode fails if a wrapper of the state machine did not return the value of StateMachine.Apply.
func getCode(result *termraft.Result) (Code, error) {
	if code, ok := result.Value.(Code); ok {
		return code, nil
	}
	return CodeNone, fmt.Errorf("entry %d has a result of type %T, expected Code", result.Index, result.Value)
}

// querier answers the queries that validateQuery accepts.
type querier struct{ shard *Shard }

// Query implements remote.Querier.
func (q querier) Query(query []byte) (remote.Value, error) { return q.QueryAs(&remote.Caller{}, query) }

// QueryAs implements remote.CallerQuerier. Worker.ID and Task.ID are not transmitted.
func (q querier) QueryAs(caller *remote.Caller, query []byte) (remote.Value, error) {
	if Operation(query[0]) == operationGetLeaseClock {
		return encodeValue(CodeOK, q.shard.issueEncodedClock()), nil
	}
	if isListing(query) {
		return encodeValue(CodeOK, q.shard.State.encodePage(query)), nil
	}
	var data []byte
	isExtended := isExtendedQuery(query)
	if isExtended {
		data = appendField(nil, q.shard.issueEncodedClock())
	}
	if getOperation(query) == OperationGetTask {
		task, exists := q.shard.State.findTask(string(query[1:]))
		if !exists {
			return encodeValue(CodeTaskNotFound, nil), nil
		}
		if !mayReadSpec(caller.WorkerID, &task) {
			return encodeValue(CodeTaskNotAssigned, nil), nil
		}
		if data = appendField(appendNumbers(data, uint64(task.State)), task.Worker); isExtended {
			data = appendNumbers(data, task.Attempt)
		}
		return encodeValue(CodeOK, append(data, task.Spec...)), nil
	}
	worker, exists := q.shard.State.GetWorker(string(query[1:]))
	if !exists {
		return encodeValue(CodeWorkerNotFound, nil), nil
	}
	data = appendNumbers(data, worker.RenewalIndex, uint64(worker.Capacity))
	for index, task := range worker.Tasks {
		if data = appendField(data, task); isExtended {
			data = appendNumbers(data, worker.Attempts[index])
		}
	}
	return encodeValue(CodeOK, data), nil
}

// decodeReply returns the typed form of the reply to request, which was sent as requestData.
func decodeReply(encoded *remote.Reply, request *Request, requestData []byte) Reply {
	reply := Reply{Outcome: encoded.Outcome, Index: encoded.Index, Term: encoded.Term, Err: encoded.Err}
	if reply.Err != nil {
		return reply
	}
	reply.Code = decodeCode(encoded.Value)
	if reply.Code != CodeOK || request.Operation == OperationPropose {
		return reply
	}
	reader, isExtended := fieldReader{rest: encoded.Value.Data}, isExtendedQuery(requestData)
	if isExtended {
		reader.readField() // the lease clock
	}
	readAttempt := func() uint64 {
		if !isExtended {
			return 0
		}
		return reader.readNumber()
	}
	if request.Operation == OperationGetTask {
		reply.Task = Task{
			ID: request.ID, State: readBounded[TaskState](&reader), Worker: string(reader.readField()),
			Attempt: readAttempt(), Spec: reader.readRest(),
		}
	} else {
		reply.Worker = Worker{ID: request.ID, RenewalIndex: reader.readNumber(), Capacity: readBounded[uint16](&reader)}
		for len(reader.rest) > 0 {
			reply.Worker.Tasks = append(reply.Worker.Tasks, string(reader.readField()))
			reply.Worker.Attempts = append(reply.Worker.Attempts, readAttempt())
		}
	}
	if reader.failed {
		err := fmt.Errorf("scheduler: the reply has a malformed value of %d bytes", len(encoded.Value.Data))
		return Reply{Outcome: reply.Outcome, Err: err}
	}
	return reply
}
