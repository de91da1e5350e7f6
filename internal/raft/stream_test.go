package raft

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A process pause can outlast the election timeout while a batch waits for its round.
func TestBatchThatExpiresWhileOpenLeavesNoCallCount(t *testing.T) {
	e := &Environment{ElectionTimeout: time.Second, Limits: Limits{AppendBytes: 1 << 20, FrameBytes: 1 << 20}}
	r := &Replica{environment: e, leadership: &leadership{streaming: streaming{stream: &stream{}}}}
	for index := range uint64(2) {
		r.addRecord([]wire.Entry{{Index: index + 2, Term: 1, Kind: wire.EntryCommand}}, 0)
		e.Now += 2 * e.ElectionTimeout
		e.TickBatches()
	}
	if count := e.TakeCallCount(); count != 0 {
		t.Errorf("TakeCallCount returned %d after all batches have expired, expected 0", count)
	}
}
