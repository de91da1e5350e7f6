package scheduler

import (
	"fmt"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// call is a request across its attempts.
type call struct {
	request   Request
	done      func(Response) // nil for a probe
	route     *route
	startedAt time.Time
	// attemptCount is also the number of the latest attempt. Only that attempt's failure starts another.
	attemptCount     int
	outstandingCount int
	firstTarget      *endpoint
	// isActive says that the call has been given a slot in its route's window.
	isActive, isDone bool
	// While the call is in Client.retries, its next attempt is due at retryAt and avoids the endpoint excluded.
	retryAt  time.Time
	excluded *endpoint
	// What the failed attempts showed: Committed outranks Unknown, which outranks NotLeader.
	outcome     termraft.Outcome
	index, term uint64
	lastErr     error
}

// pendingAttempt is an attempt that waits for its reply.
type pendingAttempt struct {
	call   *call
	number int
	sentAt time.Time
}

// callback is a deferred call of done, or of ObserveAttempt if done is nil.
type callback struct {
	done    func(Response)
	attempt Attempt
}

var callbackPool = sync.Pool{New: func() any { return new([]callback) }}

// unlockAndRunCallbacks releases c.mutex, then runs the callbacks that were queued while it was held.
func (c *Client) unlockAndRunCallbacks() {
	if len(c.callbacks) == 0 {
		c.mutex.Unlock()
		return
	}
	batch, _ := callbackPool.Get().(*[]callback)
	*batch, c.callbacks = c.callbacks, (*batch)[:0]
	c.mutex.Unlock()
	for index := range *batch {
		if done, attempt := (*batch)[index].done, &(*batch)[index].attempt; done != nil {
			done(Response{Reply: attempt.Reply, Request: attempt.Request, AttemptCount: attempt.Number})
		} else {
			c.config.ObserveAttempt(*attempt)
		}
	}
	clear(*batch)
	callbackPool.Put(batch)
}

func (c *Client) startCall(request Request, done func(Response)) *call {
	started := &call{request: request, done: done, startedAt: time.Now(), outcome: termraft.NotLeader}
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	c.inFlightCount++
	if err := c.admitCall(started); err != nil {
		c.failCall(started, err)
	} else {
		c.enqueueCall(started)
	}
	return started
}

func (c *Client) admitCall(call *call) (err error) {
	switch request := &call.request; {
	case c.ctx.Err() != nil:
		return ErrClientClosed
	case c.inFlightCount > c.config.MaxInFlight:
		return fmt.Errorf("%w: the client has MaxInFlight = %d requests", termraft.ErrOverloaded, c.config.MaxInFlight)
	case request.Operation == OperationPropose:
		err = validateCommandSize(request.Command)
	case request.Operation == OperationGetWorker:
		err = validateID("worker", request.ID)
	case request.Operation == OperationGetTask:
		err = validateID("task", request.ID)
	default:
		err = fmt.Errorf("%w: unknown operation %d", ErrInvalidRequest, request.Operation)
	}
	if err == nil {
		call.route, err = c.getRoute(call.request.Group)
	}
	return err
}

func (c *Client) sendAttempt(call *call, target *endpoint, now time.Time) {
	if target.connection == nil {
		target.connection = c.openConnection(target)
	}
	connection := target.connection
	if call.attemptCount == 0 {
		call.firstTarget = target
	}
	call.attemptCount++
	call.outstandingCount++
	c.lastAttemptID++
	connection.attempts[c.lastAttemptID] = pendingAttempt{call: call, number: call.attemptCount, sentAt: now}
	if len(connection.sendBuffer) == 0 {
		connection.wakeWriter.notify()
	}
	connection.sendBuffer = appendRequest(connection.sendBuffer, c.lastAttemptID, &call.request)
}

// endAttempt handles the reply to an attempt, or the failure that stands in for it if replied is false.
func (c *Client) endAttempt(source *endpoint, attempt pendingAttempt, reply *wireReply, replied bool, now time.Time) {
	call := attempt.call
	call.outstandingCount--
	c.recordLatency(source, attempt, reply.Err == nil, now)
	if call.request.Operation == operationProbe {
		source.isProbing, source.nextContactAt = false, now.Add(c.getMonitorInterval())
		return
	}
	if reply.Code == CodeOK && reply.operation == OperationGetWorker {
		reply.Worker.ID = call.request.ID
	} else if reply.Code == CodeOK && reply.operation == OperationGetTask {
		reply.Task.ID = call.request.ID
	}
	if c.config.ObserveAttempt != nil {
		c.callbacks = append(c.callbacks, callback{attempt: Attempt{
			Reply: reply.Reply, Request: call.request, Number: attempt.number, Host: source.host,
			SentAt: attempt.sentAt, EndedAt: now, Replied: replied, CallDuration: reply.callDuration,
		}})
	}
	c.updateRoute(call.route, source, reply, attempt.sentAt)
	if reply.Err == nil {
		if !call.isDone && call.outstandingCount > 0 && attempt.number > 1 {
			call.route.window.duplicateSucceededAt = now
		}
		c.finishCall(call, &reply.Reply)
		return
	}
	if call.outcome != termraft.Committed && reply.Outcome != termraft.NotLeader {
		call.outcome, call.index, call.term = reply.Outcome, reply.Index, reply.Term
	}
	call.lastErr = reply.Err
	if !call.isDone && attempt.number == call.attemptCount {
		c.retryCall(call, source, now)
	}
}

// failCall ends call with cause, or with the error of its last attempt if cause is nil.
func (c *Client) failCall(call *call, cause error) {
	if call.isDone {
		return
	}
	if call.outstandingCount > 0 && call.outcome == termraft.NotLeader {
		call.outcome = termraft.Unknown
	}
	message := fmt.Sprintf("scheduler: group %d: outcome %s after %d attempts",
		call.request.Group, call.outcome, call.attemptCount)
	if cause != nil {
		message += ": " + cause.Error()
	}
	if call.lastErr != nil {
		message += ": last attempt: " + call.lastErr.Error()
	}
	if cause == nil {
		cause = call.lastErr
	}
	c.finishCall(call, &Reply{
		Outcome: call.outcome, Index: call.index, Term: call.term,
		Err: &requestError{outcome: call.outcome, cause: cause, message: message},
	})
}

func (c *Client) finishCall(call *call, reply *Reply) {
	if call.isDone {
		return
	}
	call.isDone = true
	c.inFlightCount--
	c.callbacks = append(c.callbacks,
		callback{done: call.done, attempt: Attempt{Reply: *reply, Request: call.request, Number: call.attemptCount}})
	if call.isActive {
		c.releaseSlot(&call.route.window)
	}
}
