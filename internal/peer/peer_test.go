package peer

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const testIncarnation, previousBoot, currentBoot = 7, 11, 13

// newTestTable returns the table of a host whose previous boot wrote 5 batches, and its contacts, hosts 2 and 3.
func newTestTable(incarnation uint64) (table *Table, second, third *Peer) {
	e := &raft.Environment{Host: 1, ElectionTimeout: time.Second, Now: time.Hour}
	stored := &wire.StoredHost{
		State: wire.HostState{Incarnation: incarnation, Boots: []wire.Boot{{ID: previousBoot}}}, Sequence: 5,
		Groups: make([]wire.StoredGroup, 1),
	}
	table = NewTable(e, currentBoot, stored, []wire.HostID{2, 3}, false)
	for _, p := range table.ListPeers() {
		table.RecordTrailer(p, wire.LaneControl, &wire.FrameInfo{Incarnation: testIncarnation})
	}
	return table, table.ListPeers()[0], table.ListPeers()[1]
}

func TestEchoBeyondTheStoredBootsIsOneRollback(t *testing.T) {
	for echo, expected := range map[wire.Watermark]bool{
		{}:                                  false,
		{Boot: previousBoot, Sequence: 5}:   false,
		{Boot: previousBoot, Sequence: 6}:   true,
		{Boot: 99, Sequence: 1}:             true,
		{Generation: 1, Boot: previousBoot}: true,
	} {
		table, second, third := newTestTable(testIncarnation)
		if actual := table.DetectRollback(second, &wire.FrameInfo{Echo: echo}); actual != expected {
			t.Errorf("DetectRollback(%+v) is %t, expected %t", echo, actual, expected)
		}
		if table.DetectRollback(third, &wire.FrameInfo{Echo: echo}) {
			t.Errorf("a second witness of %+v replaces the ids again", echo)
		}
	}
}

func TestVerificationWaitsForEveryContact(t *testing.T) {
	table, second, third := newTestTable(testIncarnation)
	if table.DetectRollback(second, &wire.FrameInfo{}); !table.IsVerifying() {
		t.Error("the verification has ended without host 3")
	}
	if table.RecordRefusal(third); table.IsVerifying() {
		t.Error("the verification continues after one answer and one refusal")
	}
}

func TestTrailerHasAWatermarkOnlyOnceCheckedAndDurable(t *testing.T) {
	table, second, third := newTestTable(testIncarnation)
	checkWatermark := func(p *Peer, expected wire.Watermark) {
		t.Helper()
		table.RequestFrame(p, wire.LaneControl)
		info, _, err := wire.SplitFrame(table.AppendFrames(nil, p, wire.FrameInfo{}, false)[0].Data)
		if err != nil || info.Watermark != expected {
			t.Errorf("the watermark is %+v with error %v, expected %+v", info.Watermark, err, expected)
		}
	}
	table.DetectRollback(second, &wire.FrameInfo{})
	var batch wal.Batch
	batch.Reset()
	table.EncodeWrite(&batch)
	checkWatermark(second, wire.Watermark{})
	table.HandleWritten()
	table.RecordDurableSequence(table.identity.submitted)
	checkWatermark(second, wire.Watermark{Boot: currentBoot, Sequence: 6})
	checkWatermark(third, wire.Watermark{})
}

func TestEmptyHostTakesNoIncarnationWhilePeersDisagree(t *testing.T) {
	table, second, third := newTestTable(0)
	table.RecordTrailer(third, wire.LaneControl, &wire.FrameInfo{Incarnation: testIncarnation + 1})
	table.DetectRollback(second, &wire.FrameInfo{})
	table.DetectRollback(third, &wire.FrameInfo{})
	if table.ConsiderIncarnation(second, false); table.GetIncarnation() != 0 {
		t.Fatal("the host has taken an incarnation that host 3 contradicts")
	}
	table.RecordRefusal(third)
	if table.ConsiderIncarnation(second, false); table.GetIncarnation() != testIncarnation {
		t.Errorf("the incarnation is %d with host 3 down, expected %d", table.GetIncarnation(), testIncarnation)
	}
}
