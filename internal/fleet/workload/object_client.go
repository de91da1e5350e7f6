package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/objects"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const (
	// firstObjectRegister is the history's key of object 0. The keys of the workers are below it.
	firstObjectRegister = 1 << 30
	// The size and the concurrency of the commands that create the objects.
	createCommandBytes, createConcurrency = 128 << 10, 16
	// objectSessionWindow equals the default of remote.ClientConfig.MaxInFlightPerGroup, as in the scheduler's client.
	objectSessionWindow = 4096
)

// objectSender sends the operations of a class to the hosts' object servers, and verifies the objects that they return.
type objectSender struct {
	slotTable
	// clients[0] only creates the objects, so that the others have no connection in the hosts' samples before the load.
	clients         []*remote.Client
	onDone          func(remote.Response)
	reportViolation ViolationFunc
}

// NewObjectDriver returns the driver of config.Class, which is a class of objects. It calls reportViolation for an answer
// with a missing or damaged object.
func NewObjectDriver(config Config, clientConfig remote.ClientConfig, reportViolation ViolationFunc) (*Driver, error) {
	s := &objectSender{slotTable: slotTable{driver: newDriver(config)}, reportViolation: reportViolation}
	s.onDone, s.driver.sender = s.handleResponse, s
	clientConfig.ElectionTimeout = config.Scenario.ElectionTimeout.Duration()
	clientConfig.RetryTimeout = config.Scenario.GetRetryTimeout()
	clientConfig.ReadFromAnyReplica, clientConfig.MaxSessionWindow = true, objectSessionWindow
	dial := clientConfig.Dial
	class := &config.Scenario.Classes[config.Class-scenario.FirstObjectClass]
	for range 1 + max(1, class.Clients*len(config.Assignments)/class.Groups) {
		writes := newWriteTimes(config)
		clientConfig.Dial = writes.wrapDial(dial)
		clientConfig.ObserveAttempt = func(attempt remote.Attempt) { s.handleAttempt(&attempt, writes) }
		client, err := remote.NewClient(clientConfig)
		if err != nil {
			s.close()
			return nil, err
		}
		s.clients = append(s.clients, client)
	}
	// Each group has a client and each client a group, with no more pairs than that needs.
	loadClients := s.clients[1:]
	for pair := range max(len(loadClients), len(s.driver.groups)) {
		group := s.driver.groups[pair%len(s.driver.groups)]
		group.objectClients = append(group.objectClients, loadClients[pair%len(loadClients)])
	}
	return s.driver, nil
}

// selectObject makes op a write or a read of an object. Key k has a weight of about 1/(k+1).
func (d *Driver) selectObject(op *operation, isRead bool) {
	group := op.group
	op.key = uint32(min(int(math.Pow(float64(group.objectCount+1), d.random.Float64())), group.objectCount) - 1)
	if !isRead {
		op.kind, group.lastWrittenKey = modifyObject, op.key
		return
	}
	// A stale read is most likely to show on the object that was written last.
	if op.kind = readObject; d.random.IntN(4) == 0 {
		op.key = group.lastWrittenKey
	}
}

// CreateObjects stores the objects of the driver's groups. It alternates between the groups, so that all hosts write.
func (d *Driver) CreateObjects(ctx context.Context) error {
	batchLength := max(1, createCommandBytes/d.scenario.State.ObjectBytes)
	type batch struct {
		group    *groupState
		firstKey int
	}
	var batches []batch
	for firstKey := 0; firstKey < d.scenario.CountObjects(0); firstKey += batchLength {
		for _, group := range d.groups {
			if group.isFirstPart && firstKey < group.objectCount {
				batches = append(batches, batch{group, firstKey})
			}
		}
	}
	return d.repeatUntilApplied(ctx, len(batches), createConcurrency, func(index int) *operation {
		b := batches[index]
		op := d.newRequest(createObjects, b.group, nil, history.Now())
		op.key, op.size = uint32(b.firstKey), min(batchLength, b.group.objectCount-b.firstKey)
		return op
	})
}

func (s *objectSender) sendOperation(op *operation, command []byte) {
	request := remote.Request{Group: op.group.id, Tag: s.allocateSlot(op)}
	if op.kind == readObject {
		request.Operation, op.command = remote.OperationRead, objects.AppendQuery(op.command, op.key)
	} else {
		op.command, op.hasSession = append(op.command, command...), true
	}
	request.Data = op.command
	clients := op.group.objectClients
	if op.kind == createObjects {
		clients = s.clients[:1]
	}
	clients[op.id%uint64(len(clients))].Send(request, s.onDone)
}

func (s *objectSender) handleAttempt(attempt *remote.Attempt, writes *writeTimes) {
	op := s.getOperation(attempt.Request.Tag)
	// Without a reply, NotLeader means that the request never left the client.
	if op.kind.isRecorded() && (attempt.Replied || attempt.Outcome != termraft.NotLeader) {
		var reply *scheduler.Reply
		if attempt.Replied {
			reply = convertReply(&attempt.Reply)
		}
		record := op.describeAttempt(GetHostIndex(attempt.Host),
			history.TimeOf(attempt.SentAt), history.TimeOf(attempt.EndedAt), reply, attempt.CallDuration)
		record.WriteDelay = writes.measureDelay(attempt.Host, attempt.SentAt)
		if attempt.Err == nil {
			var err error
			if record.Value, err = decodeObjectValue(op, attempt.Value.Data); err != nil {
				s.reportViolation(objectViolation, fmt.Sprintf("the answer of host %d at index %d: %v", record.Host, attempt.Index, err))
			}
		}
		op.ticket.RecordAttempt(record)
	}
	s.updateSlot(attempt.Request.Tag, -1, false, attempt.Err == nil)
}

// decodeObjectValue returns the history.Attempt.Value of the answer to op.
func decodeObjectValue(op *operation, answer []byte) (uint64, error) {
	if op.kind == readObject {
		return objects.VerifyObject(answer, op.group.id, op.key)
	}
	if len(answer) != 8 {
		return 0, fmt.Errorf("the result of a write to group id %d has %d bytes, expected 8", op.group.id, len(answer))
	}
	return 1 + binary.LittleEndian.Uint64(answer), nil
}

func convertReply(reply *remote.Reply) *scheduler.Reply {
	return &scheduler.Reply{Outcome: reply.Outcome, Index: reply.Index, Term: reply.Term, Code: scheduler.CodeOK, Err: reply.Err}
}

func (s *objectSender) handleResponse(response remote.Response) {
	s.driver.handleReply(s.getOperation(response.Request.Tag), convertReply(&response.Reply))
	s.updateSlot(response.Request.Tag, response.AttemptCount, true, response.Err == nil)
}

func (s *objectSender) close() {
	for _, client := range s.clients {
		_ = client.Close()
	}
}
