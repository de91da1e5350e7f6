package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
)

// call is a request across its attempts.
type call struct {
	request Request
	opcode  opcode
	// observedData is the copy of request.Data for ObserveAttempt, which can run after the caller has reused that.
	observedData []byte
	// A probe or a lookup has one attempt, and handleReply in place of done and route. That runs under the mutex.
	handleReply func(*Reply)
	done        func(Response)
	route       *route
	startedAt   time.Time
	// session is set while an OperationPropose has a sequence number.
	session  *session
	sequence uint64
	// sequenceDelay is the time from startedAt until the call got sequence.
	sequenceDelay time.Duration
	// isUnresolved says that the call has ended as Unknown in session, and no later reply has shown it to be applied.
	isUnresolved bool
	// attemptCount is also the number of the latest attempt. Only that attempt's failure starts another.
	attemptCount     int
	outstandingCount int
	firstTarget      *endpoint
	// awaitsEarlierAttempts says that the latest attempt of a read has failed, and RetryTimeout allows no other.
	awaitsEarlierAttempts bool
	// isActive says that the call has been given a slot in its route's window.
	isActive, isDone bool
	// excluded is the endpoint that the call's retry avoids.
	excluded *endpoint
	// retryCount counts the retries that have ended a backoff, and deferralCount those that the group's budget has put off.
	retryCount, deferralCount int
	// What the failed attempts showed: Committed outranks Unknown, which outranks NotLeader.
	outcome     termraft.Outcome
	index, term uint64
	lastErr     error
	// hostsWithoutValue holds the hosts that have answered ErrValueUnavailable, or that cannot serve a watch.
	hostsWithoutValue []*endpoint
	// deadline is zero if there is none. deadlineTimer runs for Request.Deadline.
	deadline      time.Time
	deadlineTimer *time.Timer
	// sentAttempts is set if opcode is cancelable.
	sentAttempts []sentAttempt
	// stream is what opcodeWatch opens. eventsMissingAt is when a host has first lacked its next event.
	stream          *watchStream
	eventsMissingAt time.Time
}

// isFromCaller is false for the client's own probes, lookups and registrations.
func (call *call) isFromCaller() bool {
	return call.handleReply == nil && call.opcode != opcodeRegisterSession
}

// recordFailure merges the reply of a failed attempt on source into what is certain about call.
func (call *call) recordFailure(source *endpoint, reply *Reply) {
	call.lastErr = reply.Err
	// The outcome of an eviction is Unknown only because of earlier attempts, which call.outcome covers.
	hasNoEffect := reply.Outcome == termraft.NotLeader || errors.Is(reply.Err, termraft.ErrClientEvicted)
	if call.outcome != termraft.Committed && !hasNoEffect || reply.isFromService() {
		call.outcome = reply.Outcome
		call.index = reply.Index
		call.term = reply.Term
	}
	lacksEvents := errors.Is(reply.Err, termraft.ErrCompacted)
	if lacksEvents && call.eventsMissingAt.IsZero() {
		call.eventsMissingAt = time.Now()
	}
	lacksValue := errors.Is(reply.Err, termraft.ErrValueUnavailable) || errors.Is(reply.Err, termraft.ErrNotWatchable)
	if (lacksEvents || lacksValue) && !call.lacksValue(source) {
		call.hostsWithoutValue = append(call.hostsWithoutValue, source)
	}
}

func (call *call) lacksValue(host *endpoint) bool {
	return slices.Contains(call.hostsWithoutValue, host)
}

// isValueLost reports whether every replica has answered ErrValueUnavailable.
func (call *call) isValueLost() bool {
	return !slices.ContainsFunc(call.route.replicas, func(replica *endpoint) bool { return !call.lacksValue(replica) })
}

// pendingAttempt is an attempt that waits for its reply.
type pendingAttempt struct {
	call   *call
	number int
	sentAt time.Time
	// client and sequence are those that call had then.
	client   termraft.ClientID
	sequence uint64
}

// unsentAttempt waits for the handshake of its connection. Its call may end first, after which the caller may reuse
// Request.Data, so data is a copy.
type unsentAttempt struct {
	id   uint64
	data []byte
}

