package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/deadline"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestPacerHoldsOnlyForOneIntervalAfterNewWork(t *testing.T) {
	const millisecond, loopDeadline = time.Millisecond, time.Hour
	var p pacer
	for _, step := range []struct {
		name                        string
		takenAt, interval, expected time.Duration
		hasStartedWork              bool
	}{
		{"no work", 10 * millisecond, 5 * millisecond, loopDeadline, false},
		{"first work", 11 * millisecond, 5 * millisecond, 16 * millisecond, true},
		{"pacing ends within the interval", 12 * millisecond, 0, 16 * millisecond, false},
		{"held work", 17 * millisecond, 2 * millisecond, 19 * millisecond, true},
		{"nothing was held", 19 * millisecond, 2 * millisecond, loopDeadline, false},
		{"short interval", 20 * millisecond, timerResolution / 2, loopDeadline, true},
	} {
		p.interval = step.interval
		p.hasStartedWork = step.hasStartedWork
		p.finishInput(step.takenAt)
		if actual := p.limitDeadline(loopDeadline); actual != step.expected {
			t.Errorf("%s: the deadline is %v, expected %v", step.name, actual, step.expected)
		}
	}
}

func TestCallThatBeganWithinAnEndedIntervalWakesTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{startedAt: time.Now()}
		e.inbox.initialize()
		e.inbox.getTime = e.GetTime
		e.watchdog = deadline.NewWatchdog(time.Second, e.GetTime)
		e.inbox.paceSubmissions(5 * time.Millisecond)
		if e.Submit(loop.Submission{Request: &request.Request{}}); len(e.inbox.wake) != 0 {
			t.Fatal("a paced submission has woken the loop")
		}
		time.Sleep(5 * time.Millisecond)
		e.inbox.wakeLoop()
		if input, _ := e.inbox.take(); len(input.Submissions) != 1 {
			t.Fatalf("the input has %d submissions, expected 1", len(input.Submissions))
		}
		if e.Submit(loop.Submission{Request: &request.Request{}}); len(e.inbox.wake) == 0 {
			t.Fatal("a late submission has not woken the loop")
		}
	})
}
