package loop

// Traffic is the commands and reads of a replica on the fast path. It does not end the replica's idleness. If it has
// finished by the next tick, that only releases its calls, and the replica keeps the rare housekeeping of an idle one. While
// the hosts' exchange stands for its heartbeats, it also gets a Tick only as often as on an idle host.
// See journal/group-costs.md.

// markActive notes traffic of r that needs no flush.
func (l *Loop) markActive(r *replica) {
	if r.isAsleep { // it could otherwise sleep at every tick at which it is due, and be awake at every sweep
		l.requestHousekeeping(r)
	}
	r.hasTraffic = true
	l.timers.hasWork = true
}

// markDirtyByTraffic is markDirty for a cause that is traffic if r is on the fast path.
func (l *Loop) markDirtyByTraffic(r *replica) {
	if r.raft.IsOnFastPath() {
		l.markActive(r)
		l.queueFlush(r)
	} else {
		l.markDirty(r)
	}
}

// finishTraffic releases the calls and the entries of the idle replica r. It reports false if r needs its housekeeping,
// because some are unfinished.
func (l *Loop) finishTraffic(r *replica) bool {
	l.observeApplied(r)
	r.evictEntries()
	last, _ := r.raft.GetStreamedIndexes()
	if !r.raft.IsOnFastPath() || r.hasWorkUpTo(last) || r.raft.GetFirstInMemory() <= last {
		return false
	}
	r.hasTraffic, r.hasCalls = false, false
	if last != r.publishedCommit {
		r.publishCommit()
		if r.raft.IsLeader() {
			l.publishProgress(r)
			r.reviewOmittedTicks()
		}
	}
	return true
}

// hasDeferredCommands reports whether r leads, and has commands on the fast path that its log does not hold yet.
func (r *replica) hasDeferredCommands() bool {
	last, _ := r.raft.GetStreamedIndexes()
	return r.raft.IsLeader() && last != r.raft.GetLastIndex()
}

// planOmittedTicks follows a Tick of r.
func (l *Loop) planOmittedTicks(r *replica) {
	r.omittedTickCount = 0
	if r.isIdle && l.hasShortRounds() && r.raft.CanOmitTicks() {
		r.omittedTickCount = uint8(maxTicksPerRound - 1 - l.getTickPhase(r, maxTicksPerRound))
	}
}

// reviewOmittedTicks gives r its next Tick if its traffic or its housekeeping has left work for that.
func (r *replica) reviewOmittedTicks() {
	if r.omittedTickCount > 0 && !r.raft.CanOmitTicks() {
		r.omittedTickCount = 0
	}
}

// omitTick reports whether r gets no Tick at the current tick. Without traffic, it reads only the first fields of r.
func (l *Loop) omitTick(r *replica) bool {
	if r.omittedTickCount == 0 || !l.hasShortRounds() || r.hasTraffic && r.raft.HasOverdueRecord() {
		return false
	}
	r.omittedTickCount--
	return true
}

// hasShortRounds reports whether a round of heartbeats takes one heartbeat interval.
func (l *Loop) hasShortRounds() bool {
	return l.environment.TicksPerRound == 1 && l.timers.intervalCount == 1
}
