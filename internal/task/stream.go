package task

import (
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/pipe"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// OpenStream is an ApplyItem that captures a view for another replica. The worker completes Snapshot.TrailingCount, and
// sets the other fields. Unless Err is set, the loop must read Producer to its end or abort it.
type OpenStream struct {
	Group    *Group
	Snapshot wire.Snapshot
	Producer *pipe.Producer
	// CheckIndex is that of SaveSnapshot. HeaderBytes and EstimatedBytes are those of wire.StreamDescription.
	CheckIndex, HeaderBytes, EstimatedBytes uint64
	Err                                     error
}

// ReadStream reads at most MaxBytes of the stream with Key. Checksum covers the payload up to the end of Data.
type ReadStream struct {
	Group    *Group
	Key      uint64
	Producer *pipe.Producer
	MaxBytes int
	Priority iobudget.Priority

	Data     []byte
	Checksum uint32
	IsLast   bool
	Err      error
}

// StreamSink is where the WriteChunk tasks of a stream put its payload.
type StreamSink struct {
	// Stage, if set, gets the bytes after the first HeaderBytes, and stores them under StagedID.
	Stage                 *pipe.Stage
	StagedID, HeaderBytes uint64
	// EstimatedBytes and Starts are those of the wire.StreamDescription. Workers leave them alone.
	EstimatedBytes uint64
	Starts         []wire.TermStart

	// WrittenBytes and Checksum describe the payload so far, if Stage is set. They belong to the task in progress.
	WrittenBytes uint64
	Checksum     uint32
}

// DiscardStaged removes a staged snapshot from the database of Group.
type DiscardStaged struct {
	Group *Group
	ID    uint64
	Err   error
}

// ErrStagedMissing is the result of a Restore whose staged state the database does not have.
var ErrStagedMissing = errors.New("the database lacks the staged snapshot")

func (*ReadStream) isTask()    {}
func (*DiscardStaged) isTask() {}

func (*OpenStream) isCompletion()    {}
func (*ReadStream) isCompletion()    {}
func (*DiscardStaged) isCompletion() {}
