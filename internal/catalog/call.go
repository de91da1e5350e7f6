package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
)

// Call is an operation of an Agent. The agent owns its fields until Done is closed.
type Call struct {
	Done chan struct{}
	// Err is the result. Until then it says what the call is waiting for, or is nil.
	Err error
	// Groups holds the records that the operation returns.
	Groups []*catalogstate.GroupRecord
	// HasUnlistedGroups says that the result of ListGroups may lack ids that were once used.
	HasUnlistedGroups bool

	// advance, if set, runs in every step. Otherwise the call takes part in exchanges, with query and action, and
	// handleAnswer gets each answer.
	advance      func(*Call)
	handleAnswer func(*Call, *catalogstate.Answer)
	query        catalogstate.Query
	action       *catalogstate.Action
	nextAt       time.Duration // of the call's next exchange
	isDone       bool
	// isRoutine says that every host may make the call at the same time.
	isRoutine bool
	// hasSentChange says that a request of the call may take effect, whenever the call ends.
	hasSentChange bool
	// pinBarrier is nil unless the call sets a placement.
	pinBarrier *pinBarrier
	// isLossDeclaration says that the call is a DeclareHostLost.
	isLossDeclaration bool
	// rebuild is nil unless the call is a RebuildCatalog.
	rebuild *rebuildCall
	// formerGroup is nil unless the call creates a group.
	formerGroup *formerGroupCheck
}

// ErrRequestSent says that a call has been canceled after it has sent a change.
var ErrRequestSent = errors.New("the request may still take effect")

func (a *Agent) startCall(call *Call) *Call {
	call.Done = make(chan struct{})
	a.calls = append(a.calls, call)
	a.environment.Wake()
	return call
}

func (a *Agent) startLocalCall(advance func(*Call)) *Call {
	return a.startCall(&Call{advance: advance})
}

func (c *Call) finish(err error) {
	if !c.isDone {
		c.isDone = true
		c.Err = err
		close(c.Done)
	}
}

// Cancel ends call with cause and with what it was waiting for. A request that has been sent may still take effect.
func (a *Agent) Cancel(call *Call, cause error) {
	if call.isDone {
		return
	}
	reason := call.Err
	if call.handleAnswer != nil && call.advance == nil { // a call with both does not expect the catalog to answer
		reason = cmp.Or(a.describeUnavailability(), reason, a.describeOverload())
	}
	if reason != nil {
		cause = fmt.Errorf("%w: %w", cause, reason)
	}
	if call.hasSentChange {
		cause = fmt.Errorf("%w: %w", ErrRequestSent, cause)
	}
	call.finish(cause)
	if current := a.client.current; call.action != nil && current != nil && slices.Contains(current.calls, call) {
		a.abandonExchange()
	}
	a.environment.Wake()
}

func (a *Agent) advanceLocalCalls() {
	for _, call := range a.calls {
		if call.advance != nil && !call.isDone {
			call.advance(call)
		}
	}
	a.calls = slices.DeleteFunc(a.calls, func(call *Call) bool { return call.isDone })
}
