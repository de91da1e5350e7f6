package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/load"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const (
	randomOffsetCount     = 1 << 16
	maxPooledCommandBytes = 4096
	ballastTaskBytes      = 1 << 20
	// The limits of concurrent setup requests and ballast tasks.
	setupConcurrency, ballastConcurrency = 2048, 8
	// requestCounterBits is the width of the counter in a request id; the source is in the bits above.
	requestCounterBits = 32
)

// sender carries operations to the hosts. It calls recordAttempt for each attempt, then the driver's handleReply and
// releaseOperation once.
type sender interface {
	// sendOperation must neither block nor keep command, which is nil for a read.
	sendOperation(op *operation, command []byte)
	close()
}

// Config describes a driver.
type Config struct {
	Scenario    *scenario.Scenario
	Assignments []Assignment
	// Source differs for every incarnation of every process in the fleet. It is below 1<<31.
	Source   uint64
	Recorder *history.Recorder
	// Class is an element of Scenario.ListLoadClasses.
	Class int
}

// Driver sends a part of the scenario's load. Call its methods from one goroutine at a time, except GetStatistics
// and TakeLateness.
type Driver struct {
	scenario *scenario.Scenario
	class    int
	source   uint64
	recorder *history.Recorder
	sender   sender
	targets  []load.Target
	groups   []*groupState
	// workerClients is nil unless the load is scenario.LoadWorkers.
	workerClients       *workerClients
	hasConnectedWorkers bool
	// watchers is nil unless the scenario has watches.
	watchers *watchers

	random        *rand.Rand
	randomBytes   []byte
	commandBuffer []byte
	lastRequestID uint64
	inFlight      atomic.Int64
	counters      counters
}

func newDriver(config Config) *Driver {
	s := config.Scenario
	d := &Driver{
		scenario: s, class: config.Class, source: config.Source, recorder: config.Recorder,
		random: s.NewRandom(scenario.StreamWorkload, config.Source), lastRequestID: config.Source << requestCounterBits,
	}
	for _, assignment := range config.Assignments {
		d.targets = append(d.targets, load.Target{Group: assignment.Group, Share: 1 / float64(assignment.PartCount)})
		if d.sendsObjects() {
			d.groups = append(d.groups, &groupState{
				id: GetGroupID(assignment.Group), isFirstPart: assignment.Part == 0, objectCount: s.CountObjects(assignment.Group),
			})
		} else {
			d.groups = append(d.groups, newGroupState(s, assignment))
		}
	}
	maxSize := int(min(s.BallastBytes, ballastTaskBytes))
	for _, phase := range s.SelectLoad(d.class).Phases {
		for _, payload := range phase.PayloadBytes {
			maxSize = max(maxSize, payload.Size)
		}
	}
	d.randomBytes = make([]byte, randomOffsetCount+maxSize)
	for index := range d.randomBytes {
		d.randomBytes[index] = byte(d.random.Uint32())
	}
	return d
}

func (d *Driver) sendsObjects() bool { return d.class >= scenario.FirstObjectClass }

// Close ends the requests in flight.
func (d *Driver) Close() {
	d.watchers.close()
	d.workerClients.close()
	d.sender.close()
}

func (d *Driver) newRequest(kind operationKind, group *groupState, worker *worker, intended history.Time) *operation {
	op := newOperation(kind, group)
	d.lastRequestID++
	op.id, op.worker, op.intended = d.lastRequestID, worker, intended
	return op
}

// RunLoad sends the arrivals from now until the end of the last phase. origin is time 0.
func (d *Driver) RunLoad(ctx context.Context, origin time.Time) error {
	from := time.Since(origin)
	if d.workerClients != nil && (!d.hasConnectedWorkers || d.scenario.StartsAtOnce) {
		if err := d.startWorkers(ctx, origin); err != nil {
			return err
		}
	}
	generator := load.NewGenerator(d.scenario.SelectLoad(d.class), d.targets, d.source, from)
	start := history.TimeOf(origin)
	return load.Run(ctx, generator, origin, func(arrivals []load.Arrival, now time.Duration) {
		for _, arrival := range arrivals {
			d.startOperation(d.buildOperation(arrival, start.Add(arrival.At)))
		}
		d.counters.recordArrivals(arrivals, now)
	})
}