// sentAttempt locates a pendingAttempt.
type sentAttempt struct {
	connection *clientConnection
	id         uint64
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
	if c.ctx.Err() == nil { // Close waits for the batch, also on the goroutine of a timer or of a caller
		c.goroutines.Add(1)
		defer c.goroutines.Done()
	}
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

func (c *Client) copyObservedData(call *call) {
	if c.config.ObserveAttempt != nil {
		call.observedData = slices.Clone(call.request.Data)
	}
}

func (c *Client) startCall(started *call) {
	now := time.Now()
	started.startedAt, started.outcome = cmp.Or(started.request.StartedAt, now), termraft.NotLeader
	c.copyObservedData(started)
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	c.inFlightCount++
	if err := c.admitCall(started); err != nil {
		c.failCall(started, err)
		return
	}
	if deadline := started.request.Deadline; !deadline.IsZero() {
		started.deadlineTimer = time.AfterFunc(deadline.Sub(now), func() { c.abortCall(started, context.DeadlineExceeded) })
	}
	c.enqueueCall(started, now)
}

func (c *Client) abortCall(call *call, cause error) {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	c.failCall(call, cause)
}

func (c *Client) admitCall(call *call) (err error) {
	switch {
	case c.ctx.Err() != nil:
		return ErrClientClosed
	case c.inFlightCount > c.config.MaxInFlight:
		return fmt.Errorf("%w: the client has MaxInFlight = %d requests", termraft.ErrOverloaded, c.config.MaxInFlight)
	case !call.deadline.IsZero() && !time.Now().Before(call.deadline):
		return context.DeadlineExceeded
	}
	if call.opcode != opcodeProbe && call.opcode != opcodeWatch {
		call.opcode, err = selectOpcode(&call.request)
	}
	if err == nil {
		call.route = c.getRoute(call.request.Group, call.startedAt)
	}
	return err
}

func (c *Client) sendAttempt(call *call, target *endpoint, now time.Time) {
	connection := c.connectEndpoint(target)
	connection.surplusCheckAt = now.Add(c.getIdleTimeout())
	c.startMonitor(now)
	if call.attemptCount == 0 {
		if call.firstTarget = target; call.route != nil && !connection.isWaiting() {
			c.resetQuietCount(now)
		}
	}
	call.attemptCount++
	call.outstandingCount++
	c.lastAttemptID++
	attempt := pendingAttempt{call: call, number: call.attemptCount, sentAt: now}
	if call.session != nil {
		attempt.client, attempt.sequence = call.session.client, call.sequence
	}
	connection.attempts[c.lastAttemptID] = attempt
	if call.opcode.isCancelable() {
		call.sentAttempts = append(call.sentAttempts, sentAttempt{connection, c.lastAttemptID})
	}
	if connection.isEstablished {
		c.encodeAttempt(connection, c.lastAttemptID, call.request.Data, now)
	} else {
		connection.unsent = append(connection.unsent, unsentAttempt{c.lastAttemptID, slices.Clone(call.request.Data)})
	}
}

// encodeAttempt follows the handshake, which says what the host understands.
func (c *Client) encodeAttempt(connection *clientConnection, id uint64, data []byte, now time.Time) {
	attempt := connection.attempts[id]
	call := attempt.call
	if len(data) > chunkBytes {
		connection.addRequest(&wireRequest{id: progressRequestID, opcode: opcodeReportProgress})
	}
	request := wireRequest{
		id: id, group: call.request.Group, opcode: call.opcode, data: data, client: attempt.client, sequence: attempt.sequence,
	}
	if connection.features&featureOptions != 0 && call.opcode.isRead() {
		request.options.minIndex, request.options.minTerm = call.request.MinIndex, call.request.MinTerm
		if !call.deadline.IsZero() {
			request.options.timeout = max(call.deadline.Sub(now), 1)
		}
	}
	connection.addRequest(&request)
}

// cancelAttempts tells the hosts that nobody waits for the outstanding attempts of call.
func (call *call) cancelAttempts() {
	for _, sent := range call.sentAttempts {
		if _, isPending := sent.connection.attempts[sent.id]; isPending && sent.connection.features&featureOptions != 0 {
			sent.connection.addRequest(&wireRequest{id: sent.id, opcode: opcodeCancel})
		}
	}
}

// endAttempt handles the reply to an attempt, or the failure that stands in for it if replied is false.
func (c *Client) endAttempt(source *endpoint, attempt pendingAttempt, reply *wireReply, replied bool, now time.Time) {
	call := attempt.call
	call.outstandingCount--
	if call.handleReply != nil {
		call.handleReply(&reply.Reply)
		return
	}
	if reply.isFromService() {
		c.recordLatency(attempt, now)
	}
	if c.config.ObserveAttempt != nil && call.isFromCaller() {
		request := call.request
		request.Data = call.observedData
		c.callbacks = append(c.callbacks, callback{attempt: Attempt{
			Reply: reply.Reply, Request: request, Number: attempt.number, Host: source.host,
			SentAt: attempt.sentAt, EndedAt: now, Replied: replied, CallDuration: reply.callDuration,
		}})
	}
	if errors.Is(reply.Err, errAbandoned) { // it says nothing about the host
		c.failCall(call, context.DeadlineExceeded)
		return
	}
	c.updateRoute(call.route, source, reply, attempt.sentAt, now)
	if reply.isFromService() && !call.isDone {
		c.recordCompletion(now.Sub(attempt.sentAt), now)
		if call.outstandingCount > 0 && attempt.number > 1 {
			call.route.window.duplicateSucceededAt = now
		}
	}
	if reply.isFromService() {
		if call.opcode.isProposal() && attempt.number == call.attemptCount {
			c.resendRefusedCall(call.getSlots(), now)
		}
		c.resolveCall(call)
	}
	if reply.Err == nil {
		c.finishCall(call, &reply.Reply)
		return
	}
	call.recordFailure(source, &reply.Reply)
	switch {
	case reply.isFromService():
		c.failCall(call, nil)
	case !call.isDone && (attempt.number == call.attemptCount || call.awaitsEarlierAttempts):
		c.retryCall(call, source, now)
	case call.isUnresolved && call.outstandingCount == 0:
		call.session.stopLateReplyWait()
		c.dispatchWaitingCalls(call.route)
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
	message := fmt.Sprintf("remote: group %d: outcome %s after %d attempts",
		call.request.Group, call.outcome, call.attemptCount)
	switch {
	case !call.isFromCaller():
		message = "register a session"
	case call.outcome == termraft.NotLeader && errors.Is(call.lastErr, access.ErrForbidden):
		message = fmt.Sprintf("remote: group %d: forbidden, and not applied", call.request.Group)
	}
	if cause != nil {
		message += ": " + cause.Error()
	}
	if call.lastErr != nil {
		message += ": last attempt: " + call.lastErr.Error()
	}
	if err := c.findConnectError(); err != nil && !errors.Is(cause, ErrClientClosed) && !strings.Contains(message, err.Error()) {
		message += ": no host is connected: " + err.Error()
	}
	if cause == nil {
		cause = call.lastErr
		// One host's lack of a replica, or of watches, says nothing about the group.
		if errors.Is(cause, ErrGroupNotFound) && !c.isGroupMissing(call) || errors.Is(cause, termraft.ErrNotWatchable) && !call.isValueLost() {
			cause = termraft.ErrTimeout
		}
	}
	reply := Reply{
		Outcome: call.outcome, Index: call.index, Term: call.term,
		Err: &requestError{outcome: call.outcome, cause: cause, message: message},
	}
	// A watch repeats its opening without an error, so only the observer can learn that it reaches no host.
	if c.config.ObserveAttempt != nil && call.opcode == opcodeWatch && call.attemptCount == 0 {
		c.callbacks = append(c.callbacks, callback{attempt: Attempt{
			Reply: reply, Request: call.request, SentAt: call.startedAt, EndedAt: time.Now(),
		}})
	}
	c.finishCall(call, &reply)
}

func (c *Client) finishCall(call *call, reply *Reply) {
	if call.isDone {
		return
	}
	call.isDone = true
	if call.deadlineTimer != nil {
		call.deadlineTimer.Stop()
	}
	if call.outstandingCount > 0 {
		call.cancelAttempts()
	}
	if call.isFromCaller() {
		c.inFlightCount--
	}
	c.callbacks = append(c.callbacks,
		callback{done: call.done, attempt: Attempt{Reply: *reply, Request: call.request, Number: call.attemptCount}})
	if call.session != nil {
		c.leaveSession(call, reply.Outcome)
	}
	if call.isActive {
		c.releaseSlot(call.getSlots())
	}
}
