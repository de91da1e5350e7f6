package scheduler

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/tick"
)

// A group writes attemptSnapshotVersion only after EnablePreconditions, so that a rollback can read its snapshots until
// then. That version adds the attempt to each task. Likewise, protocol7SnapshotVersion follows EnableProtocol7Rules. It adds
// numbers to the header, tombstones after it, and to each task its former workers and the digest of its spec.
const initialSnapshotVersion, attemptSnapshotVersion, protocol7SnapshotVersion = 1, 2, 3

// A snapshot is a sequence of frames, one for each record: the header, each worker followed by its tasks, the pending
// tasks, the finished tasks, and the end marker. Records are in list order, so replicas at the same log index write the
// same bytes. A record is two ID fields, its kind, the numbers of that kind, and a spec.
const (
	recordHeader uint64 = iota
	recordWorker
	recordTask
	recordEnd
	// recordLimitedTask is a recordTask with an attempt limit and a failure count, of which one is not zero.
	recordLimitedTask
	recordTombstone
)

// listProtocol7Fields returns the numbers that protocol7SnapshotVersion adds to the header, in their order.
func (s *replicatedState) listProtocol7Fields() []*uint64 {
	fields := []*uint64{&s.lastAttempt, &s.attemptTerm, &s.finalTick, &s.tickProgress, &s.deregistrationCount}
	for i := range s.tickDeregistrationCounts {
		fields = append(fields, &s.tickDeregistrationCounts[i])
	}
	return fields
}

// Snapshot copies the two arenas and the tombstones. IDs and specs are immutable, so the copy shares them.
func (m *StateMachine) Snapshot() (io.WriterTo, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := m.state.replicatedState
	view.workers, view.tasks = view.workers.cloneForReading(), view.tasks.cloneForReading()
	view.tombstones = maps.Clone(view.tombstones)
	return &view, nil
}

// WriteTo implements io.WriterTo.
func (s *replicatedState) WriteTo(output io.Writer) (int64, error) {
	writer := snapshotWriter{output: output}
	header := []uint64{recordHeader, initialSnapshotVersion, s.clock}
	if s.hasProtocol7Rules {
		header[1] = protocol7SnapshotVersion
		for _, field := range s.listProtocol7Fields() {
			header = append(header, *field)
		}
	} else if s.hasPreconditions {
		header[1] = attemptSnapshotVersion
	}
	writer.writeRecord("", header...)
	for _, id := range slices.Sorted(maps.Keys(s.tombstones)) {
		writer.writeRecord(id, recordTombstone, s.tombstones[id])
	}
	for _, worker := range s.workers.iterate(s.renewalOrder) {
		writer.writeRecord(worker.id, recordWorker, worker.renewalIndex, worker.renewalClock, uint64(worker.capacity))
		s.writeTasks(&writer, worker.tasks)
	}
	s.writeTasks(&writer, s.pendingTasks)
	s.writeTasks(&writer, s.finishedTasks)
	writer.writeRecord("", recordEnd)
	writer.flush()
	return writer.writtenBytes, writer.err
}

func (s *replicatedState) writeTasks(writer *snapshotWriter, tasks list) {
	for _, task := range s.tasks.iterate(tasks) {
		numbers := []uint64{recordTask, uint64(task.state), task.finishClock, uint64(task.specChecksum), task.attempt}
		if !s.hasPreconditions {
			numbers = numbers[:len(numbers)-1]
		} else if task.attemptLimit != 0 || task.failureCount != 0 {
			numbers[0] = recordLimitedTask
			numbers = append(numbers, uint64(task.attemptLimit), uint64(task.failureCount))
		}
		var fields []byte
		if s.hasProtocol7Rules {
			fields = appendField(appendField(make([]byte, 0, 64), task.formerWorkers), task.specDigest)
		}
		writer.writeRecordWithFields(task.id, task.worker, numbers, fields, task.spec)
	}
}

// snapshotWriter buffers records. After the first error it writes nothing.
type snapshotWriter struct {
	output       io.Writer
	buffer       []byte
	writtenBytes int64
	err          error
}

func (w *snapshotWriter) writeRecord(id string, numbers ...uint64) {
	w.writeRecordWithFields(id, "", numbers, nil, nil)
}

