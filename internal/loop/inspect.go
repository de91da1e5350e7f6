package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The methods in this file are for tests that drive the loop, such as the simulator.

// CountRequests returns the number of calls that the loop holds for group.
func (l *Loop) CountRequests(group *task.Group) int {
	if l.findRunning(group) == nil {
		return 0
	}
	return l.findRunning(group).calls.CountRequests()
}

// GetAttemptBytes returns the part of the attempt windows that is in use. It is zero if the loop holds no call.
func (l *Loop) GetAttemptBytes() (usedBytes int) {
	for _, r := range l.replicas {
		usedBytes += r.calls.GetWindowBytes()
	}
	return usedBytes
}

// GetReplica returns the protocol state of a stored group, or nil.
func (l *Loop) GetReplica(id wire.GroupID) *raft.Replica {
	if r := l.replicas[id]; r != nil {
		return &r.raft
	}
	if state, exists := l.tombstones[id]; exists {
		return raft.NewReplica(&l.environment, &wire.StoredGroup{ID: id, HardState: state})
	}
	return nil
}

// CountBackgroundWork returns the number of reads, saves, transfers and writes that are queued or hold a slot.
func (l *Loop) CountBackgroundWork() int {
	return l.reads.waiting.GetLength() + l.reads.activeCount + l.longReads.waiting.GetLength() + l.longReads.activeCount +
		l.saves.countSaves() + l.sender.CountStreams() +
		l.receiver.CountWork() + l.disk.waiting.GetLength() + len(l.disk.getLastWrite().replicas)
}

// CountBatches returns the number of sent and received batches that the host holds.
func (l *Loop) CountBatches() int { return l.environment.CountBatches() }