// startWorkers makes every worker connect and renew its lease at time 0, or else connect at its first arrival.
func (d *Driver) startWorkers(ctx context.Context, origin time.Time) error {
	d.workerClients.assignClients(d)
	if d.scenario.ConnectsGradually {
		return nil
	}
	select {
	case <-time.After(time.Until(origin)):
		d.RenewAllLeases()
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (d *Driver) buildOperation(arrival load.Arrival, intended history.Time) *operation {
	group := d.groups[arrival.Target]
	op := d.newRequest(renewLease, group, nil, intended)
	op.isMeasured, op.size = true, arrival.PayloadBytes
	switch {
	case d.sendsObjects():
		d.selectObject(op, arrival.IsRead)
	case arrival.IsRead:
		// A stale read is most likely to show on the worker that was written last.
		op.kind, op.worker = readWorker, &group.workers[group.cursor]
	case d.random.Float64() >= d.scenario.TaskFraction || !d.convertToTaskCommand(op):
		op.worker = group.selectWorker(arrival.At)
	}
	return op
}

// convertToTaskCommand makes op finish an assigned task or submit a new one, and polls one task for its assignee.
func (d *Driver) convertToTaskCommand(op *operation) bool {
	group := op.group
	if submitted := group.takeTask(&group.submitted); submitted != nil {
		poll := newOperation(pollTask, group)
		poll.task, poll.intended = submitted, op.intended
		d.startOperation(poll)
	}
	if op.task = group.takeTask(&group.assigned); op.task != nil {
		op.kind, op.task.finished = finishTask, op.task.observed
	} else if group.openTask() {
		op.kind, op.task = submitTask, &task{name: formatTaskName(op.id)}
	}
	return op.task != nil
}

// runOperations sends count operations, at most concurrency at a time, and returns their final replies.
func (d *Driver) runOperations(
	ctx context.Context, count, concurrency int, build func(index int) *operation,
) ([]replySummary, error) {
	replies := make([]replySummary, count)
	done := make(chan struct{}, concurrency)
	for index := 0; index < count+min(concurrency, count); index++ {
		if index >= min(concurrency, count) {
			select {
			case <-done:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if index < count {
			op := build(index)
			op.onDone = func(reply replySummary) {
				replies[index] = reply
				done <- struct{}{}
			}
			d.startOperation(op)
		}
	}
	return replies, nil
}

type replySummary struct {
	code scheduler.Code
	err  error
}

// repeatUntilApplied sends count idempotent commands, and repeats those that fail until ctx is done.
func (d *Driver) repeatUntilApplied(ctx context.Context, count, concurrency int, build func(int) *operation) error {
	remaining := make([]int, count)
	for index := range remaining {
		remaining[index] = index
	}
	for len(remaining) > 0 {
		replies, err := d.runOperations(ctx, len(remaining), concurrency, func(index int) *operation {
			return build(remaining[index])
		})
		if err != nil {
			return fmt.Errorf("%d of %d commands are not confirmed: %w", len(remaining), count, err)
		}
		var failed []int
		for index, reply := range replies {
			if reply.err != nil {
				failed = append(failed, remaining[index])
			} else if err := reply.code.Err(); err != nil {
				return err
			}
		}
		remaining = failed
	}
	return nil
}

type groupWorker struct {
	group  *groupState
	worker *worker
}

func (d *Driver) selectWorkers(isSelected func(worker *worker) bool) []groupWorker {
	var selected []groupWorker
	for _, group := range d.groups {
		for index := range group.workers {
			if worker := &group.workers[index]; isSelected(worker) {
				selected = append(selected, groupWorker{group, worker})
			}
		}
	}
	return selected
}

// Prepare stores the ballast, if this driver has the first worker of group 0, and registers the workers.
func (d *Driver) Prepare(ctx context.Context) error {
	hasFirstWorker := func(group *groupState) bool { return len(group.workers) > 0 && group.workers[0].number == 0 }
	if index := slices.IndexFunc(d.groups, hasFirstWorker); index >= 0 {
		total := int(d.scenario.BallastBytes)
		taskCount := (total + ballastTaskBytes - 1) / ballastTaskBytes
		err := d.repeatUntilApplied(ctx, taskCount, ballastConcurrency, func(task int) *operation {
			op := d.newRequest(submitBallast, d.groups[index], nil, history.Now())
			op.id, op.size = uint64(task), min(ballastTaskBytes, total-task*ballastTaskBytes)
			return op
		})
		if err != nil {
			return fmt.Errorf("store ballast: %w", err)
		}
	}
	workers := d.selectWorkers(func(*worker) bool { return true })
	err := d.repeatUntilApplied(ctx, len(workers), setupConcurrency, func(index int) *operation {
		return d.newRequest(registerWorker, workers[index].group, workers[index].worker, history.Now())
	})
	if err != nil {
		return fmt.Errorf("register workers: %w", err)
	}
	return nil
}

// RenewAllLeases starts a renewal for each worker, at equal intervals over Scenario.GetRenewalTime. It waits for no reply.
func (d *Driver) RenewAllLeases() {
	workers, start := d.selectWorkers(func(*worker) bool { return true }), time.Now()
	for index, each := range workers {
		time.Sleep(time.Until(start.Add(d.scenario.GetRenewalTime() * time.Duration(index) / time.Duration(len(workers)))))
		d.startOperation(d.newRequest(renewLease, each.group, each.worker, history.Now()))
	}
}

// Finish writes once more to every group, as evidence of recovery, counts the dead workers that have expired, and waits
// until no request is in flight. origin is time 0.
func (d *Driver) Finish(ctx context.Context, origin time.Time) error {
	for _, group := range d.groups {
		if d.sendsObjects() {
			d.startOperation(d.newRequest(modifyObject, group, nil, history.Now()))
		} else {
			d.startOperation(d.newRequest(renewLease, group, &group.workers[0], history.Now()))
		}
	}
	// The scheduler expires a worker within 1.125 leases.
	expiryCutoff := time.Since(origin) - d.scenario.Lease.Duration()*3/2
	dead := d.selectWorkers(func(worker *worker) bool { return worker.stopsAt <= expiryCutoff })
	replies, err := d.runOperations(ctx, len(dead), max(len(dead), 1), func(index int) *operation {
		return d.newRequest(pollWorker, dead[index].group, dead[index].worker, history.Now())
	})
	d.counters.deadWorkers.Add(int64(len(dead)))
	for _, reply := range replies {
		if reply.err == nil && reply.code == scheduler.CodeWorkerNotFound {
			d.counters.deadWorkersExpired.Add(1)
		}
	}
	for err == nil && d.inFlight.Load() > 0 {
		time.Sleep(5 * time.Millisecond)
		err = ctx.Err()
	}
	err = cmp.Or(err, d.watchers.waitForEnds(ctx))
	// The hosts' samples after the load then show whether they have released what the connections held.
	d.watchers.close()
	d.workerClients.close()
	if d.sendsObjects() {
		d.sender.close()
	}
	return err
}
