package scheduler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// maxClockAge is the age from which the client reads a lease clock again, which costs less than a refused command.
const maxClockAge = DefaultLeaseDuration

// leaseClock is what a reply has shown of a group's lease clock.
type leaseClock struct {
	value      uint64
	isEnforced bool
}

// groupClock is a client's knowledge of one group.
type groupClock struct {
	leaseClock
	observedAt time.Time
	// isReading says that a read is in flight, or that its waiters are being resumed.
	isReading bool
	waiters   []clockWaiter
}

// clockWaiter is a command that waits for a read of the lease clock.
type clockWaiter struct {
	startedAt time.Time
	resume    func(leaseClock, error)
}

// clockCache holds the lease clocks of a client's groups. Replies refresh it, so only an idle group needs a read.
type clockCache struct {
	remote         *remote.Client
	retryTimeout   time.Duration
	maxWaiterCount int

	mutex       sync.Mutex
	groups      map[termraft.GroupID]*groupClock
	waiterCount int
}

// getGroup adds the group if it is missing. The caller holds c.mutex.
func (c *clockCache) getGroup(id termraft.GroupID) *groupClock {
	group := c.groups[id]
	if group == nil {
		group = &groupClock{}
		c.groups[id] = group
	}
	return group
}

// storeClock takes a result of StateMachine.getEncodedClock. It accepts a lower clock, because a restore can cause one.
func (c *clockCache) storeClock(id termraft.GroupID, encoded []byte) {
	reader, now := fieldReader{rest: encoded}, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	group := c.getGroup(id)
	group.leaseClock, group.observedAt = leaseClock{reader.readNumber(), len(encoded) > 0}, now
}

// requestClock calls waiter.resume once, in the order of the calls for that group.
func (c *clockCache) requestClock(id termraft.GroupID, waiter clockWaiter) {
	c.mutex.Lock()
	switch group := c.groups[id]; {
	case group != nil && !group.isReading && time.Since(group.observedAt) < maxClockAge:
		clock := group.leaseClock
		c.mutex.Unlock()
		waiter.resume(clock, nil)
	case c.waiterCount >= c.maxWaiterCount:
		c.mutex.Unlock()
		waiter.resume(leaseClock{}, fmt.Errorf("%w: MaxInFlight is %d", termraft.ErrOverloaded, c.maxWaiterCount))
	default:
		group = c.getGroup(id)
		wasReading := group.isReading
		group.isReading, group.waiters = true, append(group.waiters, waiter)
		c.waiterCount++
		if c.mutex.Unlock(); !wasReading {
			c.readClock(id, waiter.startedAt, 1)
		}
	}
}

func (c *clockCache) waitForClock(ctx context.Context, id termraft.GroupID, startedAt time.Time) (leaseClock, error) {
	var clock leaseClock
	result := make(chan error, 1)
	c.requestClock(id, clockWaiter{startedAt, func(current leaseClock, err error) {
		clock = current
		result <- err
	}})
	select {
	case err := <-result:
		return clock, err
	case <-ctx.Done():
		return leaseClock{}, ctx.Err()
	}
}

// readClock starts a read for the first waiterCount waiters of the group.
func (c *clockCache) readClock(id termraft.GroupID, startedAt time.Time, waiterCount int) {
	query := []byte{byte(operationGetLeaseClock)}
	request := remote.Request{Group: id, Operation: remote.OperationRead, Data: query, StartedAt: startedAt}
	c.remote.Send(request, func(response remote.Response) {
		err := response.Err
		if err == nil || isRefusedByOldHost(&response) {
			c.storeClock(id, response.Value.Data)
			err = nil
		}
		c.resumeWaiters(id, waiterCount, err, time.Since(startedAt) >= c.retryTimeout)
	})
}

// resumeWaiters ends a read. Its error concerns only the waiterCount waiters that preceded it, and a timeout only those whose
// own RetryTimeout has elapsed. The others get another read.
func (c *clockCache) resumeWaiters(id termraft.GroupID, waiterCount int, err error, hasTimedOut bool) {
	c.mutex.Lock()
	group := c.groups[id]
	for ; len(group.waiters) > 0; waiterCount-- {
		waiter, clock := group.waiters[0], group.leaseClock
		if err != nil && (waiterCount == 0 || hasTimedOut && time.Since(waiter.startedAt) < c.retryTimeout) {
			waiterCount = len(group.waiters)
			c.mutex.Unlock()
			c.readClock(id, waiter.startedAt, waiterCount)
			return
		}
		group.waiters[0], group.waiters = clockWaiter{}, group.waiters[1:]
		c.waiterCount--
		c.mutex.Unlock()
		waiter.resume(clock, err)
		c.mutex.Lock()
	}
	if group.isReading, group.waiters = false, nil; err != nil {
		delete(c.groups, id)
	}
	c.mutex.Unlock()
}

// updateClock gives a command that has waited in the client the latest lease clock, because its own may be stale by now.
func (c *clockCache) updateClock(request remote.Request) []byte {
	var clock leaseClock
	c.mutex.Lock()
	if group := c.groups[request.Group]; group != nil {
		clock = group.leaseClock
	}
	c.mutex.Unlock()
	if !clock.isEnforced || bytes.HasPrefix(request.Data, appendLeaseClock(make([]byte, 0, maxLeaseClockBytes), clock.value)) {
		return request.Data
	}
	return clock.addToCommand(TrimLeaseClock(request.Data))
}

// addToCommand returns data, a valid command, with the lease clock if the group can check it.
func (c leaseClock) addToCommand(data []byte) []byte {
	if c.isEnforced {
		return append(appendLeaseClock(make([]byte, 0, maxLeaseClockBytes+len(data)), c.value), data...)
	}
	return data
}

// isClockRefused reports whether the command of response had no effect, only because of its lease clock. All its attempts
// shared one sequence number of a session, so no other one has been or will be applied, and it is safe to send again.
func isClockRefused(response *remote.Response) bool {
	code := decodeCode(response.Value)
	hasClock := CommandKind(response.Request.Data[0]) == leaseClockPrefix
	return response.Err == nil && (code == CodeStaleLeaseClock || hasClock && code == CodeMalformed && len(response.Value.Data) == 0)
}

// unsentError is the failure of a request that never left the client. It hides the outcome of its cause, which may be
// the error of a read.
type unsentError struct{ cause error }

// Error implements error.
func (e unsentError) Error() string { return fmt.Sprintf("%v: %v", termraft.ErrNotLeader, e.cause) }

// Is implements errors.Is.
func (e unsentError) Is(target error) bool {
	return target == termraft.ErrNotLeader || target != termraft.ErrOutcomeUnknown && errors.Is(e.cause, target)
}
