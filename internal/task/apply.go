package task

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ApplyBatch is work for one group's state machine. Batches of one group must run in order.
type ApplyBatch struct {
	Group *Group
	Items []ApplyItem
	// Record, if set, is the encoding of a wire.Record. Items then holds only the Request and the index of each of its
	// entries for which a call waits. Record stays valid after the step, until the recipient adds one to ReleasedCount.
	Record        []byte
	ReleasedCount *atomic.Int32
}

// ApplyItem is one step of a state machine: Entry, unless Work is set.
type ApplyItem struct {
	Entry   wire.Entry
	Request *request.Request // to complete with the entry's result and then to release, or nil
	Work    Completion       // a *Restore, *SaveSnapshot, *OpenStream or *LoadDatabase
}

// Restore restores a state machine from Snapshot. It runs on the apply worker, which sets Err and posts it back.
type Restore struct {
	Group    *Group
	Snapshot wire.Snapshot
	// KeepsState restores only the sessions, because the state machine's database has the snapshot's commands.
	KeepsState bool
	// TermStart is that of the snapshot's last term, or zero if it is unknown.
	TermStart wire.TermStart
	Err       error
}

// LoadDatabase asks a state machine for the AppliedIndex of its database. After an error, Halted is posted instead.
type LoadDatabase struct {
	Group        *Group
	AppliedIndex uint64
	// LastIndex is that of the durable log at the replica's start. The worker leaves it alone.
	LastIndex uint64
	// Lineage is that of the database's label, or zero if it has none.
	Lineage uint64
	History HistoryMatch
	// Tag is the term start that the database has stored with its index, and LoggedStart the one that the durable log has
	// at that position. Each may be zero.
	Tag, LoggedStart wire.TermStart
	// TaggedIndex is the index that Tag belongs to, at least AppliedIndex, or zero if the database has no tag.
	TaggedIndex uint64
	// StoresTags says that Tag is from the database itself, and not from its label.
	StoresTags bool
	// StagedIDs lists the staged snapshots that the log names. The worker removes those that the database lacks, and
	// discards the database's others. DiscardErr is the failure of that.
	StagedIDs  []uint64
	DiscardErr error
	// KeepsUnnamed makes the worker list those others in UnnamedIDs instead.
	KeepsUnnamed bool
	UnnamedIDs   []uint64
}

// HistoryMatch relates the history id in a database's label to the host's.
type HistoryMatch uint8

// The values of a HistoryMatch.
const (
	HistoryOwn     HistoryMatch = iota // the label has the host's id, or is empty
	HistoryShared                      // it has a peer's id, or an earlier one and no entry from after that
	HistoryForeign                     // the database may have entries of another copy of the cluster
)

// LabelDatabase makes a database's label name Lineage and the host's history id. After an error, Halted is posted instead.
type LabelDatabase struct {
	Group   *Group
	Lineage uint64
}

func (*LabelDatabase) isCompletion() {}

// TagDatabase makes sure that a power loss leaves a database with a history tag. After an error, Halted is posted first.
type TagDatabase struct {
	Group *Group
	// InitialIndex is that of the last command at the database's load or restore. The worker leaves it alone.
	InitialIndex uint64
	// IsTagged says that the tag is durable. StoresTags says that the database itself, and not only its label, has one.
	IsTagged, StoresTags bool
}

func (*TagDatabase) isCompletion() {}

// ErrDatabaseBehind is the result of a SaveSnapshot for a checkpoint whose commands the database has yet to sync.
var ErrDatabaseBehind = errors.New("the database has not synced the commands of the checkpoint")

// StateHashed reports the hash of a state machine at a hash check.
type StateHashed struct {
	Group *Group
	Hash  wire.StateHash
	// Duration is that of the call of HashState.
	Duration time.Duration
}

func (*LoadDatabase) isCompletion() {}
func (StateHashed) isCompletion()   {}

// Halted reports that a state machine has failed. It applies nothing further, unless it is restored.
type Halted struct {
	Group *Group
	Err   error
}

// ViewCaptured reports that StateMachine.Snapshot has returned, so that the state machine can take entries again.
type ViewCaptured struct{ Group *Group }

// OpenDatabaseView asks a state machine, which may have halted, for a view of its database.
type OpenDatabaseView struct {
	// Result is unbuffered, so that the view has exactly one owner. The requester closes Cancelled when it stops waiting.
	Result    chan DatabaseView
	Cancelled chan struct{}
}

func (*OpenDatabaseView) isCompletion() {}

// DatabaseView is the state after the command at AppliedIndex, without the sessions. Unless Err is set, its recipient
// must close State.
type DatabaseView struct {
	State interface {
		io.WriterTo
		io.Closer
	}
	AppliedIndex uint64
	Err          error
}
