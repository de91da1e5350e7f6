package engine

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wal"
)

const (
	microsecond = time.Microsecond
	noDeadline  = 1e9
)

// roundStep is one step of the loop, with what the round must decide for it. Times are in microseconds.
type roundStep struct {
	now int
	// writeTime, unless zero, is the duration of a write whose result the step processes.
	writeTime  int
	isWriteDue bool
	// callCount is that of the step's demand, if it sends. Zero says that it has nothing to send.
	callCount        int
	expectedHolds    loop.Holds
	expectedDeadline int
}

func getOneSpareCore(time.Duration) float64 { return 1 }

// checkRoundSteps runs steps on a host whose interval is 2 ms when it is busy.
func checkRoundSteps(t *testing.T, steps []roundStep) {
	t.Helper()
	var r round
	for i, step := range steps {
		var events []loop.Event
		if step.writeTime > 0 {
			events = append(events, loop.WriteResult{Duration: time.Duration(step.writeTime) * microsecond})
		}
		holds := r.planStep(time.Duration(step.now)*microsecond, events)
		output := loop.Output{IsWriteHeld: step.isWriteDue && holds.Write}
		if output.WriteCount = r.writeCount; step.isWriteDue && !holds.Write {
			output.Write.Batch = &wal.Batch{}
			output.WriteCount++
		}
		if r.recordOutput(&output); !holds.Frames {
			load := hold.Load{
				CallCount: step.callCount, RoundCost: 2 * time.Millisecond, RoundTrip: time.Millisecond, MaxInterval: time.Second,
			}
			r.finishSend(loop.Demand{Load: load, HasSentData: step.callCount > 0}, getOneSpareCore)
		}
		deadline := int(r.limitDeadline(noDeadline*microsecond) / microsecond)
		if holds != step.expectedHolds || deadline != step.expectedDeadline {
			t.Fatalf("step %d: holds are %+v and the deadline is %d, expected %+v", i, holds, deadline, step)
		}
	}
}

var (
	holdsFrames = loop.Holds{Frames: true}
	holdsWrite  = loop.Holds{Write: true}
	holdsBoth   = loop.Holds{Frames: true, Write: true}
)

func TestLoneCallIsNeverHeld(t *testing.T) {
	checkRoundSteps(t, []roundStep{
		{now: 1000, isWriteDue: true, callCount: 1, expectedDeadline: noDeadline},
		{now: 1001, callCount: 1, expectedDeadline: noDeadline},
		{now: 1002, writeTime: 2, isWriteDue: true, callCount: 1, expectedDeadline: noDeadline},
	})
}

func TestShortWriteSharesItsFramesWithTheCalls(t *testing.T) {
	checkRoundSteps(t, []roundStep{
		{now: 10000, callCount: 100, expectedDeadline: 12000},
		{now: 11900, isWriteDue: true, expectedHolds: holdsFrames, expectedDeadline: 13900},
		{now: 12100, expectedHolds: holdsBoth, expectedDeadline: 13900},
		{now: 12400, writeTime: 500, isWriteDue: true, callCount: 100, expectedHolds: holdsWrite, expectedDeadline: 13900},
		// The timer is late, and the frames still wait for the write that it starts.
		{now: 14400, isWriteDue: true, expectedHolds: holdsFrames, expectedDeadline: 16400},
		{now: 14900, writeTime: 500, callCount: 100, expectedHolds: holdsWrite, expectedDeadline: 16900},
		// A round without work ends the hold, and the next call waits for nothing.
		{now: 16900, expectedDeadline: noDeadline},
		{now: 16901, callCount: 100, expectedDeadline: 18901},
		// Nor does it end the spacing of writes.
		{now: 18000, isWriteDue: true, expectedHolds: holdsFrames, expectedDeadline: 20000},
		{now: 18500, writeTime: 500, isWriteDue: true, expectedHolds: holdsWrite, expectedDeadline: 20000},
	})
}

func TestSlowWriteThatStartsWithinARoundDoesNotProlongIt(t *testing.T) {
	checkRoundSteps(t, []roundStep{
		{now: 10000, writeTime: 5000, callCount: 100, expectedDeadline: 12000},
		{now: 11000, isWriteDue: true, expectedHolds: loop.Holds{Frames: true}, expectedDeadline: 12000},
	})
}

func TestSlowWritesHoldNoFramesAndFollowEachOther(t *testing.T) {
	checkRoundSteps(t, []roundStep{
		{now: 10000, writeTime: 5000, isWriteDue: true, callCount: 100, expectedDeadline: 12000},
		{now: 12000, callCount: 100, expectedDeadline: 14000},
		{now: 14000, callCount: 100, expectedDeadline: 16000},
		{now: 15000, writeTime: 5000, callCount: 100, expectedDeadline: 17000},
		{now: 16000, isWriteDue: true, expectedHolds: holdsFrames, expectedDeadline: 17000},
	})
}

func TestStalledWriteHoldsFramesForOneInterval(t *testing.T) {
	checkRoundSteps(t, []roundStep{
		{now: 10000, writeTime: 100, callCount: 100, expectedDeadline: 12000},
		{now: 11000, isWriteDue: true, expectedHolds: holdsFrames, expectedDeadline: 13000},
		{now: 13000, callCount: 100, expectedDeadline: 15000},
		{now: 15000, callCount: 100, expectedDeadline: 17000},
	})
}

func TestOnlyASingleCallAmongNearbyPeersDisablesEarlyCommit(t *testing.T) {
	for load, expected := range map[hold.Load]bool{
		{CallCount: 1, RoundCost: time.Millisecond}:      true,
		{CallCount: 2, RoundCost: time.Millisecond}:      false,
		{CallCount: 1, RoundCost: 10 * time.Millisecond}: false,
	} {
		var r round
		if r.finishSend(loop.Demand{Load: load, HasSentData: true}, getOneSpareCore); r.disablesEarlyCommit != expected {
			t.Errorf("after %+v, disablesEarlyCommit is %t", load, !expected)
		}
	}
}
