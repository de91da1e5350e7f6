package engine

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/prefetch"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/timing"
)

// maxPassSubmissions bounds the calls that the loop takes before it looks at its inbox again. Heartbeats and
// acknowledgements would otherwise wait behind a flood of calls, until the groups lost their leaders.
const maxPassSubmissions = 4 * maxStepSubmissions

// backlogQuantumBytes gives a group about ten small calls in each turn, which can then share a record.
const backlogQuantumBytes = 4 << 10

// A backlog within these bounds is served in the order of arrival. Fair turns would put all of a short stall's delay on the
// busiest group, which is more than 1% of the calls. See journal/high-rate-tail.md.
const maxBurstCallCount, maxBurstDuration = 8 * maxPassSubmissions, timing.ET / 4

// backlog holds the calls that have left the inbox and wait for a later pass of the loop.
type backlog struct {
	waiting *admission.FairQueue[*task.Group, waitingCall] // nil once it has been empty for an election timeout
	// beganAt is the first of the consecutive passes with a backlog, and usedAt the last.
	beganAt, usedAt time.Duration
	// isFair says that each group has a flow of its own. Otherwise each priority has one for all groups.
	isFair bool
	// isLimiting says that admission has found an overload.
	isLimiting bool
	intake     admission.Intake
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
	if b.waiting.GetLength() == 0 {
		b.beganAt, b.isFair = now, false
	}
	isBurst := b.waiting.GetLength()+len(arrivals) <= maxBurstCallCount && now-b.beganAt < maxBurstDuration.ToDuration(electionTimeout)
	if !b.isFair && (!isBurst || b.isLimiting) {
		b.separateGroups()
	}
	for i, submission := range arrivals {
		prefetch.LoadValue(arrivals[min(i+prefetchDistance, len(arrivals)-1)].Request)
		b.addCall(submission)
	}
	clear(arrivals)
	selected := arrivals[:0]
	b.waiting.FilterWhile(func() bool { return len(selected) < maxCount }, func(next waitingCall) bool {
		call := next.Request
		// An old proposal would be appended, and then time out. Enough calls remain for the backlog to last.
		isLate := now-next.startedAt > electionTimeout && b.waiting.GetLength() > 2*maxPassSubmissions
		if isLate && call.Kind == request.KindPropose && call.Fence == 0 {
			call.Abort(request.ErrOverloaded)
		} else {
			selected = append(selected, next.Submission)
		}
		return false
	})
	return selected
}

func (b *backlog) addCall(submission loop.Submission) {
	call := submission.Request
	priority, _ := call.GetFlow()
	var key *task.Group
	if b.isFair {
		key = submission.Group
	}
	b.waiting.Push(priority, key, waitingCall{submission, call.StartedAt}, call.GetBatchSize())
}

// separateGroups moves the waiting calls to the flows of their groups, in order.
func (b *backlog) separateGroups() {
	calls := make([]loop.Submission, 0, b.waiting.GetLength())
	b.waiting.Filter(func(next waitingCall) bool {
		calls = append(calls, next.Submission)
		return false
	})
	b.isFair = true
	for _, submission := range calls {
		b.addCall(submission)
	}
}

// limitSubmissions moves the calls of input that exceed one pass to the backlog. The last pass takes all.
func (e *Engine) limitSubmissions(now time.Duration, input *loop.Input, isOpen bool) {
	maxCount := maxPassSubmissions
	if !isOpen {
		maxCount = math.MaxInt
	}
	b, electionTimeout := &e.backlog, e.config.Loop.ElectionTimeout
	b.isLimiting = e.config.Quota.IsLimiting()
	input.Submissions = b.selectPass(now, electionTimeout, input.Submissions, maxCount)
	if e.config.Quota != nil {
		load, isSaturated := e.loop.GetLoad()
		b.intake.Update(now, electionTimeout, e.config.Quota, load, b.waiting.GetBytes(), isSaturated)
	}
	if b.waiting.GetLength() > 0 {
		e.inbox.wakeLoop()
	}
}
