package proposal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRemovalEndsAReadWhoseIndexWillNotArrive(t *testing.T) {
	leader, follower := electLeader(t)
	call := follower.submitCall(&request.Request{Kind: request.KindRead})
	follower.Flush(false)
	link := leader.host.Environment.GetLink(2)
	removedAt := wire.Position{Index: leader.raft.GetCommit() + 1, Term: leader.raft.GetTerm()}
	raft.SendTo(leader.raft, link, 2, wire.LaneData, wire.ReadResponse{
		ID: wire.AttemptID{Boot: 2, Sequence: follower.host.attemptCount}, Index: removedAt.Index,
	})
	leader.sendMessages(follower)
	follower.Flush(false)
	raft.SendTo(leader.raft, link, 2, wire.LaneData, wire.MemberQueryResponse{HoldsGroup: true, RemovedAt: removedAt})
	leader.sendMessages(follower)
	follower.Flush(false)
	checkResult(t, call, request.NotLeader, request.ErrRemoved)
}

// Only the entries up to the term's first one resolve the attempts that host 3 has made in earlier terms.
func TestRemovedFollowerGetsTheFirstEntryOfTheTerm(t *testing.T) {
	leader, follower := electLeader(t)
	removed := newTestHost(3)
	clear(leader.host.Environment.GetLink(3).Buffers[:]) // host 3 misses that entry
	for _, h := range []*testHost{leader, follower} {
		h.raft.SetApplied(h.raft.GetCommit())
	}
	leader.raft.Tick()
	exchangeMessages(leader, follower)
	change := wire.MembershipChange{Kind: wire.ChangeRemove, Host: 3}
	leader.submitCall(&request.Request{EntryKind: wire.EntryMembership, Data: change.AppendTo(nil)})
	exchangeMessages(leader, follower)
	if leader.raft.GetCommittedMembership().HasHost(3) {
		t.Fatal("the removal of host 3 has not committed")
	}
	exchangeMessages(leader, removed)
	if actual, expected := removed.raft.GetCommitTerm(), leader.raft.GetTerm(); actual != expected {
		t.Errorf("host 3 has committed an entry of term %d, expected term %d", actual, expected)
	}
}
