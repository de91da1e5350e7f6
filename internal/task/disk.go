package task

import (
	"io"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ReadEntries reads at least one entry, starting at First, from the write-ahead log.
type ReadEntries struct {
	Group       *Group
	First, Last uint64
	MaxBytes    int
	ForFollower raft.LogRead // zero if the entries are for the state machine
	Priority    iobudget.Priority

	Entries []wire.Entry
	Err     error
}

// ReadChunk reads part of a snapshot's payload for a peer.
type ReadChunk struct {
	Group    *Group
	Snapshot wire.Snapshot
	Offset   uint64
	MaxBytes int
	Priority iobudget.Priority
	Data     []byte
	Err      error

	Receiver wire.HostID
}

// WriteChunk appends Parts to an incoming snapshot, and creates Writer for the first chunk. After the last chunk it
// verifies the payload and completes Snapshot and Inline. On an error it removes what was written.
type WriteChunk struct {
	Group       wire.GroupID
	Snapshot    wire.Snapshot
	Parts       [][]byte
	IsLast      bool
	Priority    iobudget.Priority
	Reservation *reserve.Reservation // or nil
	Sink        *StreamSink          // nil unless the source is a stream
	Writer      *snapshot.Writer
	Inline      []byte
	Err         error
}

// SaveSnapshot takes a snapshot. It starts as an ApplyItem, for which the apply worker sets View, and continues as
// a Task that writes View and completes Snapshot and Inline. Either step may set Err and post the task back.
type SaveSnapshot struct {
	Group    *Group
	Snapshot wire.Snapshot
	Priority iobudget.Priority
	View     io.WriterTo
	Inline   []byte
	Err      error
	// CheckIndex is the least index of a hash check that covers the snapshot.
	CheckIndex uint64
	// IsLimitedToSpareSpace says that the snapshot fails rather than take the space that commands need, beyond its
	// first CreditBytes.
	IsLimitedToSpareSpace bool
	CreditBytes           int64

	// AppendedBytes is raft.GetAppendedBytes at the index of Snapshot. A worker that selects an earlier checkpoint replaces both.
	AppendedBytes uint64
	// RepairsDamage records the state of the loop at the start of the task.
	RepairsDamage bool
}

// DiscardSnapshot aborts Writer if that is set, and otherwise removes a snapshot file.
type DiscardSnapshot struct {
	Group  wire.GroupID
	File   uint64
	Writer *snapshot.Writer

	Err error
}

// SpaceReport is a measurement of the volume. The zero value says that its size is unknown, which sets no limit.
type SpaceReport struct {
	CapacityBytes int64
	// AvailableBytes and FollowerOvercommitBytes are those of raft.DiskSpace.
	AvailableBytes, FollowerOvercommitBytes int64
	// ReserveBytes is the space beyond AvailableBytes for commands that are already appended.
	ReserveBytes int64
	// HeadroomBytes is the part of AvailableBytes that the growth of snapshots leaves to commands.
	HeadroomBytes int64
	// IsScarce says that the host should free what it can, even at the cost of more writes.
	IsScarce bool
}
