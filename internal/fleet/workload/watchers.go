package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const watchViolation = "watches"

// watchStartInterval spreads the starts over the setup, as connectConcurrency does for the connections.
const watchStartInterval = time.Millisecond

// WatchStatistics describes what the workers' watches have delivered.
type WatchStatistics struct {
	// StartDelay runs from a task's intended submission until its worker knows, and EndDelay likewise from its finish.
	StartDelay, EndDelay histogram.Histogram
	// ControllerEvents counts the starts and ends that the controllers have received.
	ControllerEvents int64
}

// watchers runs a watch for each worker, and the controllers' watches of whole groups. Its methods accept a nil receiver.
type watchers struct {
	sharedClient    *scheduler.Client
	reportViolation ViolationFunc
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	startInterval   time.Duration

	mutex      sync.Mutex
	statistics WatchStatistics
	// submittedAt and finishedAt hold the intended times of the commands whose event is still to come, by task.
	submittedAt, finishedAt map[string]history.Time
	// running holds the attempt of each task that a worker's watch has started and not ended. An entry of confirmedEnds is
	// in running, although its finish has been confirmed.
	running       map[taskOfWorker]uint64
	confirmedEnds map[taskOfWorker]bool
}

type taskOfWorker struct{ task, worker string }

func newWatchers(sharedClient *scheduler.Client, reportViolation ViolationFunc) *watchers {
	return &watchers{
		sharedClient: sharedClient, reportViolation: reportViolation, cancel: func() {},
		submittedAt: map[string]history.Time{}, finishedAt: map[string]history.Time{},
		running: map[taskOfWorker]uint64{}, confirmedEnds: map[taskOfWorker]bool{},
	}
}

func (w *watchers) startWatches(d *Driver) {
	if w == nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	w.cancel = cancel
	if !d.scenario.StartsAtOnce {
		w.startInterval = watchStartInterval
	}
	for _, group := range d.groups {
		for index := range group.workers {
			worker := &group.workers[index]
			w.startWatch(ctx, worker.client, group.id, worker.name, w.recordWorkerEvent)
		}
		for range d.scenario.Controllers {
			w.startWatch(ctx, w.sharedClient, group.id, "", func(scheduler.Assignment) { w.statistics.ControllerEvents++ })
		}
	}
}

// startWatch verifies that starts and ends alternate for each task and worker, and that no start repeats the last end. It calls
// handleEvent with the mutex held.
func (w *watchers) startWatch(
	ctx context.Context, client *scheduler.Client, group termraft.GroupID, worker string, handleEvent func(scheduler.Assignment),
) {
	time.Sleep(w.startInterval)
	w.goroutines.Go(func() {
		started, lastEnded := map[taskOfWorker]uint64{}, scheduler.Assignment{}
		var endError error
		for event, err := range client.WatchAssignments(ctx, group, worker) {
			if endError = err; err != nil {
				break
			}
			key := taskOfWorker{event.Task, event.Worker}
			attempt, isStarted := started[key]
			isRepeated := key == taskOfWorker{lastEnded.Task, lastEnded.Worker} && event.Attempt <= lastEnded.Attempt
			if isStarted != event.IsEnded || isStarted && attempt != event.Attempt || isRepeated || worker != "" && worker != event.Worker {
				w.reportViolation(watchViolation, fmt.Sprintf("the watch of %q in group id %d has the event %+v out of order", worker, group, event))
			}
			if started[key] = event.Attempt; event.IsEnded {
				delete(started, key)
				lastEnded = event
			}
			w.mutex.Lock()
			handleEvent(event)
			w.mutex.Unlock()
		}
		if ctx.Err() == nil {
			w.reportViolation(watchViolation, fmt.Sprintf("the watch of %q in group id %d has ended: %v", worker, group, endError))
		}
	})
}

func (w *watchers) recordWorkerEvent(event scheduler.Assignment) {
	key, times, delays := taskOfWorker{event.Task, event.Worker}, w.submittedAt, &w.statistics.StartDelay
	if w.running[key] = event.Attempt; event.IsEnded {
		times, delays = w.finishedAt, &w.statistics.EndDelay
		delete(w.running, key)
		delete(w.confirmedEnds, key)
	}
	if intended, isKnown := times[event.Task]; isKnown {
		delays.AddRequest(history.Now().Sub(intended), true)
		delete(times, event.Task)
	}
}

// recordCommand notes that op is about to be sent.
func (w *watchers) recordCommand(op *operation) {
	if w == nil || op.kind != submitTask && op.kind != finishTask {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if op.kind == submitTask {
		w.submittedAt[op.task.name] = op.intended
	} else {
		w.finishedAt[op.task.name] = op.intended
	}
}

// recordFinish notes that the finish of task is confirmed.
func (w *watchers) recordFinish(task *task) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := taskOfWorker{task.name, task.finished.worker}
	if attempt, isRunning := w.running[key]; isRunning && attempt == task.finished.attempt {
		w.confirmedEnds[key] = true
	}
}

// waitForEnds fails if ctx is done while a worker still runs a task whose finish is confirmed.
func (w *watchers) waitForEnds(ctx context.Context) error {
	for ; w != nil; time.Sleep(5 * time.Millisecond) {
		w.mutex.Lock()
		count := len(w.confirmedEnds)
		w.mutex.Unlock()
		if count == 0 {
			break
		} else if ctx.Err() != nil {
			return fmt.Errorf("no watch has delivered the end of %d finished tasks: %w", count, ctx.Err())
		}
	}
	return nil
}

func (w *watchers) getStatistics() WatchStatistics {
	if w == nil {
		return WatchStatistics{}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return WatchStatistics{w.statistics.StartDelay.Clone(), w.statistics.EndDelay.Clone(), w.statistics.ControllerEvents}
}

func (w *watchers) close() {
	if w != nil {
		w.cancel()
		w.goroutines.Wait()
	}
}
