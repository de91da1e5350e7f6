package scheduler

import "hash/fnv"

// The hash of the state is the sum of its records' hashes. Commands keep the tasks' part up to date. The workers are
// scanned instead, which costs less than their copy for a snapshot, and adds nothing to a renewal. Replicas of
// different releases compare the hash, so it must not change for a state that an earlier release can have.

// HashState implements termraft.StateHasher. It covers every field of a snapshot, but not the order of the records.
func (m *StateMachine) HashState() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hash := m.state.taskHash + combineFields(0, m.state.clock, 0, 0)
	if m.state.hasPreconditions {
		hash++
	}
	if m.state.hasProtocol7Rules {
		for i, field := range m.state.listProtocol7Fields() {
			hash += combineFields(uint32(i), *field, 1, 0)
		}
	}
	for id, clock := range m.state.tombstones {
		hash += combineFields(hashID(id), 0, 0, clock)
	}
	for i := range m.state.workers.nodes {
		if worker := &m.state.workers.nodes[i].value; worker.id != "" { // otherwise the slot is free
			hash += worker.computeHash()
		}
	}
	return hash
}

func hashID(id string) uint32 {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(id))
	return hash.Sum32()
}

// combineFields multiplies only by odd numbers, so a change of any one field changes the result.
func combineFields(idHash uint32, first, second, third uint64) uint64 {
	fields := 1 + first*0x9e3779b97f4a7c15 + second*0xd6e8feb86659fd93 + third*0xbf58476d1ce4e5b9
	return (2*uint64(idHash) + 1) * fields
}

func (w *workerRecord) computeHash() uint64 {
	return combineFields(w.idHash, w.renewalIndex, w.renewalClock, uint64(w.capacity))
}

func (t *taskRecord) computeHash() uint64 {
	content := uint64(hashID(t.worker))<<32 | uint64(t.specChecksum)
	details := uint64(t.attemptLimit)<<16 | uint64(t.failureCount)
	if t.specDigest != "" || t.formerWorkers != "" {
		details |= uint64(hashID(t.specDigest)^hashID(t.formerWorkers)) << 32
	}
	return combineFields(hashID(t.id), content, t.finishClock, t.attempt<<8|uint64(t.state)) + uint64(hashID(t.id)|1)*details
}

// setTaskState changes the replicated fields of task, and emits the end or the start of its assignment.
func (s *state) setTaskState(task *taskRecord, taskState TaskState, worker string, attempt, finishClock uint64) {
	if task.state == TaskAssigned {
		s.entry.EmitEvent(task.getEventKey(), nil)
	}
	s.taskHash -= task.computeHash()
	switch {
	case !s.hasProtocol7Rules:
	case taskState.hasEnded():
		task.specDigest, task.formerWorkers = computeSpecDigest(task.spec), ""
	case task.state == TaskAssigned:
		task.addFormerWorker()
	}
	task.state = taskState
	task.worker = worker
	task.attempt = attempt
	task.finishClock = finishClock
	s.taskHash += task.computeHash()
	if taskState == TaskAssigned {
		s.entry.EmitEvent(task.getEventKey(), task.appendEventData(nil))
	}
}
