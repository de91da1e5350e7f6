package wal

import (
	"errors"
	"fmt"
	"math"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxQueuedAppends keeps index.appends, and the groups that it names, in the L1 cache.
const maxQueuedAppends = 128

// entriesHeader is what the index needs from a record of entries. first and last are zero if it has none.
type entriesHeader struct {
	entryRange
	commitIndex uint64
	id          wire.GroupID
	group       *groupIndex
}

// readFrom reads the commit index, and the count and first index with which wire.AppendEntries starts.
func (h *entriesHeader) readFrom(decoder *wire.Decoder) {
	h.commitIndex = decoder.ReadUvarint()
	if count := decoder.ReadCount(1); count > 0 {
		if first := decoder.ReadUvarint(); first > 0 && first <= math.MaxInt64 {
			h.first, h.last = first, first+uint64(count)-1
		} else {
			decoder.Fail()
		}
	}
}

// applyFrame applies the records of the frame at frameOffset in the newest segment.
func (x *index) applyFrame(body []byte, frameOffset int64) error {
	defer x.applyAppends()
	var decoder wire.Decoder
	ordinal, offset := x.getNewestOrdinal(), frameOffset+frameHeaderBytes
	for len(body) > 0 {
		record := cutRecord(body)
		if record == nil || !x.applyRecord(record, &decoder, newLocation(ordinal, offset, len(record))) {
			name := formatSegmentName(x.getSegment(ordinal).file.number)
			if errors.Is(decoder.Err(), wire.ErrUnknownField) {
				return fmt.Errorf("%w, in the record at offset %d of %s", decoder.Err(), offset, name)
			}
			return fmt.Errorf("%w: malformed record at offset %d of %s", ErrCorrupt, offset, name)
		}
		body, offset = body[len(record):], offset+int64(len(record))
	}
	return nil
}

// applyRecord applies the record, or queues it in x.appends. It reports whether the record is well formed.
func (x *index) applyRecord(record []byte, decoder *wire.Decoder, stored location) bool {
	kind, groupID := parseRecord(record, decoder)
	isQueued := kind == recordEntries && !x.recovering
	if !isQueued || len(x.appends) == maxQueuedAppends {
		x.applyAppends()
	}
	switch {
	case isQueued:
		x.appends = append(x.appends, entriesHeader{})
		header := &x.appends[len(x.appends)-1]
		header.id, header.location = groupID, stored
		header.readFrom(decoder)
	case kind == recordHostState:
		x.hostState = wire.DecodeHostState(decoder)
	case kind == recordPeerState:
		x.peers = putPeerState(x.peers, wire.DecodePeerState(decoder))
	default:
		x.applyGroupRecord(x.ensureGroup(groupID, stored.ordinal), kind, decoder, stored)
	}
	return decoder.Err() == nil
}

// applyAppends empties x.appends. With thousands of groups nearly every group is a cache miss, and the processor
// overlaps the misses only in short loops. See journal/wal-io.md.
func (x *index) applyAppends() {
	for i := range x.appends {
		x.appends[i].group = x.ensureGroup(x.appends[i].id, x.appends[i].location.ordinal)
	}
	for i := range x.appends {
		header := &x.appends[i]
		header.group.commitIndex = max(header.group.commitIndex, header.commitIndex)
	}
	for i := range x.appends {
		if header := &x.appends[i]; header.last > 0 {
			x.appendExtent(header.group, header.first, header.last, header.location)
		}
	}
	x.appends = x.appends[:0]
}

func (x *index) applyGroupRecord(group *groupIndex, kind recordKind, decoder *wire.Decoder, stored location) {
	switch kind {
	case recordEntries, recordRelocatedEntries:
		x.applyEntries(group, kind == recordRelocatedEntries, decoder, stored)
	case recordHardState:
		group.hardState = wire.DecodeHardState(decoder)
	case recordSnapshot:
		x.setLocation(&group.snapshot, stored)
		if x.recovering {
			group.history.snapshot = wire.DecodeSnapshot(decoder)
			decoder.ReadBytes() // the inline payload
			group.history.snapshotStarts = wire.DecodeSnapshotStarts(decoder)
			group.history.skippedCommands = wire.DecodeSkippedCommands(decoder)
		}
	case recordDiscardLog:
		x.discardEntries(group, wire.DecodePosition(decoder))
	case recordCompact:
		x.compactEntries(group, wire.DecodePosition(decoder))
	case recordDeleteGroup:
		x.deleteGroup(group)
	case recordGroupState:
		group.hardState = wire.DecodeHardState(decoder)
		x.compactEntries(group, wire.DecodePosition(decoder))
		group.commitIndex = decoder.ReadUvarint()
		x.addLiveBytes(group.stateOrdinal, -groupStateBytes)
		x.addLiveBytes(stored.ordinal, groupStateBytes)
		group.stateOrdinal = stored.ordinal
	default:
		decoder.Fail()
	}
}

// applyEntries applies a relocated record, or any record of entries during recovery.
func (x *index) applyEntries(group *groupIndex, relocated bool, decoder *wire.Decoder, stored location) {
	header, prefix := entriesHeader{entryRange: entryRange{location: stored}}, *decoder
	if header.readFrom(&prefix); prefix.Err() != nil {
		decoder.Fail()
	}
	if group.commitIndex = max(group.commitIndex, header.commitIndex); header.last == 0 {
		return
	}
	if !relocated {
		x.appendExtent(group, header.first, header.last, stored)
	} else if existing := group.findExtent(header.last); existing != nil {
		x.setLocation(&existing.location, stored)
	} else if x.recovering {
		group.history.addRelocatedRange(header.entryRange)
	}
	if x.recovering {
		if !relocated {
			group.history.truncate(header.first)
		}
		decoder.ReadUvarint() // the commit index
		x.scratchEntries = wire.DecodeEntries(decoder, x.scratchEntries[:0])
		if err := group.history.addEntries(x.scratchEntries); err != nil {
			decoder.FailWithCause(err)
		}
	}
}
