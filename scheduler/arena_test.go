package scheduler

import (
	"bytes"
	"fmt"
	"testing"
)

// See journal/bugs/scheduler-keeps-its-peak-memory.md.
func TestCollectedTasksFreeTheirSlots(t *testing.T) {
	const burstCount, workerCount = 1000, 3
	r := newTestReplica(t)
	for index := range burstCount {
		r.expectCode(AppendSubmitTask(nil, fmt.Sprint("burst-", index), nil), CodeOK)
	}
	r.expectCode(AppendRegisterWorker(nil, "w0", burstCount), CodeOK)
	r.assignTasks()
	for index := range burstCount {
		r.expectCode(AppendFinishTask(nil, fmt.Sprint("burst-", index), "w0"), CodeOK)
	}
	r.advanceClock(FinishedTaskRetention * ticksPerLease)
	for index := 1; index < workerCount; index++ {
		r.expectCode(AppendRegisterWorker(nil, fmt.Sprint("w", index), 1), CodeOK)
	}
	for _, id := range []string{"finished", "a", "b", "c"} {
		r.expectCode(AppendSubmitTask(nil, id, []byte(id)), CodeOK)
	}
	r.assignTasks()
	r.expectCode(AppendFinishTask(nil, "finished", "w0"), CodeOK)
	r.expectCode(AppendSubmitTask(nil, "pending", nil), CodeOK)

	reference := newTestReplica(t)
	r.advanceClock(1)
	checkError(t, reference.Restore(bytes.NewReader(encodeView(t, takeSnapshot(t, r.StateMachine)))))
	reference.index = r.index
	if expected := (Summary{workerCount, 1, 3, 1, 3, r.state.clock}); r.GetSummary() != expected {
		t.Fatalf("the summary is %+v, expected %+v", r.GetSummary(), expected)
	}
	if slotCount := cap(r.state.tasks.nodes) + cap(r.state.tasks.freeSlots); slotCount > 10 {
		t.Errorf("the arena keeps %d slots for 5 tasks", slotCount)
	}
	for _, replica := range []*testReplica{r, reference} {
		replica.assignTasks()
		replica.expectTask("pending", TaskAssigned, "w0")
		replica.expectCode(AppendFinishTask(nil, "a", "w1"), CodeOK)
	}
	if r.state.taskHash != reference.state.taskHash ||
		!bytes.Equal(encodeView(t, takeSnapshot(t, r.StateMachine)), encodeView(t, takeSnapshot(t, reference.StateMachine))) {
		t.Error("the state differs from that of a replica that has restored its snapshot")
	}
}
