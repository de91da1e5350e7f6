package scheduler

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/tick"
)

// TaskState is the stage of a task's life cycle.
type TaskState uint8

// A task returns from TaskAssigned to TaskPending when its worker's lease expires, or an attempt fails.
const (
	TaskPending TaskState = iota + 1
	TaskAssigned
	TaskFinished
	TaskCanceled
	TaskFailed
)

func (s TaskState) hasEnded() bool { return s >= TaskFinished }

// String returns "pending", "assigned", "finished", "canceled" or "failed".
func (s TaskState) String() string {
	switch s {
	case TaskPending:
		return "pending"
	case TaskAssigned:
		return "assigned"
	case TaskFinished:
		return "finished"
	case TaskCanceled:
		return "canceled"
	case TaskFailed:
		return "failed"
	default:
		return fmt.Sprintf("TaskState(%d)", uint8(s))
	}
}

// Worker describes a worker that holds a lease.
type Worker struct {
	ID string `json:"id"`
	// RenewalIndex is the log index of the worker's latest registration or renewal.
	RenewalIndex uint64 `json:"renewal_index"`
	Capacity     uint16 `json:"capacity"`
	// Tasks lists the IDs of the tasks assigned to the worker, oldest assignment first.
	Tasks []string `json:"tasks"`
	// Attempts holds the [Task].Attempt of each of Tasks.
	Attempts []uint64 `json:"attempts"`
}

// Task describes a task that has not been collected.
type Task struct {
	ID    string
	State TaskState
	// Worker is the assignee, or the worker that finished the task. It is empty for a pending task.
	Worker string
	// Attempt identifies the assignment to Worker. It rises with each assignment, and a later task with the same ID does
	// not repeat it, even after a restore, a recovery or a re-creation of the group. It fits in the 53 bits of a JSON number.
	// It is 0 for a pending task, and for an assignment from before the upgrade from release 0.4.0 was finalized.
	Attempt uint64
	// FailureCount counts the attempts that have failed. [Client.GetTask] leaves it 0; use [Client.ListTasks].
	FailureCount uint16
	// Spec is empty for a task that has ended.
	Spec []byte
}

// Summary holds the counts of one group.
type Summary struct {
	WorkerCount       int    `json:"workers"`
	PendingTaskCount  int    `json:"pending_tasks"`
	AssignedTaskCount int    `json:"assigned_tasks"`
	FinishedTaskCount int    `json:"finished_tasks"`
	SpecBytes         int64  `json:"spec_bytes"`
	LeaseClock        uint64 `json:"lease_clock"`
}

// StateMachine is one replica of a group's workers and tasks. It implements termraft.StateMachine. Its Get methods are
// safe for concurrent use, and are linearizable after a termraft.Group.ReadBarrier.
type StateMachine struct {
	mutex sync.Mutex
	state state
	// interval is maintained by followers too, so a new leader continues it instead of restarting it.
	interval tick.Interval
	// encodedClock lets each reply carry the lease clock without a lock or an allocation.
	encodedClock atomic.Pointer[[]byte]
	// isClockStopping is the result of state.isClockStopping, for the same purpose.
	isClockStopping atomic.Bool
	// isExtendingClock says that this replica has an ExtendLeaseClock in flight.
	isExtendingClock atomic.Bool

	leaseJobSignal, reconcilerSignal signal
}

// NewStateMachine returns a state machine without workers or tasks.
func NewStateMachine() *StateMachine {
	m := &StateMachine{
		state: newState(), interval: tick.NewInterval(), leaseJobSignal: newSignal(), reconcilerSignal: newSignal(),
	}
	m.publishLeaseClock()
	return m
}

// Apply executes the command in entry and returns its Code. A lease renewal does not allocate.
func (m *StateMachine) Apply(entry termraft.Entry) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.applyEntry(&entry)
}

// batchStateMachine is a separate type, because ApplyBatch would bypass the Apply of a type that embeds StateMachine.
type batchStateMachine struct{ *StateMachine }

// ApplyBatch implements termraft.BatchApplier.
func (m batchStateMachine) ApplyBatch(entries []termraft.Entry, values []any) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := range entries {
		values[i] = m.applyEntry(&entries[i])
	}
	return nil
}

// applyEntry retains no part of entry.Data.
func (m *StateMachine) applyEntry(entry *termraft.Entry) Code {
	command, err := DecodeCommand(entry.Data)
	if err != nil {
		return CodeMalformed
	}
	previousClock, previousLeaseClock, neededClock := m.state.clock, m.state.getLeaseClock(), m.state.needsClock()
	m.state.entry = *entry
	m.state.entry.Data = nil
	code := m.state.applyCommand(&command, entry.Index)
	if m.state.clock != previousClock {
		m.interval.Restart()
	} else if command.Kind == RecordTickProgress && command.clock == previousClock+1 {
		m.interval.ApplyProgress(command.progress)
		if m.state.hasProtocol7Rules {
			m.state.tickProgress = max(m.state.tickProgress, uint64(command.progress))
		}
	}
	if m.state.getLeaseClock() != previousLeaseClock || m.state.hasPreconditions != m.hasPreconditions() ||
		m.state.isClockStopping() != m.isClockStopping.Load() {
		m.publishLeaseClock()
	}
	// The sender of a command that is refused before EnablePreconditions repeats it, so the job checks the finalization now.
	if !neededClock && m.state.needsClock() || code == CodeStaleLeaseClock && !m.state.hasPreconditions {
		m.leaseJobSignal.notify()
	}
	if m.state.hasAssignableTask() {
		m.reconcilerSignal.notify()
	}
	return code
}

// GetWorker returns the worker with the given ID, if it holds a lease.
func (m *StateMachine) GetWorker(id string) (Worker, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	workerSlot := m.state.workerSlots[id]
	if workerSlot == 0 {
		return Worker{}, false
	}
	record := m.state.workers.get(workerSlot)
	worker := Worker{
		ID: record.id, RenewalIndex: record.renewalIndex, Capacity: record.capacity,
		Tasks: make([]string, 0, record.tasks.length), Attempts: make([]uint64, 0, record.tasks.length),
	}
	for _, task := range m.state.tasks.iterate(record.tasks) {
		worker.Tasks, worker.Attempts = append(worker.Tasks, task.id), append(worker.Attempts, task.attempt)
	}
	return worker, true
}

// GetTask returns the task with the given ID, if it was submitted and has not been collected. The caller owns its Spec.
func (m *StateMachine) GetTask(id string) (Task, bool) {
	task, exists := m.findTask(id)
	task.Spec = bytes.Clone(task.Spec)
	return task, exists
}

// findTask is GetTask with a Spec that the state shares.
func (m *StateMachine) findTask(id string) (Task, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	taskSlot := m.state.taskSlots[id]
	if taskSlot == 0 {
		return Task{}, false
	}
	return m.state.tasks.get(taskSlot).describe(), true
}

// GetSummary returns the group's counts.
func (m *StateMachine) GetSummary() Summary {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pendingCount, finishedCount := int(m.state.pendingTasks.length), int(m.state.finishedTasks.length)
	return Summary{
		WorkerCount:       len(m.state.workerSlots),
		PendingTaskCount:  pendingCount,
		AssignedTaskCount: len(m.state.taskSlots) - pendingCount - finishedCount,
		FinishedTaskCount: finishedCount,
		SpecBytes:         m.state.specBytes,
		LeaseClock:        m.state.getLeaseClock(),
	}
}

// signal wakes one goroutine. Notifications coalesce, and notify never blocks.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
