package engine

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
)

const (
	microsecond = time.Microsecond
	noDeadline  = time.Hour
)

// roundStep is one step of the loop, with what the round must decide for it.
type roundStep struct {
	now                         time.Duration
	hasWriteResult, startsWrite bool
	// callCount is that of the step's demand, if it sends. Zero says that it has nothing to send.
	callCount        int
	expectedHolds    loop.Holds
	expectedDeadline time.Duration
}

func checkRoundSteps(t *testing.T, roundCost time.Duration, steps []roundStep) {
	t.Helper()
	var r round
	for i, step := range steps {
		var events []loop.Event
		if step.hasWriteResult {
			events = append(events, loop.WriteResult{})
		}
		holds := r.planStep(step.now, events)
		if step.startsWrite {
			r.recordWrite()
		}
		if !holds.Frames {
			r.finishSend(loop.Demand{CallCount: step.callCount, RoundCost: roundCost, HasSentData: step.callCount > 0})
		}
		if deadline := r.limitDeadline(noDeadline); holds != step.expectedHolds || deadline != step.expectedDeadline {
			t.Fatalf("step %d: holds are %+v and the deadline is %v, expected %+v", i, holds, deadline, step)
		}
	}
}

var (
	holdsFrames = loop.Holds{Frames: true}
	holdsWrite  = loop.Holds{Write: true}
	holdsBoth   = loop.Holds{Frames: true, Write: true}
)

func TestLoneCallIsNeverHeld(t *testing.T) {
	checkRoundSteps(t, time.Second, []roundStep{
		{now: 1000 * microsecond, startsWrite: true, callCount: 1, expectedDeadline: noDeadline},
		{now: 1001 * microsecond, callCount: 1, expectedDeadline: noDeadline},
		{now: 1002 * microsecond, hasWriteResult: true, startsWrite: true, callCount: 1, expectedDeadline: noDeadline},
	})
}

func TestBusyRoundWritesOnceAndThenSendsOnce(t *testing.T) {
	checkRoundSteps(t, time.Millisecond, []roundStep{
		{now: 1000 * microsecond, callCount: 100, expectedDeadline: 3000 * microsecond},
		{now: 3000 * microsecond, startsWrite: true, expectedHolds: holdsFrames, expectedDeadline: 5000 * microsecond},
		{now: 3100 * microsecond, expectedHolds: holdsBoth, expectedDeadline: 5000 * microsecond},
		{
			now: 3500 * microsecond, hasWriteResult: true, callCount: 100,
			expectedHolds: holdsWrite, expectedDeadline: 5000 * microsecond,
		},
		{now: 4000 * microsecond, expectedHolds: holdsBoth, expectedDeadline: 5000 * microsecond},
		// A round without work ends the hold, and the next call waits only for another step.
		{now: 5000 * microsecond, expectedHolds: holdsFrames, expectedDeadline: 5000 * microsecond},
		{now: 5001 * microsecond, expectedDeadline: noDeadline},
		{now: 5002 * microsecond, expectedHolds: holdsFrames, expectedDeadline: 5002 * microsecond},
		{now: 5003 * microsecond, callCount: 1, expectedDeadline: noDeadline},
		{now: 5004 * microsecond, callCount: 1, expectedDeadline: noDeadline},
	})
}

func TestSlowWriteHoldsFramesForOneInterval(t *testing.T) {
	checkRoundSteps(t, time.Millisecond, []roundStep{
		{now: 1000 * microsecond, startsWrite: true, callCount: 100, expectedDeadline: 3000 * microsecond},
		{now: 3000 * microsecond, expectedHolds: holdsFrames, expectedDeadline: 5000 * microsecond},
		{now: 5000 * microsecond, callCount: 100, expectedDeadline: 5000 * microsecond},
		{now: 5001 * microsecond, expectedHolds: holdsFrames, expectedDeadline: 7001 * microsecond},
		// The disk does not stay idle until the next round.
		{now: 6000 * microsecond, hasWriteResult: true, startsWrite: true, callCount: 100, expectedDeadline: 7001 * microsecond},
	})
}

func TestCheapRoundWaitsOnlyForItsWrite(t *testing.T) {
	checkRoundSteps(t, 100*microsecond, []roundStep{
		{now: 1000 * microsecond, startsWrite: true, callCount: 100, expectedDeadline: noDeadline},
		{now: 1010 * microsecond, expectedHolds: holdsFrames, expectedDeadline: 2010 * microsecond},
		{now: 1100 * microsecond, hasWriteResult: true, startsWrite: true, callCount: 100, expectedDeadline: noDeadline},
	})
}

func TestOnlyASingleCallAmongNearbyPeersDisablesEarlyCommit(t *testing.T) {
	for demand, expected := range map[loop.Demand]bool{
		{CallCount: 1, RoundCost: time.Millisecond}:      true,
		{CallCount: 2, RoundCost: time.Millisecond}:      false,
		{CallCount: 1, RoundCost: 10 * time.Millisecond}: false,
	} {
		r := round{hasWritten: true}
		if r.finishSend(demand); r.disablesEarlyCommit() != expected {
			t.Errorf("after %+v, savesPackets is %t", demand, !expected)
		}
	}
}
