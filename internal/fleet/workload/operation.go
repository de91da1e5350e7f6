package workload

import (
	"encoding/binary"
	"strconv"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/objects"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

type operationKind uint8

const (
	renewLease operationKind = iota
	submitTask
	finishTask
	modifyObject
	readObject
	readWorker
	// The remaining kinds are not recorded in the history.
	registerWorker
	submitBallast
	createObjects
	pollTask
	pollWorker
)

func (k operationKind) isRecorded() bool { return k <= readWorker }
func (k operationKind) isRead() bool {
	return k == readObject || k == readWorker || k == pollTask || k == pollWorker
}

// operation is one request, through all its attempts.
type operation struct {
	kind       operationKind
	isMeasured bool
	group      *groupState
	worker     *worker
	task       *task
	id         uint64
	key        uint32 // of the object, or of the first object to create
	size       int    // in bytes, or the number of objects to create
	intended   history.Time
	// previousRenewal is worker.renewedAt at the time of the operation's creation.
	previousRenewal history.Time
	ticket          history.Ticket
	// onDone, if set, receives the final reply.
	onDone func(replySummary)

	// These fields belong to the sender.
	command      []byte
	attemptStart history.Time
	hasSession   bool
}

var operationPool = sync.Pool{New: func() any { return new(operation) }}

func newOperation(kind operationKind, group *groupState) *operation {
	op := operationPool.Get().(*operation)
	*op = operation{kind: kind, group: group, command: op.command[:0]}
	return op
}

// appendCommand encodes a write. The encoding depends only on the operation, so a retry sends the same bytes.
func (d *Driver) appendCommand(buffer []byte, op *operation) []byte {
	switch op.kind {
	case renewLease:
		return d.appendPayload(scheduler.AppendRenewLease(buffer, op.worker.name, nil), op.id, op.size)
	case submitTask:
		spec := d.appendPayload(nil, op.id, op.size-len(op.task.name)-2)
		return scheduler.AppendSubmitTask(buffer, op.task.name, spec)
	case finishTask:
		return scheduler.AppendFinishAttempt(buffer, op.task.name, op.task.finished.worker, op.task.finished.attempt)
	case modifyObject:
		return d.appendPayload(objects.AppendModify(buffer, op.key), op.id, op.size)
	case createObjects:
		return objects.AppendCreate(buffer, op.group.id, op.key, op.size, d.scenario.State.ObjectBytes)
	case submitBallast:
		name := ballastTaskPrefix + strconv.FormatUint(op.id, 10)
		return scheduler.AppendSubmitTask(buffer, name, d.appendPayload(nil, op.id, op.size))
	default:
		return scheduler.AppendRegisterWorker(buffer, op.worker.name, workerCapacity)
	}
}

// appendPayload appends id, and then random bytes until buffer has the length size.
func (d *Driver) appendPayload(buffer []byte, id uint64, size int) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, id)
	offset := int(id * 40503 % randomOffsetCount)
	return append(buffer, d.randomBytes[offset:offset+max(size-len(buffer), 0)]...)
}

// startOperation records op and sends it. Only one goroutine at a time may call it.
func (d *Driver) startOperation(op *operation) {
	var command []byte
	if !op.kind.isRead() {
		d.commandBuffer = d.appendCommand(d.commandBuffer[:0], op)
		command = d.commandBuffer
	}
	if op.kind.isRecorded() {
		request := history.Request{
			ID: op.id, Group: uint64(op.group.id), Intended: op.intended, Read: op.kind.isRead(),
			Checksum: history.Checksum(command), Unmeasured: !op.isMeasured,
		}
		if op.kind == finishTask {
			request.ID = hashRequestID(command)
		}
		switch {
		case d.sendsObjects():
			request.Class, request.Worker = uint8(d.class), firstObjectRegister+op.key
		case op.worker == nil:
			// Task commands write no worker's register; they get a number that no read uses.
			request.Class, request.Worker = scenario.ClassTasks, ^uint32(op.group.id)
		default:
			request.Worker, op.previousRenewal = op.worker.number, history.Time(op.worker.renewedAt.Load())
		}
		op.ticket = d.recorder.BeginRequest(request)
	}
	d.watchers.recordCommand(op)
	d.inFlight.Add(1)
	d.sender.sendOperation(op, command)
}

