package termraft

import (
	"io"
)

// StateMachine is the state that a group replicates. The host never calls two of its methods at once; code that reads
// the state from other goroutines needs its own lock. It may also implement [BatchApplier], [PersistentStateMachine]
// and [StateHasher].
type StateMachine interface {
	// Apply applies one committed proposal, and must be deterministic. Its result becomes [Result].Value on the
	// proposing host. A panic halts this replica at this entry.
	Apply(entry Entry) any
	// Snapshot returns a point-in-time view, and should be cheap. Its WriteTo runs concurrently with Apply and
	// Restore. It is closed afterwards if it is an [io.Closer].
	Snapshot() (io.WriterTo, error)
	// Restore replaces the whole state with what a view's WriteTo wrote, on this or another host. After an error the
	// replica serves nothing until a retry has succeeded.
	Restore(reader io.Reader) error
}

// BatchApplier is an optional interface of a [StateMachine]. The host then calls ApplyBatch instead of Apply, with the
// entries that are ready, so that they can share a lock or a transaction. It also saves the copy of each entry's Data.
type BatchApplier interface {
	// ApplyBatch applies entries in order, and stores the result of entries[i] in values[i], which starts as nil. The
	// state must not depend on how the log is divided into batches, which differs between replicas. An error or a
	// panic halts this replica.
	//
	// The two slices and each Data are valid only during the call. Data is the log's own memory: never modify it, and
	// clone what the state or a value keeps.
	ApplyBatch(entries []Entry, values []any) error
}

// PersistentStateMachine is an optional interface of a [StateMachine] that keeps its state in a database of its own.
// A restart then needs no Restore, and Snapshot is called only for another replica, a backup, [Group.Stop] or
// [Group.Snapshot].
//
// Apply stores [Entry].Index atomically with the entry's changes, also if there are none, and need not sync. That
// holds for a call that panics too, because a backup then calls LoadAppliedIndex and Snapshot. A snapshot includes the
// index. A database that is empty, outdated or not from this log is restored from another replica. One with the label
// of another group or cluster is left untouched, and halts the replica.
type PersistentStateMachine interface {
	DatabaseLabeler
	HistoryTagger
	// LoadAppliedIndex returns the index of the last entry in the database. It is the first call of every run, and the
	// host resumes after that index. Zero means that the database is empty, so one that a Restore has left unfinished
	// must return another value, best math.MaxUint64. An error halts this replica.
	LoadAppliedIndex() (uint64, error)
	// SyncState makes the database durable, and returns the index that LoadAppliedIndex would return after a power
	// loss. The log is compacted up to it. It may leave recent entries unsynced, but not a Restore. An error halts this
	// replica.
	SyncState() (uint64, error)
}

// DatabaseLabeler is the part of a [PersistentStateMachine] that says whose database it is: an applied index alone cannot
// reveal the database of another group or cluster. The host stores a label before the first entry and after
// each Restore. A database with the label of another group or cluster halts the replica, and is left untouched. One from
// an earlier group with the same id is restored.
type DatabaseLabeler interface {
	// LoadLabel returns the stored label, or "" if there is none. An error halts this replica.
	LoadLabel() (string, error)
	// StoreLabel stores label in the database, outside the state that Snapshot and HashState cover. The host calls
	// SyncState next, which must make it durable. An error halts this replica.
	StoreLabel(label string) error
}

// HistoryTagger is the part of a [PersistentStateMachine] that says which entries it has applied. Copies of a cluster, such
// as a drill, can have the same labels and indexes. A tag identifies the entries themselves, so the host restores the
// database of another copy instead of resuming it. A database that applies an entry without storing its tag halts the replica.
type HistoryTagger interface {
	// SetHistoryTag sets the tag that later calls of Apply, ApplyBatch and Restore store atomically with the applied
	// index, outside the state that Snapshot and HashState cover. The tag has up to 30 arbitrary bytes.
	SetHistoryTag(tag string)
	// LoadHistoryTag returns the tag that was stored with the current applied index, or "" if a version without tags has
	// stored that. An error halts this replica.
	LoadHistoryTag() (string, error)
}

// StagedRestorer is an optional interface of a [PersistentStateMachine] that can store a second state beside its own, and
// switch to it atomically. Another replica's view is then streamed into the database, and neither host stores a copy.
// Restore is still called for a backup, for a halted replica, and after a failure of StageSnapshot.
//
// StageSnapshot and DiscardStaged run on other goroutines, concurrently with all methods. The deletion of a group's data must
// include its staged snapshots.
type StagedRestorer interface {
	// StageSnapshot durably stores what Restore would read from reader, under id, and changes nothing else. After an error,
	// also one of reader, it must leave nothing behind. estimatedBytes is the size of the snapshot, or zero if that is unknown.
	StageSnapshot(id uint64, estimatedBytes int64, reader io.Reader) error
	// CommitStaged atomically does what Restore would do with the snapshot id, which then is no longer staged. SyncState
	// follows. It stores id with the state, and succeeds without a change if id is the one that was committed last, also
	// after a restart. For any other id that is unknown or damaged, its error must wrap [io/fs.ErrNotExist].
	CommitStaged(id uint64) error
	// ListStaged returns the ids of the staged snapshots. An error halts this replica.
	ListStaged() ([]uint64, error)
	// DiscardStaged removes a staged snapshot. It does nothing if id is not staged.
	DiscardStaged(id uint64) error
}

// StagedReferencer is a [StagedRestorer] that programs embed. The host then commits a staged snapshot through Restore, so
// that a type which overrides Restore, for example to reload a cache, is not bypassed.
type StagedReferencer interface {
	StagedRestorer
	// EncodeStagedReference returns the input for which Restore does what CommitStaged(id) does.
	EncodeStagedReference(id uint64) []byte
}

// SnapshotSizer is an optional interface of the view that [StateMachine].Snapshot returns. It lets the receiver of a
// stream check its disk space before the transfer.
type SnapshotSizer interface {
	// EstimateBytes returns about the number of bytes that WriteTo will write, or zero. No entry is applied during the call.
	EstimateBytes() int64
}

// StateHasher is an optional interface of a [StateMachine]. The replicas compare their hashes at a common index: every
// ten election timeouts while the state changes, after a restart or a Restore, and for each new snapshot.
// A replica that differs from a majority of the voters halts with [ErrDiverged]. While no hash has a majority, and another
// has as many voters as its own, it refuses reads and commands.
type StateHasher interface {
	// HashState returns a hash of the state, which must not depend on the process, the platform or the program's
	// version. No entry is applied during the call, so keep the hash of a large state up to date in Apply. Zero leaves
	// this replica out of the comparison.
	HashState() uint64
}
