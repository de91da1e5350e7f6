package loop

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A reader takes the result on another goroutine, while the log may reuse its buffer for a later entry.
func TestEntryLookupSharesNoReusedBufferWithTheLog(t *testing.T) {
	h, peer := newRestartedHost(1, 1, 1), newRestartedHost(2, 1, 1)
	runUntil := func(description string, condition func() bool) {
		t.Helper()
		for stepCount := 0; !condition(); stepCount++ {
			if stepCount == 10_000 {
				t.Fatalf("%s after %d steps", description, stepCount)
			}
			h.runStep(peer, syscall.EIO) // nothing is replayed or applied, so the log keeps the entry in memory
			peer.runStep(h, syscall.EIO)
		}
	}
	runUntil("no host leads", func() bool { return h.groups[0].GetView().Leader != 0 && peer.groups[0].GetView().Leader != 0 })
	group, data := h.groups[0], []byte("command")
	replica := &h.replicas[group.ID].raft
	runUntil("the term's first entry is not committed", func() bool { return replica.GetCommit() > 1 })
	afterIndex := replica.GetCommit()
	call := &request.Request{Kind: request.KindPropose, EntryKind: wire.EntryCommand, Data: bytes.Clone(data), StartedAt: h.environment.Now}
	h.input.Submissions = []Submission{{Group: group, Request: call}}
	runUntil("the command is not committed", func() bool { return replica.GetCommit() > afterIndex })

	lookup := &LookUpEntries{Group: group, AfterIndex: afterIndex, MaxBytes: 1 << 20, Done: make(chan struct{})}
	lookup.handle(h.Loop)
	clear(replica.GetCommittedEntries(afterIndex+1, 1)[0].Data)
	if len(lookup.Entries) != 1 || !bytes.Equal(lookup.Entries[0].Data, data) {
		t.Errorf("the lookup has the entries %+v and the error %v, expected one with %q", lookup.Entries, lookup.Err, data)
	}
}
