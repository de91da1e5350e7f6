package raft

import (
	"slices"
	"sort"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GetTermStart returns the start of term, or zero if the replica does not know it.
func (r *Replica) GetTermStart(term uint64) wire.TermStart {
	if i, isKnown := r.findTermStart(term); isKnown {
		return r.termStarts[i]
	}
	return wire.TermStart{}
}

// findCommandStart returns the position in Replica.termStarts of the last start up to the last command of snapshot. An
// idle database has that as its tag, however many terms follow.
func (r *Replica) findCommandStart(snapshot *wire.Snapshot) (i int, isKnown bool) {
	count := sort.Search(len(r.termStarts), func(i int) bool { return r.termStarts[i].Position.Index > snapshot.GetCommandIndex() })
	return count - 1, count > 0
}

// ContradictsState reports whether this log is known to differ from one in which the term of start began there, and
// lasted at least until appliedIndex. If only that term is known, the index and the id of start are zero.
func (r *Replica) ContradictsState(start wire.TermStart, appliedIndex uint64) bool {
	l := &r.log
	last := wire.Position{Index: max(appliedIndex, start.Position.Index), Term: start.Position.Term}
	if last.Index >= l.base.Index && last.Index <= l.last && !l.contains(last) {
		return true
	}
	return slices.ContainsFunc(r.termStarts, func(known wire.TermStart) bool {
		return known.Position.Term == last.Term && start.ID != 0 && known != start ||
			known.Position.Term > last.Term && known.Position.Index <= last.Index
	})
}

// SetDatabaseTagged sets wire.HardState.DatabaseTagged.
func (r *Replica) SetDatabaseTagged(isTagged bool) {
	r.stateDirty = r.stateDirty || r.state.DatabaseTagged != isTagged
	r.state.DatabaseTagged = isTagged
}
