package sim

import "time"

// event is an action at a virtual time. If process is set, the action belongs to that process.
type event struct {
	time     time.Duration
	sequence uint64
	process  *process
	action   func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap of values. container/heap would allocate for each event.
type eventQueue struct {
	heap     []event
	sequence uint64
}

func (q *eventQueue) push(dueAt time.Duration, p *process, action func()) {
	q.sequence++
	added := event{time: dueAt, sequence: q.sequence, process: p, action: action}
	q.heap = append(q.heap, event{})
	i := len(q.heap) - 1
	for ; i > 0 && added.isBefore(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = added
}

// pop removes the first event, unless it is due after end.
func (q *eventQueue) pop(end time.Duration) (first event, isDue bool) {
	if len(q.heap) == 0 || q.heap[0].time > end {
		return event{}, false
	}
	length := len(q.heap) - 1
	first, last, i := q.heap[0], q.heap[length], 0
	for child := 1; child < length; child = 2*i + 1 {
		if child+1 < length && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if last.isBefore(&q.heap[child]) {
			break
		}
		q.heap[i], i = q.heap[child], child
	}
	q.heap[i], q.heap[length] = last, event{}
	q.heap = q.heap[:length]
	return first, true
}
