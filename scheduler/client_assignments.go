package scheduler

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft"
)

// minRememberedAssignments exceeds the largest capacity of a worker. A client remembers at most twice as many.
const minRememberedAssignments = 1 << 16

type assignmentKey struct {
	group        termraft.GroupID
	task, worker string
}

type assignment struct {
	// attempts holds those that were read and have not ended, oldest first. It is never empty: the first one stays after its end,
	// with isEnded set, until the next read shows a later one, because the caller may repeat its finish.
	attempts    []uint64
	isEnded     bool
	lastAttempt uint64
}

// assignmentCache holds the assignments that a client has returned to its caller, for finishes that name no attempt.
type assignmentCache struct {
	mutex             sync.Mutex
	current, previous map[assignmentKey]assignment
}

// decodeFinish also accepts a failure, which ends an attempt too and always names it.
func decodeFinish(group termraft.GroupID, data []byte) (_ assignmentKey, _ Command, isFinish bool) {
	if kind := decodeKind(data); kind != FinishTask && kind != FailTask {
		return assignmentKey{}, Command{}, false
	}
	command, err := DecodeCommand(data)
	return assignmentKey{group, string(command.Task), string(command.Worker)}, command, err == nil
}

// addAttempt returns data, unless it is a finish without an attempt whose assignment has been read.
func (c *assignmentCache) addAttempt(group termraft.GroupID, data []byte) []byte {
	if key, command, isFinish := decodeFinish(group, data); isFinish && command.Kind == FinishTask && !command.HasAttempt {
		if attempt, isKnown := c.findAttempt(key); isKnown {
			return AppendFinishAttempt(nil, key.task, key.worker, attempt)
		}
	}
	return data
}

// recordReply stores the assignments that reply reveals or ends. sentCommand is the result of addAttempt for request.
func (c *assignmentCache) recordReply(request *Request, sentCommand []byte, reply *Reply) {
	if reply.Err != nil {
		return
	}
	for i, attempt := range reply.Worker.Attempts {
		c.recordRead(assignmentKey{request.Group, reply.Worker.Tasks[i], request.ID}, attempt)
	}
	if request.Operation == OperationGetTask && reply.Task.State == TaskAssigned {
		c.recordRead(assignmentKey{request.Group, request.ID, reply.Task.Worker}, reply.Task.Attempt)
	}
	key, command, isFinish := decodeFinish(request.Group, sentCommand)
	if request.Operation == OperationPropose && isFinish && (command.HasAttempt || command.Kind == FailTask) {
		if err := reply.Code.Err(); err == nil || errors.Is(err, ErrTaskNotAssigned) || errors.Is(err, ErrTaskNotFound) {
			c.recordEnd(key, command.Attempt, bytes.Equal(sentCommand, request.Command))
		}
	}
}

// recordRead keeps an earlier attempt that has not ended, because the caller may still be running it.
func (c *assignmentCache) recordRead(key assignmentKey, attempt uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, isKnown := c.findAssignment(key)
	if !isKnown || attempt != known.lastAttempt {
		known.attempts, known.lastAttempt = append(known.attempts, attempt), attempt
	}
	if known.isEnded && len(known.attempts) > 1 {
		known.attempts, known.isEnded = known.attempts[1:], false
	}
	c.storeAssignment(key, known)
}

// recordEnd follows a finish or a failure of attempt that was applied or refused. isNamed says that its caller has named attempt,
// so that a repetition does too.
func (c *assignmentCache) recordEnd(key assignmentKey, attempt uint64, isNamed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, _ := c.findAssignment(key)
	switch index := slices.Index(known.attempts, attempt); {
	case index < 0:
		return
	case isNamed && len(known.attempts) > 1:
		known.attempts, known.isEnded = slices.Delete(known.attempts, index, index+1), known.isEnded && index > 0
	case index == 0:
		known.isEnded = true
	}
	c.storeAssignment(key, known)
}

func (c *assignmentCache) findAttempt(key assignmentKey) (attempt uint64, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, isKnown := c.findAssignment(key); isKnown {
		return known.attempts[0], true
	}
	return 0, false
}

// describeRefusal adds the way to finish a later attempt to err, the refusal of a finish that has named none.
func (c *assignmentCache) describeRefusal(key assignmentKey, err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, isKnown := c.findAssignment(key); !isKnown {
		return fmt.Errorf("%w: the client has read no attempt of the task; call FinishAttempt if the worker has had it more than once", err)
	} else if len(known.attempts) > 1 {
		return fmt.Errorf("%w: the finish was taken for attempt %d; call FinishAttempt if it is for attempt %d", err, known.attempts[0], known.lastAttempt)
	}
	return err
}

func (c *assignmentCache) findAssignment(key assignmentKey) (known assignment, isKnown bool) {
	if known, isKnown = c.current[key]; !isKnown {
		known, isKnown = c.previous[key]
	}
	return known, isKnown
}

func (c *assignmentCache) storeAssignment(key assignmentKey, value assignment) {
	if c.current == nil || len(c.current) >= minRememberedAssignments {
		c.current, c.previous = map[assignmentKey]assignment{}, c.current
	}
	c.current[key] = value
}
