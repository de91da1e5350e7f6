// Package fifo provides a queue that reuses its array.
package fifo

// Queue is a first-in, first-out list. The zero value is empty.
type Queue[T any] struct {
	buffer []T
	head   int
	// peakLength is the highest length of buffer since the last Shrink.
	peakLength int
}

// GetItems returns the elements, oldest first. The result is valid until the queue changes.
func (q *Queue[T]) GetItems() []T { return q.buffer[q.head:] }

// GetLength returns the number of elements.
func (q *Queue[T]) GetLength() int { return len(q.buffer) - q.head }

// GetCapacity returns the number of elements that the array can hold.
func (q *Queue[T]) GetCapacity() int { return cap(q.buffer) }

// Push adds item at the end.
func (q *Queue[T]) Push(item T) {
	// Moving the elements early keeps them in the part of the array that is in the CPU cache.
	if q.head > 2*q.GetLength() {
		count := copy(q.buffer, q.buffer[q.head:])
		clear(q.buffer[count:])
		q.buffer, q.head = q.buffer[:count], 0
	}
	q.buffer = append(q.buffer, item)
	q.peakLength = max(q.peakLength, len(q.buffer))
}

// PushAll adds items at the end.
func (q *Queue[T]) PushAll(items []T) {
	if len(items) > 0 {
		q.Push(items[0])
		q.buffer = append(q.buffer, items[1:]...)
		q.peakLength = max(q.peakLength, len(q.buffer))
	}
}

// Drop removes the count oldest elements.
func (q *Queue[T]) Drop(count int) {
	clear(q.buffer[q.head : q.head+count])
	q.head += count
	if q.head == len(q.buffer) {
		q.buffer, q.head = q.buffer[:0], 0
	}
}

// Truncate keeps only the count oldest elements.
func (q *Queue[T]) Truncate(count int) {
	clear(q.buffer[q.head+count:])
	q.buffer = q.buffer[:q.head+count]
	q.Drop(0)
}

// Filter keeps the elements for which keep returns true. keep must not use the queue.
func (q *Queue[T]) Filter(keep func(*T) bool) {
	items, count := q.GetItems(), 0
	for i := range items {
		if keep(&items[i]) {
			items[count] = items[i]
			count++
		}
	}
	q.Truncate(count)
}

// FilterWhile is Filter for the oldest elements. It stops when shouldContinue, which is called before each, returns
// false, and its cost does not depend on the number of remaining elements.
func (q *Queue[T]) FilterWhile(shouldContinue func() bool, keep func(*T) bool) {
	items, keptCount, visitedCount := q.GetItems(), 0, 0
	for ; visitedCount < len(items) && shouldContinue(); visitedCount++ {
		if keep(&items[visitedCount]) {
			items[keptCount] = items[visitedCount]
			keptCount++
		}
	}
	copy(items[visitedCount-keptCount:], items[:keptCount])
	q.Drop(visitedCount - keptCount)
}

// Shrink replaces the array if less than an eighth of it has been used since the previous call. A queue that has been
// empty for all that time keeps no array.
func (q *Queue[T]) Shrink() {
	if q.peakLength == 0 {
		q.buffer = nil
	} else if cap(q.buffer) > max(minShrunkCapacity, 8*q.peakLength) {
		q.buffer, q.head = append(make([]T, 0, 2*q.peakLength), q.GetItems()...), 0
	}
	q.peakLength = len(q.buffer)
}

// ShrinkNow is Shrink without regard to earlier use.
func (q *Queue[T]) ShrinkNow() {
	q.peakLength = len(q.buffer)
	q.Shrink()
}

// minShrunkCapacity keeps the small arrays of rarely used queues from being replaced again and again.
const minShrunkCapacity = 64

// GetNextSlot returns the element that the next Push will probably write, or nil. It is only a hint for a prefetch.
func (q *Queue[T]) GetNextSlot() *T {
	if len(q.buffer) == cap(q.buffer) {
		return nil
	}
	return &q.buffer[:len(q.buffer)+1][len(q.buffer)]
}
