package workload

import "sync"

// slotTable maps the tags of a client's requests to their operations.
type slotTable struct {
	driver *Driver

	mutex     sync.Mutex
	slots     []clientSlot // indexed by the request's tag
	freeSlots []uint64
}

// clientSlot keeps an operation until its response and all its attempts, which may end later, have been seen.
type clientSlot struct {
	op                 *operation
	unobservedAttempts int
	isDone, isApplied  bool
}

func (s *slotTable) allocateSlot(op *operation) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.freeSlots) == 0 {
		s.freeSlots, s.slots = append(s.freeSlots, uint64(len(s.slots))), append(s.slots, clientSlot{})
	}
	tag := s.freeSlots[len(s.freeSlots)-1]
	s.freeSlots, s.slots[tag] = s.freeSlots[:len(s.freeSlots)-1], clientSlot{op: op}
	return tag
}

func (s *slotTable) getOperation(tag uint64) *operation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.slots[tag].op
}

func (s *slotTable) updateSlot(tag uint64, attemptDelta int, isDone, isApplied bool) {
	s.mutex.Lock()
	slot := &s.slots[tag]
	slot.unobservedAttempts += attemptDelta
	slot.isDone, slot.isApplied = slot.isDone || isDone, slot.isApplied || isApplied
	final := *slot
	isReleased := final.isDone && final.unobservedAttempts == 0
	if isReleased {
		slot.op, s.freeSlots = nil, append(s.freeSlots, tag)
	}
	s.mutex.Unlock()
	if isReleased {
		s.driver.releaseOperation(final.op, final.isApplied)
	}
}
