package scheduler

import (
	"bytes"
	"crypto/sha256"
	"hash/crc32"

	"github.com/lorimer-scheduling/termraft"
)

// Limits of one group's state. They are constants because every replica must refuse the same commands.
const (
	MaxWorkersPerGroup   = 1 << 18
	MaxTasksPerGroup     = 1 << 18 // includes finished tasks that are not yet collected
	MaxSpecBytesPerGroup = 2 << 30
)

const (
	// ticksPerLease is the number of lease clock ticks in one lease duration.
	ticksPerLease = 8
	// FinishedTaskRetention is the minimum time, in lease durations, for which the ID of a finished task is kept.
	// During that time a duplicate submit has no effect.
	FinishedTaskRetention = 10
)

type workerRecord struct {
	id            string
	renewalIndex  uint64 // log index of the latest registration or renewal
	renewalClock  uint64 // lease clock at that index
	tasks         list
	availableSlot slot // in state.available; 0 if the worker has no free capacity
	idHash        uint32
	capacity      uint16
}

func (w *workerRecord) getFreeCapacity() int32 { return int32(w.capacity) - w.tasks.length }

type taskRecord struct {
	id     string
	worker string // the assignee, or the worker that finished the task
	spec   []byte // immutable; nil once finished
	// specDigest is the SHA-256 of the spec of a task that has ended after EnableProtocol7Rules, and otherwise empty.
	specDigest string
	// formerWorkers holds the workers of the assignments that have ended after that entry; see addFormerWorker.
	formerWorkers string
	finishClock   uint64
	attempt       uint64 // see Task.Attempt
	specChecksum  uint32 // stands for the spec in the state hash, and before EnableProtocol7Rules
	// attemptLimit is 0 for DefaultAttemptLimit.
	attemptLimit, failureCount uint16
	state                      TaskState
}

func (t *taskRecord) describe() Task {
	return Task{ID: t.id, State: t.state, Worker: t.worker, Attempt: t.attempt, FailureCount: t.failureCount, Spec: t.spec}
}

// replicatedState is what a snapshot holds. It is a function of the log alone.
type replicatedState struct {
	// clock counts the ticks of the lease clock. The lease job advances it by one at most ticksPerLease times in a lease
	// duration, and only with a quorum, so an outage of any length counts as one tick. Clients see getLeaseClock.
	clock         uint64
	workers       arena[workerRecord]
	tasks         arena[taskRecord]
	renewalOrder  list // all workers, least recently renewed first
	pendingTasks  list
	finishedTasks list // and the canceled and failed ones, in order of finishClock
	// hasPreconditions says that EnablePreconditions has been applied.
	hasPreconditions bool
	// hasProtocol7Rules says that EnableProtocol7Rules has been applied. Until then the fields below are zero, and each
	// command has the effect that it has in release 0.5.0.
	hasProtocol7Rules bool
	// lastAttempt is the attempt of the latest assignment, and attemptTerm the term of its entry.
	lastAttempt, attemptTerm uint64
	// finalTick is the value up to which clock advances without workers and ended tasks.
	finalTick uint64
	// tickProgress is the highest number of nanoseconds since the latest tick that a RecordTickProgress has stated.
	tickProgress uint64
	// deregistrationCount is the number of deregistrations. tickDeregistrationCounts holds its value at the start of each
	// tick of the last lease, by that tick modulo its length.
	deregistrationCount      uint64
	tickDeregistrationCounts [ticksPerLease + 1]uint64
	// tombstones holds the lease clock after each worker's latest deregistration, while an earlier clock is valid.
	tombstones map[string]uint64
}

// state is replicatedState with the indexes that are derived from it.
type state struct {
	replicatedState
	workerSlots map[string]slot
	taskSlots   map[string]slot
	specBytes   int64
	taskHash    uint64 // the sum of the hashes of all tasks
	// availableOrder lists the workers with free capacity, least recently assigned first. Its order may differ between
	// replicas: it guides the reconciler's proposals and never the result of a command.
	available      arena[slot]
	availableOrder list
	// entry is the one that is being applied, without its Data.
	entry termraft.Entry
}

func newState() state {
	return state{
		replicatedState: replicatedState{tombstones: map[string]uint64{}}, workerSlots: map[string]slot{}, taskSlots: map[string]slot{},
	}
}

