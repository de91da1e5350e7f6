package engine

import (
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxInboxFrameBytes is the amount of unprocessed frames at which the readers of a lane wait for the loop. The control
// lane may use twice as much, so that it never waits behind entries.
const maxInboxFrameBytes = 4 << 20

// inbox collects the loop's input. Submissions are bounded by admission, frames by backpressure, and completions by
// the work that the loop has started, so only postFrame ever waits for space.
type inbox struct {
	mutex    sync.Mutex
	hasSpace sync.Cond
	// filling receives input while the loop processes the other buffer.
	buffers    [2]inputBuffer
	filling    *inputBuffer
	isSignaled bool
	isClosed   bool
	wake       chan struct{}

	// isHolding says that the round will make the loop take the submissions, so that they need not wake it.
	isHolding bool
	// takenAt is the time of the last take. Only the loop uses it.
	takenAt time.Duration
	getTime func() time.Duration
}

type inputBuffer struct {
	input         loop.Input
	arena         []byte // holds the data of the frames that are not owned
	frameBytes    int
	arenaNeededAt time.Duration
}

func (b *inbox) initialize() {
	b.hasSpace.L, b.filling, b.wake = &b.mutex, &b.buffers[0], make(chan struct{}, 1)
}

// signalAndUnlock wakes the loop, unless something else has done so since it last took its input.
func (b *inbox) signalAndUnlock() {
	wasSignaled := b.isSignaled
	b.isSignaled = true
	b.mutex.Unlock()
	if !wasSignaled {
		b.wake <- struct{}{}
	}
}

func (b *inbox) wakeLoop() {
	b.mutex.Lock()
	b.signalAndUnlock()
}

func (b *inbox) close() {
	b.mutex.Lock()
	b.isClosed = true
	b.hasSpace.Broadcast()
	b.signalAndUnlock()
}

// takeInput waits for input and returns it. The result is valid until the next call, and is the last if isOpen is false.
// Submissions stay in the inbox while planStep holds the frames that would carry them.
func (b *inbox) takeInput(planStep func(time.Duration, []loop.Event) loop.Holds) (input *loop.Input, isOpen bool) {
	spare := &b.buffers[0]
	if b.filling == spare {
		spare = &b.buffers[1]
	}
	spare.reset(b.takenAt)
	<-b.wake
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := b.filling
	b.filling, b.isSignaled = spare, b.isClosed
	b.takenAt = b.getTime()
	taken.input.Holds = loop.Holds{}
	if !b.isClosed { // otherwise no later step would release anything
		taken.input.Holds = planStep(b.takenAt, taken.input.Events)
	}
	if taken.input.Holds.Frames {
		b.isHolding = true
		// The held submissions move to the buffer that fills next, ahead of the later ones.
		spare.input.Submissions, taken.input.Submissions = taken.input.Submissions, spare.input.Submissions
	}
	if taken.frameBytes >= maxInboxFrameBytes {
		b.hasSpace.Broadcast()
	}
	return &taken.input, !b.isClosed
}

// takeEvents returns the events that have arrived since the last take, in exchange for the array of spare.
func (b *inbox) takeEvents(spare []loop.Event) []loop.Event {
	spare = loop.Reuse(spare)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	events := b.filling.input.Events
	b.filling.input.Events = spare
	return events
}

// An arena above maxIdleArenaBytes is freed once no take has needed a sixteenth of it for arenaLifetime.
const maxIdleArenaBytes, arenaLifetime = 256 << 10, 500 * time.Millisecond

func (buffer *inputBuffer) reset(now time.Duration) {
	input := &buffer.input
	input.Events, input.Applied = loop.Reuse(input.Events), loop.Reuse(input.Applied)
	input.Frames, input.Submissions = loop.Reuse(input.Frames), loop.Reuse(input.Submissions)
	if cap(buffer.arena) <= max(maxIdleArenaBytes, 16*len(buffer.arena)) {
		buffer.arenaNeededAt = now
	}
	buffer.arena, buffer.frameBytes = buffer.arena[:0], 0
	if cap(buffer.arena) > 2*maxInboxFrameBytes || now-buffer.arenaNeededAt >= arenaLifetime {
		buffer.arena = nil
	}
}

// copyFrame returns a copy of data in the arena. The earlier frames stay in the array that they refer to, so a full arena is
// replaced without its content.
func (buffer *inputBuffer) copyFrame(data []byte) []byte {
	if len(buffer.arena)+len(data) > cap(buffer.arena) {
		buffer.arena = make([]byte, 0, min(2*cap(buffer.arena), maxInboxFrameBytes)+len(data))
	}
	buffer.arena = append(buffer.arena, data...)
	return buffer.arena[len(buffer.arena)-len(data):]
}

func (b *inbox) postFrame(from wire.HostID, lane wire.Lane, data []byte) {
	receivedAt := b.getTime()
	limit := maxInboxFrameBytes
	if lane == wire.LaneControl {
		limit *= 2
	}
	b.mutex.Lock()
	for b.filling.frameBytes >= limit && !b.isClosed {
		b.hasSpace.Wait()
	}
	if buffer := b.filling; !b.isClosed {
		frame := loop.Frame{
			Peer: from, Lane: lane, Data: data, IsOwned: len(data) >= transport.OwnedFrameBytes, ReceivedAt: receivedAt,
		}
		if !frame.IsOwned {
			frame.Data = buffer.copyFrame(data)
		}
		buffer.frameBytes += len(data)
		buffer.input.Frames = append(buffer.input.Frames, frame)
	}
	b.signalAndUnlock()
}

// post appends item to the list that selectList returns, and reports false if the loop has ended.
func post[T any](b *inbox, item T, selectList func(*loop.Input) *[]T) bool {
	b.mutex.Lock()
	isOpen := !b.isClosed
	if isOpen {
		list := selectList(&b.filling.input)
		*list = append(*list, item)
	}
	b.signalAndUnlock()
	return isOpen
}

// Submit passes a call to the loop, and reports false if the loop has ended.
func (e *Engine) Submit(submission loop.Submission) bool {
	e.watchdog.WatchCall(submission.Request)
	b := &e.inbox
	b.mutex.Lock()
	if b.isClosed {
		b.mutex.Unlock()
		return false
	}
	input := &b.filling.input
	input.Submissions = append(input.Submissions, submission)
	if b.isHolding {
		b.mutex.Unlock()
	} else {
		b.signalAndUnlock()
	}
	return true
}

// beginHold keeps submissions from waking the loop.
func (b *inbox) beginHold() {
	if !b.isHolding { // only the caller's goroutine writes it
		b.mutex.Lock()
		b.isHolding = true
		b.mutex.Unlock()
	}
}

// endHold makes submissions wake the loop again, including those that have arrived since the last take.
func (b *inbox) endHold() {
	if !b.isHolding {
		return
	}
	b.mutex.Lock()
	b.isHolding = false
	if len(b.filling.input.Submissions) > 0 {
		b.signalAndUnlock()
	} else {
		b.mutex.Unlock()
	}
}

// PostCommand passes event to the loop, and reports false if the loop has ended.
func (e *Engine) PostCommand(event loop.Event) bool {
	return post(&e.inbox, event, func(input *loop.Input) *[]loop.Event { return &input.Events })
}

// PostCompletion implements apply.Sink.
func (e *Engine) PostCompletion(completion task.Completion) {
	e.PostEvent(loop.Completed{Completion: completion})
}

// PostEvent passes event to the loop, or drops it if the loop has ended.
func (e *Engine) PostEvent(event loop.Event) { e.PostCommand(event) }

// PostApplied tells the loop that group's AppliedIndex has advanced.
func (e *Engine) PostApplied(group *task.Group) {
	post(&e.inbox, group, func(input *loop.Input) *[]*task.Group { return &input.Applied })
}
