//go:build linux

package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

const (
	clientsPerReplica = 3
	// A flood begins floodCallCount proposals in each floodInterval.
	floodCallCount, floodInterval = 16, 5 * time.Millisecond
)

// FullGroup has all hosts as members throughout a run, unless the cluster is managed.
const FullGroup termraft.GroupID = 1

// replica is one group's state machine, clients and leader job on this host.
type replica struct {
	machine
	// stateMachine is machine with its optional interfaces.
	stateMachine termraft.StateMachine
	group        *termraft.Group
	previousTerm atomic.Pointer[termraft.Term]
	// started is closed once group is set.
	started   chan struct{}
	observers observerState
	// isStopping says that Group.Stop has been called.
	isStopping atomic.Bool
	// isPolling keeps the observers from waiting for future entries. Any waiting call takes a follower off its fast path.
	isPolling bool
	// isDeleted says that GroupConfig.OnDeleted has been called.
	isDeleted atomic.Bool
	// floodVersion counts the calls of setFlood.
	floodVersion atomic.Uint64
}

func (r *replica) isOnAllHosts() bool { return r.groupID == FullGroup && !r.node.IsManaged }

// newProposal draws a size: mostly small, sometimes up to sizeLimit, and rarely just over MaxEntryBytes.
func (r *replica) newProposal(operation record.Operation, sizeLimit int) record.Event {
	size := rand.IntN(200)
	switch draw := rand.IntN(2000); {
	case draw == 0:
		size = sizeLimit
	case draw == 1 && sizeLimit == record.MaxEntryBytes:
		size = sizeLimit + 1
	case draw < 60:
		size = rand.IntN(sizeLimit>>rand.IntN(10) + 1)
	}
	return record.Event{Operation: operation, Entry: r.node.lastID.Add(1), Bytes: size}
}

// drawContext returns a context that is usually unlimited, and otherwise done already or about to expire.
func (r *replica) drawContext() (context.Context, context.CancelFunc) {
	switch rand.IntN(20) {
	case 0:
		return context.WithTimeout(context.Background(), 0)
	case 1, 2:
		return context.WithTimeout(context.Background(), rand.N(r.node.ElectionTimeout>>rand.IntN(12)))
	}
	return context.WithCancel(context.Background())
}

// runClient makes some more calls after the replica has stopped.
func (r *replica) runClient() {
	for !r.isStopping.Load() || rand.IntN(4) > 0 {
		time.Sleep(rand.N(2 * r.node.CallInterval))
		if sizeLimit := int(r.node.payloadLimit.Load()); sizeLimit > 0 {
			r.node.runUnlessQuiet(func() { r.makeClientCall(sizeLimit) })
		}
	}
}

func (r *replica) makeClientCall(sizeLimit int) {
	ctx, cancel := r.drawContext()
	defer cancel()
	switch draw := rand.IntN(20); {
	case draw < 9:
		call := r.newProposal(record.Propose, sizeLimit)
		call.IsExpired = ctx.Err() != nil
		_ = r.recordProposal(call, func(payload []byte) (termraft.Result, error) {
			return r.group.Propose(ctx, payload)
		})
	case draw < 11:
		r.proposePipeline(nil, sizeLimit)
	case draw < 12:
		if term, isLeader := r.group.CurrentTerm(); isLeader {
			r.proposeFenced(ctx, term, sizeLimit)
		}
	case draw == 12 && r.isOnAllHosts() && rand.IntN(10) == 0:
		// WaitReady is a read of every group of which this host is a member, and only its context bounds it.
		ctx, cancel := context.WithTimeout(context.Background(), r.node.ElectionTimeout)
		defer cancel()
		_ = r.recordCall(record.Event{Operation: record.WaitReady}, func() error {
			if err := r.node.host.WaitReady(ctx); err != nil || !r.isStopping.Load() {
				return err
			}
			return termraft.ErrClosed // the call did not cover this replica
		})
	case draw < 18:
		_ = r.recordCall(record.Event{Operation: record.ReadBarrier}, func() error { return r.group.ReadBarrier(ctx) })
	default:
		_ = r.recordCall(record.Event{Operation: record.ReadBarrierAsync}, func() error {
			_, err := r.group.ReadBarrierAsync().Wait()
			return err
		})
	}
}

