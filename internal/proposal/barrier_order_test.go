package proposal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The command waits for a handover because it does not fit on the leader's disk. The barrier's entry needs no space.
func TestBarrierDoesNotPassACommandThatWaitsForDiskSpace(t *testing.T) {
	leader, follower := electLeader(t)
	follower.raft.SetApplied(follower.raft.GetCommit())
	leader.raft.Tick() // the heartbeat's response shows that host 2 can take over
	exchangeMessages(leader, follower)
	e, term, commit := leader.host.Environment, leader.raft.GetTerm(), leader.raft.GetCommit()
	e.Space = raft.DiskSpace{IsLimited: true, AvailableBytes: 1 << 10}
	command := leader.submitCall(&request.Request{Fence: term, Data: make([]byte, 2<<10)})
	leader.submitCall(&request.Request{Fence: term, EntryKind: wire.EntryNoop})
	exchangeMessages(leader, follower)
	if command.IsDone() {
		t.Fatalf("the command has the result %+v, expected it to wait", *command.GetResult())
	}
	if leader.raft.GetCommit() != commit {
		t.Fatalf("the barrier has committed at index %d, before the command", leader.raft.GetCommit())
	}
	e.Space = raft.DiskSpace{}
	exchangeMessages(leader, follower)
	committed := leader.proposals.committed.GetItems()
	if len(committed) != 2 || committed[0].request != command {
		t.Errorf("the committed proposals are %+v, expected the command and then the barrier", committed)
	}
}
