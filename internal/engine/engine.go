// Package engine drives the event loop with real goroutines, a clock, a disk and a network.
package engine

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/cpuload"
	"github.com/lorimer-scheduling/termraft/internal/deadline"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/rawio"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Config configures an Engine.
type Config struct {
	Loop loop.Config
	// Transport lacks Deliver, PeerDown, PeerProgress and PeerRoute, which the engine sets.
	Transport transport.Config
	Storage   *storage.Storage
	Stored    *wire.StoredHost
	Logger    *slog.Logger
	// Quota, if set, refuses proposals while the loop cannot keep up.
	Quota *admission.HostQuota
	// SnapshotBytesPerSecond limits the writing of snapshot files.
	SnapshotBytesPerSecond int
	// EnqueueApplies and Observe are called on the loop's goroutine, and must not block.
	EnqueueApplies func(batches []task.ApplyBatch)
	Observe        func(observations *loop.Observations)
}

// Engine is a running host.
type Engine struct {
	Stats     *loop.Stats
	Transport *transport.Transport
	Storage   *storage.Storage
	Waiters   request.Waiters

	config    Config
	startedAt time.Time
	loop      *loop.Loop
	inbox     inbox
	backlog   backlog
	round     round
	cpuMeter  cpuload.Meter
	watchdog  *deadline.Watchdog
	writes    chan loop.Write
	notices   chan loop.LogRecord
	throttle  throttle

	maintenance maintenance
	lateEvents  []loop.Event // scratch space of runSteps

	// stopping is closed when Close is called, and loopDone when the loop has run its last step.
	stopping, loopDone chan struct{}
	// diskUsers counts the goroutines that use Storage, and logDone is closed when the last notice has been logged.
	diskUsers sync.WaitGroup
	logDone   chan struct{}
}

// Start starts a host. If it succeeds, the engine owns config.Storage.
func Start(config Config) (*Engine, error) {
	// startedAt lies in the past, so that subtracting a timeout from GetTime gives a positive time too.
	e := &Engine{
		Storage: config.Storage, config: config, startedAt: time.Now().Add(-time.Hour),
		writes: make(chan loop.Write, 2*raft.MaxWritesInFlight), notices: make(chan loop.LogRecord, maxQueuedNotices),
		stopping: make(chan struct{}), loopDone: make(chan struct{}), logDone: make(chan struct{}),
	}
	e.round.allowsOverlap = e.Storage.Log.SupportsOverlap()
	e.inbox.initialize()
	e.inbox.getTime = e.GetTime
	e.watchdog = deadline.NewWatchdog(config.Loop.ElectionTimeout, e.GetTime)
	config.Loop.Ledger = config.Storage.GetLedger()
	e.loop = loop.New(config.Loop, config.Stored, e.GetTime())
	e.Stats, e.config.Stored = e.loop.GetStats(), nil
	e.Storage.Throttle = e.waitForBandwidth
	e.Storage.WaitForMeasurement = e.waitForSpaceReport
	e.Storage.SetBudget(iobudget.New())
	config.Transport.Deliver = e.inbox.postFrame
	config.Transport.PeerDown = func(peer wire.HostID) { e.PostEvent(loop.PeerDown{Peer: peer}) }
	config.Transport.PeerProgress = func(peer wire.HostID, lane wire.Lane) {
		e.PostEvent(loop.PeerProgress{Peer: peer, Lane: lane})
	}
	config.Transport.PeerRoute = func(peer wire.HostID, isRelayed bool) {
		e.PostEvent(loop.PeerRoute{Peer: peer, IsRelayed: isRelayed})
	}
	var err error
	if e.Transport, err = transport.New(config.Transport); err != nil {
		return nil, err
	}
	e.startDisk()
	go e.runLogger()
	go e.runLoop()
	return e, nil
}

// GetTime returns the host's monotonic time, which is always positive.
func (e *Engine) GetTime() time.Duration { return time.Since(e.startedAt) }

// ConvertTime returns the wall-clock time of a monotonic time.
func (e *Engine) ConvertTime(monotonic time.Duration) time.Time { return e.startedAt.Add(monotonic) }

func (e *Engine) runLoop() {
	defer close(e.loopDone)
	timer := time.AfterFunc(time.Hour, e.inbox.wakeLoop)
	e.inbox.wakeLoop()
	defer timer.Stop()
	var alarm rawio.Alarm
	defer alarm.Close()
	var timerDeadline time.Duration
	for isOpen := true; isOpen; {
		var input *loop.Input
		input, isOpen = e.inbox.takeInput(e.round.planStep)
		now := e.inbox.takenAt
		e.limitSubmissions(now, input, isOpen)
		e.runPass(now, input)
		end := e.GetTime()
		e.Stats.BusyNanoseconds.Add(uint64(end - now))
		loopDeadline := e.loop.GetDeadline()
		if deadline := e.round.limitDeadline(loopDeadline); deadline != timerDeadline || deadline <= now {
			timerDeadline = deadline
			if deadline > end {
				if timer.Reset(deadline - end); deadline < loopDeadline {
					alarm.SetDelay(deadline - end)
				}
			} else {
				// Under testing/synctest a timer that is already due runs inline, which can crash Go's race detector.
				e.inbox.wakeLoop()
			}
		}
	}
}

