//go:build linux

package systems

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// A program that acknowledged entries before their sync would be faster, and would pass the harness's checks.
func TestEtcdFollowerAcceptsOnlyDurableEntries(t *testing.T) {
	follower := &etcd{
		environment: Environment{Config: load.Config{KilledHost: load.NoHost}, Host: 1},
		groups:      make([]etcdGroup, 1),
		writes:      make(chan []byte, 2),
	}
	if err := follower.startGroup(0); err != nil {
		t.Fatal(err)
	}
	group := &follower.groups[0]
	receiveEntry := func(index uint64) {
		term := new(uint64(1))
		err := group.node.Step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: term, LogTerm: term,
			Index: new(index - 1), Entries: []*raftpb.Entry{{Term: term, Index: &index}},
		})
		if err != nil {
			t.Fatal(err)
		}
		follower.processReady(group)
	}
	checkAcceptances := func(expected ...uint64) {
		t.Helper()
		var indexes []uint64
		for decoder := etcdDecoder(follower.sendBuffers[0]); len(decoder) > 0; {
			indexes = append(indexes, decoder.readEnvelope().message.GetIndex())
		}
		if !slices.Equal(indexes, expected) {
			t.Fatalf("follower accepted indexes %v, expected %v", indexes, expected)
		}
	}
	receiveEntry(2)
	follower.startWrite()
	receiveEntry(3)
	checkAcceptances()
	follower.finishWrite()
	follower.startWrite()
	checkAcceptances(2)
	follower.finishWrite()
	checkAcceptances(2, 3)
}
