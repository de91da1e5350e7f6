package wal

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupStateBytes is what a group's hard state, base and commit index count for in live bytes.
const groupStateBytes = 64

// maxDoubledExtentCount is the length up to which a group's array of extents grows by doubling.
const maxDoubledExtentCount = 64 << 10

// location says where a record is stored. The zero value means none.
type location struct {
	offset   uint32
	ordinal  uint16 // of the segment; see index.firstOrdinal
	sizeCode uint16 // a 2-bit exponent of 64 and a 14-bit mantissa
}

func newLocation(ordinal uint16, offset int64, size int) location {
	exponent := 0
	for ; size >= 1<<14; exponent++ {
		size = (size + 63) / 64
	}
	return location{offset: uint32(offset), ordinal: ordinal, sizeCode: uint16(exponent<<14 | size)}
}

// getSize returns an upper bound on the size of the record, which is exact below 16 KiB.
func (l location) getSize() int64 { return int64(l.sizeCode&(1<<14-1)) << (l.sizeCode >> 14 * 6) }

// extent maps the entries after the preceding extent, up to lastIndex, to the record that holds them.
type extent struct {
	lastIndex uint32 // the low 32 bits
	location  location
}

// groupIndex is the durable state of one group.
type groupIndex struct {
	extents []extent
	// The first and last entry in extents, if there is one. lastIndex saves every append a cache miss.
	firstIndex, lastIndex uint64
	commitIndex           uint64
	base                  wire.Position
	id                    wire.GroupID
	history               *groupHistory // nil except during recovery
	snapshot              location
	hardState             wire.HardState
	stateOrdinal          uint16 // the oldest segment on which hardState, base and commitIndex depend
	truncationCount       uint32
}

func (g *groupIndex) getLastIndex(position int) uint64 {
	return g.firstIndex + uint64(g.extents[position].lastIndex-uint32(g.firstIndex))
}

func (g *groupIndex) getFirstIndex(position int) uint64 {
	if position == 0 {
		return g.firstIndex
	}
	return g.getLastIndex(position-1) + 1
}

func (g *groupIndex) getRange(position int) entryRange {
	return entryRange{
		first: g.getFirstIndex(position), last: g.getLastIndex(position), location: g.extents[position].location,
	}
}

// searchExtents returns the position of the first extent that ends at or after entryIndex.
func (g *groupIndex) searchExtents(entryIndex uint64) int {
	return sort.Search(len(g.extents), func(i int) bool { return g.getLastIndex(i) >= entryIndex })
}

// findExtent returns the extent that ends exactly at lastIndex, or nil.
func (g *groupIndex) findExtent(lastIndex uint64) *extent {
	if i := g.searchExtents(lastIndex); i < len(g.extents) && g.getLastIndex(i) == lastIndex {
		return &g.extents[i]
	}
	return nil
}

// index is the state that results from applying all durable records in order.
type index struct {
	segments     []*segment // oldest first
	firstOrdinal uint16     // of segments[0]; the ordinals of later segments follow consecutively, and wrap around
	groups       map[wire.GroupID]*groupIndex
	groupList    []*groupIndex // append-only
	hostState    wire.HostState
	peers        []wire.PeerState // ascending by Host
	liveBytes    int64
	recovering   bool
	hasDeletion  bool // a group with data has been deleted since the log last shrank

	appends        []entriesHeader // read from the current frame, and not applied yet
	scratchEntries []wire.Entry    // for recovery
}

func (x *index) getSegment(ordinal uint16) *segment { return x.segments[ordinal-x.firstOrdinal] }

func (x *index) getNewestOrdinal() uint16 { return x.firstOrdinal + uint16(len(x.segments)-1) }

func (x *index) addLiveBytes(ordinal uint16, delta int64) {
	x.getSegment(ordinal).liveBytes += delta
	x.liveBytes += delta
}

