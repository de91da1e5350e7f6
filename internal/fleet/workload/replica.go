package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/objects"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// ViolationFunc reports a wrong result that the history cannot show.
type ViolationFunc func(promise, detail string)

// The promises of such violations.
const schedulerViolation, objectViolation = "scheduler", "objects"

// RecordingMachine wraps the scheduler's state machine and records what it applies.
type RecordingMachine struct {
	Scheduler *scheduler.StateMachine
	History   *history.Replica

	group termraft.GroupID
	// memoryStore is nil if the group has no objects, or keeps them in a database.
	memoryStore *objects.MemoryStore
	// reportViolation is called for a finish whose result contradicts the task's assignment, and for a damaged object.
	reportViolation ViolationFunc
	// sampledTask is a finished task that the scheduler must have collected at the lease clock collectionClock.
	sampledTask     string
	collectionClock uint64
}

// WrapStateMachine returns a state machine of group that records every entry and snapshot of inner in replica.
func WrapStateMachine(
	group termraft.GroupID, inner *scheduler.StateMachine, replica *history.Replica, reportViolation ViolationFunc,
) *RecordingMachine {
	return &RecordingMachine{Scheduler: inner, History: replica, group: group, reportViolation: reportViolation}
}

// Unwrap makes the scheduler's assignments watchable.
func (m *RecordingMachine) Unwrap() termraft.StateMachine { return m.Scheduler }

// AddMemoryStore makes the new machine m hold objects, and returns their store.
func (m *RecordingMachine) AddMemoryStore() objects.Reader {
	m.memoryStore = &objects.MemoryStore{}
	return m.memoryStore
}

// RecordObjectCommand records an entry for which objects.IsCommand holds.
func (m *RecordingMachine) RecordObjectCommand(entry termraft.Entry) {
	m.History.RecordApply(history.Entry{
		Index: entry.Index, Term: entry.Term, RequestID: objects.GetRequestID(entry.Data), Checksum: history.Checksum(entry.Data),
	})
}

// EncodeObjectResult reports any damage in result, and returns the value of the entry at index.
func (m *RecordingMachine) EncodeObjectResult(index uint64, result objects.Result) []byte {
	if result.Damage != nil {
		m.reportViolation(objectViolation, fmt.Sprintf("entry %d: %v", index, result.Damage))
	}
	return binary.LittleEndian.AppendUint64(nil, result.ModifiedVersion)
}

// Apply implements termraft.StateMachine.
func (m *RecordingMachine) Apply(entry termraft.Entry) any {
	if m.memoryStore != nil && objects.IsCommand(entry.Data) {
		m.RecordObjectCommand(entry)
		result, _ := objects.ApplyCommand(m.memoryStore, m.group, entry) // a MemoryStore does not fail
		return m.EncodeObjectResult(entry.Index, result)
	}
	code, record := m.ApplyToScheduler(entry)
	m.History.RecordApply(record)
	return code
}

// ApplyToScheduler applies entry without recording it. An expired worker that renews is registered again by the same
// entry, so that every applied renewal writes the register that the checker reads; the code still tells the client of the
// expiry.
func (m *RecordingMachine) ApplyToScheduler(entry termraft.Entry) (scheduler.Code, history.Entry) {
	data := scheduler.TrimLeaseClock(entry.Data)
	record := history.Entry{Index: entry.Index, Term: entry.Term, Checksum: history.Checksum(data)}
	command, err := scheduler.DecodeCommand(entry.Data)
	code := m.applyAndCheck(entry, &command)
	m.checkCollection(&command, code)
	if err == nil && code != scheduler.CodeStaleLeaseClock {
		record.RequestID, record.JobTerm = extractRequestID(&command, data), command.JobTerm
	}
	if command.Kind == scheduler.RenewLease && code == scheduler.CodeWorkerNotFound {
		entry.Data = scheduler.AppendRegisterWorker(nil, string(command.Worker), workerCapacity)
		m.Scheduler.Apply(entry)
	}
	return code, record
}

// applyAndCheck verifies that a finish succeeds if and only if it names the task's current worker and attempt.
func (m *RecordingMachine) applyAndCheck(entry termraft.Entry, command *scheduler.Command) scheduler.Code {
	if !command.HasAttempt {
		return m.Scheduler.Apply(entry).(scheduler.Code)
	}
	task, _ := m.Scheduler.GetTask(string(command.Task))
	isCurrent := task.Worker == string(command.Worker) && task.Attempt == command.Attempt
	code := m.Scheduler.Apply(entry).(scheduler.Code)
	if code != scheduler.CodeStaleLeaseClock && isCurrent != (code == scheduler.CodeOK) {
		m.reportViolation(schedulerViolation, fmt.Sprintf(
			"entry %d: the finish of task %s by %s in attempt %d has code %v, but %q has attempt %d",
			entry.Index, command.Task, command.Worker, command.Attempt, code, task.Worker, task.Attempt))
	}
	return code
}

// checkCollection follows one finished task at a time. The check of the heap leaves tasks out, so it would miss their leak.
func (m *RecordingMachine) checkCollection(command *scheduler.Command, code scheduler.Code) {
	const ticksPerLease = 8
	switch {
	case m.sampledTask == "" && command.Kind == scheduler.FinishTask && code == scheduler.CodeOK:
		m.sampledTask = string(command.Task)
		m.collectionClock = m.Scheduler.GetSummary().LeaseClock + scheduler.FinishedTaskRetention*ticksPerLease + 1
	case m.sampledTask != "" && command.Kind == scheduler.AdvanceLeaseClock && m.Scheduler.GetSummary().LeaseClock >= m.collectionClock:
		if task, _ := m.Scheduler.GetTask(m.sampledTask); task.State == scheduler.TaskFinished {
			m.reportViolation(schedulerViolation, fmt.Sprintf("group id %d keeps the finished task %s after its retention", m.group, task.ID))
		}
		m.sampledTask = ""
	}
}

// ApplyBatch implements termraft.BatchApplier, as the scheduler's own state machine does. Neither the record nor the
// scheduler's Apply retains an entry's data.
func (m *RecordingMachine) ApplyBatch(entries []termraft.Entry, values []any) error {
	for index := range entries {
		values[index] = m.Apply(entries[index])
	}
	return nil
}

// Snapshot implements termraft.StateMachine.
func (m *RecordingMachine) Snapshot() (io.WriterTo, error) {
	inner, err := m.Scheduler.Snapshot()
	if err != nil {
		return nil, err
	}
	if m.memoryStore != nil {
		inner = &prefixedSnapshot{prefix: m.memoryStore.TakeSnapshot(), inner: inner}
	}
	return &prefixedSnapshot{prefix: bytes.NewReader(m.History.EncodeState()), inner: inner}, nil
}

// Restore implements termraft.StateMachine.
func (m *RecordingMachine) Restore(reader io.Reader) error {
	if err := m.History.RestoreState(reader); err != nil {
		return err
	}
	if m.memoryStore != nil {
		if err := m.memoryStore.RestoreSnapshot(reader); err != nil {
			return err
		}
	}
	return m.Scheduler.Restore(reader)
}

type prefixedSnapshot struct {
	prefix, inner io.WriterTo
}

func (s *prefixedSnapshot) WriteTo(writer io.Writer) (int64, error) {
	prefixLength, err := s.prefix.WriteTo(writer)
	if err != nil {
		return prefixLength, err
	}
	innerLength, err := s.inner.WriteTo(writer)
	return prefixLength + innerLength, err
}

func (s *prefixedSnapshot) Close() error {
	if closer, ok := s.inner.(io.Closer); ok {
		return closer.Close()
	}
	return nil
}