// writeRecordWithFields puts fields, which are encoded, between the numbers and the spec.
func (w *snapshotWriter) writeRecordWithFields(id, worker string, numbers []uint64, fields, spec []byte) {
	if w.err != nil {
		return
	}
	buffer, start := beginFrame(w.buffer)
	buffer = appendNumbers(appendField(appendField(buffer, id), worker), numbers...)
	w.buffer = endFrame(append(append(buffer, fields...), spec...), start)
	if len(w.buffer) >= ioBufferBytes {
		w.flush()
	}
}

func (w *snapshotWriter) flush() {
	if w.err == nil {
		var size int
		size, w.err = w.output.Write(w.buffer)
		w.writtenBytes += int64(size)
	}
	w.buffer = w.buffer[:0]
}

// Restore replaces the state with the snapshot in input. After an error the state is unchanged.
func (m *StateMachine) Restore(input io.Reader) error {
	restored, frames := newState(), newFrameReader(input)
	for recordIndex, isEnd := 0, false; !isEnd; recordIndex++ {
		frame, err := frames.readFrame()
		if err == nil {
			isEnd, err = restored.restoreRecord(frame, recordIndex == 0)
		}
		if err != nil {
			return fmt.Errorf("scheduler: snapshot record %d: %w", recordIndex, err)
		}
	}
	for workerSlot := range restored.workers.iterate(restored.renewalOrder) {
		restored.updateAvailability(workerSlot)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.interval = restored, tick.NewInterval()
	m.interval.ApplyProgress(time.Duration(restored.tickProgress))
	m.publishLeaseClock()
	return nil
}

func (s *state) restoreRecord(frame []byte, isFirst bool) (isEnd bool, err error) {
	reader := fieldReader{rest: frame}
	id, workerID, kind := string(reader.readField()), string(reader.readField()), reader.readNumber()
	switch {
	case isFirst != (kind == recordHeader):
		reader.fail()
	case kind == recordHeader:
		version := reader.readNumber()
		if version < initialSnapshotVersion || version > protocol7SnapshotVersion {
			return false, fmt.Errorf("format version is %d, expected %d to %d", version, initialSnapshotVersion, protocol7SnapshotVersion)
		}
		s.clock, s.hasPreconditions = reader.readNumber(), version >= attemptSnapshotVersion
		if s.hasProtocol7Rules = version >= protocol7SnapshotVersion; s.hasProtocol7Rules {
			for _, field := range s.listProtocol7Fields() {
				*field = reader.readNumber()
			}
		}
	case kind == recordTombstone && s.hasProtocol7Rules:
		s.tombstones[id] = reader.readNumber()
	case kind == recordWorker && s.workerSlots[id] == 0:
		s.insertWorker(workerRecord{
			id: id, renewalIndex: reader.readNumber(), renewalClock: reader.readNumber(),
			capacity: readBounded[uint16](&reader),
		})
	case (kind == recordTask || kind == recordLimitedTask) && s.taskSlots[id] == 0:
		s.restoreTask(&reader, id, workerID, kind)
	case kind != recordEnd:
		reader.fail()
	}
	if reader.failed {
		return false, errMalformedFrame
	}
	return kind == recordEnd, nil
}

func (s *state) restoreTask(reader *fieldReader, id, workerID string, kind uint64) {
	task := taskRecord{
		id: id, worker: workerID, state: readBounded[TaskState](reader), finishClock: reader.readNumber(),
		specChecksum: readBounded[uint32](reader),
	}
	if s.hasPreconditions {
		task.attempt = reader.readNumber()
	}
	if kind == recordLimitedTask {
		task.attemptLimit, task.failureCount = readBounded[uint16](reader), readBounded[uint16](reader)
	}
	if s.hasProtocol7Rules {
		task.formerWorkers, task.specDigest = string(reader.readField()), string(reader.readField())
	}
	task.spec = bytes.Clone(reader.readRest())
	switch workerSlot := s.workerSlots[workerID]; {
	case task.state == TaskPending:
		s.insertTask(&s.pendingTasks, task)
	case task.state >= TaskFinished && task.state <= TaskFailed:
		s.insertTask(&s.finishedTasks, task)
	case task.state == TaskAssigned && workerSlot != 0:
		s.insertTask(&s.workers.get(workerSlot).tasks, task)
	default:
		reader.fail()
	}
}
