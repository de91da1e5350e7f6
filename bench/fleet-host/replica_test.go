package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/objects"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const testGroup, testObjectCount, testObjectBytes = 1, 10, 3200

func newRecordingMachine(t testing.TB) *workload.RecordingMachine {
	t.Helper()
	recorder, err := history.NewRecorder(t.TempDir(), 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = recorder.Close() })
	return workload.WrapStateMachine(testGroup, scheduler.NewStateMachine(), recorder.NewReplica(testGroup),
		func(promise, detail string) { t.Errorf("violation of %s: %s", promise, detail) })
}

// openReplica returns the replica in directory, its applied index, and the function that closes its database.
func openReplica(t testing.TB, directory string, options pebblestore.Options) (*replica, uint64, func()) {
	t.Helper()
	opened, err := pebblestore.Open(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	closeDatabase := func() {
		if err := errors.Join(opened.Flush(), opened.Close()); err != nil {
			t.Error(err)
		}
	}
	stored := database{opened}.NewReplica(testGroup, newRecordingMachine(t)).(*replica)
	appliedIndex, err := stored.LoadAppliedIndex()
	if err != nil {
		closeDatabase()
		t.Fatal(err)
	}
	return stored, appliedIndex, closeDatabase
}

// makeEntries returns a log that creates the objects and then modifies them. Each index that is a multiple of
// schedulerInterval registers or renews a worker instead.
func makeEntries(entryCount, schedulerInterval uint64) []termraft.Entry {
	entries := []termraft.Entry{{Index: 1, Term: 1, Data: objects.AppendCreate(nil, testGroup, 0, testObjectCount, testObjectBytes)}}
	for index := uint64(2); index <= entryCount; index++ {
		data := binary.LittleEndian.AppendUint64(objects.AppendModify(nil, uint32(index%testObjectCount)), index)
		if index%schedulerInterval == 0 {
			data = scheduler.AppendRegisterWorker(nil, fmt.Sprint("worker-", index%100), 1)
		}
		entries = append(entries, termraft.Entry{Index: index, Term: 1, Data: data})
	}
	return entries
}

// checkState compares stored with a machine in memory that has applied entries.
func checkState(t *testing.T, stored *replica, entries []termraft.Entry) {
	t.Helper()
	expected := newRecordingMachine(t)
	expectedObjects := expected.AddMemoryStore()
	for _, entry := range entries {
		expected.Apply(entry)
	}
	for key := range uint32(testObjectCount) {
		object, err := stored.GetObject(key)
		if expectedObject, _ := expectedObjects.GetObject(key); err != nil || !bytes.Equal(object, expectedObject) {
			t.Errorf("at index %d, object %d differs from the one in memory; the error is %v", len(entries), key, err)
		}
	}
	if state, expectedState := stored.machine.History.EncodeState(), expected.History.EncodeState(); !bytes.Equal(state, expectedState) {
		t.Errorf("at index %d, the running hash is %x, expected %x", len(entries), state, expectedState)
	}
	if hash, expectedHash := stored.machine.Scheduler.HashState(), expected.Scheduler.HashState(); hash != expectedHash {
		t.Errorf("at index %d, the scheduler's hash is %x, expected %x", len(entries), hash, expectedHash)
	}
}

// A failure of the last entry leaves only the earlier batches of the call in the database, as a crash can.
func TestReplicaResumesAfterAPartlyStoredCall(t *testing.T) {
	for _, test := range []struct {
		name                                          string
		entryCount, firstCallCount, schedulerInterval uint64
	}{
		{"only objects", 500, 100, 1000},
		{"across a checkpoint of the scheduler", 2 * (slotCount + 500), 2 * (slotCount - 50), 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory, entries := t.TempDir(), makeEntries(test.entryCount, test.schedulerInterval)
			errInjected := errors.New("injected failure")
			stored, _, closeDatabase := openReplica(t, directory, pebblestore.Options{
				Apply: func(batch *pebblestore.Batch, change termraft.Entry) (any, error) {
					if change.Index == test.entryCount {
						return nil, errInjected
					}
					return applyChange(batch, change)
				},
			})
			applyEntries := func(part []termraft.Entry) error { return stored.ApplyBatch(part, make([]any, len(part))) }
			firstErr, secondErr := applyEntries(entries[:test.firstCallCount]), applyEntries(entries[test.firstCallCount:])
			closeDatabase()
			if firstErr != nil || !errors.Is(secondErr, errInjected) {
				t.Fatalf("the calls returned %v and %v, expected nil and %v", firstErr, secondErr, errInjected)
			}

			stored, appliedIndex, closeDatabase := openReplica(t, directory, pebblestore.Options{Apply: applyChange})
			defer closeDatabase()
			if appliedIndex <= test.firstCallCount || appliedIndex >= test.entryCount {
				t.Fatalf("the applied index is %d, expected one between %d and %d", appliedIndex, test.firstCallCount, test.entryCount)
			}
			checkState(t, stored, entries[:appliedIndex])
			if err := applyEntries(entries[appliedIndex:]); err != nil {
				t.Fatal(err)
			}
			checkState(t, stored, entries)
		})
	}
}

func TestReplicaKeepsItsAttemptsAcrossARestart(t *testing.T) {
	const term = 3
	var entries []termraft.Entry
	for index, data := range [][]byte{
		objects.AppendCreate(nil, testGroup, 0, testObjectCount, testObjectBytes),
		{byte(scheduler.EnableProtocol7Rules), term},
		scheduler.AppendRegisterWorker(nil, "w", 1),
		scheduler.AppendSubmitTask(nil, "t", nil),
		{byte(scheduler.AssignTasks), term, 1, 't', 1, 'w'},
	} {
		entries = append(entries, termraft.Entry{Index: uint64(index + 1), Term: term, Data: data})
	}
	directory, options := t.TempDir(), pebblestore.Options{Apply: applyChange}
	stored, _, closeDatabase := openReplica(t, directory, options)
	err := stored.ApplyBatch(entries, make([]any, len(entries)))
	assigned, _ := stored.machine.Scheduler.GetTask("t")
	closeDatabase()
	if err != nil || assigned.Attempt == 0 {
		t.Fatalf("ApplyBatch returned %v and left the task %+v, expected an attempt", err, assigned)
	}

	stored, _, closeDatabase = openReplica(t, directory, options)
	defer closeDatabase()
	if task, _ := stored.machine.Scheduler.GetTask("t"); task.Attempt != assigned.Attempt {
		t.Errorf("the attempt is %d after the restart, expected %d", task.Attempt, assigned.Attempt)
	}
	checkState(t, stored, entries)
}
