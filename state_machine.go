package termraft

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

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

// referenceCommitter implements StagedRestorer.
type referenceCommitter struct {
	StagedReferencer
	machine StateMachine
}

// CommitStaged implements StagedRestorer.
func (c referenceCommitter) CommitStaged(id uint64) error {
	return c.machine.Restore(bytes.NewReader(c.EncodeStagedReference(id)))
}

// SnapshotSizer is an optional interface of the view that [StateMachine].Snapshot returns. It lets the receiver of a
// stream check its disk space before the transfer.
type SnapshotSizer interface {
	// EstimateBytes returns about the number of bytes that WriteTo will write, or zero. No entry is applied during the call.
	EstimateBytes() int64
}

// StateHasher is an optional interface of a [StateMachine]. The replicas compare their hashes at a common index: every
// ten election timeouts while the state changes, after a restart or a Restore, and for each new snapshot.
// A replica that differs from a majority of the voters halts with [ErrDiverged].
type StateHasher interface {
	// HashState returns a hash of the state, which must not depend on the process, the platform or the program's
	// version. No entry is applied during the call, so keep the hash of a large state up to date in Apply. Zero leaves
	// this replica out of the comparison.
	HashState() uint64
}

// RebuildReplica replaces the state of this host's running replica of a group with a snapshot from the leader, and
// returns after the Restore. It is the remedy for [ErrDiverged], and for a state machine that has failed on this host
// alone. The replica serves nothing meanwhile, and hands over its leadership, but keeps its log and its vote.
//
// Only ctx bounds the call. If that ends before the snapshot has arrived, the replica stays as it was. id may be
// [CatalogGroupID].
func (h *Host) RebuildReplica(ctx context.Context, id GroupID) error {
	if runs := h.core.ListCatalogRuns(); id == CatalogGroupID && len(runs) > 0 {
		return wrapError(runs[len(runs)-1].Rebuild(ctx), "rebuild group %d", id)
	}
	group, isRunning := h.Group(id)
	if !isRunning {
		return fmt.Errorf("termraft: rebuild group %d: it is not running on host %d: %w", id, h.ID(), ErrClosed)
	}
	return wrapError(group.replica.Rebuild(ctx), "rebuild group %d", id)
}

type stateMachineAdapter struct {
	StateMachine
	emitter *watch.Emitter
}

// Apply implements apply.StateMachine.
func (a stateMachineAdapter) Apply(position wire.Position, data []byte) any {
	return a.StateMachine.Apply(Entry{Index: position.Index, Term: position.Term, Data: data, emitter: a.emitter})
}

// checkExtensions refuses a database without a label or a tag. It would otherwise run as a plain state machine, and get
// the entries that it already holds again.
func checkExtensions(machine StateMachine) error {
	_, hasDatabase := machine.(apply.Database)
	if _, isPersistent := machine.(PersistentStateMachine); isPersistent || !hasDatabase {
		return nil
	}
	missingMethods := "LoadLabel or StoreLabel"
	if _, hasLabel := machine.(DatabaseLabeler); hasLabel {
		missingMethods = "SetHistoryTag or LoadHistoryTag of HistoryTagger"
	}
	return fmt.Errorf("GroupConfig.StateMachine, of type %T, has LoadAppliedIndex and SyncState, but lacks %s, "+
		"which a PersistentStateMachine needs too", machine, missingMethods)
}

// findExtensions returns the optional interfaces that machine implements.
func findExtensions(machine StateMachine) (extensions apply.Extensions) {
	if applier, isApplier := machine.(BatchApplier); isApplier {
		extensions.BatchApplier = batchAdapter{applier}
	}
	if database, isPersistent := machine.(PersistentStateMachine); isPersistent {
		extensions.Database, extensions.Labeler, extensions.Tagger = database, database, database
		extensions.Stager, _ = machine.(StagedRestorer)
		if referencer, isReferencer := machine.(StagedReferencer); isReferencer {
			extensions.Stager = referenceCommitter{referencer, machine}
		}
	}
	extensions.Hasher, _ = machine.(StateHasher)
	return extensions
}

type batchAdapter struct{ applier BatchApplier }

// These compile only while the two Entry types have the same layout.
var (
	_ [unsafe.Sizeof(Entry{})]byte           = [unsafe.Sizeof(apply.Entry{})]byte{}
	_ [unsafe.Offsetof(Entry{}.Data)]byte    = [unsafe.Offsetof(apply.Entry{}.Data)]byte{}
	_ [unsafe.Offsetof(Entry{}.emitter)]byte = [unsafe.Offsetof(apply.Entry{}.Emitter)]byte{}
)

// ApplyBatch implements apply.BatchApplier.
func (a batchAdapter) ApplyBatch(entries []apply.Entry, values []any) error {
	return a.applier.ApplyBatch(unsafe.Slice((*Entry)(unsafe.Pointer(unsafe.SliceData(entries))), len(entries)), values)
}
