package scheduler

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
)

// specRetryDelay follows a read of a large spec that has failed.
const specRetryDelay = 100 * time.Millisecond

// Assignment is the start or the end of one attempt at a task.
type Assignment struct {
	Worker, Task string
	// Attempt is the argument for [Client.FinishAttempt].
	Attempt uint64
	// Spec is empty if IsEnded is set.
	Spec []byte
	// IsEnded says that the task is no longer this worker's in this attempt, so the worker should stop running it.
	IsEnded bool
}

// WatchAssignments yields the current assignments of worker, or of all workers if that is empty, and then each later start
// and end. Each start is yielded once, and is followed by its end before the worker's next attempt at that task. An assignment
// is left out only if it has ended before the client could learn of it. One that was made before the upgrade to 0.5.0 was
// finalized has the attempt 0, and is ended and started again after a long outage. The errors are those of remote.Client.WatchEvents.
func (c *Client) WatchAssignments(ctx context.Context, group termraft.GroupID, worker string) iter.Seq2[Assignment, error] {
	return func(yield func(Assignment, error) bool) {
		keys := termraft.KeySet{IsPrefix: true}
		if worker != "" {
			if err := validateID("worker", worker); err != nil {
				yield(Assignment{}, err)
				return
			}
			keys.Key = worker + keySeparator
		}
		w := assignmentWatch{client: c, group: group, attempts: map[string]uint64{}, yield: yield}
		for event, err := range c.remote.WatchEvents(ctx, group, keys, termraft.Cursor{}) {
			if err == nil {
				err = w.handleEvent(ctx, &event)
			}
			if err != nil {
				if !errors.Is(err, errLoopEnded) {
					yield(Assignment{}, err)
				}
				return
			}
		}
	}
}

var errLoopEnded = errors.New("the caller has left its loop")

// assignmentWatch turns a reset into the differences from what its caller knows.
type assignmentWatch struct {
	client *Client
	group  termraft.GroupID
	yield  func(Assignment, error) bool
	// attempts holds the assignments that have been yielded and have not ended, by their events' key.
	attempts map[string]uint64
	// unconfirmed holds the keys of attempts that the state after a reset has not listed yet.
	unconfirmed map[string]uint64
}

func (w *assignmentWatch) handleEvent(ctx context.Context, event *termraft.Event) error {
	switch {
	case event.Kind == termraft.EventReset:
		w.unconfirmed = maps.Clone(w.attempts)
	case event.Kind == termraft.EventSynced:
		for _, key := range slices.Sorted(maps.Keys(w.unconfirmed)) {
			if err := w.endAssignment(key); err != nil {
				return err
			}
		}
		w.unconfirmed = nil
	case len(event.Data) == 0:
		return w.endAssignment(event.Key)
	default:
		delete(w.unconfirmed, event.Key)
		return w.startAssignment(ctx, event)
	}
	return nil
}

func (w *assignmentWatch) yieldAssignment(assignment Assignment) error {
	if !w.yield(assignment, nil) {
		return errLoopEnded
	}
	return nil
}

func (w *assignmentWatch) endAssignment(key string) error {
	attempt, isKnown := w.attempts[key]
	if !isKnown {
		return nil
	}
	delete(w.attempts, key)
	worker, task, _ := strings.Cut(key, keySeparator)
	return w.yieldAssignment(Assignment{Worker: worker, Task: task, Attempt: attempt, IsEnded: true})
}

func (w *assignmentWatch) startAssignment(ctx context.Context, event *termraft.Event) error {
	reader := fieldReader{rest: event.Data}
	attempt, specSize := reader.readNumber(), reader.readNumber()
	if known, isKnown := w.attempts[event.Key]; reader.failed {
		return fmt.Errorf("scheduler: the event of key %q has a malformed value of %d bytes", event.Key, len(event.Data))
	} else if isKnown && known == attempt && attempt != 0 { // the attempt 0 may be another assignment
		return nil
	}
	if err := w.endAssignment(event.Key); err != nil {
		return err
	}
	assignment := Assignment{Attempt: attempt, Spec: reader.readRest()}
	assignment.Worker, assignment.Task, _ = strings.Cut(event.Key, keySeparator)
	if uint64(len(assignment.Spec)) < specSize {
		if isCurrent, err := w.readSpec(ctx, &assignment); !isCurrent {
			return err
		}
	} else {
		w.client.assignments.recordRead(assignmentKey{w.group, assignment.Task, assignment.Worker}, attempt)
	}
	w.attempts[event.Key] = attempt
	return w.yieldAssignment(assignment)
}

// readSpec waits through outages, and reports whether assignment is still the task's.
func (w *assignmentWatch) readSpec(ctx context.Context, assignment *Assignment) (isCurrent bool, _ error) {
	for {
		switch task, err := w.client.GetTask(ctx, w.group, assignment.Task); {
		case err == nil:
			assignment.Spec = task.Spec
			return task.State == TaskAssigned && task.Worker == assignment.Worker && task.Attempt == assignment.Attempt, nil
		case errors.Is(err, ErrTaskNotFound), errors.Is(err, ErrTaskNotAssigned):
			return false, nil
		case ctx.Err() != nil, errors.Is(err, ErrClientClosed), errors.Is(err, ErrGroupNotFound), errors.Is(err, access.ErrForbidden):
			return false, err
		}
		waitForWork(ctx, nil, specRetryDelay)
	}
}
