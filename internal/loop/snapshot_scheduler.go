package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// maxActiveSaves bounds the snapshots that a host takes at once in each saveLane. A save gives up its slot once it has
// written nothing for saveSlotTimeout, so that a blocked one does not hold up the other groups.
const maxActiveSaves = 2

// maxSmallSaveBytes separates the lanes.
const maxSmallSaveBytes = 4 << 20

// saveLane is a queue with its own slots.
type saveLane struct {
	waiting fifo.Queue[*replica]
	active  []activeSave
}

type activeSave struct {
	work *task.SaveSnapshot
	// writeCount has been Group.SnapshotWriteCount since progressAt.
	writeCount            uint32
	startedAt, progressAt time.Duration
}

type saveScheduler struct {
	// A save that is known to be small, or that a quorum needs, does not wait behind large ones.
	small, large, urgent saveLane
	// trials holds the saves that use the reserve although the host had headroom. wasTrialRunning says that one has run
	// since the last SpaceReport, so that the next may still count its file.
	trials          []*task.SaveSnapshot
	wasTrialRunning bool
}

func (s *saveScheduler) listLanes() [3]*saveLane {
	return [...]*saveLane{&s.urgent, &s.small, &s.large}
}

func (s *saveScheduler) countSaves() (count int) {
	for _, lane := range s.listLanes() {
		count += lane.waiting.GetLength() + len(lane.active)
	}
	return count
}

func (s *saveScheduler) removeSave(work *task.SaveSnapshot) {
	for _, lane := range s.listLanes() {
		lane.active = slices.DeleteFunc(lane.active, func(save activeSave) bool { return save.work == work })
	}
	s.trials = slices.DeleteFunc(s.trials, func(other *task.SaveSnapshot) bool { return other == work })
}

func (l *Loop) selectSaveLane(r *replica) *saveLane {
	stateBytes := max(r.snapshots.stateBytes, r.raft.GetSnapshot().Size)
	if !r.applier.hasDatabase && stateBytes == 0 {
		stateBytes = uint64(r.countLogBytes())
	}
	isSizeKnown := !r.applier.hasDatabase || r.snapshots.stateBytes != 0
	switch {
	case r.snapshots.isRequested && r.raft.IsSnapshotNeeded() && r.raft.LacksCaughtUpQuorum():
		return &l.saves.urgent
	case l.shouldSaveCheckpoint(r) || isSizeKnown && stateBytes <= maxSmallSaveBytes:
		return &l.saves.small
	}
	return &l.saves.large
}

// scheduleSnapshot queues r, or moves it to another lane.
func (l *Loop) scheduleSnapshot(r *replica) {
	if !l.canSnapshot(r) {
		return
	}
	s := &r.snapshots
	if lane := l.selectSaveLane(r); lane != s.lane {
		if s.lane != nil {
			s.lane.waiting.Filter(func(other **replica) bool { return *other != r })
		}
		s.lane = lane
		lane.waiting.Push(r)
	}
}

func (l *Loop) startSaves() {
	for _, lane := range l.saves.listLanes() {
		if lane.waiting.GetLength() > 0 {
			l.releaseStalledSaves(lane)
		}
		for len(lane.active) < maxActiveSaves && lane.waiting.GetLength() > 0 {
			r := lane.waiting.GetItems()[0]
			lane.waiting.Drop(1)
			r.snapshots.lane = nil
			if l.canSnapshot(r) {
				l.startSave(r, lane)
			}
		}
	}
}

func (l *Loop) releaseStalledSaves(lane *saveLane) {
	e := &l.environment
	for i := range lane.active {
		save := &lane.active[i]
		if count := save.work.Group.SnapshotWriteCount.Load(); count != save.writeCount {
			save.writeCount, save.progressAt = count, e.Now
		}
	}
	lane.active = slices.DeleteFunc(lane.active, func(save activeSave) bool {
		return e.Now-save.progressAt >= saveSlotTimeout.ToDuration(e.ElectionTimeout) ||
			e.Now-save.startedAt >= maxSaveSlotTime.ToDuration(e.ElectionTimeout)
	})
}

func (l *Loop) startSave(r *replica, lane *saveLane) {
	e := &l.environment
	work := &task.SaveSnapshot{
		Group: r.group, Snapshot: r.raft.DescribeSnapshot(r.applier.dispatched),
		AppendedBytes: r.countAppendedBytesUpTo(r.applier.dispatched), RepairsDamage: r.snapshots.isDamaged,
	}
	if lane == &l.saves.urgent {
		work.Priority = iobudget.Urgent
	}
	l.limitSnapshot(r, work)
	work.Snapshot.File = e.DrawID()
	work.Snapshot.IsCheckpoint = l.shouldSaveCheckpoint(r)
	r.snapshots.isSaving = true
	r.snapshots.isSaveObsolete = false
	r.snapshots.isRequested = false
	lane.active = append(lane.active, activeSave{work: work, writeCount: r.group.SnapshotWriteCount.Load(), startedAt: e.Now, progressAt: e.Now})
	r.applier.isCapturing = true
	l.dispatchItem(r, task.ApplyItem{Work: work})
}
