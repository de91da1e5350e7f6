package wal

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// entryRange maps the entries from first to last to a record.
type entryRange struct {
	first, last uint64
	location    location
}

// groupHistory is what recovery collects about a group in addition to its groupIndex.
//
// Replay starts in the middle of the group's history, so it meets the newer entries first, and the relocated copies of
// older entries later and in any order.
type groupHistory struct {
	snapshot           wire.Snapshot
	snapshotStarts     []wire.TermStart
	skippedCommands    *wire.SkippedCommands
	termStarts         []wire.Position    // the lowest index seen in each term, ascending
	memberships        []*wire.Membership // ascending
	relocatedRanges    []entryRange       // those whose original record was not replayed, in order of replay
	lastRelocatedIndex uint64
	deleted            bool // replay has met a deletion, so no earlier log of the group is valid
}

func (h *groupHistory) addRelocatedRange(relocated entryRange) {
	h.relocatedRanges = append(h.relocatedRanges, relocated)
	h.lastRelocatedIndex = max(h.lastRelocatedIndex, relocated.last)
}

// addEntries returns the error of the first membership among entries that cannot be decoded.
func (h *groupHistory) addEntries(entries []wire.Entry) error {
	for i := range entries {
		entry := &entries[i]
		if i == 0 || entry.Term != entries[i-1].Term {
			h.addTermStart(entry.Position())
		}
		if entry.Kind == wire.EntryMembership {
			dataDecoder := wire.NewDecoder(entry.Data)
			membership := wire.DecodeMembership(&dataDecoder)
			if err := dataDecoder.Err(); err != nil {
				return err
			}
			membership.Position = entry.Position()
			h.memberships = putSorted(h.memberships, membership,
				func(m *wire.Membership) uint64 { return m.Position.Index })
		}
	}
	return nil
}

func (h *groupHistory) addTermStart(start wire.Position) {
	i, found := slices.BinarySearchFunc(h.termStarts, start.Term, func(p wire.Position, term uint64) int {
		return cmp.Compare(p.Term, term)
	})
	if found {
		h.termStarts[i].Index = min(h.termStarts[i].Index, start.Index)
	} else {
		h.termStarts = slices.Insert(h.termStarts, i, start)
	}
}

// truncate drops everything about the entries from index first on.
func (h *groupHistory) truncate(first uint64) {
	for n := len(h.termStarts); n > 0 && h.termStarts[n-1].Index >= first; n-- {
		h.termStarts = h.termStarts[:n-1]
	}
	for n := len(h.memberships); n > 0 && h.memberships[n-1].Position.Index >= first; n-- {
		h.memberships = h.memberships[:n-1]
	}
	if h.lastRelocatedIndex >= first {
		h.lastRelocatedIndex = first - 1
		h.relocatedRanges = slices.DeleteFunc(h.relocatedRanges, func(r entryRange) bool { return r.first >= first })
		for i := range h.relocatedRanges {
			h.relocatedRanges[i].last = min(h.relocatedRanges[i].last, first-1)
		}
	}
}

// compact drops everything about the entries up to baseIndex.
func (h *groupHistory) compact(baseIndex uint64) {
	for len(h.termStarts) > 1 && h.termStarts[1].Index <= baseIndex+1 {
		h.termStarts = h.termStarts[1:]
	}
	h.dropMemberships(baseIndex)
	h.relocatedRanges = slices.DeleteFunc(h.relocatedRanges, func(r entryRange) bool { return r.last <= baseIndex })
}

func (h *groupHistory) dropMemberships(lastIndex uint64) {
	for len(h.memberships) > 0 && h.memberships[0].Position.Index <= lastIndex {
		h.memberships = h.memberships[1:]
	}
}

// listRanges returns the ranges of all known entries, ascending, each with its newest location.
func (g *groupIndex) listRanges() []entryRange {
	ranges := g.history.relocatedRanges
	slices.Reverse(ranges)
	slices.SortStableFunc(ranges, func(a, b entryRange) int { return cmp.Compare(a.last, b.last) })
	ranges = slices.CompactFunc(ranges, func(a, b entryRange) bool { return a.last == b.last })
	ranges = slices.Grow(ranges, len(g.extents))
	for i := range g.extents {
		ranges = append(ranges, g.getRange(i))
	}
	return ranges
}

