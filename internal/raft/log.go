package raft

import (
	"slices"
	"sort"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// log is a replica's view of its log. It knows the term of every entry after base, but holds only a suffix in memory.
//
//	base.Index <= (entries on disk only) < firstInMemory <= (tail) <= last
//	durable <= submitted <= last
type log struct {
	environment *Environment

	base     wire.Position
	last     uint64
	lastTerm uint64 // getTerm(last)
	// All entries from lastTermIndex to last have lastTerm, so that getTerm seldom needs termStarts.
	lastTermIndex uint64
	termStarts    []wire.Position    // the first entry of each term after base
	history       []*wire.Membership // ascending; the first is the one in effect at the snapshot, or is empty

	// submitted is the last index handed to the writer, and durable the last one known to be synced. Truncation lowers
	// both, so the completion of a write never vouches for entries that have since been replaced.
	submitted, durable uint64
	// writeEnds holds the last index that each write in flight makes durable. Truncation lowers these too.
	writeEnds [MaxWritesInFlight]uint64

	tail      fifo.Queue[wire.Entry]
	tailBytes int
	// reusableIndex is the last entry whose data the state machine no longer refers to.
	reusableIndex uint64
	// appendedBytes is the total size of all entries ever appended, but for those that a leader has overwritten while they
	// were in memory. It drives snapshots and the retention.
	appendedBytes uint64
}

func newLog(environment *Environment, stored *wire.StoredGroup) log {
	membership := stored.Snapshot.Membership
	if membership == nil {
		membership = &wire.Membership{}
	}
	l := log{
		environment: environment, base: stored.Base, last: stored.LastIndex,
		termStarts: slices.Clone(stored.TermStarts),
		history:    append([]*wire.Membership{membership}, stored.Memberships...),
		submitted:  stored.LastIndex, durable: stored.LastIndex, appendedBytes: stored.LogBytes,
	}
	l.lastTerm = l.findTerm(l.last)
	l.lastTermIndex = l.last
	return l
}

func (l *log) getFirstInMemory() uint64 { return l.last + 1 - uint64(l.tail.GetLength()) }

// getTerm returns the term of the entry at index, which must be in [base.Index, last].
func (l *log) getTerm(index uint64) uint64 {
	if index >= l.lastTermIndex {
		return l.lastTerm
	}
	return l.findTerm(index)
}

func (l *log) findTerm(index uint64) uint64 {
	count := len(l.termStarts)
	if count > 0 && index < l.termStarts[count-1].Index {
		count = l.countTermsUpTo(index)
	}
	if count == 0 {
		return l.base.Term
	}
	return l.termStarts[count-1].Term
}

func (l *log) countTermsUpTo(index uint64) int {
	return sort.Search(len(l.termStarts), func(i int) bool { return l.termStarts[i].Index > index })
}

func (l *log) contains(position wire.Position) bool {
	return position.Index >= l.base.Index && position.Index <= l.last && l.getTerm(position.Index) == position.Term
}

// findPossibleMatch returns the last entry at or before limit.Index whose term is at most limit.Term. If that entry
// has been compacted, the result's index is below base.Index and its term is zero.
func (l *log) findPossibleMatch(limit wire.Position) wire.Position {
	index := min(limit.Index, l.last)
	for i := l.countTermsUpTo(index) - 1; i >= 0 && l.termStarts[i].Term > limit.Term; i-- {
		index = l.termStarts[i].Index - 1
	}
	if index < l.base.Index || l.getTerm(index) > limit.Term {
		return wire.Position{Index: min(index, l.base.Index-1)}
	}
	return wire.Position{Index: index, Term: l.getTerm(index)}
}

// getTail returns the entries from first, which must be in memory, to the end. They are valid until the log changes.
func (l *log) getTail(first uint64) []wire.Entry {
	return l.tail.GetItems()[first-l.getFirstInMemory():]
}

func (l *log) getMembership() *wire.Membership { return l.history[len(l.history)-1] }

func (l *log) getMembershipAt(index uint64) *wire.Membership {
	i := len(l.history) - 1
	for i > 0 && l.history[i].Position.Index > index {
		i--
	}
	return l.history[i]
}

// append adds entry, whose index must be last+1 and whose Data must be immutable unless Environment.CopiesData.
func (l *log) append(entry *wire.Entry) {
	if entry.Term != l.lastTerm {
		l.termStarts = append(l.termStarts, entry.Position())
		l.lastTerm = entry.Term
		l.lastTermIndex = entry.Index
	}
	stored := *entry
	if l.environment.CopiesData(entry) {
		stored.Data = l.environment.buffers.copyData(entry.Data)
	}
	l.tail.Push(stored)
	l.last++
	size := entry.Size()
	l.appendedBytes += uint64(size)
	l.tailBytes += size
	l.environment.MemoryBytes += size
	if entry.Kind == wire.EntryMembership {
		decoder := wire.NewDecoder(entry.Data)
		l.history = append(l.history, wire.DecodeMembership(&decoder))
	}
}

// skipTo extends a durable log up to last, by size bytes of entries of its last term that are on disk only.
func (l *log) skipTo(last uint64, size int) {
	l.evict(l.last)
	l.last = last
	l.submitted = last
	l.durable = last
	l.appendedBytes += uint64(size)
}

// truncate drops the entries after last.
func (l *log) truncate(last uint64) {
	dropped := l.getTail(max(last+1, l.getFirstInMemory()))
	l.release(dropped)
	l.tail.Truncate(l.tail.GetLength() - len(dropped))
	l.last = last
	l.limitWritten(last)
	l.termStarts = l.termStarts[:l.countTermsUpTo(last)]
	l.lastTerm = l.findTerm(last)
	l.lastTermIndex = last
	for len(l.history) > 1 && l.getMembership().Position.Index > last {
		l.history = l.history[:len(l.history)-1]
	}
}

// limitWritten makes the entries after last count as neither durable nor submitted.
func (l *log) limitWritten(last uint64) {
	l.submitted = min(l.submitted, last)
	l.durable = min(l.durable, last)
	for slot := range l.writeEnds {
		l.writeEnds[slot] = min(l.writeEnds[slot], last)
	}
}

// evict drops the durable entries up to index from memory.
func (l *log) evict(index uint64) {
	first := l.getFirstInMemory()
	index = min(index, l.durable)
	if index < first {
		return
	}
	count := int(index + 1 - first)
	if l.reusableIndex >= first {
		l.environment.reuseBuffers(l.tail.GetItems()[:min(index, l.reusableIndex)+1-first])
	}
	l.release(l.tail.GetItems()[:count])
	l.tail.Drop(count)
}

func (l *log) release(entries []wire.Entry) {
	size := wire.SumSizes(entries)
	l.tailBytes -= size
	l.environment.MemoryBytes -= size
}

// compact forgets the entries up to index, which a durable snapshot covers.
func (l *log) compact(index uint64) {
	l.evict(index)
	l.base = wire.Position{Index: index, Term: l.getTerm(index)}
	l.termStarts = slices.Delete(l.termStarts, 0, l.countTermsUpTo(index))
	l.history = slices.Delete(l.history, 0, slices.Index(l.history, l.getMembershipAt(index)))
}

// replace drops every entry and restarts the log after snapshot. Only committed entries still count as durable.
func (l *log) replace(snapshot *wire.Snapshot, commit uint64) {
	l.truncate(l.getFirstInMemory() - 1)
	l.limitWritten(commit)
	l.base = snapshot.Position
	l.last = snapshot.Position.Index
	l.lastTerm = snapshot.Position.Term
	l.lastTermIndex = l.last
	l.termStarts = nil
	l.history = []*wire.Membership{snapshot.Membership}
}

// limitEntries returns the longest prefix of entries within maxBytes, but at least one entry, and its size.
func limitEntries(entries []wire.Entry, maxBytes int) ([]wire.Entry, int) {
	size := 0
	for i := range entries {
		if i > 0 && size+entries[i].Size() > maxBytes {
			return entries[:i], size
		}
		size += entries[i].Size()
	}
	return entries, size
}
