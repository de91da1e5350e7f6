package scheduler

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

// testReplica applies commands directly, at consecutive indexes.
type testReplica struct {
	*StateMachine
	t     testing.TB
	index uint64
}

func newTestReplica(t testing.TB) *testReplica {
	return &testReplica{StateMachine: NewStateMachine(), t: t}
}

func (r *testReplica) applyCommand(command []byte) Code {
	r.index++
	return r.Apply(termraft.Entry{Index: r.index, Term: 1, Data: command}).(Code)
}

func (r *testReplica) expectCode(command []byte, expected Code) {
	r.t.Helper()
	if code := r.applyCommand(command); code != expected {
		r.t.Fatalf("command %q gave code %d, expected %d", command, code, expected)
	}
}

func (r *testReplica) expectTask(id string, state TaskState, worker string) {
	r.t.Helper()
	if task, _ := r.GetTask(id); task.State != state || task.Worker != worker {
		r.t.Fatalf("task %s is %+v, expected %v on %q", id, task, state, worker)
	}
}

func (r *testReplica) advanceClock(tickCount int) {
	for range tickCount {
		r.expectCode(AppendAdvanceLeaseClock(nil, 1, r.state.clock+1), CodeOK)
	}
}

func (r *testReplica) assignTasks() {
	for command := r.planAssignments(1); command != nil; command = r.planAssignments(1) {
		r.expectCode(command, CodeOK)
	}
}

// planExpiry returns the lease job's command at a time when no tick is due.
func (r *testReplica) planExpiry() []byte {
	command, _ := r.planLeaseCommand(1, time.Hour)
	return command
}

func encodeView(t testing.TB, view io.WriterTo) []byte {
	var buffer bytes.Buffer
	if size, err := view.WriteTo(&buffer); err != nil || size != int64(buffer.Len()) {
		t.Fatalf("WriteTo returned %d, %v after writing %d bytes", size, err, buffer.Len())
	}
	return buffer.Bytes()
}

func takeSnapshot(t testing.TB, machine *StateMachine) io.WriterTo {
	view, err := machine.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	return view
}

func TestDuplicateCommandsHaveNoEffect(t *testing.T) {
	r := newTestReplica(t)
	submit, finish := AppendSubmitTask(nil, "t", []byte("spec")), AppendFinishTask(nil, "t", "w")
	r.expectCode(AppendRenewLease(nil, "w", nil), CodeWorkerNotFound)
	r.expectCode(finish, CodeTaskNotFound)
	r.expectCode(submit, CodeOK)
	r.expectCode(finish, CodeTaskNotAssigned)
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	r.assignTasks()
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	r.expectCode(submit, CodeOK)
	r.expectCode(AppendSubmitTask(nil, "t", []byte("other")), CodeTaskConflict)
	r.expectCode(AppendFinishTask(nil, "t", "other"), CodeTaskNotAssigned)
	r.expectTask("t", TaskAssigned, "w")
	r.expectCode(finish, CodeOK)
	r.advanceClock(FinishedTaskRetention * ticksPerLease)
	r.expectCode(finish, CodeOK)
	r.expectCode(submit, CodeOK)
	r.expectTask("t", TaskFinished, "w")
	r.advanceClock(1)
	if summary := r.GetSummary(); summary != (Summary{WorkerCount: 1, LeaseClock: summary.LeaseClock}) {
		t.Fatalf("summary after the retention period is %+v, expected no task", summary)
	}
}

func TestCallerOwnsTheSpecsThatItPassesAndGets(t *testing.T) {
	r := newTestReplica(t)
	submit := AppendSubmitTask(nil, "t", []byte("spec"))
	r.expectCode(submit, CodeOK)
	task, _ := r.GetTask("t")
	clear(submit)
	clear(task.Spec)
	if task, _ = r.GetTask("t"); string(task.Spec) != "spec" {
		t.Errorf("the spec is %q, expected it unchanged", task.Spec)
	}
}

func TestRenewalWinsRaceWithExpiry(t *testing.T) {
	r := newTestReplica(t)
	for _, id := range []string{"a", "b"} {
		r.expectCode(AppendRegisterWorker(nil, id, 1), CodeOK)
		r.expectCode(AppendSubmitTask(nil, "task-"+id, nil), CodeOK)
	}
	r.assignTasks()
	r.advanceClock(ticksPerLease)
	if command := r.planExpiry(); command != nil {
		t.Fatalf("planned %q before a full lease duration", command)
	}
	r.advanceClock(1)
	expiry := r.planExpiry()
	r.expectCode(AppendRenewLease(nil, "a", []byte("payload")), CodeOK)
	renewalIndex := r.index
	r.expectCode(expiry, CodeOK)
	r.expectTask("task-a", TaskAssigned, "a")
	r.expectTask("task-b", TaskPending, "")
	r.expectCode(AppendRenewLease(nil, "b", nil), CodeWorkerNotFound)
	r.expectCode(AppendRegisterWorker(nil, "b", 1), CodeOK)
	r.expectCode(expiry, CodeOK)
	if worker, _ := r.GetWorker("a"); worker.RenewalIndex != renewalIndex || r.GetSummary().WorkerCount != 2 {
		t.Fatalf(
			"worker a is %+v in %+v, expected renewal index %d and 2 workers",
			worker,
			r.GetSummary(),
			renewalIndex,
		)
	}
}

func TestOutageCountsAsOneTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestReplica(t)
		if command, delay := r.planLeaseCommand(1, time.Second); command != nil || delay != 0 {
			t.Fatalf("an empty group planned %q after %v", command, delay)
		}
		r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
		time.Sleep(time.Hour)
		tick, _ := r.planLeaseCommand(1, time.Second)
		r.expectCode(tick, CodeOK)
		time.Sleep(300 * time.Millisecond)
		r.expectCode(tick, CodeOK)
		// The job of a later term continues the interval.
		command, delay := r.planLeaseCommand(2, time.Second)
		if clock := r.GetSummary().LeaseClock; clock != 1 || command != nil || delay != 700*time.Millisecond {
			t.Fatalf("clock %d, command %q, delay %v; expected clock 1 and no command for 700ms", clock, command, delay)
		}
	})
}

func TestAssignmentIsRoundRobinWithinCapacity(t *testing.T) {
	r := newTestReplica(t)
	for id, capacity := range map[string]uint16{"none": 0, "small": 1, "large-1": 9, "large-2": 9} {
		r.expectCode(AppendRegisterWorker(nil, id, capacity), CodeOK)
	}
	for index := range 7 {
		r.expectCode(AppendSubmitTask(nil, fmt.Sprint("t", index), nil), CodeOK)
	}
	r.assignTasks()
	for id, expected := range map[string]int{"none": 0, "small": 1, "large-1": 3, "large-2": 3} {
		if worker, _ := r.GetWorker(id); len(worker.Tasks) != expected {
			t.Errorf("worker %s has tasks %v, expected %d", id, worker.Tasks, expected)
		}
	}
}

func TestGroupLimits(t *testing.T) {
	r := newTestReplica(t)
	for index := range max(MaxWorkersPerGroup, MaxTasksPerGroup) {
		r.applyCommand(AppendRegisterWorker(nil, fmt.Sprint(index), 0))
		r.applyCommand(AppendSubmitTask(nil, fmt.Sprint(index), nil))
	}
	r.expectCode(AppendRegisterWorker(nil, "extra", 0), CodeGroupFull)
	r.expectCode(AppendSubmitTask(nil, "extra", nil), CodeGroupFull)
	r.expectCode(AppendRegisterWorker(nil, "0", 0), CodeOK)
	r.expectCode(AppendSubmitTask(nil, "0", nil), CodeOK)

	r = newTestReplica(t)
	r.state.specBytes = MaxSpecBytesPerGroup - 1
	r.expectCode(AppendSubmitTask(nil, "t", []byte("ab")), CodeGroupFull)
	r.expectCode(AppendSubmitTask(nil, "t", []byte("a")), CodeOK)
}

func TestRenewalDoesNotAllocate(t *testing.T) {
	r := newTestReplica(t)
	id := strings.Repeat("w", MaxIDBytes)
	r.expectCode(AppendRegisterWorker(nil, id, 1), CodeOK)
	renewal := AppendRenewLease(nil, id, make([]byte, 128))
	if count := testing.AllocsPerRun(100, func() { r.expectCode(renewal, CodeOK) }); count != 0 {
		t.Fatalf("a renewal made %v allocations, expected 0", count)
	}
}

func generateCommand(random *rand.Rand, r *testReplica) []byte {
	worker, task := fmt.Sprint("w", random.IntN(20)), fmt.Sprint("t", random.IntN(200))
	switch random.IntN(10) {
	case 7:
		assigned, _ := r.GetTask(task)
		return AppendFailAttempt(nil, task, assigned.Worker, assigned.Attempt)
	case 8:
		return AppendSubmitLimitedTask(nil, task, 1+uint16(random.IntN(2)), nil)
	case 9:
		current, _ := r.GetWorker(worker)
		return [][]byte{
			AppendCancelTask(nil, task), AppendDeregisterWorker(nil, worker, current.RenewalIndex), appendJobHeader(nil, EnablePreconditions, 1),
		}[random.IntN(3)]
	case 0:
		current, _ := r.GetWorker(worker)
		return AppendUpdateWorker(nil, worker, uint16(random.IntN(5)), current.RenewalIndex-uint64(random.IntN(2)))
	case 1:
		return AppendRenewLease(nil, worker, nil)
	case 2:
		return AppendSubmitTask(nil, task, make([]byte, random.IntN(16)/15*20_000))
	case 3:
		assigned, _ := r.GetTask(task)
		return AppendFinishTask(nil, task, assigned.Worker)
	case 4:
		return r.planAssignments(1)
	case 5:
		return r.planExpiry()
	default:
		return AppendAdvanceLeaseClock(nil, 1, r.state.clock+1)
	}
}

