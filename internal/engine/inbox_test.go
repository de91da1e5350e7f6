package engine

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/deadline"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestFullInboxBlocksEntriesButNotControlFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b inbox
		b.initialize()
		b.getTime = func() time.Duration { return time.Second }
		b.postFrame(2, wire.LaneData, make([]byte, maxInboxFrameBytes))
		go b.postFrame(2, wire.LaneData, []byte("entries"))
		synctest.Wait()
		heartbeat := []byte("heartbeat")
		go b.postFrame(2, wire.LaneControl, heartbeat)
		synctest.Wait()
		clear(heartbeat)
		if input, _ := b.takeInput(holdNothing); len(input.Frames) != 2 || string(input.Frames[1].Data) != "heartbeat" {
			t.Errorf("the first input has %d frames, expected the large one and a copy of the heartbeat",
				len(input.Frames))
		}
		synctest.Wait()
		b.close()
		if input, isOpen := b.takeInput(holdNothing); isOpen || len(input.Frames) != 1 || string(input.Frames[0].Data) != "entries" {
			t.Errorf("the last input is %+v, and isOpen is %t", input, isOpen)
		}
	})
}

func holdNothing(time.Duration, []loop.Event) loop.Holds { return loop.Holds{} }

func holdFrames(time.Duration, []loop.Event) loop.Holds { return loop.Holds{Frames: true} }

func TestHeldSubmissionsAreReleasedInOrder(t *testing.T) {
	for name, release := range map[string]func(b *inbox){
		"the round sends":   (*inbox).wakeLoop,
		"the round ends":    (*inbox).endHold,
		"the engine closes": (*inbox).close,
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { checkRelease(t, release) }) })
	}
}

// checkRelease submits calls during a hold, and expects all of them in the first input after release.
func checkRelease(t *testing.T, release func(b *inbox)) {
	e := &Engine{startedAt: time.Now()}
	e.inbox.initialize()
	e.inbox.getTime = e.GetTime
	e.watchdog = deadline.NewWatchdog(time.Second, e.GetTime)
	e.inbox.wakeLoop()
	e.inbox.takeInput(holdFrames)
	var expected []loop.Submission
	for range 3 {
		submission := loop.Submission{Request: &request.Request{StartedAt: e.GetTime()}}
		expected = append(expected, submission)
		e.Submit(submission)
		if len(e.inbox.wake) != 0 {
			t.Fatal("a held submission has woken the loop")
		}
		e.inbox.postFrame(2, wire.LaneData, []byte("entries"))
		if input, _ := e.inbox.takeInput(holdFrames); len(input.Frames) != 1 || len(input.Submissions) != 0 {
			t.Fatalf("the input during the hold is %+v, expected only the frame", input)
		}
	}
	if release(&e.inbox); len(e.inbox.wake) == 0 {
		t.Fatal("the release has not woken the loop")
	}
	planStep := holdNothing
	if e.inbox.isClosed {
		planStep = holdFrames // the last step must ignore it
	}
	if input, _ := e.inbox.takeInput(planStep); !slices.Equal(input.Submissions, expected) || input.Holds != (loop.Holds{}) {
		t.Errorf("the released input is %+v, expected the submissions %v", input, expected)
	}
}
