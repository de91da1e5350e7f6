package scheduler

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/lorimer-scheduling/termraft"
)

// SubmitLimitedTask is [Client.SubmitTask] for a task that ends after attemptLimit failures, instead of DefaultAttemptLimit.
func (c *Client) SubmitLimitedTask(ctx context.Context, group termraft.GroupID, task string, attemptLimit uint16, spec []byte) error {
	return c.proposeCommand(ctx, group, AppendSubmitLimitedTask(nil, task, attemptLimit, spec))
}

// FailAttempt is [Client.FinishAttempt] for an attempt without success. The task is assigned again, or becomes TaskFailed at its limit.
func (c *Client) FailAttempt(ctx context.Context, group termraft.GroupID, task, worker string, attempt uint64) error {
	return c.proposeCommand(ctx, group, AppendFailAttempt(nil, task, worker, attempt))
}

// CancelTask ends a pending or assigned task. Its worker's watch gets the end. The error is ErrTaskEnded if it has finished or failed.
func (c *Client) CancelTask(ctx context.Context, group termraft.GroupID, task string) error {
	return c.proposeCommand(ctx, group, AppendCancelTask(nil, task))
}

// DeregisterWorker removes worker, if it exists, and makes its tasks pending at once. Stop its renewals first.
func (c *Client) DeregisterWorker(ctx context.Context, group termraft.GroupID, worker string) error {
	for {
		current, err := c.GetWorker(ctx, group, worker)
		// The command also refuses a delayed registration of a worker that does not exist yet.
		isMissing := errors.Is(err, ErrWorkerNotFound)
		if err == nil || isMissing {
			err = c.proposeCommand(ctx, group, AppendDeregisterWorker(nil, worker, current.RenewalIndex))
		}
		if isMissing && errors.Is(err, ErrInvalidRequest) { // the upgrade from release 0.4.0 is not finalized
			return nil
		}
		if !errors.Is(err, ErrWorkerConflict) {
			return err
		}
	}
}

// ListTasks yields the tasks of group by ascending ID, without their specs. Each page of ListPageLength is one linearizable read.
func (c *Client) ListTasks(ctx context.Context, group termraft.GroupID) iter.Seq2[Task, error] {
	return listPages(ctx, c, group, operationListTasks, func(id string, reader *fieldReader) Task {
		return Task{
			ID: id, Worker: string(reader.readField()), State: readBounded[TaskState](reader), Attempt: reader.readNumber(),
			FailureCount: readBounded[uint16](reader),
		}
	})
}

// ListWorkers is [Client.ListTasks] for the IDs of the workers.
func (c *Client) ListWorkers(ctx context.Context, group termraft.GroupID) iter.Seq2[string, error] {
	return listPages(ctx, c, group, operationListWorkers, func(id string, _ *fieldReader) string { return id })
}

func listPages[T any](
	ctx context.Context, c *Client, group termraft.GroupID, operation Operation, decodeItem func(id string, reader *fieldReader) T,
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for lastID, count := "", ListPageLength; count == ListPageLength; {
			reply, err := c.remote.Read(ctx, group, append([]byte{byte(operation)}, lastID...))
			reader := fieldReader{rest: reply.Value.Data}
			for count = 0; len(reader.rest) > 0; count++ {
				lastID = string(reader.readField())
				if item := decodeItem(lastID, &reader); reader.failed {
					err = fmt.Errorf("scheduler: the reply has a malformed value of %d bytes", len(reply.Value.Data))
				} else if !yield(item, nil) {
					return
				}
			}
			if err != nil {
				yield(*new(T), err)
				return
			}
		}
	}
}
