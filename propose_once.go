package termraft

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ClientID identifies a client of one group. It is random, and works on every replica of that group.
type ClientID uint64

// MaxClientWindow is the largest window that [Group.RegisterClient] accepts: 8,192.
const MaxClientWindow = session.MaxWindow

// The causes with which the group refuses a [Group.ProposeOnce]. The refused call applies nothing, and no retry will.
// Its outcome is [Unknown], because an earlier call with that client and sequence may have been applied.
var (
	// ErrClientEvicted says that the client was evicted or unregistered, or was never registered with this group.
	ErrClientEvicted = session.ErrClientEvicted
	// ErrSequenceExpired says that a sequence number at least one window higher has been applied.
	ErrSequenceExpired = session.ErrSequenceExpired
	// ErrSequenceReused says that the sequence number has been applied with other data.
	ErrSequenceReused = session.ErrSequenceReused
)

var (
	// ErrValueUnavailable goes with [Committed]: the call was a duplicate, and this replica received the original in a
	// snapshot, or has dropped its value at [Config].MaxSessionValueBytes. The result has the original's Index and Term
	// but no Value.
	ErrValueUnavailable = session.ErrValueUnavailable
	// ErrInvalidSession goes with [NotLeader]: the client id, the sequence number or the window is out of range.
	ErrInvalidSession = errors.New("invalid session argument")
)

// ValueSizer is a value of Apply that reports its memory for [Config].MaxSessionValueBytes. Without it, strings and slices
// are counted, also within structs, but nothing behind a pointer or in a map.
type ValueSizer interface{ GetValueBytes() int }

// RegisterClient returns a new id for [Group.ProposeOnce]. It has the time bound and the errors of [Group.Propose], and
// is safe to call again after any error. A registration that has committed within that bound succeeds, even if this
// replica has not applied it yet.
//
// The client must not propose sequence number s+window, or a higher one, while it may still retry s. A client that
// waits for each result needs a window of 1.
//
// A group has 65,536 slots, of which a client takes window+3. When they are used up, a registration evicts the clients
// that have gone longest without a proposal. No client expires with time.
func (g *Group) RegisterClient(ctx context.Context, window int) (ClientID, error) {
	// Each id is proposed by one call and so commits at most once: nothing can register an evicted id again.
	operation := session.Operation{
		Kind: session.KindRegister, Client: 1 + rand.Uint64N(math.MaxUint64), Argument: uint64(window),
	}
	call := request.Acquire()
	call.Argument = request.DecidedByCommit
	result, err := g.call(ctx, g.prepareSessionProposal(call, operation))
	// The client's commands follow its registration in the log, so it need not wait for a slow state machine.
	if err == nil || result.Outcome == Committed && errors.Is(err, ErrTimeout) {
		return ClientID(operation.Client), nil
	}
	if result.Outcome != NotLeader { // nobody learns the id, so its slots would only evict other clients
		future := &Future{group: g.root}
		g.prepareSessionProposal(&future.request, session.Operation{Kind: session.KindUnregister, Client: operation.Client})
		g.fenceByContext(ctx, &future.request)
		g.replica.Submit(&future.request)
	}
	return 0, err
}

// UnregisterClient frees the slots of client. It is idempotent, and has the time bound and errors of [Group.Propose].
func (g *Group) UnregisterClient(ctx context.Context, client ClientID) error {
	operation := session.Operation{Kind: session.KindUnregister, Client: uint64(client)}
	_, err := g.call(ctx, g.prepareSessionProposal(request.Acquire(), operation))
	return err
}

// ProposeOnce is a [Group.Propose] that is safe to repeat after [Unknown], on any replica. Of all calls with one client
// and sequence, which must pass the same data, at most one reaches the state machine. Sequence numbers start at 1, may
// have gaps, and may commit in any order.
//
// A duplicate is [Committed], with the Index and Term of the original. Its Value is the one that this replica's Apply
// returned, which the replica keeps until the client's window has moved past it; see [ErrValueUnavailable].
//
// [NotLeader] describes this call alone, not earlier ones. A call that ends between commit and apply is [Unknown].
// Stop retrying after [ErrClientEvicted], [ErrSequenceExpired] or [ErrSequenceReused].
func (g *Group) ProposeOnce(ctx context.Context, client ClientID, sequence uint64, data []byte) (Result, error) {
	return g.call(ctx, g.prepareSessionProposal(request.Acquire(), g.newSessionCommand(client, sequence, data)))
}

// ProposeOnceAsync is [Group.ProposeOnce] without the wait.
func (g *Group) ProposeOnceAsync(client ClientID, sequence uint64, data []byte) *Future {
	operation := g.newSessionCommand(client, sequence, data)
	if g.host.quota.IsLimiting() && operation.Validate() == nil && g.refuseEarly(data) {
		return &g.refusal
	}
	future := &Future{group: g.root}
	g.prepareSessionProposal(&future.request, operation)
	return g.submit(future)
}

func (g *Group) newSessionCommand(client ClientID, sequence uint64, data []byte) session.Operation {
	return session.Operation{
		Kind: session.KindCommand, Client: uint64(client), Argument: sequence, Data: data,
		HasDoubleChecksum: g.host.registry.IsProtocol7Finalized(),
	}
}

// prepareSessionProposal applies the size limit of a plain proposal to the operation's Data.
func (g *Group) prepareSessionProposal(call *request.Request, operation session.Operation) *request.Request {
	g.prepareProposal(call, wire.EntryCommand, operation.Data)
	if err := operation.Validate(); err != nil {
		call.Abort(fmt.Errorf("%w: %w", ErrInvalidSession, err))
	}
	if !call.IsDone() {
		call.EntryKind = wire.EntrySession
		call.JoinData(operation.AppendHeader(make([]byte, 0, 32)), operation.Data)
	}
	return call
}
