package scheduler

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// clientCall is one Request. It takes a further remote.Request after a refusal of its lease clock, or of its query by a
// host of an earlier release.
type clientCall struct {
	client       *Client
	request      Request
	command      []byte // request.Command, with the attempt that a finish lacks
	encoded      remote.Request
	needsClock   bool
	attemptCount int
}

func (c *clientCall) encodeRequest() (err error) {
	request := c.request
	c.command = c.client.assignments.addAttempt(request.Group, request.Command)
	request.Command = c.command
	c.encoded, err = encodeRequest(&request)
	if !c.isRenewal() {
		c.encoded.StartedAt = time.Now()
	}
	c.needsClock = c.encoded.Operation == remote.OperationPropose && decodeKind(c.encoded.Data).acceptsLeaseClock()
	if c.needsClock {
		c.encoded.UpdateData = c.client.clocks.updateClock
	}
	if limit := MaxCommandBytes - maxLeaseClockBytes; c.needsClock && len(c.encoded.Data) > limit {
		return fmt.Errorf("%w: the command has %d bytes, expected at most %d", termraft.ErrTooLarge, len(c.encoded.Data), limit)
	}
	return err
}

func (c *clientCall) isRenewal() bool {
	return c.encoded.Operation == remote.OperationProposeIdempotent
}

// sendRenewal keeps no clientCall on the heap, because the first response to a renewal is final.
func (c *Client) sendRenewal(request *remote.Request, done func(Response)) {
	c.remote.Send(*request, func(encoded remote.Response) {
		call := clientCall{client: c, request: decodeRequest(&encoded.Request)}
		response, _ := call.handleResponse(&encoded)
		done(response)
	})
}

func (c *clientCall) sendAsync(done func(Response)) {
	onResponse := func(encoded remote.Response) {
		if response, isFinal := c.handleResponse(&encoded); isFinal {
			done(response)
		} else {
			c.sendAsync(done)
		}
	}
	if !c.needsClock {
		c.client.remote.Send(c.encoded, onResponse)
		return
	}
	c.client.clocks.requestClock(c.request.Group, clockWaiter{c.encoded.StartedAt, func(clock leaseClock, err error) {
		if err != nil {
			done(c.newRefusal(err))
			return
		}
		c.encoded.Data = clock.addToCommand(c.command)
		c.client.remote.Send(c.encoded, onResponse)
	}})
}

func (c *clientCall) sendAndWait(ctx context.Context) Response {
	for {
		if c.needsClock {
			clock, err := c.client.clocks.waitForClock(ctx, c.request.Group, c.encoded.StartedAt)
			if err != nil {
				return c.newRefusal(err)
			}
			c.encoded.Data = clock.addToCommand(c.command)
		}
		if response, isFinal := c.handleResponse(new(c.client.remote.Do(ctx, c.encoded))); isFinal {
			return response
		}
	}
}

// handleResponse stores the lease clock of encoded. Unless isFinal is set, the call must be sent again.
func (c *clientCall) handleResponse(encoded *remote.Response) (_ Response, isFinal bool) {
	c.attemptCount += encoded.AttemptCount
	switch {
	case isRefusedByOldHost(encoded):
		c.encoded.Data = slices.Clone(c.encoded.Data)
		c.encoded.Data[0] &^= extendedQueryFlag
		return Response{}, false
	case encoded.Err != nil:
	case c.request.Operation == OperationPropose:
		c.client.clocks.storeClock(c.request.Group, encoded.Value.Data)
	case decodeCode(encoded.Value) == CodeOK && isExtendedQuery(c.encoded.Data):
		c.client.clocks.storeClock(c.request.Group, (&fieldReader{rest: encoded.Value.Data}).readField())
	}
	if c.needsClock && isClockRefused(encoded) && time.Since(c.encoded.StartedAt) < c.client.clocks.retryTimeout {
		return Response{}, false
	}
	reply := decodeReply(&encoded.Reply, &c.request, c.encoded.Data)
	c.client.assignments.recordReply(&c.request, c.command, &reply)
	return Response{Reply: reply, Request: c.request, AttemptCount: c.attemptCount}, true
}

func (c *clientCall) newRefusal(cause error) Response {
	reply := Reply{Outcome: termraft.NotLeader, Err: unsentError{cause}}
	return Response{Reply: reply, Request: c.request, AttemptCount: c.attemptCount}
}
