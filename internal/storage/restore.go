package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxRestoredInlineBytes bounds the payloads that a restore holds in memory. Further ones go to files.
const maxRestoredInlineBytes = 64 << 20

// RestoredGroup is one group that Restore has stored.
type RestoredGroup struct {
	BackupGroup
	inline      []byte
	entryChunks [][]wire.Entry
	term        uint64
	// sourceLineage is the one in which the backup was made.
	sourceLineage uint64
	sourceHeader  BackupHeader
}

// RestoreSettings holds the choices of a Restore.
type RestoreSettings struct {
	// Voters, if not empty, replaces each group's voters.
	Voters []wire.HostID
	// UsedTerm is that of ComputeRecoveryTerm.
	UsedTerm uint64
	// EncodeRegistry, if set, returns the wire.HostState.Registry of host for all groups of the backups, in ascending
	// order and with their new memberships.
	EncodeRegistry func(host wire.HostID, groups []BackupGroup, omissions Omissions) []byte
}

// Restore fills the empty directory that options names with the groups in backups that have options.HostID as a member.
// One atomic write stores all groups, and the placement of the managed ones.
func Restore(options wal.Options, settings RestoreSettings, backups []io.Reader) ([]RestoredGroup, error) {
	if err := options.FS.MakeDirectory(options.Directory); err != nil {
		return nil, err
	}
	lock, err := options.FS.LockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	r := &restorer{options: options, RestoreSettings: settings, groups: make(map[wire.GroupID]*RestoredGroup)}
	groups, err := r.stageBackups(backups)
	if err != nil {
		for _, group := range r.groups {
			err = errors.Join(err, r.removePayload(group))
		}
	}
	if err = errors.Join(err, lock.Close()); err != nil {
		return nil, err
	}
	return groups, r.commitGroups(groups)
}

type restorer struct {
	RestoreSettings
	options     wal.Options
	snapshots   *snapshot.Store
	groups      map[wire.GroupID]*RestoredGroup
	headers     []*BackupHeader
	inlineBytes int
}

// checkEmpty allows empty subdirectories, such as lost+found and the one that a refused restore leaves.
func (r *restorer) checkEmpty() error {
	names, err := r.options.FS.ListDirectory(r.options.Directory)
	for _, name := range names {
		if name == "lost+found" { // only root can list it
			continue
		}
		children, err := r.options.FS.ListDirectory(filepath.Join(r.options.Directory, name))
		if err != nil || len(children) > 0 {
			return fmt.Errorf("the directory is not empty: it holds %q", name)
		}
	}
	return err
}