// setLocation overwrites *target, and moves the live bytes from the old record to the new one.
func (x *index) setLocation(target *location, value location) {
	if size := target.getSize(); size > 0 {
		x.addLiveBytes(target.ordinal, -size)
	}
	if *target = value; value.getSize() > 0 {
		x.addLiveBytes(value.ordinal, value.getSize())
	}
}

func (x *index) releaseExtents(extents []extent) {
	for i := range extents {
		if stored := extents[i].location; stored != lostLocation {
			x.addLiveBytes(stored.ordinal, -stored.getSize())
		}
	}
}

func (x *index) ensureGroup(id wire.GroupID, ordinal uint16) *groupIndex {
	group := x.groups[id]
	if group == nil {
		group = &groupIndex{id: id, stateOrdinal: ordinal}
		if x.recovering {
			group.history = &groupHistory{}
		}
		x.groups[id], x.groupList = group, append(x.groupList, group)
		x.addLiveBytes(ordinal, groupStateBytes)
	}
	return group
}

// appendExtent drops the entries from index first on, and adds the entries from first to last.
func (x *index) appendExtent(group *groupIndex, first, last uint64, stored location) {
	if len(group.extents) > 0 && first != group.lastIndex+1 {
		group.truncationCount++
		keptCount := 0 // also if first would leave a hole, which recovery then reports
		if first > group.firstIndex && first <= group.lastIndex {
			keptCount = group.searchExtents(first-1) + 1
			group.extents[keptCount-1].lastIndex = uint32(first - 1)
		}
		x.releaseExtents(group.extents[keptCount:])
		group.extents = group.extents[:keptCount]
	}
	if last <= group.base.Index { // then no extent is left
		return
	}
	if len(group.extents) == 0 {
		group.firstIndex = max(first, group.base.Index+1)
	}
	if count := len(group.extents); count == cap(group.extents) {
		// append grows a long array by a quarter, and would leave four times its final size as garbage.
		group.extents = slices.Grow(group.extents, min(count, maxDoubledExtentCount))
	}
	group.extents, group.lastIndex = append(group.extents, extent{lastIndex: uint32(last), location: stored}), last
	x.addLiveBytes(stored.ordinal, stored.getSize())
}

func (x *index) compactEntries(group *groupIndex, base wire.Position) {
	if base.Index <= group.base.Index {
		return
	}
	droppedCount := group.searchExtents(base.Index + 1)
	x.releaseExtents(group.extents[:droppedCount])
	switch kept := group.extents[droppedCount:]; {
	case cap(group.extents) > 4*len(group.extents)+16: // the group has become less busy
		group.extents = append([]extent(nil), kept...)
	case len(kept) <= 4*droppedCount: // a move keeps the array, and costs little for each dropped extent
		group.extents = append(group.extents[:0], kept...)
	default:
		group.extents = kept
	}
	group.base, group.firstIndex = base, max(group.firstIndex, base.Index+1)
	if x.recovering {
		group.history.compact(base.Index)
	}
}

func (x *index) discardEntries(group *groupIndex, base wire.Position) {
	group.truncationCount++
	x.releaseExtents(group.extents)
	group.extents, group.base = nil, base
	if x.recovering {
		*group.history = groupHistory{} // a snapshot record follows, unless the group is deleted
	}
}

func (x *index) deleteGroup(group *groupIndex) {
	x.hasDeletion = x.hasDeletion || len(group.extents) > 0 || group.snapshot.getSize() > 0
	x.discardEntries(group, wire.Position{})
	x.setLocation(&group.snapshot, location{})
	group.commitIndex = 0
	if x.recovering {
		group.history.deleted = true
	}
}

// putSorted inserts value into values, which ascend by key, or replaces the element with the same key.
func putSorted[T any, K cmp.Ordered](values []T, value T, getKey func(T) K) []T {
	position, found := slices.BinarySearchFunc(values, getKey(value), func(element T, key K) int {
		return cmp.Compare(getKey(element), key)
	})
	if !found {
		return slices.Insert(values, position, value)
	}
	values[position] = value
	return values
}
