package workload

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const (
	// maxRetryQueueLength bounds the failed operations that wait for a retry; others are abandoned. With maxRetryRate,
	// it keeps an overload from multiplying itself.
	maxRetryQueueLength = 1 << 14
	// Failed operations collect for retryInterval before they are sent again, at maxRetryRate a second at most.
	retryInterval = 20 * time.Millisecond
	maxRetryRate  = 40_000
)

// embeddedSender calls the library in the host's own process. Proposals on a follower are forwarded by the library.
type embeddedSender struct {
	driver      *Driver
	host        int
	shards      map[termraft.GroupID]*scheduler.Shard
	completions *termraft.CompletionQueue[*operation]
	retries     chan *operation
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
}

// NewEmbeddedDriver returns a driver that proposes on host, which must run a shard of every assigned group.
func NewEmbeddedDriver(config Config, host int, shards map[termraft.GroupID]*scheduler.Shard) *Driver {
	ctx, cancel := context.WithCancel(context.Background())
	s := &embeddedSender{
		driver: newDriver(config), host: host, shards: shards, cancel: cancel,
		completions: termraft.NewCompletionQueue[*operation](), retries: make(chan *operation, maxRetryQueueLength),
	}
	s.driver.sender = s
	s.goroutines.Go(func() { s.receiveCompletions(ctx) })
	s.goroutines.Go(func() { s.sendRetries(ctx) })
	return s.driver
}

func (s *embeddedSender) sendOperation(op *operation, command []byte) {
	group := s.shards[op.group.id].Group
	op.attemptStart = history.Now()
	if op.kind.isRead() {
		s.completions.Add(group.ReadBarrierAsync(), op)
	} else {
		s.completions.Add(group.ProposeAsync(command), op)
	}
}

func (s *embeddedSender) receiveCompletions(ctx context.Context) {
	var batch []termraft.Completion[*operation]
	var reply scheduler.Reply
	for {
		var err error
		if batch, err = s.completions.Receive(ctx, batch); err != nil {
			return
		}
		now := history.Now()
		for index := range batch {
			completion := &batch[index]
			op := completion.Tag
			s.fillReply(&reply, completion)
			end := now
			if op.kind.isRead() {
				// The value was read after now, so the operation's interval must include that moment.
				end = history.Now()
			}
			op.recordAttempt(s.host, op.attemptStart, end, &reply, now.Sub(op.attemptStart))
			if !s.queueRetry(op, &reply, now) {
				s.driver.handleReply(op, &reply)
				s.driver.releaseOperation(op, reply.Err == nil)
			}
		}
		clear(batch)
	}
}

func (s *embeddedSender) fillReply(reply *scheduler.Reply, completion *termraft.Completion[*operation]) {
	op, result := completion.Tag, &completion.Result
	*reply = scheduler.Reply{Outcome: result.Outcome, Err: completion.Err}
	if !op.kind.isRead() {
		reply.Index, reply.Term = result.Index, result.Term
		reply.Code, _ = result.Value.(scheduler.Code)
		return
	}
	if completion.Err != nil {
		reply.Outcome = termraft.Unknown
		return
	}
	shard := s.shards[op.group.id]
	reply.Outcome, reply.Index, reply.Code = termraft.Committed, result.Index, scheduler.CodeOK
	var isFound bool
	if op.kind == pollTask {
		if reply.Task, isFound = shard.State.GetTask(op.task.name); !isFound {
			reply.Code = scheduler.CodeTaskNotFound
		}
	} else if reply.Worker, isFound = shard.State.GetWorker(op.worker.name); !isFound {
		reply.Code = scheduler.CodeWorkerNotFound
	}
}

func (s *embeddedSender) queueRetry(op *operation, reply *scheduler.Reply, now history.Time) bool {
	if reply.Err == nil || s.driver.scenario.DisablesRetries || now.Sub(op.intended) > s.driver.scenario.GetRetryTimeout() ||
		errors.Is(reply.Err, termraft.ErrClosed) || errors.Is(reply.Err, termraft.ErrTooLarge) {
		return false
	}
	select {
	case s.retries <- op:
		return true
	default:
		return false
	}
}

func (s *embeddedSender) sendRetries(ctx context.Context) {
	var buffer []byte
	resend := func(op *operation) {
		if !op.kind.isRead() {
			buffer = s.driver.appendCommand(buffer[:0], op)
		}
		s.sendOperation(op, buffer)
	}
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-s.retries:
			time.Sleep(retryInterval)
			queuedCount := len(s.retries)
			resend(first)
			for range queuedCount {
				resend(<-s.retries)
			}
			select {
			case <-time.After(time.Duration(queuedCount)*time.Second/maxRetryRate - retryInterval):
			case <-ctx.Done():
			}
		}
	}
}

func (s *embeddedSender) close() {
	// After Host.Close every call has ended; this leaves time to record the results.
	for deadline := time.Now().Add(5 * retryInterval); s.driver.inFlight.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	s.cancel()
	s.goroutines.Wait()
}
