package scheduler

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// jobCommandBytes is the size at which a job stops adding items to a command. It bounds the time for which planning
	// and applying one command hold the state machine's mutex.
	jobCommandBytes = 16 << 10
	// jobRetryDelay is the delay after a proposal that was refused or timed out.
	jobRetryDelay = 20 * time.Millisecond
	// finalizationPollInterval is how often a group without the newest rules checks whether the upgrade is finalized.
	finalizationPollInterval = time.Second
)

// NewJobs returns the leader jobs of m's group: lease expiry and the task reconciler. They keep no state of their own,
// so a term of any length makes progress, and they block while there is nothing to do.
// Only the jobs of a [Service] commit EnablePreconditions and EnableProtocol7Rules.
func (m *StateMachine) NewJobs(leaseDuration time.Duration) []termraft.Job {
	return m.newJobs(leaseDuration, nil)
}

// newJobs returns jobs that first enable the rules which host, if it is not nil, has finalized.
func (m *StateMachine) newJobs(leaseDuration time.Duration, host finalizationSource) []termraft.Job {
	return []termraft.Job{
		newJob("lease-expiry", m.leaseJobSignal, func(term uint64) ([]byte, time.Duration) {
			enableCommand, isFinal := m.planEnableCommand(term, host)
			if enableCommand != nil {
				return enableCommand, 0
			}
			command, delay := m.planLeaseCommand(term, leaseDuration/ticksPerLease)
			if isFinal {
				return command, delay
			}
			return command, min(cmp.Or(delay, finalizationPollInterval), finalizationPollInterval)
		}),
		newJob("task-reconciler", m.reconcilerSignal, func(term uint64) ([]byte, time.Duration) {
			command := m.planAssignments(term)
			// The first assignment of a new or restored group must not overtake the lease job's command.
			if enableCommand, _ := m.planEnableCommand(term, host); command != nil && enableCommand != nil {
				return enableCommand, 0
			}
			return command, 0
		}),
	}
}

// finalizationSource is the part of termraft.Host that tells which releases the cluster refuses.
type finalizationSource interface {
	IsUpgradeFinalized() bool
	GetMinProtocolVersion() uint64
}

// planEnableCommand returns the command for the finalized rules that the group lacks, or nil. isFinal says that none will follow.
func (m *StateMachine) planEnableCommand(term uint64, host finalizationSource) (command []byte, isFinal bool) {
	m.mutex.Lock()
	hasProtocol7Rules := m.state.hasProtocol7Rules
	m.mutex.Unlock()
	switch {
	case host == nil || hasProtocol7Rules:
		return nil, true
	case host.GetMinProtocolVersion() >= 7:
		return appendJobHeader(nil, EnableProtocol7Rules, term), false
	case host.IsUpgradeFinalized() && !m.hasPreconditions():
		return appendJobHeader(nil, EnablePreconditions, term), false
	}
	return nil, false
}

// planFunc returns the next command to propose. If there is none, it returns the delay after which there will be one,
// or 0 if that depends on a signal.
type planFunc func(term uint64) (command []byte, delay time.Duration)

// newJob returns a job that proposes what plan returns. Every job command is conditional on the state that it was
// planned from, so planning again is safe after any outcome, including Unknown.
func newJob(name string, wake signal, plan planFunc) termraft.Job {
	return termraft.Job{Name: name, Run: func(ctx context.Context, term *termraft.Term) error {
		for ctx.Err() == nil {
			command, delay := plan(term.Number())
			if command == nil {
				waitForWork(ctx, wake, delay)
				continue
			}
			if _, err := term.Propose(ctx, command); errors.Is(err, termraft.ErrTooLarge) {
				return err
			} else if err != nil {
				// Returning the error would hand leadership over, which adds elections to an overload.
				waitForWork(ctx, nil, jobRetryDelay)
			}
		}
		return nil
	}}
}

// waitForWork returns when ctx is done, wake is notified, or a positive delay has elapsed.
func waitForWork(ctx context.Context, wake signal, delay time.Duration) {
	var timeout <-chan time.Time
	if delay > 0 {
		timeout = time.After(delay)
	}
	select {
	case <-ctx.Done():
	case <-wake:
	case <-timeout:
	}
}

// planLeaseCommand expires the workers whose lease has elapsed, or else advances the lease clock if a tick is due. It
// visits the expired workers and one more.
func (m *StateMachine) planLeaseCommand(term uint64, tickInterval time.Duration) ([]byte, time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var command []byte
	for _, worker := range m.state.workers.iterate(m.state.renewalOrder) {
		if len(command) >= jobCommandBytes || !m.state.haveLeasesElapsed(worker.renewalClock, 1) {
			break
		}
		if command == nil {
			command = appendJobHeader(nil, ExpireWorkers, term)
		}
		command = appendNumbers(appendField(command, worker.id), worker.renewalIndex)
	}
	if command != nil || !m.state.needsClock() {
		return command, 0
	}
	switch progress, delay := m.interval.Plan(tickInterval); {
	case delay > 0:
		return nil, delay
	case progress == 0:
		return AppendAdvanceLeaseClock(nil, term, m.state.clock+1), 0
	case m.state.hasProtocol7Rules:
		return appendNumbers(appendJobHeader(nil, RecordTickProgress, term), m.state.clock+1, uint64(progress)), 0
	default: // an earlier release could not decode the record
		return nil, tickInterval - progress
	}
}

// planAssignments distributes the oldest pending tasks round-robin over the workers with free capacity. Its cost
// does not depend on the number of workers or tasks beyond what fits in one command.
func (m *StateMachine) planAssignments(term uint64) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.state.hasAssignableTask() {
		return nil
	}
	type candidate struct {
		id           string
		freeCapacity int32
	}
	// Each available worker takes one task. Those with further capacity then queue for the next rounds.
	var queue []candidate
	next := m.state.availableOrder.head
	command := appendJobHeader(nil, AssignTasks, term)
	for _, task := range m.state.tasks.iterate(m.state.pendingTasks) {
		if next == 0 && len(queue) == 0 || len(command) >= jobCommandBytes {
			break
		}
		var worker candidate
		if next != 0 {
			record := m.state.workers.get(*m.state.available.get(next))
			worker, next = candidate{record.id, record.getFreeCapacity()}, m.state.available.getNext(next)
		} else {
			worker, queue = queue[0], queue[1:]
		}
		command = appendField(appendField(command, task.id), worker.id)
		if worker.freeCapacity--; worker.freeCapacity > 0 {
			queue = append(queue, worker)
		}
	}
	return command
}
