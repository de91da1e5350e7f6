package workload

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// clientSender sends operations over sockets with the scheduler's client.
type clientSender struct {
	slotTable
	client *scheduler.Client
	onDone func(scheduler.Response)
}

// NewClientDriver returns a driver that sends from a client with the given addresses, placement and TLS configuration.
func NewClientDriver(config Config, clientConfig scheduler.ClientConfig, reportViolation ViolationFunc) (*Driver, error) {
	s := &clientSender{slotTable: slotTable{driver: newDriver(config)}}
	s.onDone, s.driver.sender = s.handleResponse, s
	clientConfig.ElectionTimeout = config.Scenario.ElectionTimeout.Duration()
	clientConfig.RetryTimeout = config.Scenario.GetRetryTimeout()
	clientConfig.ReadFromAnyReplica, clientConfig.WatchTimeout = true, config.Scenario.WatchTimeout.Duration()
	clientConfig.ObserveAttempt = func(attempt scheduler.Attempt) { s.handleAttempt(&attempt, nil) }
	var err error
	if config.Scenario.Load == scenario.LoadWorkers {
		if s.driver.workerClients, err = newWorkerClients(s.driver, clientConfig); err != nil {
			return nil, err
		}
	}
	// The workers' own clients are not timed: they dial seeds, whose host ids are unknown.
	writes := newWriteTimes(config)
	clientConfig.Dial = writes.wrapDial(clientConfig.Dial)
	clientConfig.ObserveAttempt = func(attempt scheduler.Attempt) { s.handleAttempt(&attempt, writes) }
	if s.client, err = scheduler.NewClient(clientConfig); config.Scenario.HasWatches {
		s.driver.watchers = newWatchers(s.client, reportViolation)
	}
	return s.driver, err
}

func (s *clientSender) sendOperation(op *operation, command []byte) {
	request := scheduler.Request{Group: op.group.id, Tag: s.allocateSlot(op)}
	switch op.kind {
	case readWorker, pollWorker:
		request.Operation, request.ID = scheduler.OperationGetWorker, op.worker.name
	case pollTask:
		request.Operation, request.ID = scheduler.OperationGetTask, op.task.name
	default:
		op.command, op.hasSession = append(op.command, command...), op.kind != renewLease
		request.Operation, request.Command = scheduler.OperationPropose, op.command
	}
	// The task commands are sent by the worker that has renewed last.
	sender := cmp.Or(op.worker, &op.group.workers[op.group.cursor])
	cmp.Or(sender.client, s.client).Send(request, s.onDone)
}

func (s *clientSender) handleAttempt(attempt *scheduler.Attempt, writes *writeTimes) {
	op := s.getOperation(attempt.Request.Tag)
	// Without a reply, NotLeader means that the request never left the client.
	if op.kind.isRecorded() && (attempt.Replied || attempt.Outcome != termraft.NotLeader) {
		var reply *scheduler.Reply
		if attempt.Replied {
			reply = &attempt.Reply
		}
		record := op.describeAttempt(GetHostIndex(attempt.Host),
			history.TimeOf(attempt.SentAt), history.TimeOf(attempt.EndedAt), reply, attempt.CallDuration)
		record.WriteDelay = writes.measureDelay(attempt.Host, attempt.SentAt)
		op.ticket.RecordAttempt(record)
	}
	s.updateSlot(attempt.Request.Tag, -1, false, attempt.Err == nil)
}

func (s *clientSender) handleResponse(response scheduler.Response) {
	s.driver.handleReply(s.getOperation(response.Request.Tag), &response.Reply)
	s.updateSlot(response.Request.Tag, response.AttemptCount, true, response.Err == nil)
}

func (s *clientSender) close() { _ = s.client.Close() }
