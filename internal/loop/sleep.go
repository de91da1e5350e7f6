package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A replica sleeps while neither its protocol nor its housekeeping has anything in progress. It is then in no list, and a
// tick does not touch it. A message, a call, a completion or a change of a member's host wakes it. What depends only on
// time, such as the end of a retention, is left to a sweep whose cost does not grow with the number of groups.
// See journal/sleeping-groups.md.

// sleepers is the state of the sleeping replicas of a host.
type sleepers struct {
	// count is their number, and sweepIndex the index in Loop.running at which the sweep continues.
	count, sweepIndex int
	// sweepCredit is idleTickInterval times the number of replicas that the sweep may still visit.
	sweepCredit int
}

// wakeReplica gives the running replica r its Tick and its housekeeping, until it can sleep again.
func (l *Loop) wakeReplica(r *replica) {
	if r.isAsleep {
		r.isAsleep = false
		l.sleepers.count--
		r.raft.Wake()
		l.listAsAwake(r)
	}
}

func (l *Loop) listAsAwake(r *replica) {
	if !r.isListedAsAwake {
		r.isListedAsAwake = true
		l.awake = append(l.awake, r)
	}
}

// wakeForTick is wakeReplica after a change of which no Flush follows.
func (l *Loop) wakeForTick(r *replica) {
	l.requestHousekeeping(r)
	l.watchElection(r)
	l.timers.hasWork = true
}

// requestHousekeeping ends the idleness of r.
func (l *Loop) requestHousekeeping(r *replica) {
	r.isIdle = false
	l.wakeReplica(r)
}

// wakeReplicasIf calls needsTick on every running replica.
func (l *Loop) wakeReplicasIf(needsTick func(*raft.Replica) bool) {
	for _, r := range l.running {
		if needsTick(&r.raft) {
			l.wakeForTick(r)
		}
	}
}

// WakeGroup says that the faults of the jobs of Group have changed.
type WakeGroup struct{ Group *task.Group }

func (event WakeGroup) handle(l *Loop) {
	if r := l.findRunning(event.Group); r != nil {
		l.requestHousekeeping(r)
	}
}

// IsAsleep reports whether the replica of the group id runs and sleeps. It is for the simulator.
func (l *Loop) IsAsleep(id wire.GroupID) bool {
	return l.replicas[id] != nil && l.replicas[id].isAsleep
}

func (l *Loop) canSleep(r *replica) bool {
	return r.isIdle && r.raft.CanSleep() && (r.machine.detector == nil || !r.machine.detector.HasCheckInProgress())
}

// sleepIfIdle reports whether r, which has just had its Tick, has fallen asleep.
func (l *Loop) sleepIfIdle(r *replica) bool {
	if !l.canSleep(r) {
		return false
	}
	r.isAsleep = true
	r.raft.Sleep()
	l.sleepers.count++
	l.publishProgress(r)
	return true
}

// sweepSleepers queues the housekeeping of the next sleeping replicas. It visits each as often as an idle one, but no
// more than one tick's share of the groups in that time.
func (l *Loop) sweepSleepers() {
	s := &l.sleepers
	s.sweepCredit += min(len(l.running), l.getGroupsPerTick()) * l.timers.intervalCount
	for ; s.sweepCredit >= idleTickInterval && len(l.running) > 0; s.sweepCredit -= idleTickInterval {
		s.sweepIndex = (s.sweepIndex + 1) % len(l.running)
		if r := l.running[s.sweepIndex]; r.isAsleep {
			l.housekeeping.push(r)
		}
	}
}
