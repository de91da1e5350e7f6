package scheduler

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

// BenchmarkState shows which costs depend on the number of workers in a group.
func BenchmarkState(b *testing.B) {
	for _, workerCount := range []int{67, 20_000, 200_000} {
		r := newTestReplica(b)
		var renewals [][]byte
		for _, index := range rand.Perm(workerCount) {
			r.applyCommand(AppendRegisterWorker(nil, fmt.Sprint("worker-", index), 8))
			renewals = append(renewals, AppendRenewLease(nil, fmt.Sprint("worker-", index), make([]byte, 128)))
		}
		r.applyCommand(AppendSubmitTask(nil, "task", nil))
		encoded := encodeView(b, takeSnapshot(b, r.StateMachine))
		backlog := newTestReplica(b)
		checkError(b, backlog.Restore(bytes.NewReader(encoded)))
		for index := range workerCount {
			backlog.applyCommand(AppendSubmitTask(nil, fmt.Sprint("task-", index), nil))
		}
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"Renew", func() { r.applyCommand(renewals[rand.IntN(workerCount)]) }},
			{"PlanExpiry", func() { r.planExpiry() }},
			{"PlanAssignment", func() { r.planAssignments(1) }},
			{"PlanBacklog", func() { backlog.planAssignments(1) }},
			{"Restore", func() { checkError(b, NewStateMachine().Restore(bytes.NewReader(encoded))) }},
			{"Snapshot", func() { takeSnapshot(b, r.StateMachine) }},
			{"SnapshotAndWrite", func() { _, _ = takeSnapshot(b, r.StateMachine).WriteTo(io.Discard) }},
		} {
			b.Run(fmt.Sprint(operation.name, "/workers=", workerCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					operation.run()
				}
			})
		}
	}
}