// runPass processes the input of one take, and advances the round.
func (e *Engine) runPass(now time.Duration, input *loop.Input) {
	demand := e.runSteps(now, input)
	if input.Holds.Frames {
		return
	}
	if e.round.finishSend(demand, e.cpuMeter.GetSpareCores); e.round.isHolding {
		e.inbox.beginHold()
	} else {
		e.inbox.endHold()
	}
}

// A step takes at most about this much input. Nothing leaves before a step ends, so one long step would hold the
// acknowledgements of a finished write, and the deadlines, behind everything that arrived with it.
const (
	maxStepFrameBytes  = 64 << 10
	maxStepSubmissions = 256
)

// runSteps processes input in as many steps as its size requires. Later events overtake its remainder, so that the
// disk does not stay idle until all of it has been processed.
func (e *Engine) runSteps(now time.Duration, input *loop.Input) loop.Demand {
	remaining := *input
	for {
		part := takeStepInput(&remaining)
		isLast := len(remaining.Frames) == 0 && len(remaining.Submissions) == 0
		part.Holds, part.DisableEarlyCommit = input.Holds, e.round.disablesEarlyCommit
		part.MaxWritesInFlight = e.round.getMaxWriteCount()
		part.Holds.Frames = input.Holds.Frames || !isLast && e.round.interval > 0
		output := e.loop.Step(now, &part)
		if e.dispatch(output); isLast {
			return output.Demand
		}
		now = e.GetTime()
		e.lateEvents = e.inbox.takeEvents(e.lateEvents)
		e.round.observeEvents(e.lateEvents)
		remaining.Events = e.lateEvents
	}
}

// takeStepInput removes one step's input from remaining, in order of urgency: completions, frames, then new calls.
func takeStepInput(remaining *loop.Input) loop.Input {
	frames, submissions := remaining.Frames, remaining.Submissions
	frameCount, submissionCount := 0, 0
	for size := 0; frameCount < len(frames) && size < maxStepFrameBytes; frameCount++ {
		size += len(frames[frameCount].Data)
	}
	if frameCount == len(frames) {
		submissionCount = min(len(submissions), maxStepSubmissions)
	}
	part := *remaining
	part.Frames, part.Submissions = frames[:frameCount], submissions[:submissionCount]
	*remaining = loop.Input{Frames: frames[frameCount:], Submissions: submissions[submissionCount:]}
	return part
}

// dispatch hands the output of a step to the goroutines that carry it out. Nothing here blocks.
func (e *Engine) dispatch(output *loop.Output) {
	for _, group := range output.Changed {
		group.Driver.HandleView()
	}
	// Go runs the goroutine that was woken last first. That should be a sender, and not the apply worker, which wakes callers.
	e.config.EnqueueApplies(output.Applies)
	if e.round.recordOutput(output); output.Write.Batch != nil {
		e.writes <- output.Write // it has room for the writes in flight, and for withdrawn ones
	}
	for _, frame := range output.Frames {
		attachment := transport.Attachment{Offset: frame.AttachmentOffset, Data: frame.Attachment}
		e.Transport.SendWithAttachment(frame.Peer, frame.Lane, frame.Data, attachment)
	}
	for _, peer := range output.GroupPeers {
		e.Transport.SetSharedGroup(peer.Peer, peer.Members)
	}
	for _, suspicion := range output.Suspicions {
		e.Transport.SetSuspected(suspicion.Peer, suspicion.IsSuspected)
	}
	for _, work := range output.Tasks {
		e.StartTask(work)
	}
	if !output.Observations.IsEmpty() {
		e.config.Observe(&output.Observations)
	}
	for _, notice := range output.LogRecords {
		e.Log(notice)
	}
}

// StartTask runs work on its own goroutine and passes it back to the loop. The loop bounds the number of tasks.
func (e *Engine) StartTask(work task.Task) {
	e.diskUsers.Go(func() {
		e.Storage.Run(work)
		// The last report may count the removed file. After a failed save, the loop would then find no headroom, and at
		// once give the reserve to another snapshot, which stops the commands of all groups.
		if task.HasRemovedFile(work) {
			e.waitForSpaceReport()
		}
		e.PostCompletion(work)
	})
}

// Close runs the loop's last step and closes the network. It then waits up to timeout for waitForGroups and for the
// disk. If they take longer, the data directory is released whenever they finish.
func (e *Engine) Close(timeout time.Duration, waitForGroups func()) error {
	e.inbox.close()
	<-e.loopDone
	e.Transport.Close()
	close(e.stopping)
	close(e.writes)
	result := make(chan error, 1)
	go func() {
		waitForGroups()
		e.diskUsers.Wait()
		err := e.Storage.Log.Close()
		<-e.logDone
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return errors.New("a state machine, the disk or the logger is stuck; " +
			"the data directory stays locked until it returns")
	}
}
