package scheduler

import (
	"errors"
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
	attempt uint64
	// isEnded says that a finish of attempt was applied or refused.
	isEnded bool
	// laterCount counts the unfinished attempts that were read after attempt, of which lastAttempt is the last. The others
	// have been superseded as attempt has, so their finishes name attempt, and are refused too.
	laterCount  uint32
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
			c.recordEnd(key, command.Attempt)
		}
	}
}

// recordRead keeps an earlier attempt that has not ended, because the caller may still be running it.
func (c *assignmentCache) recordRead(key assignmentKey, attempt uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, isKnown := c.findAssignment(key)
	if !isKnown {
		known = assignment{attempt: attempt, lastAttempt: attempt}
	} else if attempt != known.lastAttempt {
		known.lastAttempt = attempt
		known.laterCount++
	}
	if known.isEnded && known.laterCount > 0 {
		known.isEnded = false
		if known.laterCount--; known.laterCount == 0 {
			known.attempt = attempt
		}
	}
	c.storeAssignment(key, known)
}

func (c *assignmentCache) recordEnd(key assignmentKey, attempt uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, isKnown := c.findAssignment(key); isKnown && known.attempt == attempt {
		known.isEnded = true
		c.storeAssignment(key, known)
	}
}

func (c *assignmentCache) findAttempt(key assignmentKey) (attempt uint64, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, isKnown := c.findAssignment(key)
	return known.attempt, isKnown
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