// A replica that is repeatedly restored from delayed snapshot writes must stay identical to one that never is, also
// when commands are stale or duplicated.
func TestRestoredReplicaMatchesOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	original, restored := newTestReplica(t), newTestReplica(t)
	var recent [][]byte
	for range 60 {
		view := takeSnapshot(t, restored.StateMachine)
		expected := encodeView(t, takeSnapshot(t, original.StateMachine))
		if err := restored.Restore(bytes.NewReader(expected)); err != nil {
			t.Fatal(err)
		}
		originalView := takeSnapshot(t, original.StateMachine)
		for range 200 {
			recent = append(recent[max(0, len(recent)-8):], generateCommand(random, original))
			command := recent[random.IntN(len(recent))]
			restored.expectCode(command, original.applyCommand(command))
		}
		if !bytes.Equal(encodeView(t, view), expected) || !bytes.Equal(encodeView(t, originalView), expected) {
			t.Fatalf("snapshots differ before index %d", original.index)
		}
		if original.GetSummary() != restored.GetSummary() {
			t.Fatalf("summaries differ: %+v and %+v", original.GetSummary(), restored.GetSummary())
		}
		checkAssignments(t, restored)
	}
}

func checkAssignments(t *testing.T, r *testReplica) {
	var assignedCount int
	var availableCount int32
	for id := range r.state.workerSlots {
		worker, _ := r.GetWorker(id)
		assignedCount += len(worker.Tasks)
		if len(worker.Tasks) < int(worker.Capacity) {
			availableCount++
		}
		for _, task := range worker.Tasks {
			r.expectTask(task, TaskAssigned, id)
		}
	}
	if summary := r.GetSummary(); summary.AssignedTaskCount != assignedCount ||
		r.state.availableOrder.length != availableCount {
		t.Fatalf("%+v with %d available workers, expected %d assigned tasks and %d available workers",
			summary, r.state.availableOrder.length, assignedCount, availableCount)
	}
}

func TestRestoreRefusesTruncatedOrNewerSnapshot(t *testing.T) {
	source, target := newTestReplica(t), newTestReplica(t)
	source.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	source.expectCode(AppendSubmitTask(nil, "t", []byte("spec")), CodeOK)
	snapshot := encodeView(t, takeSnapshot(t, source.StateMachine))
	for size := range snapshot {
		if err := target.Restore(bytes.NewReader(snapshot[:size])); err == nil || target.GetSummary() != (Summary{}) {
			t.Fatalf("restoring %d of %d bytes gave %v and %+v", size, len(snapshot), err, target.GetSummary())
		}
	}
	snapshot[slices.Index(snapshot, initialSnapshotVersion)] = protocol7SnapshotVersion + 1
	if err := target.Restore(bytes.NewReader(snapshot)); err == nil || !strings.Contains(err.Error(), "version is 4") {
		t.Fatalf("error is %v, expected it to name the version", err)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(AppendRegisterWorker(nil, "w", 300))
	f.Add(AppendFinishTask(nil, "t", "w")[:4])
	f.Add(AppendRenewLease(nil, strings.Repeat("w", 257), nil))
	f.Add(appendField(appendJobHeader(nil, ExpireWorkers, 3), "w"))
	f.Add(encodeView(f, takeSnapshot(f, NewStateMachine())))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newTestReplica(t)
		if _, err := DecodeCommand(data); (err != nil) != (r.applyCommand(data) == CodeMalformed) {
			t.Fatalf("Apply and DecodeCommand (%v) disagree on %q", err, data)
		}
		for _, operation := range []Operation{
			OperationGetWorker, OperationGetTask, OperationGetWorker | extendedQueryFlag, OperationGetTask | extendedQueryFlag,
		} {
			query := []byte{byte(operation)}
			reply := decodeReply(&remote.Reply{Value: remote.Value{Data: data}}, &Request{Operation: getOperation(query)}, query)
			if (reply.Err == nil) == (reply.Code == CodeNone) {
				t.Fatalf("reply %+v has both or neither of Err and Code", reply)
			}
		}
		if r.Restore(bytes.NewReader(data)) == nil {
			checkAssignments(t, r)
		}
	})
}
