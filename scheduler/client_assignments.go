package scheduler

import (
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

// assignmentCache holds the assignments that a client has returned to its caller, for Client.FinishTask.
type assignmentCache struct {
	mutex             sync.Mutex
	current, previous map[assignmentKey]assignment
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
