package admission

import (
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// byteCosts holds the virtual time that a byte of each priority takes. The priorities' shares are in the inverse ratio,
// so the lowest gets at least 1 byte in 37.
var byteCosts = [request.PriorityCount]int{
	request.PriorityFenced: 1, request.PriorityHigh: 1, request.PriorityNormal: 4, request.PriorityLow: 16,
}

const maxSpareFlows, maxSpareFlowCapacity = 1024, 1024

// FairQueue orders waiting calls. The priority that is furthest behind its share goes next, so one that has had no
// calls waits for no turn. The flows of a priority, which K identifies, share it equally by deficit round robin. Each
// flow keeps its order. The queue is ready for use once QuantumBytes is set.
type FairQueue[K comparable, T any] struct {
	// QuantumBytes is what a flow may dispatch in one turn.
	QuantumBytes int

	levels [request.PriorityCount]priorityLevel[K, T]
	// virtualTime is the startTime that the last item had.
	virtualTime   int
	length, bytes int
	// spare holds up to maxSpareFlows empty flows, whose arrays are reused.
	spare []*flow[K, T]
}

type priorityLevel[K comparable, T any] struct {
	flows map[K]*flow[K, T]
	// turns holds the flows, none of which is empty, in the order of their turns.
	turns fifo.Queue[*flow[K, T]]
	// startTime is the virtual time at which the level's next item is due.
	startTime int
}

type flow[K comparable, T any] struct {
	key         K
	items       fifo.Queue[sizedItem[T]]
	creditBytes int
}

type sizedItem[T any] struct {
	item T
	size int
}

// GetLength returns the number of items. q may be nil.
func (q *FairQueue[K, T]) GetLength() int {
	if q == nil {
		return 0
	}
	return q.length
}

// GetBytes returns the sum of the items' sizes. q may be nil.
func (q *FairQueue[K, T]) GetBytes() int {
	if q == nil {
		return 0
	}
	return q.bytes
}

// Push adds item, of a positive size, to the end of its flow.
func (q *FairQueue[K, T]) Push(priority request.Priority, key K, item T, size int) {
	level := &q.levels[priority]
	f := level.flows[key]
	if f == nil {
		if level.flows == nil {
			level.flows = make(map[K]*flow[K, T])
		}
		if last := len(q.spare) - 1; last >= 0 {
			f, q.spare[last], q.spare = q.spare[last], nil, q.spare[:last]
		} else {
			f = new(flow[K, T])
		}
		f.key, f.creditBytes = key, q.QuantumBytes
		level.flows[key] = f
		level.turns.Push(f)
	}
	f.items.Push(sizedItem[T]{item, size})
	q.length++
	q.bytes += size
}

// FilterWhile passes items to keep in the order of the schedule, while shouldContinue returns true, and removes those
// for which keep returns false. After an item that is kept, it passes no other of that priority.
func (q *FairQueue[K, T]) FilterWhile(shouldContinue func() bool, keep func(T) bool) {
	var isHeld [request.PriorityCount]bool
	for shouldContinue() {
		priority, exists := q.selectPriority(&isHeld)
		if !exists {
			return
		}
		level := &q.levels[priority]
		f := level.selectFlow(q.QuantumBytes)
		next := f.items.GetItems()[0]
		if isHeld[priority] = keep(next.item); isHeld[priority] {
			continue
		}
		q.virtualTime = max(q.virtualTime, level.startTime)
		level.startTime = q.virtualTime + next.size*byteCosts[priority]
		f.creditBytes -= next.size
		if q.dropFirst(f); f.items.GetLength() == 0 {
			q.removeFlow(level, f)
			level.turns.Drop(1)
		}
	}
}

// selectPriority returns the priority with the least startTime among those that have items and are not held.
func (q *FairQueue[K, T]) selectPriority(isHeld *[request.PriorityCount]bool) (selected request.Priority, exists bool) {
	for _, priority := range [...]request.Priority{
		request.PriorityFenced, request.PriorityHigh, request.PriorityNormal, request.PriorityLow,
	} {
		level := &q.levels[priority]
		if level.turns.GetLength() > 0 && !isHeld[priority] && (!exists || level.startTime < q.levels[selected].startTime) {
			selected, exists = priority, true
		}
	}
	return selected, exists
}

// selectFlow rotates l.turns until its first flow has credit, and returns that flow.
func (l *priorityLevel[K, T]) selectFlow(quantumBytes int) *flow[K, T] {
	for {
		f := l.turns.GetItems()[0]
		if f.creditBytes > 0 {
			return f
		}
		f.creditBytes += quantumBytes
		l.turns.Drop(1)
		l.turns.Push(f)
	}
}

// removeFlow forgets f, which is empty. The caller removes it from level.turns.
func (q *FairQueue[K, T]) removeFlow(level *priorityLevel[K, T], f *flow[K, T]) {
	delete(level.flows, f.key)
	if len(q.spare) < maxSpareFlows && f.items.GetCapacity() <= maxSpareFlowCapacity {
		var noKey K
		f.key, q.spare = noKey, append(q.spare, f)
	}
}

func (q *FairQueue[K, T]) dropFirst(f *flow[K, T]) {
	q.length--
	q.bytes -= f.items.GetItems()[0].size
	f.items.Drop(1)
}

// Filter removes the items for which keep returns false.
func (q *FairQueue[K, T]) Filter(keep func(T) bool) {
	q.filterFlows(func(f *flow[K, T]) {
		f.items.Filter(func(next *sizedItem[T]) bool {
			isKept := keep(next.item)
			if !isKept {
				q.length--
				q.bytes -= next.size
			}
			return isKept
		})
	})
}

// FilterOldest removes the first items of each flow, up to the first for which keep returns true.
func (q *FairQueue[K, T]) FilterOldest(keep func(T) bool) {
	q.filterFlows(func(f *flow[K, T]) {
		for f.items.GetLength() > 0 && !keep(f.items.GetItems()[0].item) {
			q.dropFirst(f)
		}
	})
}

// filterFlows calls filter for each flow, and removes those that it empties.
func (q *FairQueue[K, T]) filterFlows(filter func(*flow[K, T])) {
	for priority := range q.levels {
		level := &q.levels[priority]
		level.turns.Filter(func(turn **flow[K, T]) bool {
			f := *turn
			if filter(f); f.items.GetLength() == 0 {
				q.removeFlow(level, f)
			}
			return f.items.GetLength() > 0
		})
	}
}
