package engine

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/prefetch"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// maxPassSubmissions bounds the calls that the loop takes before it looks at its inbox again. Heartbeats and
// acknowledgements would otherwise wait behind a flood of calls, until the groups lost their leaders.
const maxPassSubmissions = 4 * maxStepSubmissions

// backlogQuantumBytes gives a group about ten small calls in each turn, which can then share a record.
const backlogQuantumBytes = 4 << 10

// backlog holds the calls that have left the inbox and wait for a later pass of the loop.
type backlog struct {
	waiting *admission.FairQueue[*task.Group, waitingCall] // nil once it has been empty for an election timeout
	usedAt  time.Duration
	intake  admission.Intake
}

// waitingCall repeats the start of its request, which has left the CPU cache by its turn.
type waitingCall struct {
	loop.Submission
	startedAt time.Duration
}

// prefetchDistance is the number of arrivals by which the loads of their requests run ahead.
const prefetchDistance = 8

// selectPass returns the calls of the next pass, in the array of arrivals.
func (b *backlog) selectPass(now, electionTimeout time.Duration, arrivals []loop.Submission, maxCount int) []loop.Submission {
	if b.waiting.GetLength() == 0 && len(arrivals) <= maxCount {
		if now-b.usedAt > electionTimeout {
			b.waiting = nil
		}
		return arrivals
	}
	if b.usedAt = now; b.waiting == nil {
		b.waiting = &admission.FairQueue[*task.Group, waitingCall]{QuantumBytes: backlogQuantumBytes}
	}
	for i, submission := range arrivals {
		prefetch.LoadValue(arrivals[min(i+prefetchDistance, len(arrivals)-1)].Request)
		call := submission.Request
		priority, _ := call.GetFlow()
		b.waiting.Push(priority, submission.Group, waitingCall{submission, call.StartedAt}, call.GetBatchSize())
	}
	clear(arrivals)
	selected := arrivals[:0]
	b.waiting.FilterWhile(func() bool { return len(selected) < maxCount }, func(next waitingCall) bool {
		call := next.Request
		// An old proposal would be appended, and then time out. Enough calls remain for the backlog to last.
		isLate := now-next.startedAt > electionTimeout && b.waiting.GetLength() > 2*maxPassSubmissions
		if call.HasDeadline() && call.IsDone() { // it must not take the turn of a call that still waits
			call.Drop()
		} else if isLate && call.Kind == request.KindPropose && call.Fence == 0 {
			call.Abort(request.ErrOverloaded)
		} else {
			selected = append(selected, next.Submission)
		}
		return false
	})
	return selected
}

// limitSubmissions moves the calls of input that exceed one pass to the backlog. The last pass takes all.
func (e *Engine) limitSubmissions(now time.Duration, input *loop.Input, isOpen bool) {
	maxCount := maxPassSubmissions
	if !isOpen {
		maxCount = math.MaxInt
	}
	b, electionTimeout := &e.backlog, e.config.Loop.ElectionTimeout
	input.Submissions = b.selectPass(now, electionTimeout, input.Submissions, maxCount)
	if e.config.Quota != nil {
		load, isSaturated := e.loop.GetLoad()
		b.intake.Update(now, electionTimeout, e.config.Quota, load, b.waiting.GetBytes(), isSaturated)
	}
	if b.waiting.GetLength() > 0 {
		e.inbox.wakeLoop()
	}
}
