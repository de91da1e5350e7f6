package admission

import (
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// freeRoomFactor is the multiple of a limit's free room that one user may hold. The largest users are therefore refused
// first, and at the same level, while the free room still admits the smaller ones.
const freeRoomFactor = 8

// isWithinShare reports whether a user that holds ownBytes may add a call of size, when userCount users hold totalBytes.
// A sole user may do so while it is below limitBytes, so a call that is larger than the limit can be admitted too.
func isWithinShare(limitBytes, userCount, totalBytes, ownBytes, size int) bool {
	if ownBytes+freeRoomFactor*totalBytes < (freeRoomFactor+1)*limitBytes {
		return true
	}
	// A large call, or a limit that has fallen, leaves no free room.
	return ownBytes < totalBytes && ownBytes+size <= max(limitBytes, 2*initialWindowBytes)/userCount
}

// callerShares counts, for each priority and caller, the proposals that a group has admitted while it had a limit.
// The earlier ones are left out: the backlog that has caused the limit would otherwise leave no room for any caller.
type callerShares struct {
	mutex  sync.Mutex
	levels [request.PriorityCount]struct {
		totalBytes  int
		callerBytes map[request.CallerID]int
	}
}

// checkShare reports whether caller may add a proposal of size, and whether it holds only a small part of the group's. Each
// priority has a limit of its own.
func (s *callerShares) checkShare(limitBytes int, priority request.Priority, caller request.CallerID, size int) (hasRoom, isSmall bool) {
	if priority.IsHigh() {
		limitBytes = max(limitBytes, unqueuedBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	level := &s.levels[priority]
	ownBytes, callerCount := level.callerBytes[caller], len(level.callerBytes)
	if ownBytes == 0 {
		callerCount++
	}
	return isWithinShare(limitBytes, callerCount, level.totalBytes, ownBytes, size), ownBytes+size <= level.totalBytes/4
}

func (s *callerShares) addBytes(priority request.Priority, caller request.CallerID, size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	level := &s.levels[priority]
	if level.callerBytes == nil {
		level.callerBytes = make(map[request.CallerID]int)
	}
	level.totalBytes += size
	if level.callerBytes[caller] += size; level.callerBytes[caller] == 0 {
		delete(level.callerBytes, caller)
	}
}
