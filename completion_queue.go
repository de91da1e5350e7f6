package termraft

import (
	"context"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// maxReceivedResults keeps a receiver that has fallen behind from also allocating a buffer for its whole backlog.
	maxReceivedResults = 4096
	// maxIdleQueueCapacity bounds the array that an empty queue keeps after a backlog.
	maxIdleQueueCapacity = 16 * maxReceivedResults
)

// CompletionQueue collects the results of many futures without a goroutine for each. T is the caller's tag.
type CompletionQueue[T any] struct {
	mutex sync.Mutex
	// refused holds the calls that overload has refused at once, and ready all others. In one queue, a call that ends
	// near its deadline would wait behind a flood of refusals.
	ready, refused fifo.Queue[*queuedFuture[T]]
	spare          []*queuedFuture[T]
	wake           chan struct{}
	items          sync.Pool // of *queuedFuture[T]
}

// Completion is the result of one future in a [CompletionQueue].
type Completion[T any] struct {
	Tag    T
	Result Result
	Err    error
	// Duration runs from the call to its result, or to [CompletionQueue.Add] if that came later.
	Duration time.Duration
}

// queuedFuture waits for future, or else for call, whose reference it holds.
type queuedFuture[T any] struct {
	queue    *CompletionQueue[T]
	group    *Group
	future   *Future
	call     *request.Request
	tag      T
	duration time.Duration
}

// NewCompletionQueue returns an empty queue.
func NewCompletionQueue[T any]() *CompletionQueue[T] {
	return &CompletionQueue[T]{wake: make(chan struct{}, 1)}
}

// Add makes future's result appear in the queue, with tag. A future may be added once, to one queue.
func (q *CompletionQueue[T]) Add(future *Future, tag T) {
	// A new item is in the CPU cache, where a reused one is not.
	future.request.SetListener(&queuedFuture[T]{queue: q, group: future.group, future: future, tag: tag})
}

// Propose is Add(group.ProposeAsync(data), tag) without the allocation of a [Future].
func (q *CompletionQueue[T]) Propose(group *Group, data []byte, tag T) {
	if group.refuseEarly(data) {
		q.Add(&group.refusal, tag)
		return
	}
	item := q.acquireItem(group, tag)
	item.call = group.newProposal(wire.EntryCommand, data)
	group.replica.Submit(item.call)
	item.call.SetListener(item)
}

func (q *CompletionQueue[T]) acquireItem(group *Group, tag T) *queuedFuture[T] {
	item, isReused := q.items.Get().(*queuedFuture[T])
	if !isReused {
		item = new(queuedFuture[T])
	}
	item.queue, item.group, item.tag = q, group.root, tag
	return item
}

// HandleDone implements request.Listener.
func (item *queuedFuture[T]) HandleDone() {
	q, g := item.queue, item.group
	results := &q.ready
	switch {
	case item.call != nil:
		g.reportIfSlow(context.Background(), item.call)
		item.duration = g.host.engine.GetTime() - item.call.StartedAt
	case item.future != &g.refusal:
		item.duration = g.host.engine.GetTime() - item.future.request.StartedAt
	default:
		results = &q.refused
	}
	q.mutex.Lock()
	results.Push(item)
	isFirst := q.countResults() == 1
	q.mutex.Unlock()
	if isFirst {
		q.wakeReceiver()
	}
}

func (q *CompletionQueue[T]) wakeReceiver() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// Receive blocks until a result is available or ctx is done, and returns the oldest results, at most 4,096, in
// buffer[:0]. Other results may overtake those of proposals that were refused at once with [ErrOverloaded].
func (q *CompletionQueue[T]) Receive(ctx context.Context, buffer []Completion[T]) ([]Completion[T], error) {
	for {
		if ready := q.takeReady(); len(ready) > 0 {
			return q.collectResults(ready, buffer[:0]), nil
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
			return buffer[:0], ctx.Err()
		}
	}
}

func (q *CompletionQueue[T]) takeReady() (ready []*queuedFuture[T]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.countResults() == 0 {
		return nil
	}
	ready = moveResults(q.spare, &q.ready, maxReceivedResults-min(q.refused.GetLength(), maxReceivedResults/2))
	ready = moveResults(ready, &q.refused, maxReceivedResults-len(ready))
	q.spare = nil
	if q.countResults() > 0 {
		q.wakeReceiver()
	}
	return ready
}

func (q *CompletionQueue[T]) countResults() int { return q.ready.GetLength() + q.refused.GetLength() }

// moveResults appends at most maxCount results of source to target.
func moveResults[T any](target []T, source *fifo.Queue[T], maxCount int) []T {
	count := min(source.GetLength(), maxCount)
	target = append(target, source.GetItems()[:count]...)
	source.Drop(count)
	if source.GetLength() == 0 && source.GetCapacity() > maxIdleQueueCapacity {
		*source = fifo.Queue[T]{}
	}
	return target
}

// collectResults runs outside the mutex, which the event loop also takes.
func (q *CompletionQueue[T]) collectResults(ready []*queuedFuture[T], completions []Completion[T]) []Completion[T] {
	for _, item := range ready {
		completion := Completion[T]{Tag: item.tag, Duration: item.duration}
		if item.call != nil {
			completion.Result, completion.Err = item.group.convertResult(item.call.GetResult())
			item.call.Release()
			*item = queuedFuture[T]{}
			q.items.Put(item)
		} else {
			completion.Result, completion.Err = item.future.Wait()
		}
		completions = append(completions, completion)
	}
	clear(ready)
	q.mutex.Lock()
	q.spare = ready[:0]
	q.mutex.Unlock()
	return completions
}
