package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// maxRecoveryBatchBytes is the size at which Recover starts another batch.
const maxRecoveryBatchBytes = 64 << 20

// Promotion makes the stored replica the only voter of its group, under a new lineage.
type Promotion struct {
	// EarlierLineage is the latest one that the new lineage supersedes.
	EarlierLineage uint64
	// RecoveredAfter is that of wire.Membership. It must be zero until the upgrade is finalized.
	RecoveredAfter wire.Position
	Term           uint64
	Learners       []wire.Learner
	NonVoters      []wire.HostID
}

// Recovery lists the changes to one data directory after a lost majority.
type Recovery struct {
	Host wire.HostID
	// Incarnation is the one that the survivors have stored, or zero.
	Incarnation uint64
	// Sequence is that of the stored state from which the changes were computed.
	Sequence   uint64
	Promotions map[wire.GroupID]Promotion
	// Discards holds the replicas that lose their ids. Those with wire.RetainNone lose their logs too.
	Discards map[wire.GroupID]wire.Retention
	// FinalizesUpgrade sets wire.HostState.IsProtocol6Finalized.
	FinalizesUpgrade bool
	// Registry replaces wire.HostState.Registry.
	Registry []byte
	// LostGenerations maps each lost host to the highest generation that a survivor has seen of it.
	LostGenerations map[wire.HostID]uint64
	// Survivors lists the other hosts that take part. The fences of earlier recoveries no longer concern them.
	Survivors []wire.HostID
	// WithdrawnFences lists the hosts whose latest fence has never had an effect, and is removed or replaced.
	WithdrawnFences []wire.HostID
}

// Recover stores recovery. After a crash, each group is either unchanged or completely changed.
func Recover(options wal.Options, recovery *Recovery) error {
	return recoverInBatches(options, recovery, maxRecoveryBatchBytes)
}

func recoverInBatches(options wal.Options, recovery *Recovery, maxBatchBytes int) error {
	log, stored, err := openLog(options)
	if err != nil {
		return err
	}
	writer := recoveryWriter{options: options, recovery: recovery, log: log, stored: &stored, batch: &wal.Batch{}, maxBatchBytes: maxBatchBytes}
	return errors.Join(writer.writeChanges(), log.Close())
}

type recoveryWriter struct {
	options  wal.Options
	recovery *Recovery
	log      *wal.Log
	stored   *wire.StoredHost
	batch    *wal.Batch
	// fullBatches precede batch, and hold the first part of a group that continues in it.
	fullBatches   []*wal.Batch
	maxBatchBytes int
}

func (w *recoveryWriter) drawID() uint64 { return 1 + w.options.Random.Uint64N(math.MaxUint64) }

func (w *recoveryWriter) writeChanges() error {
	if w.stored.Sequence != w.recovery.Sequence {
		return fmt.Errorf("the log is at sequence %d, expected %d: a host ran after the inspection",
			w.stored.Sequence, w.recovery.Sequence)
	}
	w.encodeHostChanges()
	for i := range w.stored.Groups {
		if w.batch.Len() >= w.maxBatchBytes || len(w.fullBatches) > 0 {
			if err := w.flushBatch(); err != nil {
				return err
			}
		}
		group := &w.stored.Groups[i]
		if promotion, isPromoted := w.recovery.Promotions[group.ID]; isPromoted {
			if err := w.encodePromotion(group, promotion); err != nil {
				return fmt.Errorf("group %d: %w", group.ID, err)
			}
		} else if retention, isDiscarded := w.recovery.Discards[group.ID]; isDiscarded {
			w.encodeDiscard(group, retention)
		}
	}
	return w.flushBatch()
}

func (w *recoveryWriter) encodeDiscard(group *wire.StoredGroup, retention wire.Retention) {
	state := group.HardState
	if retention == wire.RetainNone {
		w.batch.DeleteGroup(group.ID)
		state = wire.HardState{Tombstone: true}
	}
	state.Replica, state.PreviousReplica, state.Retention = wire.ReplicaID(w.drawID()), 0, retention
	w.batch.PutHardState(group.ID, state)
}

// flushBatch keeps the sequence. A higher one would count for the last boot, and hide a rollback of as many batches.
func (w *recoveryWriter) flushBatch() error {
	batches := slices.Concat(w.fullBatches, []*wal.Batch{w.batch})
	w.fullBatches, w.batch = nil, &wal.Batch{}
	for _, batch := range batches {
		batch.SetSequence(w.stored.Sequence)
	}
	if len(batches) == 1 {
		return w.log.Write(batches[0])
	}
	return w.log.WriteAtomically(slices.Values(batches)) // the first batch truncates the group's log
}

// encodeHostChanges keeps rollback detection from replacing the ids of the promoted replicas, and makes it replace
// those of the lost hosts.
func (w *recoveryWriter) encodeHostChanges() {
	// A higher generation voids the watermarks that peers hold, which is safe only if no replica keeps its id. The host
	// state also acknowledges a pending loss, after which the next start would no longer replace the ids.
	changeCount := len(w.recovery.Promotions) + len(w.recovery.Discards)
	encodeMigration(w.batch, w.stored)
	state := w.stored.State
	state.Registry = w.recovery.Registry
	state.IsProtocol6Finalized = state.IsProtocol6Finalized || w.recovery.FinalizesUpgrade
	state.IsRestoreUnchecked = false // the operator has named the hosts that will not answer
	if w.stored.Loss != wire.LossNone || changeCount == len(w.stored.Groups) {
		state.Generation += RecoveryIncrement
		// Damage may have taken the incarnation, and no leader is left to supply it.
		state.Incarnation = cmp.Or(state.Incarnation, w.recovery.Incarnation, wire.InheritedIncarnation)
		for i := range w.stored.Groups {
			hardState := w.stored.Groups[i].HardState
			hardState.Replica, hardState.PreviousReplica = wire.ReplicaID(w.drawID()), 0
			w.batch.PutHardState(w.stored.Groups[i].ID, hardState)
		}
	}
	w.batch.PutHostState(state)
	w.encodeFences()
}

