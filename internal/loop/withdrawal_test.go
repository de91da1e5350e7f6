package loop_test

import (
	"bytes"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// largeStateMachine has a snapshot that is too large to be stored inline.
type largeStateMachine struct{ emptyStateMachine }

func (largeStateMachine) Snapshot() (io.WriterTo, error) {
	return bytes.NewReader(make([]byte, 100)), nil
}

// stepUntilSnapshotSaved returns a snapshot whose record the next step writes to the log.
func (d *driver) stepUntilSnapshotSaved() wire.Snapshot {
	for range 1000 {
		d.step(10 * time.Millisecond)
		for _, event := range d.input.Events {
			completed, _ := event.(loop.Completed)
			if work, isSave := completed.Completion.(*task.SaveSnapshot); isSave && work.Snapshot.File != 0 {
				return work.Snapshot
			}
		}
	}
	d.Fatal("no snapshot file was saved in 1000 steps")
	return wire.Snapshot{}
}

// A failed write may be durable, so the next start may need the snapshot that it names.
func TestHaltKeepsTheSnapshotFileOfAWithdrawnWrite(t *testing.T) {
	d := newDriver(t, 1)
	d.machine.StateMachine = largeStateMachine{}
	first := wire.Position{Index: 1, Term: 1}
	d.PostEvent(loop.StoreFirstEntry{ID: groupID, Membership: d.buildMembership(first)})
	d.step(0)
	if d.deliverMessage(wire.Append{Previous: first, Commit: 2, Entries: []wire.Entry{{Index: 2, Term: 5, Data: make([]byte, 1000)}}}) {
		t.Fatal("the append was refused")
	}
	saved := d.stepUntilSnapshotSaved()
	d.step(0)
	for i, event := range d.input.Events {
		if result, isResult := event.(loop.WriteResult); isResult {
			d.input.Events[i] = loop.WriteResult{Number: result.Number, Err: syscall.ENOSPC, IsWithdrawn: true}
		}
	}
	d.replica.HaltAsExcluded(false)
	for range 5 {
		d.step(0)
	}
	if index := d.replica.GetSnapshot().Position.Index; index != 0 {
		t.Fatalf("the halted replica has adopted the snapshot at index %d", index)
	}
	reader, err := d.machine.Storage.OpenSnapshot(groupID, &saved)
	require.NoError(t, err)
	_, err = io.ReadAll(reader)
	require.NoError(t, err, reader.Close())
}
