package raft

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A large entry travels on the bulk lane, so that probes and the entries of other groups pass it. Lanes are not ordered
// with each other, so the messages that a group has in flight to one host all take one lane: a small entry follows a
// large one on the bulk lane, and any other change of lane waits for the answers. See journal/large-entries.md.

// IsLarge reports whether an entry of size bytes takes the bulk lane.
func (l *Limits) IsLarge(size int) bool {
	return size > cmp.Or(l.LargeEntryBytes, max(l.AppendBytes, maxRecordBytes))
}

// SelectLane returns the lane for the next entry of a group, and reports whether nothing in flight stands in its way.
// current is the lane of the entries in flight, if hasInflight. hasLarge says that they or the next include a large one.
func SelectLane(current wire.Lane, hasInflight, hasLarge bool) (lane wire.Lane, isReady bool) {
	lane = wire.LaneData
	if hasLarge {
		lane = wire.LaneBulk
	}
	return lane, !hasInflight || lane == current
}

// getLane returns the lane of the appends in flight to f, or the data lane if there are none.
func (f *follower) getLane() wire.Lane {
	if len(f.inflight) == 0 {
		return wire.LaneData
	}
	return f.inflight[len(f.inflight)-1].lane
}

// waitsForLane reports whether the entry at f.next, which is in memory, must wait for f to acknowledge the earlier ones.
func (f *follower) waitsForLane(isLarge bool) bool {
	hasLarge := isLarge || f.getLane() == wire.LaneBulk &&
		slices.ContainsFunc(f.inflight, func(sent inflightAppend) bool { return sent.isLarge })
	_, isReady := SelectLane(f.getLane(), len(f.inflight) > 0, hasLarge)
	return !isReady
}

// The loop does not copy the data of a large entry into or out of a frame, which would stop all groups for milliseconds.

// DetachLargeData returns entries for a message, and the data that it must be completed with by AttachData, or nil.
func (e *Environment) DetachLargeData(entries []wire.Entry) (_ []wire.Entry, data []byte) {
	last := len(entries) - 1
	if last < 0 || !e.Limits.IsLarge(len(entries[last].Data)) {
		return entries, nil
	}
	entries = slices.Clone(entries)
	data, entries[last].Data = entries[last].Data, nil
	return entries, data
}

// AttachData completes the latest message, which was sent on lane of link, with the result of DetachLargeData.
func (e *Environment) AttachData(link *Link, lane wire.Lane, data []byte) {
	if data != nil {
		link.Buffers[lane] = wire.ReserveData(link.Buffers[lane], e.lastMessageOffset, len(data))
		e.closeFrame(link, lane, data)
	}
}

// RetainData prepares entries, which are from the current frame, for a log. An entry keeps the whole frame only if it is
// most of it.
func (e *Environment) RetainData(entries []wire.Entry) {
	if last := len(entries) - 1; last >= 0 && e.OwnedFrameBytes > 0 && len(entries[last].Data) > e.OwnedFrameBytes*3/4 {
		entries[last].Data = slices.Clip(entries[last].Data)
		entries = entries[:last]
	}
	e.cloneUncopiedData(entries)
}

// linkWindow holds the unacknowledged entries of all groups to one peer, and the groups that wait for space. Large
// entries have a window of their own, because two of them would fill the common one.
type linkWindow struct {
	bytes   int
	blocked []blockedFollower
}

// blockedFollower is a follower of group that waits for space in a linkWindow.
type blockedFollower struct {
	group    wire.GroupID
	follower *follower
}

func (l *Link) getWindow(isLarge bool) *linkWindow {
	if isLarge {
		return &l.largeWindow
	}
	return &l.window
}

// GetInflightBytes returns the size of the unacknowledged entries of all groups.
func (l *Link) GetInflightBytes() int { return l.window.bytes + l.largeWindow.bytes }
