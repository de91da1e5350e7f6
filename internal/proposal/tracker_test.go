package proposal

import (
	"context"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestCommittedProposalIsAttachedToItsEntry(t *testing.T) {
	leader, follower := electLeader(t)
	for _, h := range []*testHost{leader, follower} {
		call := h.submitCall(&request.Request{Data: []byte("command")})
		exchangeMessages(leader, follower)
		index := h.raft.GetCommit()
		items := []task.ApplyItem{{Entry: wire.Entry{Index: index - 1}}, {Entry: wire.Entry{Index: index}}}
		h.AttachRequests(items[:1])
		h.AttachRequests(items)
		if items[0].Request != nil || items[1].Request != call {
			t.Errorf("the items are %+v, expected the call at index %d only", items, index)
		}
		h.raft.SetApplied(index)
		h.HandleApplied(false, false)
		if h.CountRequests() != 0 || h.GetWindowBytes() != 0 {
			t.Errorf("%d calls and %d bytes remain after the apply", h.CountRequests(), h.GetWindowBytes())
		}
	}
}

// The proposal bypasses the check at its submission, so only the one at the append or at the forwarding can end it.
func TestPendingProposalOfAnEndedTermIsNeitherAppendedNorForwarded(t *testing.T) {
	leader, follower := electLeader(t)
	for _, h := range []*testHost{leader, follower} {
		call := &request.Request{Fence: h.raft.GetTerm() - 1}
		h.proposals.pending.Push(pendingProposal{request: call})
		h.dispatchProposals()
		checkResult(t, call, request.NotLeader, request.ErrTermEnded)
		if h.HasAttempts() {
			t.Errorf("with IsLeader %t, the call was attempted", h.raft.IsLeader())
		}
	}
}

// The watchdog or the caller can end a call at any moment of a step, and must report Unknown during an attempt.
func TestWaitingMembershipChangeIsNotAttempted(t *testing.T) {
	leader, follower := electLeader(t)
	leader.raft.SetApplied(leader.raft.GetCommit())
	leader.host.Environment.GetLink(3).Down = true // so the removal of host 2 must wait
	change := wire.MembershipChange{Kind: wire.ChangeRemove, Host: 2}
	call := leader.submitCall(&request.Request{Data: change.AppendTo(nil), EntryKind: wire.EntryMembership})
	exchangeMessages(leader, follower)
	if count := leader.host.attemptCount; call.IsDone() || count != 0 {
		t.Errorf("the call has the result %+v after %d attempts, expected neither", call.GetResult(), count)
	}
}

func TestTimeoutIsUnknownOnlyInsideTheWindow(t *testing.T) {
	leader, _ := electLeader(t)
	dispatched := leader.submitCall(&request.Request{Data: make([]byte, 64<<10)})
	waiting := leader.submitCall(&request.Request{})
	leader.Flush(false)
	leader.host.Environment.Now += 2 * time.Second
	leader.ExpireRequests()
	checkResult(t, dispatched, request.Unknown, request.ErrTimeout)
	checkResult(t, waiting, request.NotLeader, request.ErrTimeout)
	if expected := request.GetSize(dispatched.Data); leader.GetWindowBytes() != expected {
		t.Errorf("the window holds %d bytes, expected the %d of the attempt", leader.GetWindowBytes(), expected)
	}
}

func TestBacklogDropsCancelledAndLateProposals(t *testing.T) {
	leader, _ := electLeader(t)
	e := leader.host.Environment
	quota := &leader.group.Quota
	quota.Host = &admission.HostQuota{LimitBytes: 1 << 20}
	quota.Host.GroupCount.Store(1)
	leader.submitCall(&request.Request{Data: make([]byte, 64<<10)})
	late := leader.submitCall(&request.Request{})
	cancelled := &request.Request{}
	if !quota.Charge(cancelled, false) {
		t.Fatal("the empty quota has refused a proposal")
	}
	leader.submitCall(cancelled)
	leader.Flush(false)
	runHousekeeping := func(delay time.Duration) {
		e.Now += delay
		completion := admission.Completion{CommitLatency: time.Millisecond, HasBacklog: true}
		leader.proposals.window.Complete(e.Now, e.ElectionTimeout, completion)
		leader.MaintainWindow()
		leader.ExpireRequests()
	}
	cancelled.Abort(context.Canceled)
	runHousekeeping(time.Millisecond)
	if count := leader.proposals.countPending(); count != 1 {
		t.Errorf("%d proposals are pending after the cancellation, expected 1", count)
	}
	runHousekeeping(2 * time.Second)
	checkResult(t, late, request.NotLeader, request.ErrOverloaded)
}

func TestConfirmedReadWaitsWhileTheStateIsPartial(t *testing.T) {
	leader, follower := electLeader(t)
	call := leader.submitCall(&request.Request{Kind: request.KindRead})
	exchangeMessages(leader, follower)
	leader.raft.SetApplied(leader.raft.GetCommit())
	if leader.HandleApplied(true, false); call.IsDone() {
		t.Fatal("the read has ended during a restore")
	}
	leader.HandleApplied(false, false)
	checkResult(t, call, request.Committed, nil)
}