// stageBackups reads all backups and stores the large payloads. It returns this host's groups in ascending order.
func (r *restorer) stageBackups(backups []io.Reader) (groups []RestoredGroup, err error) {
	if err = r.checkEmpty(); err != nil {
		return nil, err
	}
	if r.snapshots, err = snapshot.OpenStore(r.options.FS, r.options.Directory, nil); err != nil {
		return nil, err
	}
	for i, backup := range backups {
		if err = r.stageBackup(backup); err != nil {
			return nil, fmt.Errorf("backup %d of %d: %w", i+1, len(backups), err)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		if group := r.groups[id]; group.Snapshot.Membership.HasHost(r.options.HostID) {
			groups = append(groups, *group)
		}
	}
	if len(groups) == 0 {
		return nil, fmt.Errorf("host %d is a voter of none of the %d groups; start it with an empty directory",
			r.options.HostID, len(r.groups))
	}
	return groups, nil
}

func (r *restorer) stageBackup(backup io.Reader) error {
	reader, err := NewBackupReader(backup)
	if err != nil {
		return err
	}
	if reader.Header.ClusterID == r.options.ClusterID {
		return fmt.Errorf("the new cluster id is %q, which is that of the original cluster; choose an unused one",
			r.options.ClusterID)
	}
	r.headers = append(r.headers, &reader.Header)
	createdAt := time.Unix(0, reader.Header.UnixNanoseconds)
	return reader.ReadGroups(func(source *BackupGroup) error {
		term, err := ComputeRecoveryTerm(source.Last.Term, createdAt, r.UsedTerm)
		if err != nil {
			return err
		}
		group := &RestoredGroup{
			BackupGroup: *source, term: term,
			sourceLineage: source.Snapshot.Membership.Lineage, sourceHeader: reader.Header,
		}
		group.Snapshot.Membership = r.deriveMembership(source)
		group.Snapshot.File = 0
		group.AdaptVoterCount(r.Voters)
		return r.stageGroup(group, source, reader)
	})
}

// stageGroup replaces an earlier copy only once group has been read, because the backup may discard it.
func (r *restorer) stageGroup(group *RestoredGroup, source *BackupGroup, reader *BackupReader) (err error) {
	earlier := r.groups[group.ID]
	switch {
	case earlier != nil && !group.isContinuationOf(earlier) && !earlier.isContinuationOf(group):
		return fmt.Errorf("group %d is unrelated to the one in an earlier backup, or an earlier release has recovered or "+
			"restored it since, which cannot be verified; pass backups that hold only one of them (backup --group)", group.ID)
	case earlier != nil && !group.isPreferredTo(earlier):
		return reader.SkipContent(source)
	case group.Snapshot.Membership.HasHost(r.options.HostID):
		err = r.stageContent(group, reader)
	default:
		err = reader.SkipContent(source)
	}
	if err != nil {
		return err
	}
	r.groups[group.ID] = group
	if earlier == nil {
		return nil
	}
	return r.removePayload(earlier)
}

// AdaptVoterCount gives a managed group as many voters as the operator has chosen, if any.
func (g *BackupGroup) AdaptVoterCount(voters []wire.HostID) {
	if len(voters) > 0 && g.VoterCount > 0 {
		g.VoterCount = len(voters)
	}
}

// isContinuationOf reports whether g has the lineage of other, or one that a recovery or a restore has made of it.
func (g *RestoredGroup) isContinuationOf(other *RestoredGroup) bool {
	return g.sourceLineage == other.sourceLineage || g.sourceHeader.mayContinueCluster(&other.sourceHeader) &&
		wire.HaveSameOrigin(g.sourceLineage, other.sourceLineage) &&
		IsRecoveryOf(g.sourceLineage, g.Last.Term, other.sourceLineage, other.Last.Term)
}

// isPreferredTo orders the copies of one group independently of the order of the backups.
func (g *RestoredGroup) isPreferredTo(other *RestoredGroup) bool {
	return g.Last.IsNewerThan(other.Last) ||
		g.Last == other.Last && g.Snapshot.Membership.Lineage > other.Snapshot.Membership.Lineage
}

func (g *RestoredGroup) addEntries(entries []wire.Entry) {
	replaceMemberships(entries, g.Snapshot.Membership)
	g.entryChunks = append(g.entryChunks, entries)
}

// replaceMemberships drops the original group's memberships. The new one is in the snapshot, or else becomes entry 1.
func replaceMemberships(entries []wire.Entry, membership *wire.Membership) {
	for i := range entries {
		switch entry := &entries[i]; {
		case entry.Index == 1:
			membership.Position = entry.Position()
			entry.Kind = wire.EntryMembership
			entry.Data = membership.AppendTo(nil)
		case entry.Kind == wire.EntryMembership:
			*entry = wire.Entry{Index: entry.Index, Term: entry.Term, Kind: wire.EntryNoop}
		}
	}
}

func (r *restorer) stageContent(group *RestoredGroup, reader *BackupReader) (err error) {
	inlineLimit := min(DefaultInlineBytes, maxRestoredInlineBytes-r.inlineBytes)
	writer := r.snapshots.NewWriter(group.ID, 1+r.options.Random.Uint64N(math.MaxUint64), inlineLimit)
	if err = reader.ReadContent(&group.BackupGroup, writer, group.addEntries); err != nil {
		writer.Abort()
		return err
	}
	group.inline, err = finishSnapshot(writer, &group.Snapshot)
	r.inlineBytes += len(group.inline)
	return err
}

func (r *restorer) removePayload(group *RestoredGroup) error {
	r.inlineBytes -= len(group.inline)
	if group.Snapshot.File == 0 {
		return nil
	}
	return r.snapshots.Remove(group.ID, group.Snapshot.File)
}

// deriveMembership computes the lineage and the replica ids from the new cluster id, source and the voters.
// Hosts that restore the same input therefore agree without communicating, and any others are foreign to each other.
func (r *restorer) deriveMembership(source *BackupGroup) *wire.Membership {
	hosts := slices.Clone(r.Voters)
	if len(hosts) == 0 {
		for _, voter := range source.Snapshot.Membership.Voters {
			hosts = append(hosts, voter.Host)
		}
	}
	slices.Sort(hosts)
	seed := wire.AppendUvarint(wire.AppendBytes(nil, []byte(r.options.ClusterID)), source.ID)
	seed = source.Last.AppendTo(source.Snapshot.AppendTo(seed))
	for _, host := range hosts {
		seed = wire.AppendUvarint(seed, host)
	}
	counter := source.Snapshot.Membership.Lineage>>wire.LineageCounterShift + 1 // for isContinuationOf
	lineage := wire.InheritOrigin(wire.MakeLineage(counter, deriveID(seed, 0)), source.Snapshot.Membership.Lineage)
	membership := &wire.Membership{Position: source.Snapshot.Position, Lineage: lineage}
	for _, host := range hosts {
		membership.Voters = append(membership.Voters, wire.Member{Host: host, Replica: wire.ReplicaID(deriveID(seed, host))})
	}
	source.AddOtherMembers(membership, func(wire.HostID) bool { return len(r.Voters) == 0 }) // other voters may mean other hosts
	return membership
}

// deriveFirstBoot gives every restore of this host the same directory id. A repeated restore brings back the replica ids
// of the first without the entries that those have acknowledged, so the peers must detect it as a rollback.
func deriveFirstBoot(clusterID string, host wire.HostID) wire.Boot {
	return wire.Boot{ID: wire.BootID(deriveID([]byte(clusterID), host))}
}

// DeriveRestoredDirectory returns the directory id that every restore gives to host in the cluster with clusterID.
func DeriveRestoredDirectory(clusterID string, host wire.HostID) wire.DirectoryID {
	state := wire.HostState{Boots: []wire.Boot{deriveFirstBoot(clusterID, host)}}
	return state.GetDirectoryID()
}

func deriveID(seed []byte, host wire.HostID) uint64 {
	digest := sha256.Sum256(wire.AppendFixed64(seed, host))
	return binary.LittleEndian.Uint64(digest[:]) | 1
}

// encodeGroups yields one batch, refilled after each use. Every restored entry is committed.
func (r *restorer) encodeGroups(groups []RestoredGroup) iter.Seq[*wal.Batch] {
	return func(yield func(*wal.Batch) bool) {
		var batch wal.Batch
		for i := range groups {
			group := &groups[i]
			hardState := wire.HardState{Replica: wire.ReplicaID(r.options.Random.Uint64() | 1), Term: group.term}
			for _, voter := range group.Snapshot.Membership.Voters {
				if voter.Host == r.options.HostID { // the membership names no id of a non-voter
					hardState.Replica = voter.Replica
				}
			}
			batch.PutHardState(group.ID, hardState)
			if group.Snapshot.Position.Index > 0 {
				batch.PutSnapshot(group.ID, group.Snapshot, group.inline, true)
			}
			for _, entries := range group.entryChunks {
				if batch.Len() >= entryChunkBytes {
					if !yield(&batch) {
						return
					}
					batch.Reset()
				}
				batch.AppendEntries(group.ID, entries, entries[len(entries)-1].Index)
			}
		}
		state := wire.HostState{
			Boots: []wire.Boot{deriveFirstBoot(r.options.ClusterID, r.options.HostID)}, Incarnation: wire.InheritedIncarnation, IsRestoreUnchecked: true,
		}
		if r.EncodeRegistry != nil {
			state.Registry = r.EncodeRegistry(r.options.HostID, r.listAllGroups(), r.describeOmissions())
			state.IsProtocol6Finalized, state.IsProtocol7Finalized = true, true // a restored cluster has no earlier release to roll back to
		}
		batch.PutHostState(state)
		yield(&batch)
	}
}

// listAllGroups returns the groups of the backups in ascending order, including those without this host.
func (r *restorer) listAllGroups() (groups []BackupGroup) {
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		groups = append(groups, r.groups[id].BackupGroup)
	}
	return groups
}

func (r *restorer) commitGroups(groups []RestoredGroup) error {
	log, stored, err := wal.Open(r.options)
	if err != nil {
		return err
	}
	if len(stored.Groups)+len(stored.State.Boots) > 0 {
		return errors.Join(errors.New("a host or a tool used the directory during the restore"), log.Close())
	}
	return errors.Join(log.WriteAtomically(r.encodeGroups(groups)), log.Close())
}
