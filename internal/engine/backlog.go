package engine

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// maxPassSubmissions bounds the calls that the loop takes before it looks at its inbox again. Heartbeats and
// acknowledgements would otherwise wait behind a flood of calls, until the groups lost their leaders.
const maxPassSubmissions = 4 * maxStepSubmissions

// backlog holds the calls that have left the inbox and wait for a later pass of the loop.
type backlog struct {
	waiting fifo.Queue[loop.Submission]
	intake  admission.Intake
}

// selectPass returns the calls of the next pass, in the array of arrivals, and how many more may wait.
func (b *backlog) selectPass(
	now, electionTimeout time.Duration, arrivals []loop.Submission, maxCount int,
) (selected []loop.Submission, freeCount int) {
	selected = arrivals
	if b.waiting.GetLength() > 0 || len(arrivals) > maxCount {
		for _, submission := range arrivals {
			b.waiting.Push(submission)
		}
		clear(arrivals)
		selected = arrivals[:0]
	}
	for b.waiting.GetLength() > 0 && len(selected) < maxCount {
		next := b.waiting.GetItems()[0]
		b.waiting.Drop(1)
		call := next.Request
		// An old proposal would be appended, and then time out. Enough calls remain for the backlog to last.
		isLate := now-call.StartedAt > electionTimeout && b.waiting.GetLength() > 2*maxPassSubmissions
		if isLate && call.Kind == request.KindPropose && call.Fence == 0 {
			call.Abort(request.ErrOverloaded)
		} else {
			selected = append(selected, next)
		}
	}
	if b.waiting.GetLength() == 0 && b.waiting.GetCapacity() > 16*maxPassSubmissions {
		b.waiting = fifo.Queue[loop.Submission]{}
	}
	limit := b.intake.RecordPass(now, electionTimeout, len(selected), b.waiting.GetLength() > 0)
	if limit == 0 {
		return selected, math.MaxInt
	}
	return selected, limit - b.waiting.GetLength()
}

// limitSubmissions moves the calls of input that exceed one pass to the backlog. The last pass takes all.
func (e *Engine) limitSubmissions(now time.Duration, input *loop.Input, isOpen bool) {
	maxCount := maxPassSubmissions
	if !isOpen {
		maxCount = math.MaxInt
	}
	var freeCount int
	input.Submissions, freeCount = e.backlog.selectPass(now, e.config.Loop.ElectionTimeout, input.Submissions, maxCount)
	if e.config.Quota != nil {
		e.config.Quota.SetIntakeLimit(freeCount)
	}
	if e.backlog.waiting.GetLength() > 0 {
		e.inbox.wakeLoop()
	}
}
