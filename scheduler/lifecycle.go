package scheduler

import "cmp"

// These commands are valid from EnablePreconditions on. An earlier release treats them as malformed, so neither changes any
// state before that entry.

// DefaultAttemptLimit is the number of failures that end a task which was submitted without a limit.
const DefaultAttemptLimit = 3

func (k CommandKind) isLifecycleCommand() bool { return k >= CancelTask && k <= SubmitLimitedTask }

// AppendCancelTask appends a command that ends task, whether it is pending or assigned.
func AppendCancelTask(buffer []byte, task string) []byte {
	return appendField(append(buffer, byte(CancelTask)), task)
}

// AppendDeregisterWorker appends a command that removes worker, if renewalIndex is still its [Worker].RenewalIndex. So a late
// duplicate cannot undo a later registration. Its tasks become pending, and count no failure.
func AppendDeregisterWorker(buffer []byte, worker string, renewalIndex uint64) []byte {
	return appendNumbers(appendField(append(buffer, byte(DeregisterWorker)), worker), renewalIndex)
}

// AppendFailAttempt appends a command that ends an attempt like [AppendFinishAttempt], but without success. The task becomes
// pending again, unless that many attempts have failed as its limit allows.
func AppendFailAttempt(buffer []byte, task, worker string, attempt uint64) []byte {
	return appendNumbers(appendField(appendField(append(buffer, byte(FailTask)), task), worker), attempt)
}

// AppendSubmitLimitedTask is [AppendSubmitTask] with another limit than DefaultAttemptLimit. attemptLimit must be positive.
func AppendSubmitLimitedTask(buffer []byte, task string, attemptLimit uint16, spec []byte) []byte {
	return append(appendNumbers(appendField(append(buffer, byte(SubmitLimitedTask)), task), uint64(attemptLimit)), spec...)
}

func (c *Command) decodeLifecycleFields(reader *fieldReader) error {
	if c.Kind == DeregisterWorker {
		c.Worker, c.renewalIndex = reader.readField(), reader.readNumber()
		return validateID("worker", c.Worker)
	}
	c.Task = reader.readField()
	switch c.Kind {
	case FailTask:
		c.Worker, c.Attempt, c.HasAttempt = reader.readField(), reader.readNumber(), true
		if err := validateID("worker", c.Worker); err != nil {
			return err
		}
	case SubmitLimitedTask:
		if c.attemptLimit, c.Payload = readBounded[uint16](reader), reader.readRest(); c.attemptLimit == 0 {
			reader.fail()
		}
	default:
	}
	return validateID("task", c.Task)
}

func (s *state) cancelTask(id []byte) Code {
	taskSlot := s.taskSlots[string(id)]
	if taskSlot == 0 {
		return CodeTaskNotFound
	}
	switch s.tasks.get(taskSlot).state {
	case TaskFinished, TaskFailed:
		return CodeTaskEnded
	case TaskPending, TaskAssigned:
		s.endTask(taskSlot, TaskCanceled)
	case TaskCanceled:
	}
	return CodeOK
}

func (s *state) deregisterWorker(command *Command) Code {
	if workerSlot := s.workerSlots[string(command.Worker)]; workerSlot != 0 && s.workers.get(workerSlot).renewalIndex != command.renewalIndex {
		return CodeWorkerConflict
	}
	if s.hasProtocol7Rules && !s.addTombstone(string(command.Worker)) {
		return CodeGroupFull
	}
	s.expireWorker(command.Worker, command.renewalIndex)
	return CodeOK
}

func (s *state) failAttempt(taskSlot slot) {
	task := s.tasks.get(taskSlot)
	s.taskHash -= task.computeHash()
	task.failureCount++
	s.taskHash += task.computeHash()
	if task.failureCount >= cmp.Or(task.attemptLimit, DefaultAttemptLimit) {
		s.endTask(taskSlot, TaskFailed)
		return
	}
	s.moveTask(taskSlot, &s.pendingTasks)
	s.setTaskState(task, TaskPending, "", 0, 0)
}

// endTask drops the spec of a pending or assigned task, and keeps its ID for FinishedTaskRetention.
func (s *state) endTask(taskSlot slot, finalState TaskState) {
	task := s.tasks.get(taskSlot)
	s.moveTask(taskSlot, &s.finishedTasks)
	s.specBytes -= int64(len(task.spec))
	s.setTaskState(task, finalState, task.worker, task.attempt, s.clock)
	task.spec = nil
}

// moveTask takes a task from the pending ones or from its worker.
func (s *state) moveTask(taskSlot slot, target *list) {
	if task := s.tasks.get(taskSlot); task.state == TaskPending {
		s.tasks.move(&s.pendingTasks, target, taskSlot)
	} else {
		workerSlot := s.workerSlots[task.worker]
		s.tasks.move(&s.workers.get(workerSlot).tasks, target, taskSlot)
		s.updateAvailability(workerSlot)
	}
}
