package loop

import (
	"errors"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Event is a completion or a command for the loop.
type Event interface{ handle(l *Loop) }

// Completed is the event of a worker's Completion.
type Completed struct{ Completion task.Completion }

func (event Completed) handle(l *Loop) {
	switch completion := event.Completion.(type) {
	case *task.ReadEntries:
		l.handleEntriesRead(completion)
	case *task.ReadChunk:
		l.handleChunkRead(completion)
	case *task.WriteChunk:
		l.handleChunkWritten(completion)
	case *task.OpenStream:
		l.handleStreamOpened(completion)
	case *task.ReadStream:
		l.handleStreamRead(completion)
	case *task.DiscardStaged:
		l.logDiscardError(completion.Group.ID, completion.Err)
	case *task.SaveSnapshot:
		l.handleSnapshotSaved(completion)
	case *task.DiscardSnapshot:
		l.handleSnapshotDiscarded(completion)
	case *task.Restore:
		l.handleRestored(completion)
	case *task.LoadDatabase:
		l.handleDatabaseLoaded(completion)
	case *task.LabelDatabase:
		l.handleDatabaseLabeled(completion)
	case *task.TagDatabase:
		l.handleDatabaseTagged(completion)
	case task.StateHashed:
		l.handleStateHashed(completion)
	case task.Halted:
		l.handleHalted(completion)
	case task.ViewCaptured:
		l.handleViewCaptured(completion)
	case task.SpaceReport:
		l.handleSpaceReport(completion)
	}
}

func (l *Loop) startTask(work task.Task) { l.output.Tasks = append(l.output.Tasks, work) }

func (l *Loop) startTasks() {
	l.startReads(&l.reads, maxActiveReads)
	l.startReads(&l.longReads, 1)
	l.startReplays()
	l.startSaves()
	l.receiver.StartQueued()
}

func (l *Loop) startReads(s *readScheduler, maxCount int) {
	for s.activeCount < maxCount && s.waiting.GetLength() > 0 {
		if work := s.waiting.GetItems()[0].work; l.admitRead(work) {
			s.activeCount++
			l.startTask(work)
		}
		s.waiting.Drop(1)
	}
}

func (l *Loop) admitRead(work task.Task) bool {
	read, isEntryRead := work.(*task.ReadEntries)
	if !isEntryRead {
		return true
	}
	r := l.findRunning(read.Group)
	return r != nil && r.raft.AdmitLogRead(read.ForFollower)
}

func isDamage(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, snapshot.ErrCorrupt) || errors.Is(err, task.ErrStagedMissing)
}

// maxActiveReads bounds a host's disk reads for its peers, and with them the catch-up traffic that it sends. Its own
// state machines get as many bytes again.
const maxActiveReads = 4

// A follower that is minLongReadEntries behind gets one read at a time, in Loop.longReads, unless a quorum needs it. Four
// made the other groups' p99 up to three times as long, and the catch-up no faster. See journal/io-budget.md.
const minLongReadEntries = 256

func (l *Loop) selectReadScheduler(work task.Task) *readScheduler {
	read, isEntryRead := work.(*task.ReadEntries)
	if isEntryRead && read.Priority == iobudget.Background && read.Last-read.First >= minLongReadEntries {
		return &l.longReads
	}
	return &l.reads
}

type readScheduler struct {
	waiting     fifo.Queue[queuedRead]
	activeCount int
}

type queuedRead struct {
	work     task.Task
	queuedAt time.Duration
}

func (l *Loop) queueRead(work task.Task) {
	l.selectReadScheduler(work).waiting.Push(queuedRead{work: work, queuedAt: l.environment.Now})
}

// dropStaleReads keeps the queue bounded while the disk hangs.
func (l *Loop) dropStaleReads() {
	isAwaited := func(read *queuedRead) bool {
		work, isEntryRead := read.work.(*task.ReadEntries)
		if !isEntryRead {
			return l.environment.Now-read.queuedAt < l.environment.ElectionTimeout // the receiver asks again
		}
		r := l.findRunning(work.Group)
		return r != nil && r.raft.IsLogReadAwaited(work.ForFollower)
	}
	l.reads.waiting.Filter(isAwaited)
	l.longReads.waiting.Filter(isAwaited)
}

func (l *Loop) handleEntriesRead(work *task.ReadEntries) {
	if work.ForFollower.Host == 0 {
		l.replays.EndRead(work.MaxBytes)
	} else {
		l.selectReadScheduler(work).activeCount--
	}
	r := l.findRunning(work.Group)
	if r == nil {
		return
	}
	l.markDirty(r)
	if work.ForFollower.Host == 0 {
		l.handleApplyRead(r, work)
		return
	}
	isAwaited := r.raft.IsLogReadAwaited(work.ForFollower)
	r.raft.HandleLogRead(work.ForFollower, work.Entries)
	if isAwaited && isDamage(work.Err) {
		l.handleDamage(r, work.Err)
		if !r.raft.IsServingLeader() {
			// It has not applied the entries, so it cannot snapshot them: another replica must lead and supply them.
			r.raft.Resign()
			r.raft.Abstain()
		}
	} else if isAwaited && work.Err != nil && !errors.Is(work.Err, wal.ErrUnavailable) {
		l.recordCatchUpFailure(r, work.Err)
	}
}

// handleDamage replaces a replica's unreadable log or snapshot with a new snapshot of its state machine.
func (l *Loop) handleDamage(r *replica, err error) {
	if s := &r.snapshots; !s.isDamaged {
		s.isDamaged = true
		l.requestHousekeeping(r)
		l.addLogRecord(LogRecord{
			Level: slog.LevelError, Message: "stored data is damaged; taking a new snapshot", Group: r.id, Err: err,
		})
	}
}

// GroupsDamaged reports the groups whose records the write-ahead log could not read during maintenance.
type GroupsDamaged struct{ Groups []wire.GroupID }

// NewDamageEvent returns the event for a read of group's stored data that has failed with err, and reports whether that
// is damage.
func NewDamageEvent(group wire.GroupID, err error) (GroupsDamaged, bool) {
	return GroupsDamaged{Groups: []wire.GroupID{group}}, isDamage(err)
}

func (event GroupsDamaged) handle(l *Loop) {
	for _, id := range event.Groups {
		if r := l.findReplica(id); r != nil {
			l.handleDamage(r, wal.ErrCorrupt)
		}
	}
}

func (l *Loop) handleSnapshotDiscarded(work *task.DiscardSnapshot) {
	if work.Err != nil {
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "snapshot file was not removed", Group: work.Group, Err: work.Err,
		})
	}
}

func (l *Loop) removeSnapshotFile(group wire.GroupID, file uint64) {
	if file != 0 {
		l.startTask(&task.DiscardSnapshot{Group: group, File: file})
	}
}
