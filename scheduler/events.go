package scheduler

import (
	"io"
	"strings"

	"github.com/lorimer-scheduling/termraft"
)

// An event has the key WORKER/TASK. Its data is empty once that assignment has ended. Otherwise it holds the attempt and the
// size of the spec, and then the spec unless that exceeds maxEventSpecBytes.

// maxEventSpecBytes keeps one command that assigns many tasks from evicting a host's events.
const maxEventSpecBytes = 4 << 10

const keySeparator = "/"

func (t *taskRecord) getEventKey() string { return t.worker + keySeparator + t.id }

func (t *taskRecord) appendEventData(buffer []byte) []byte {
	if buffer = appendNumbers(buffer, t.attempt, uint64(len(t.spec))); len(t.spec) <= maxEventSpecBytes {
		buffer = append(buffer, t.spec...)
	}
	return buffer
}

// OpenStateIterator implements termraft.StateIteratorOpener. It lists the assigned tasks.
func (m *StateMachine) OpenStateIterator(keys termraft.KeySet) (termraft.StateIterator, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	iterator := new(assignmentIterator)
	addTasks := func(worker *workerRecord) {
		for _, task := range m.state.tasks.iterate(worker.tasks) {
			iterator.tasks = append(iterator.tasks, *task)
		}
	}
	if id, _, isOneWorker := strings.Cut(keys.Key, keySeparator); !isOneWorker {
		for _, worker := range m.state.workers.iterate(m.state.renewalOrder) {
			if keys.IsPrefix && strings.HasPrefix(worker.id, id) {
				addTasks(worker)
			}
		}
	} else if workerSlot := m.state.workerSlots[id]; workerSlot != 0 {
		addTasks(m.state.workers.get(workerSlot))
	}
	return iterator, nil
}

// assignmentIterator shares the IDs and the specs of its tasks with the state, because they are immutable.
type assignmentIterator struct {
	tasks  []taskRecord
	buffer []byte
}

// ReadNext implements termraft.StateIterator.
func (i *assignmentIterator) ReadNext() (key string, data []byte, err error) {
	if len(i.tasks) == 0 {
		return "", nil, io.EOF
	}
	task := &i.tasks[0]
	i.tasks, i.buffer = i.tasks[1:], task.appendEventData(i.buffer[:0])
	return task.getEventKey(), i.buffer, nil
}

// Close implements termraft.StateIterator.
func (i *assignmentIterator) Close() error { return nil }
