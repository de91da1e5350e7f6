package loop

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The proposal bypasses handleSubmission, so only the check at the append or at the forwarding can end it.
func TestPendingProposalOfAnEndedTermIsNeitherAppendedNorForwarded(t *testing.T) {
	first, second := newRestartedHost(1, 1, 1), newRestartedHost(2, 1, 1)
	runHosts(first, second, 3000)
	if first.replicas[1].raft.IsLeader() == second.replicas[1].raft.IsLeader() {
		t.Fatal("expected exactly one leader after 3 s")
	}
	for _, h := range []*restartedHost{first, second} {
		r := h.replicas[1]
		if !r.raft.IsLeader() && !r.raft.CanForward() {
			t.Fatalf("host %d can neither append nor forward", h.config.Host)
		}
		h.dispatchProposals(r)
		call := &request.Request{Kind: request.KindPropose, Fence: r.raft.GetTerm() - 1}
		r.proposals.pending.Push(pendingProposal{request: call})
		h.dispatchProposals(r)
		if result := call.GetResult(); !call.IsDone() || result.Outcome != request.NotLeader ||
			!errors.Is(result.Err, request.ErrTermEnded) || r.proposals.attempts.GetLength() > 0 {
			t.Errorf("with IsLeader %t, the call has %d attempts and the result %+v, expected 0 and ErrTermEnded",
				r.raft.IsLeader(), r.proposals.attempts.GetLength(), *result)
		}
	}
}

// The watchdog or the caller can end a call at any moment of a step, and must report Unknown during an attempt.
func TestWaitingMembershipChangeIsNotAttempted(t *testing.T) {
	leader, follower := newRestartedHost(1, 1, 1), newRestartedHost(2, 1, 1)
	if runHosts(leader, follower, 3000); !leader.groups[0].GetView().IsLeader {
		t.Fatalf("host 1 has the state %+v, expected a leader", leader.groups[0].GetView().State)
	}
	// Host 3 is down, so the removal of host 2 must wait.
	change := wire.MembershipChange{Kind: wire.ChangeRemove, Host: 2}
	call := &request.Request{
		Data: change.AppendTo(nil), EntryKind: wire.EntryMembership, StartedAt: leader.environment.Now,
	}
	leader.input.Submissions = []Submission{{Group: leader.groups[0], Request: call}}
	if runHosts(leader, follower, 500); call.IsDone() || leader.attemptCount != 0 {
		t.Errorf("the call has the result %+v after %d attempts, expected neither", call.GetResult(), leader.attemptCount)
	}
}
