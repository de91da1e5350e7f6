package workload

import (
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// recordingMachine wraps the scheduler's state machine and records what it applies.
type recordingMachine struct {
	inner   *scheduler.StateMachine
	replica *history.Replica
	// reportViolation is called for a finish whose result contradicts the task's assignment.
	reportViolation func(message string)
}

// WrapStateMachine returns a state machine that records every entry and snapshot of inner in replica.
func WrapStateMachine(inner *scheduler.StateMachine, replica *history.Replica, reportViolation func(string)) termraft.StateMachine {
	return &recordingMachine{inner: inner, replica: replica, reportViolation: reportViolation}
}

// Apply implements termraft.StateMachine. An expired worker that renews is registered again by the same entry, so that
// every applied renewal writes the register that the checker reads; the result still tells the client of the expiry.
func (m *recordingMachine) Apply(entry termraft.Entry) any {
	data := scheduler.TrimLeaseClock(entry.Data)
	record := history.Entry{Index: entry.Index, Term: entry.Term, Checksum: history.Checksum(data)}
	command, err := scheduler.DecodeCommand(entry.Data)
	result := m.applyAndCheck(entry, &command)
	if err == nil && result != any(scheduler.CodeStaleLeaseClock) {
		record.RequestID, record.JobTerm = extractRequestID(&command, data), command.JobTerm
	}
	m.replica.RecordApply(record)
	if command.Kind == scheduler.RenewLease && result == any(scheduler.CodeWorkerNotFound) {
		entry.Data = scheduler.AppendRegisterWorker(nil, string(command.Worker), workerCapacity)
		m.inner.Apply(entry)
	}
	return result
}

// applyAndCheck verifies that a finish succeeds if and only if it names the task's current worker and attempt.
func (m *recordingMachine) applyAndCheck(entry termraft.Entry, command *scheduler.Command) any {
	if !command.HasAttempt {
		return m.inner.Apply(entry)
	}
	task, _ := m.inner.GetTask(string(command.Task))
	isCurrent := task.Worker == string(command.Worker) && task.Attempt == command.Attempt
	result := m.inner.Apply(entry)
	if result != any(scheduler.CodeStaleLeaseClock) && isCurrent != (result == any(scheduler.CodeOK)) {
		m.reportViolation(fmt.Sprintf("entry %d: the finish of task %s by %s in attempt %d has code %v, but %q has attempt %d",
			entry.Index, command.Task, command.Worker, command.Attempt, result, task.Worker, task.Attempt))
	}
	return result
}

// ApplyBatch implements termraft.BatchApplier, as the scheduler's own state machine does. Neither the record nor the
// scheduler's Apply retains an entry's data.
func (m *recordingMachine) ApplyBatch(entries []termraft.Entry, values []any) error {
	for index := range entries {
		values[index] = m.Apply(entries[index])
	}
	return nil
}

// Snapshot implements termraft.StateMachine.
func (m *recordingMachine) Snapshot() (io.WriterTo, error) {
	inner, err := m.inner.Snapshot()
	if err != nil {
		return nil, err
	}
	return &prefixedSnapshot{prefix: m.replica.EncodeState(), inner: inner}, nil
}

// Restore implements termraft.StateMachine.
func (m *recordingMachine) Restore(reader io.Reader) error {
	if err := m.replica.RestoreState(reader); err != nil {
		return err
	}
	return m.inner.Restore(reader)
}

type prefixedSnapshot struct {
	prefix []byte
	inner  io.WriterTo
}

func (s *prefixedSnapshot) WriteTo(writer io.Writer) (int64, error) {
	prefixLength, err := writer.Write(s.prefix)
	if err != nil {
		return int64(prefixLength), err
	}
	innerLength, err := s.inner.WriteTo(writer)
	return int64(prefixLength) + innerLength, err
}

func (s *prefixedSnapshot) Close() error {
	if closer, ok := s.inner.(io.Closer); ok {
		return closer.Close()
	}
	return nil
}
