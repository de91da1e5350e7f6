package proposal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// flushWithTurns is the loop's part of a step, and returns the number of entries that it has appended.
func (h *testHost) flushWithTurns() uint64 {
	lastIndex := h.raft.GetLastIndex()
	for h.Flush(false); h.host.GrantTurns(); {
		h.Flush(false)
	}
	return h.raft.GetLastIndex() - lastIndex
}

func newCommand(size int, priority request.Priority) *request.Request {
	return &request.Request{Kind: request.KindPropose, EntryKind: wire.EntryCommand, Data: make([]byte, size), Priority: priority}
}

func TestFullHostWindowKeepsTheOrderOfAPriorityAndAdmitsSmallHighCalls(t *testing.T) {
	leader, _ := electLeader(t)
	load := &leader.host.Load
	load.RecordProgress(leader.host.Environment.Now)
	otherGroup := load.RecordDispatch(1<<20, false)
	leader.submitCall(newCommand(512<<10, request.PriorityNormal))
	leader.submitCall(newCommand(1, request.PriorityNormal))
	leader.submitCall(newCommand(2, request.PriorityHigh))
	if count := leader.flushWithTurns(); count != 1 || len(leader.raft.GetEntries(leader.raft.GetLastIndex())[0].Data) != 2 {
		t.Fatalf("%d entries have passed the full window, expected only that of the high call", count)
	}
	load.ReleaseUpTo(otherGroup)
	if count := leader.flushWithTurns(); count != 1 || len(leader.raft.GetEntries(leader.raft.GetLastIndex())[0].Data) != 512<<10 {
		t.Errorf("%d entries have followed the release, expected the large one", count)
	}
}

func TestHostWindowOfLostProposalsAdmitsAProbeWhoseCommitEmptiesIt(t *testing.T) {
	leader, follower := electLeader(t)
	load, e := &leader.host.Load, leader.host.Environment
	load.RecordProgress(e.Now)
	load.RecordDispatch(4<<20, false)
	leader.submitCall(newCommand(512<<10, request.PriorityNormal))
	if e.Now += e.ElectionTimeout / 4; leader.flushWithTurns() != 0 {
		t.Fatal("a proposal has passed the full window after ET/4")
	}
	if e.Now += e.ElectionTimeout / 4; leader.flushWithTurns() != 1 {
		t.Fatal("no proposal has passed the full window after ET/2")
	}
	if exchangeMessages(leader, follower); load.GetRoom(e.Now, e.ElectionTimeout) < 256<<10 {
		t.Errorf("the room is %d bytes after a later commit, expected an empty window", load.GetRoom(e.Now, e.ElectionTimeout))
	}
}
