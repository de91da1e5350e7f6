package loop

import "github.com/lorimer-scheduling/termraft/internal/wire"

// StoreRestoredLog begins the log of a group with a backup; see raft.Replica.StoreRestoredLog. One write stores all of
// it. The loop takes over the snapshot's file.
type StoreRestoredLog struct {
	ID         wire.GroupID
	Snapshot   wire.Snapshot
	Inline     []byte
	Entries    []wire.Entry
	Membership *wire.Membership
	// IsAccepted, which must have capacity, receives false unless the replica is the empty one that Membership names.
	IsAccepted chan bool
}

func (event *StoreRestoredLog) handle(l *Loop) {
	r := l.findReplica(event.ID)
	isAccepted := r != nil && r.raft.StoreRestoredLog(&event.Snapshot, event.Entries, event.Membership, r.group != nil)
	event.IsAccepted <- isAccepted
	if !isAccepted {
		l.removeSnapshotFile(event.ID, event.Snapshot.File)
		return
	}
	l.receiver.Abandon(r.id)
	if event.Snapshot.Position.Index > 0 {
		r.stored.pending = &storedSnapshot{snapshot: event.Snapshot, inline: event.Inline, discardsLog: true}
	}
	l.markDirty(r)
}
