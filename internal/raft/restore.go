package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// StoreRestoredLog begins the log with snapshot, which may be zero, and entries. The last entry holds membership, which
// the catalog has recorded. The other voters begin empty, and vote for this one.
// It reports false, and does nothing, under the conditions of StoreFirstEntry.
func (r *Replica) StoreRestoredLog(
	snapshot *wire.Snapshot, entries []wire.Entry, membership *wire.Membership, isRunning bool,
) bool {
	if !r.canBeginLog(membership) {
		return false
	}
	if snapshot.Position.Index > 0 {
		r.log.replace(snapshot, 0)
		r.commit = snapshot.Position.Index
	}
	r.beginLog(entries, isRunning)
	if isRunning {
		r.timer.deadline = r.environment.Now // no other voter can campaign
	}
	return true
}
