package loop

// queue is a FIFO that reuses its array.
type queue[T any] struct {
	buffer []T
	head   int
}

// getItems returns the elements, oldest first. The result is valid until the queue changes.
func (q *queue[T]) getItems() []T { return q.buffer[q.head:] }

func (q *queue[T]) getLength() int { return len(q.buffer) - q.head }

func (q *queue[T]) push(item T) {
	if len(q.buffer) == cap(q.buffer) && q.head > len(q.buffer)/2 {
		count := copy(q.buffer, q.buffer[q.head:])
		clear(q.buffer[count:])
		q.buffer, q.head = q.buffer[:count], 0
	}
	q.buffer = append(q.buffer, item)
}

// drop removes the count oldest elements.
func (q *queue[T]) drop(count int) {
	clear(q.buffer[q.head : q.head+count])
	q.head += count
	if q.head == len(q.buffer) {
		q.buffer, q.head = q.buffer[:0], 0
	}
}

// filter keeps the elements for which keep returns true. keep must not use the queue.
func (q *queue[T]) filter(keep func(*T) bool) {
	items, count := q.getItems(), 0
	for i := range items {
		if keep(&items[i]) {
			items[count] = items[i]
			count++
		}
	}
	clear(items[count:])
	q.buffer = q.buffer[:q.head+count]
	q.drop(0)
}

// shrink frees the array of an empty queue.
func (q *queue[T]) shrink() {
	if len(q.buffer) == 0 {
		q.buffer = nil
	}
}