func setFence(call *record.Event, term *termraft.Term) {
	call.Fence, call.IsExpired = term.Number(), term.Context().Err() != nil
}

// setFlood ends the previous flood and, unless sizeLimit is zero, begins one of proposals of up to sizeLimit bytes.
func (r *replica) setFlood(sizeLimit int) {
	version := r.floodVersion.Add(1)
	go func() {
		for ; sizeLimit > 0 && r.floodVersion.Load() == version; time.Sleep(floodInterval) {
			calls := make([]record.Event, floodCallCount)
			for i := range calls {
				calls[i] = r.newProposal(record.ProposeAsync, 0)
				calls[i].Bytes = rand.IntN(sizeLimit)
			}
			var term *termraft.Term
			if rand.IntN(4) == 0 {
				term, _ = r.group.CurrentTerm()
			}
			go r.proposeAsyncCalls(term, calls)
		}
	}()
}

func (r *replica) proposePipeline(term *termraft.Term, sizeLimit int) {
	calls := make([]record.Event, 1+rand.IntN(8))
	for i := range calls {
		calls[i] = r.newProposal(record.ProposeAsync, sizeLimit)
	}
	r.proposeAsyncCalls(term, calls)
}

// proposeAsyncCalls makes asynchronous proposals, through term unless it is nil, and waits for all of them.
func (r *replica) proposeAsyncCalls(term *termraft.Term, calls []record.Event) {
	// All events are written before the first call and after the last result, so that no write adds to a duration.
	var payloads [][]byte
	proposeAsync := r.group.ProposeAsync
	for i := range calls {
		if term != nil {
			calls[i].Operation, proposeAsync = record.TermProposeAsync, term.ProposeAsync
			setFence(&calls[i], term)
			if i > 0 {
				calls[i].Predecessor = calls[i-1].Entry
			}
		}
		calls[i], payloads = r.beginCall(calls[i]), append(payloads, NewPayload(calls[i].Entry, calls[i].Bytes))
	}
	queue := termraft.NewCompletionQueue[int]()
	for i, payload := range payloads {
		calls[i].Start = record.GetTime()
		if term == nil && rand.IntN(2) == 0 {
			queue.Propose(r.group, payload, i)
		} else {
			queue.Add(proposeAsync(payload), i)
		}
		clear(payload)
	}
	var completions []termraft.Completion[int]
	for len(completions) < len(calls) {
		received, _ := queue.Receive(context.Background(), nil) // fails only through its context
		for _, completion := range received {
			calls[completion.Tag].Time = record.GetTime()
		}
		completions = append(completions, received...)
	}
	for _, completion := range completions {
		r.endCall(calls[completion.Tag], completion.Result, completion.Err)
	}
}

func (r *replica) proposeFenced(ctx context.Context, term *termraft.Term, sizeLimit int) {
	call := r.newProposal(record.TermPropose, sizeLimit)
	setFence(&call, term)
	_ = r.recordProposal(call, func(payload []byte) (termraft.Result, error) { return term.Propose(ctx, payload) })
}

func (r *replica) proposeBatch(ctx context.Context, term *termraft.Term, sizeLimit int) {
	calls, payloads := make([]record.Event, 2+rand.IntN(6)), [][]byte{}
	for i := range calls {
		calls[i] = r.newProposal(record.TermProposeBatch, sizeLimit)
		setFence(&calls[i], term)
		if i > 0 {
			calls[i].Predecessor = calls[i-1].Entry
		}
		calls[i], payloads = r.beginCall(calls[i]), append(payloads, NewPayload(calls[i].Entry, calls[i].Bytes))
	}
	start := record.GetTime()
	results, err := term.ProposeBatch(ctx, payloads)
	end := record.GetTime()
	for i, call := range calls {
		call.Start, call.Time = start, end
		r.endCall(call, results[i], err)
		clear(payloads[i])
	}
}