func (s *state) applyCommand(command *Command, index uint64) Code {
	if code := s.checkLeaseClock(command); code != CodeOK {
		return code
	}
	switch command.Kind {
	case RegisterWorker:
		return s.registerWorker(command, index)
	case RenewLease:
		return s.renewLease(s.workerSlots[string(command.Worker)], index)
	case SubmitTask, SubmitLimitedTask:
		return s.submitTask(command.Task, command.Payload, command.attemptLimit)
	case FinishTask, FailTask:
		return s.endAttempt(command)
	case CancelTask:
		return s.cancelTask(command.Task)
	case DeregisterWorker:
		return s.deregisterWorker(command)
	case EnablePreconditions:
		s.hasPreconditions = true
	case EnableProtocol7Rules:
		s.hasPreconditions, s.hasProtocol7Rules, s.lastAttempt = true, true, max(s.lastAttempt, index)
	case ExtendLeaseClock:
		s.extendClock(2)
	case AdvanceLeaseClock:
		s.advanceClock(command.clock)
	case ExpireWorkers:
		for items := (fieldReader{rest: command.items}); len(items.rest) > 0; {
			s.expireWorker(items.readField(), items.readNumber())
		}
	case AssignTasks:
		for items := (fieldReader{rest: command.items}); len(items.rest) > 0; {
			s.assignTask(items.readField(), items.readField(), index)
		}
	}
	return CodeOK
}

func (s *state) registerWorker(command *Command, index uint64) Code {
	id, capacity := command.Worker, command.Capacity
	workerSlot := s.workerSlots[string(id)]
	if workerSlot == 0 {
		if len(s.workerSlots) >= MaxWorkersPerGroup {
			return CodeGroupFull
		}
		workerSlot = s.insertWorker(workerRecord{id: string(id), capacity: capacity})
	}
	worker := s.workers.get(workerSlot)
	if worker.capacity != capacity && worker.renewalIndex != command.renewalIndex && !command.isUnconditional {
		return CodeWorkerConflict
	}
	worker.capacity = capacity
	s.updateAvailability(workerSlot)
	return s.renewLease(workerSlot, index)
}

func (s *state) insertWorker(worker workerRecord) slot {
	worker.idHash = hashID(worker.id)
	workerSlot := s.workers.insert(&s.renewalOrder, worker)
	s.workerSlots[worker.id] = workerSlot
	return workerSlot
}

func (s *state) renewLease(workerSlot slot, index uint64) Code {
	if workerSlot == 0 {
		return CodeWorkerNotFound
	}
	worker := s.workers.get(workerSlot)
	worker.renewalIndex = index
	worker.renewalClock = s.clock
	s.workers.move(&s.renewalOrder, &s.renewalOrder, workerSlot)
	return CodeOK
}

// updateAvailability moves the worker to the tail of availableOrder, or removes it if it has no free capacity.
func (s *state) updateAvailability(workerSlot slot) {
	worker := s.workers.get(workerSlot)
	s.removeAvailability(worker)
	if worker.getFreeCapacity() > 0 {
		worker.availableSlot = s.available.insert(&s.availableOrder, workerSlot)
	}
}

func (s *state) removeAvailability(worker *workerRecord) {
	if worker.availableSlot != 0 {
		s.available.remove(&s.availableOrder, worker.availableSlot)
		worker.availableSlot = 0
	}
}

func (s *state) submitTask(id, spec []byte, attemptLimit uint16) Code {
	checksum := crc32.ChecksumIEEE(spec)
	if taskSlot := s.taskSlots[string(id)]; taskSlot != 0 {
		if task := s.tasks.get(taskSlot); task.specChecksum != checksum || s.hasProtocol7Rules && task.hasOtherSpec(spec) {
			return CodeTaskConflict
		}
		return CodeOK
	}
	if len(s.taskSlots) >= MaxTasksPerGroup || s.specBytes+int64(len(spec)) > MaxSpecBytesPerGroup {
		return CodeGroupFull
	}
	// The clone releases the log buffer that spec shares with other entries.
	s.insertTask(&s.pendingTasks,
		taskRecord{id: string(id), spec: bytes.Clone(spec), specChecksum: checksum, attemptLimit: attemptLimit, state: TaskPending})
	return CodeOK
}

// hasOtherSpec is false for a task that has ended before EnableProtocol7Rules, of whose spec only specChecksum remains.
func (t *taskRecord) hasOtherSpec(spec []byte) bool {
	if !t.state.hasEnded() {
		return !bytes.Equal(t.spec, spec)
	}
	return t.specDigest != "" && t.specDigest != computeSpecDigest(spec)
}

func computeSpecDigest(spec []byte) string {
	digest := sha256.Sum256(spec)
	return string(digest[:])
}

func (s *state) insertTask(target *list, task taskRecord) {
	s.taskSlots[task.id] = s.tasks.insert(target, task)
	s.specBytes += int64(len(task.spec))
	s.taskHash += task.computeHash()
}

func (s *state) endAttempt(command *Command) Code {
	taskSlot := s.taskSlots[string(command.Task)]
	if taskSlot == 0 {
		return CodeTaskNotFound
	}
	task := s.tasks.get(taskSlot)
	if task.worker != string(command.Worker) || !task.matchesAttempt(command) {
		return CodeTaskNotAssigned
	}
	switch isFinish := command.Kind == FinishTask; {
	case task.state == TaskAssigned && isFinish:
		s.endTask(taskSlot, TaskFinished)
	case task.state == TaskAssigned:
		s.failAttempt(taskSlot)
	case isFinish && task.state != TaskFinished, !isFinish && task.state != TaskFailed: // otherwise it is a duplicate
		return CodeTaskNotAssigned
	}
	return CodeOK
}

