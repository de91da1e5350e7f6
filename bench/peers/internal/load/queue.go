//go:build linux

package load

import "sync"

// Queue is an unbounded queue whose consumers take all queued items at once.
type Queue[T any] struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	items    []T
}

// NewQueue returns an empty queue.
func NewQueue[T any]() *Queue[T] {
	queue := &Queue[T]{}
	queue.nonEmpty.L = &queue.mutex
	return queue
}

// Push appends items. It never blocks on a consumer.
func (q *Queue[T]) Push(items ...T) {
	q.mutex.Lock()
	wasEmpty := len(q.items) == 0
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	if wasEmpty {
		q.nonEmpty.Signal()
	}
}

// TakeAll blocks until the queue has items and returns them. The queue takes ownership of buffer.
func (q *Queue[T]) TakeAll(buffer []T) []T { return q.takeItems(buffer, 1) }

// TakeQueued is TakeAll without blocking: the result may be empty.
func (q *Queue[T]) TakeQueued(buffer []T) []T { return q.takeItems(buffer, 0) }

func (q *Queue[T]) takeItems(buffer []T, minimumCount int) []T {
	clear(buffer)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.items) < minimumCount {
		q.nonEmpty.Wait()
	}
	items := q.items
	q.items = buffer[:0]
	return items
}

// ConsumeBatches calls consume with each batch of queued items, and never returns. The batch is valid during the call.
func (q *Queue[T]) ConsumeBatches(consume func(batch []T)) {
	var batch []T
	for {
		batch = q.TakeAll(batch)
		consume(batch)
	}
}