// recordAttempt records an attempt that host answered with reply after callDuration. A nil reply is a missing one.
func (op *operation) recordAttempt(
	host int, start, end history.Time, reply *scheduler.Reply, callDuration time.Duration,
) {
	if op.kind.isRecorded() {
		op.ticket.RecordAttempt(op.describeAttempt(host, start, end, reply, callDuration))
	}
}

func (op *operation) describeAttempt(
	host int, start, end history.Time, reply *scheduler.Reply, callDuration time.Duration,
) history.Attempt {
	attempt := history.Attempt{Outcome: history.NoReply, Host: host, Start: start, End: end, HasSession: op.hasSession}
	if reply != nil {
		attempt.Outcome, attempt.CallDuration = history.Outcome(reply.Outcome), callDuration
		attempt.Index, attempt.Term = reply.Index, reply.Term
		attempt.Unapplied = reply.Outcome == termraft.Committed && reply.Err != nil
		if reply.Code == scheduler.CodeStaleLeaseClock { // the replicas do not record that entry as the request's
			attempt.Outcome, attempt.Index, attempt.Term = history.Outcome(termraft.NotLeader), 0, 0
		}
		if op.kind == readWorker {
			attempt.Value = reply.Worker.RenewalIndex
			if reply.Code == scheduler.CodeWorkerNotFound {
				attempt.Value = history.NoValue
			}
		}
	}
	return attempt
}

// handleReply updates the driver's view with the final reply of op.
func (d *Driver) handleReply(op *operation, reply *scheduler.Reply) {
	if op.isMeasured && !op.kind.isRead() && reply.Err == nil {
		d.counters.committed.Add(1)
	}
	isOK := reply.Err == nil && reply.Code == scheduler.CodeOK
	group := op.group
	switch {
	case op.onDone != nil:
		op.onDone(replySummary{reply.Code, reply.Err})
	case op.kind == renewLease && reply.Err == nil:
		d.handleRenewal(op, reply.Code)
	case op.kind == finishTask && isOK:
		d.counters.finishedTasks.Add(1)
		d.watchers.recordFinish(op.task)
		group.closeTask()
	case op.kind == pollTask && isOK && reply.Task.State == scheduler.TaskAssigned &&
		taskAssignment{reply.Task.Worker, reply.Task.Attempt} != op.task.finished:
		op.task.observed = taskAssignment{reply.Task.Worker, reply.Task.Attempt}
		group.queueTask(&group.assigned, op.task)
	case op.kind == pollTask && reply.Err == nil && (!isOK || reply.Task.State != scheduler.TaskPending):
		// The task was never submitted, is finished, or could be finished only by repeating a request id.
		group.closeTask()
	case op.task != nil:
		group.queueTask(&group.submitted, op.task)
	}
}

func (d *Driver) handleRenewal(op *operation, code scheduler.Code) {
	op.worker.renewedAt.Store(int64(op.intended))
	if code != scheduler.CodeWorkerNotFound || op.previousRenewal == 0 {
		return
	}
	// The previous renewal was applied after its intended time, and the expiry before now.
	if history.Now().Sub(op.previousRenewal) < d.scenario.Lease.Duration() {
		d.counters.liveWorkersExpired.Add(1)
	} else {
		d.counters.lateWorkersExpired.Add(1)
	}
}

// releaseOperation ends op once none of its attempts is in flight.
func (d *Driver) releaseOperation(op *operation, isApplied bool) {
	if op.kind.isRecorded() && !isApplied {
		op.ticket.Abandon(history.Now())
	}
	if cap(op.command) <= maxPooledCommandBytes {
		operationPool.Put(op)
	}
	d.inFlight.Add(-1)
}
