package task

import (
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ApplyBatch is work for one group's state machine. Batches of one group must run in order.
type ApplyBatch struct {
	Group *Group
	Items []ApplyItem
}

// ApplyItem is one step of a state machine: Entry, unless Restore or Capture is set.
type ApplyItem struct {
	Entry   wire.Entry
	Request *request.Request // to complete with the entry's result, or nil
	Restore *Restore
	Capture *SaveSnapshot
}

// Restore restores a state machine from Snapshot. It runs on the apply worker, which sets Err and posts it back.
type Restore struct {
	Group    *Group
	Snapshot wire.Snapshot
	Err      error
}

// Halted reports that a state machine has panicked. It applies nothing further.
type Halted struct {
	Group *Group
	Err   error
}

// ViewCaptured reports that StateMachine.Snapshot has returned, so that the state machine can take entries again.
type ViewCaptured struct{ Group *Group }