// selectContiguous returns the extents of the entries that follow baseIndex without a hole, and their last index.
func selectContiguous(ranges []entryRange, baseIndex uint64) (extents []extent, lastIndex uint64) {
	extents, lastIndex = make([]extent, 0, len(ranges)), baseIndex
	for _, r := range ranges {
		if r.first > lastIndex+1 {
			break
		}
		if r.last > lastIndex {
			extents, lastIndex = append(extents, extent{lastIndex: uint32(r.last), location: r.location}), r.last
		}
	}
	return extents, lastIndex
}

// recoveredGroup is a group's snapshot and the entries that follow it without a hole.
type recoveredGroup struct {
	stored wire.StoredGroup
	index  groupIndex
	intact bool // nothing that replay met had to be left out
}

// resolveHistory consumes the group's history. The caller must not use the group's entries or history afterwards.
func (g *groupIndex) resolveHistory() recoveredGroup {
	history, ranges, snapshot := g.history, g.listRanges(), g.history.snapshot.Position
	base := g.base
	extents, lastIndex := selectContiguous(ranges, base.Index)
	intact := base.Index <= snapshot.Index && snapshot.Index <= lastIndex
	if !intact {
		base = snapshot
		extents, lastIndex = selectContiguous(ranges, base.Index)
	}
	intact = intact && (len(ranges) == 0 || ranges[len(ranges)-1].last <= lastIndex)

	history.relocatedRanges = nil
	history.truncate(lastIndex + 1)
	history.compact(base.Index)
	history.dropMemberships(snapshot.Index)
	result := recoveredGroup{index: *g, intact: intact, stored: wire.StoredGroup{
		ID: g.id, HardState: g.hardState, Snapshot: history.snapshot, Base: base, LastIndex: lastIndex,
		CommitIndex: max(min(g.commitIndex, lastIndex), snapshot.Index), SnapshotStarts: history.snapshotStarts,
		Memberships: append([]*wire.Membership(nil), history.memberships...), SkippedCommands: history.skippedCommands,
	}}
	if lastIndex > base.Index && len(history.termStarts) > 0 {
		history.termStarts[0].Index = base.Index + 1
		result.stored.TermStarts = history.termStarts
	}
	resolved := &result.index
	resolved.extents, resolved.firstIndex, resolved.base, resolved.history = extents, base.Index+1, base, nil
	resolved.lastIndex, resolved.commitIndex = lastIndex, result.stored.CommitIndex
	retainedCount := resolved.searchExtents(snapshot.Index + 1)
	result.stored.LogBytes = estimateEntryBytes(extents[retainedCount:], lastIndex-snapshot.Index)
	result.stored.LogSpans = append(resolved.listSpans(0, retainedCount, base.Index),
		resolved.listSpans(retainedCount, len(extents), snapshot.Index)...)
	return result
}

// maxSpanCount limits the result of listSpans.
const maxSpanCount = 16

// listSpans divides the entries after previousIndex in extents[start:end] into spans of similar size.
func (g *groupIndex) listSpans(start, end int, previousIndex uint64) (spans []wire.LogSpan) {
	if start == end {
		return nil
	}
	targetBytes := estimateEntryBytes(g.extents[start:end], g.getLastIndex(end-1)-previousIndex) / maxSpanCount
	var spanBytes uint64
	for i := start; i < end; i++ {
		lastIndex := g.getLastIndex(i)
		spanBytes += estimateEntryBytes(g.extents[i:i+1], lastIndex-previousIndex)
		previousIndex = lastIndex
		if spanBytes > targetBytes || i == end-1 {
			spans, spanBytes = append(spans, wire.LogSpan{LastIndex: lastIndex, Bytes: spanBytes}), 0
		}
	}
	return spans
}

// estimateEntryBytes approximates the total Entry.Size of the entryCount entries in extents.
func estimateEntryBytes(extents []extent, entryCount uint64) uint64 {
	totalBytes := entryCount * wire.EntryOverheadBytes
	for _, live := range extents {
		totalBytes += uint64(live.location.getSize())
	}
	return totalBytes
}