// advanceClock ignores a tick that another proposal has already made, then collects finished tasks.
func (s *state) advanceClock(clock uint64) {
	if clock != s.clock+1 {
		return
	}
	s.clock, s.tickProgress = clock, 0
	s.collectTombstones()
	for taskSlot, task := range s.tasks.iterate(s.finishedTasks) {
		if !s.haveLeasesElapsed(task.finishClock, FinishedTaskRetention) {
			break
		}
		s.taskHash -= task.computeHash()
		delete(s.taskSlots, task.id)
		s.tasks.remove(&s.finishedTasks, taskSlot)
		s.extendClock(1)
	}
	s.shrinkArenas()
}

// shrinkArenas rebuilds the arenas and their maps once over three quarters of their slots are free. It changes slots, but no order.
func (s *state) shrinkArenas() {
	if len(s.workers.freeSlots)+len(s.tasks.freeSlots) <= 3*(len(s.workerSlots)+len(s.taskSlots)) {
		return
	}
	old := *s
	s.workers, s.tasks, s.available = arena[workerRecord]{}, arena[taskRecord]{}, arena[slot]{}
	s.renewalOrder, s.pendingTasks, s.finishedTasks, s.availableOrder = list{}, list{}, list{}, list{}
	s.workerSlots, s.taskSlots = make(map[string]slot, len(old.workerSlots)), make(map[string]slot, len(old.taskSlots))
	copyTasks := func(source list, target *list) {
		for _, task := range old.tasks.iterate(source) {
			s.taskSlots[task.id] = s.tasks.insert(target, *task)
		}
	}
	for _, worker := range old.workers.iterate(old.renewalOrder) {
		record := s.workers.get(s.insertWorker(*worker))
		record.tasks, record.availableSlot = list{}, 0
		copyTasks(worker.tasks, &record.tasks)
	}
	copyTasks(old.pendingTasks, &s.pendingTasks)
	copyTasks(old.finishedTasks, &s.finishedTasks)
	for _, workerSlot := range old.available.iterate(old.availableOrder) {
		s.updateAvailability(s.workerSlots[old.workers.get(*workerSlot).id])
	}
}

// haveLeasesElapsed reports whether at least leaseCount lease durations have passed since an event at startClock. The
// comparison is strict because the first tick may have followed the event immediately.
func (s *state) haveLeasesElapsed(startClock, leaseCount uint64) bool {
	return s.clock-startClock > leaseCount*ticksPerLease
}

// expireWorker removes the worker only if renewalIndex is still its latest renewal, so a renewal that was appended
// between the job's decision and this command wins.
func (s *state) expireWorker(id []byte, renewalIndex uint64) {
	workerSlot := s.workerSlots[string(id)]
	if workerSlot == 0 || s.workers.get(workerSlot).renewalIndex != renewalIndex {
		return
	}
	worker := s.workers.get(workerSlot)
	for taskSlot, task := range s.tasks.iterate(worker.tasks) {
		s.setTaskState(task, TaskPending, "", 0, 0)
		s.tasks.move(&worker.tasks, &s.pendingTasks, taskSlot)
	}
	s.removeAvailability(worker)
	delete(s.workerSlots, worker.id)
	s.workers.remove(&s.renewalOrder, workerSlot)
	s.extendClock(1)
}

// assignTask has no effect unless the task is still pending and the worker still has free capacity.
func (s *state) assignTask(id, workerID []byte, index uint64) {
	taskSlot, workerSlot := s.taskSlots[string(id)], s.workerSlots[string(workerID)]
	if taskSlot == 0 || workerSlot == 0 {
		return
	}
	task, worker := s.tasks.get(taskSlot), s.workers.get(workerSlot)
	if task.state != TaskPending || worker.getFreeCapacity() <= 0 {
		return
	}
	s.setTaskState(task, TaskAssigned, worker.id, s.allocateAttempt(index), 0)
	s.tasks.move(&s.pendingTasks, &worker.tasks, taskSlot)
	s.updateAvailability(workerSlot)
}

// hasExpiringRecords reports whether a worker would expire or a task be collected if the lease clock advanced.
func (s *state) hasExpiringRecords() bool {
	return s.renewalOrder.length > 0 || s.finishedTasks.length > 0
}

// needsClock reports whether the lease job must advance the lease clock.
func (s *state) needsClock() bool { return s.hasExpiringRecords() || s.clock < s.finalTick }

// hasAssignableTask reports whether the reconciler has work.
func (s *state) hasAssignableTask() bool {
	return s.pendingTasks.length > 0 && s.availableOrder.length > 0
}
