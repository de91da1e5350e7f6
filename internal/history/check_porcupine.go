package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	maxPorcupineOperations = 1000
	porcupineTimeout       = 10 * time.Second
)

// registerState is a worker's latest write, and how many reads have returned it.
type registerState struct {
	index     uint64
	readCount int
}

// registerOperation is a read that returned index, or a write at index that replaces previous.
type registerOperation struct {
	read     bool
	index    uint64
	previous registerState
}

// registerModel accepts the same histories as a register whose writes have increasing indexes. Because a write names
// its predecessor and that one's reads, the search has no dead ends, of which the hundreds of concurrent operations
// during an outage would otherwise give exponentially many.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(current, input, _ any) (bool, any) {
		state, _ := current.(registerState)
		operation, _ := input.(registerOperation)
		if operation.read {
			return operation.index == state.index, registerState{state.index, state.readCount + 1}
		}
		return operation.previous == state, registerState{index: operation.index}
	},
}

// checkSampledKey runs Porcupine, as a second implementation of the order check, on consecutive operations of one
// worker. The group's id selects the worker and the operations. The events of each worker are sorted by position.
func (g *groupChecker) checkSampledKey(events []event) {
	if len(events) == 0 {
		return
	}
	selector := int(computeDigest(g.summary.Group, 0, 0, 0).Sum >> 1)
	worker := events[selector%len(events)].worker
	events = slices.DeleteFunc(events, func(e event) bool { return e.worker != worker })
	if excess := len(events) - maxPorcupineOperations; excess > 0 {
		events = events[selector%excess:][:maxPorcupineOperations]
	}
	var operations []porcupine.Operation
	var state registerState
	for _, e := range events {
		if e.getIndex() != state.index {
			write := porcupine.Operation{
				Input: registerOperation{index: e.getIndex(), previous: state},
				Call:  int64(e.Start), Return: int64(e.End),
			}
			if e.isRead() { // the write is unrecorded or outside the sample, so it can be at any time
				write.Call, write.Return = int64(minTime), int64(maxTime)
			}
			operations, state = append(operations, write), registerState{index: e.getIndex()}
		}
		if e.isRead() {
			state.readCount++
			operations = append(operations, porcupine.Operation{
				Input: registerOperation{read: true, index: e.getIndex()}, Call: int64(e.Start), Return: int64(e.End),
			})
		}
	}
	for i := range operations {
		operations[i].Return = int64(min(Time(operations[i].Return), maxTime.Add(-clockTolerance)).Add(clockTolerance))
	}
	g.findings[RulePorcupine].Checked += int64(len(events))
	switch porcupine.CheckOperationsTimeout(registerModel, operations, porcupineTimeout) {
	case porcupine.Ok:
	case porcupine.Illegal:
		g.addViolation(RulePorcupine, 0, "the operations of worker %d at indexes %d to %d are not linearizable",
			worker, events[0].getIndex(), state.index)
	case porcupine.Unknown:
		g.findings.AddUnverified(RulePorcupine, int64(len(events)),
			"group %d: Porcupine did not finish worker %d in %v", g.summary.Group, worker, porcupineTimeout)
	}
}
