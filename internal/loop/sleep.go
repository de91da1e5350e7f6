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
	r.isIdle, r.omittedTickCount = false, 0
	l.wakeReplica(r)
}

// wakeReplicasIf passes the change of a peer to every running replica. isAffected reports whether it concerns one.
func (l *Loop) wakeReplicasIf(isAffected func(*raft.Replica) bool) {
	for _, r := range l.running {
		if isAffected(&r.raft) && !l.deferWake(r) {
			l.wakeForTick(r)
		}
	}
}

// deferWake reports whether r, which a change of a peer concerns, can sleep on until a window admits it.
func (l *Loop) deferWake(r *replica) bool {
	switch {
	case !r.isAsleep || !l.hasManyGroups() || r.raft.IsLeader() && !r.raft.HasSupportedQuorum():
		return false
	case r.raft.IsLeader():
		l.queueInWindow(rejoinWindow, r)
	default:
		l.watchElection(r)
	}
	return true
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
	// The holder of a slot stays awake for its work, and a sleeper that waits for one has its work deferred.
	canDefer := l.hasManyGroups() && (!r.raft.IsLeader() || !r.hasSlot(rejoinWindow) && !r.hasSlot(handoverWindow))
	return r.isIdle && !r.hasTraffic && r.raft.CanSleep(canDefer) &&
		(r.machine.detector == nil || !r.machine.detector.HasCheckInProgress() || !r.raft.HasTrustedLeader())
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
	l.watchElection(r)
	if r.raft.HasUnsettledFollower() {
		l.queueInWindow(rejoinWindow, r)
	}
	if r.raft.IsLeader() && l.isIneligible() {
		l.queueInWindow(handoverWindow, r)
	}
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
			l.housekeeping.push(r, true)
		}
	}
}