func (w *recoveryWriter) encodeFences() {
	peers := map[wire.HostID]wire.PeerState{}
	for _, peer := range w.stored.Peers {
		if slices.Contains(w.recovery.WithdrawnFences, peer.Host) {
			peer = peer.RemoveFence()
		}
		for peer.Watermark.IsRevocation() && slices.Contains(w.recovery.Survivors, peer.Host) {
			peer = peer.RemoveFence()
		}
		peers[peer.Host] = peer
	}
	// A lost host that returns is echoed a watermark that it never reached, and takes new ids before it votes.
	for host, generation := range w.recovery.LostGenerations {
		peer := peers[host]
		peer.Host = host
		peers[host] = peer.AddFence(wire.Watermark{Generation: generation + RecoveryIncrement, Boot: wire.BootID(w.drawID())})
	}
	for _, host := range slices.Sorted(maps.Keys(peers)) {
		w.batch.PutPeerState(peers[host])
	}
}

// encodePromotion changes the lineage of every stored membership, not only of the new one: a learner that had received
// an earlier membership with the old lineage would reject the rest of the log as foreign.
func (w *recoveryWriter) encodePromotion(group *wire.StoredGroup, promotion Promotion) error {
	counter := promotion.EarlierLineage>>wire.LineageCounterShift + 1
	lineage := wire.MakeLineage(counter, w.drawID())
	if group.ID != wire.CatalogGroup { // catalogs are only ordered
		lineage = wire.InheritOrigin(lineage, GetLatestMembership(group).Lineage)
	}
	replica := wire.ReplicaID(w.drawID())
	if group.Snapshot.Membership != nil {
		description, inline, err := w.log.ReadSnapshot(group.ID)
		if err != nil {
			return err
		}
		description.Membership.Lineage = lineage
		w.batch.PutSnapshot(group.ID, description, inline, false, group.SnapshotStarts...) // to check the database's tag
		w.batch.Compact(group.ID, description.Position)
	}
	next := group.LastIndex + 1
	if len(group.Memberships) > 0 {
		next = group.Memberships[0].Position.Index
	}
	for next <= group.LastIndex {
		if w.batch.Len() >= w.maxBatchBytes {
			w.fullBatches = append(w.fullBatches, w.batch)
			w.batch = &wal.Batch{}
		}
		entries, err := w.log.ReadEntries(group.ID, next, group.LastIndex, w.maxBatchBytes)
		if err != nil {
			return err
		}
		for i := range entries {
			if entry := &entries[i]; entry.Kind == wire.EntryMembership {
				decoder := wire.NewDecoder(entry.Data) // wal.Open has verified the encoding
				membership := wire.DecodeMembership(&decoder)
				membership.Lineage = lineage
				entry.Data = membership.AppendTo(nil)
			}
		}
		w.batch.AppendEntries(group.ID, entries, 0)
		next += uint64(len(entries))
	}
	membership := wire.Membership{
		Position: wire.Position{Index: next, Term: promotion.Term}, Lineage: lineage,
		Voters: []wire.Member{{Host: w.recovery.Host, Replica: replica}}, Learners: promotion.Learners,
		NonVoters: promotion.NonVoters, PinnedAt: GetLatestMembership(group).PinnedAt,
		NonVoterAddedAt: GetLatestMembership(group).NonVoterAddedAt,
		RecoveredAfter:  promotion.RecoveredAfter,
	}
	w.batch.PutHardState(group.ID, wire.HardState{
		Replica: replica, Term: promotion.Term, Vote: replica,
		// A database beyond this log has entries of the old lineage, at indexes that the new one uses again.
		DatabaseLimit:  min(group.HardState.DatabaseLimit, group.LastIndex),
		DatabaseLost:   group.HardState.DatabaseLost,
		DatabaseTagged: group.HardState.DatabaseTagged,
	})
	w.batch.AppendEntries(group.ID, []wire.Entry{
		{Index: next, Term: promotion.Term, Kind: wire.EntryMembership, Data: membership.AppendTo(nil)},
	}, next)
	return nil
}

// readOnlyFS ignores the changes that snapshot.OpenStore makes.
type readOnlyFS struct{ vfs.FS }

func (readOnlyFS) MakeDirectory(string) error { return nil }

func (readOnlyFS) Remove(string) error { return nil }

// VerifySnapshotFiles returns an error for each group whose snapshot file is unreadable, or whose state has diverged.
// It changes nothing.
func VerifySnapshotFiles(filesystem vfs.FS, directory string, groups []wire.StoredGroup) map[wire.GroupID]error {
	failures := make(map[wire.GroupID]error)
	store, openErr := snapshot.OpenStore(readOnlyFS{filesystem}, directory, groups)
	for i := range groups {
		group, err := &groups[i], openErr
		if group.HardState.Diverged {
			failures[group.ID] = request.ErrDiverged
		}
		if group.Snapshot.File == 0 {
			continue
		}
		if err == nil {
			err = store.Verify(group.ID, group.Snapshot)
		}
		if err != nil {
			failures[group.ID] = err
		}
	}
	return failures
}
