package admission

import (
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// priorityWeights are the shares of the priorities that have waiting calls. The lowest gets at least 1 byte in 37.
var priorityWeights = [request.PriorityCount]int{
	request.PriorityFenced: 16, request.PriorityHigh: 16, request.PriorityNormal: 4, request.PriorityLow: 1,
}

// FairQueue orders waiting calls by deficit round robin: first among the priorities, by priorityWeights, and then
// equally among the flows of a priority, which K identifies. Each flow keeps its order. It is ready for use once
// QuantumBytes is set.
type FairQueue[K comparable, T any] struct {
	// QuantumBytes is what a flow may dispatch in one turn.
	QuantumBytes int

	levels        [request.PriorityCount]priorityLevel[K, T]
	current       request.Priority
	length, bytes int
}

type priorityLevel[K comparable, T any] struct {
	flows map[K]*flow[K, T]
	// turns holds the flows, none of which is empty, in the order of their turns.
	turns       fifo.Queue[*flow[K, T]]
	creditBytes int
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
		f = &flow[K, T]{key: key, creditBytes: q.QuantumBytes}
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
	for shouldContinue() && q.selectLevel(&isHeld) {
		level := &q.levels[q.current]
		f := level.selectFlow(q.QuantumBytes)
		next := f.items.GetItems()[0]
		if isHeld[q.current] = keep(next.item); isHeld[q.current] {
			continue
		}
		level.creditBytes -= next.size
		f.creditBytes -= next.size
		if q.dropFirst(f); f.items.GetLength() == 0 {
			delete(level.flows, f.key)
			level.turns.Drop(1)
		}
	}
}

// selectLevel advances q.current to a level that has items and credit, and reports false if all are empty or held.
func (q *FairQueue[K, T]) selectLevel(isHeld *[request.PriorityCount]bool) bool {
	for skippedCount := request.Priority(0); skippedCount < request.PriorityCount; {
		switch level := &q.levels[q.current]; {
		case level.turns.GetLength() == 0 || isHeld[q.current]:
			skippedCount++
		case level.creditBytes > 0:
			return true
		default:
			level.creditBytes += priorityWeights[q.current] * q.QuantumBytes
			skippedCount = 0
		}
		q.current = (q.current + 1) % request.PriorityCount
	}
	return false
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
				delete(level.flows, f.key)
			}
			return f.items.GetLength() > 0
		})
	}
}
