package loop

import (
	"errors"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Event is a completion or a command for the loop.
type Event interface{ handle(l *Loop) }

// Task is disk work that may run concurrently with other tasks. The driver fills in the task's result fields, then
// passes the task back as an Event.
type Task interface {
	Event
	isTask()
}

func (*ReadEntriesTask) isTask()     {}
func (*ReadChunkTask) isTask()       {}
func (*WriteChunkTask) isTask()      {}
func (*SaveSnapshotTask) isTask()    {}
func (*DiscardSnapshotTask) isTask() {}

func (l *Loop) startTask(task Task) { l.output.Tasks = append(l.output.Tasks, task) }

func (l *Loop) startTasks() {
	s := &l.reads
	for s.activeCount < maxActiveReads && s.waiting.GetLength() > 0 {
		if task := s.waiting.GetItems()[0].task; admitRead(task) {
			s.activeCount++
			l.startTask(task)
		}
		s.waiting.Drop(1)
	}
	l.startReplays()
	l.startSaves()
	l.startReceives()
}

func admitRead(task Task) bool {
	read, isEntryRead := task.(*ReadEntriesTask)
	return !isEntryRead || read.Group.replica != nil && read.Group.replica.raft.AdmitLogRead(read.forFollower)
}

func isDamage(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, snapshot.ErrCorrupt)
}

// maxActiveReads bounds a host's disk reads for its peers, and with them the catch-up traffic that it sends. Its own
// state machines get as many again.
const maxActiveReads = 4

type readScheduler struct {
	waiting     fifo.Queue[queuedRead]
	activeCount int
}

type queuedRead struct {
	task     Task
	queuedAt time.Duration
}

func (l *Loop) queueRead(task Task) {
	l.reads.waiting.Push(queuedRead{task: task, queuedAt: l.environment.Now})
}

// dropStaleReads keeps the queue bounded while the disk hangs.
func (l *Loop) dropStaleReads() {
	l.reads.waiting.Filter(func(read *queuedRead) bool {
		task, isEntryRead := read.task.(*ReadEntriesTask)
		if !isEntryRead {
			return l.environment.Now-read.queuedAt < l.environment.ElectionTimeout // the receiver asks again
		}
		r := task.Group.replica
		return r != nil && r.raft.IsLogReadAwaited(task.forFollower)
	})
}

// ReadEntriesTask reads at least one entry, starting at First, from the write-ahead log.
type ReadEntriesTask struct {
	Group       *Group
	First, Last uint64
	MaxBytes    int
	forFollower raft.LogRead // zero if the entries are for the state machine

	Entries []wire.Entry
	Err     error
}

func (task *ReadEntriesTask) handle(l *Loop) {
	if task.forFollower.Host == 0 {
		l.replays.readCount--
	} else {
		l.reads.activeCount--
	}
	r := task.Group.replica
	if r == nil {
		return
	}
	l.markDirty(r)
	if task.forFollower.Host == 0 {
		l.handleApplyRead(r, task)
		return
	}
	isAwaited := r.raft.IsLogReadAwaited(task.forFollower)
	r.raft.HandleLogRead(task.forFollower, task.Entries)
	if isAwaited && isDamage(task.Err) {
		l.handleDamage(r, task.Err)
		if !r.raft.IsServingLeader() {
			// It has not applied the entries, so it cannot snapshot them: another replica must lead and supply them.
			r.raft.Resign()
			r.raft.AbstainUntil = l.environment.Now + l.environment.ElectionTimeout
		}
	}
}

// handleDamage replaces a replica's unreadable log or snapshot with a new snapshot of its state machine.
func (l *Loop) handleDamage(r *replica, err error) {
	if s := &r.snapshots; !s.isDamaged {
		s.isDamaged, r.isIdle = true, false
		l.notify(Notice{
			Level: slog.LevelError, Message: "stored data is damaged; taking a new snapshot", Group: r.id, Err: err,
		})
	}
}

// GroupsDamaged reports the groups whose records the write-ahead log could not read during maintenance.
type GroupsDamaged struct{ Groups []wire.GroupID }

func (event GroupsDamaged) handle(l *Loop) {
	for _, id := range event.Groups {
		if r := l.replicas[id]; r != nil {
			l.handleDamage(r, wal.ErrCorrupt)
		}
	}
}

// DiscardSnapshotTask aborts Writer if that is set, and otherwise removes a snapshot file.
type DiscardSnapshotTask struct {
	Group  wire.GroupID
	File   uint64
	Writer *snapshot.Writer

	Err error
}

func (task *DiscardSnapshotTask) handle(l *Loop) {
	if task.Err != nil {
		l.notify(Notice{
			Level: slog.LevelWarn, Message: "snapshot file was not removed", Group: task.Group, Err: task.Err,
		})
	}
}

func (l *Loop) removeSnapshotFile(group wire.GroupID, file uint64) {
	if file != 0 {
		l.startTask(&DiscardSnapshotTask{Group: group, File: file})
	}
}
