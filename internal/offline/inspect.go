// Package offline inspects, recovers and restores the data directory of a host that is not running.
package offline

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// recoveryVersion rises when a release may choose another source from the same reports than its predecessor.
const recoveryVersion = 4

// Report is what a recovery needs to know of a data directory. termraft.DataDirReport documents the fields.
type Report struct {
	ClusterID            string
	HostID               wire.HostID
	IsIntact             bool
	Incarnation          uint64
	RecoveryVersion      int
	CatalogLineage       uint64
	ExcludingVoters      []wire.HostID
	PeerGenerations      map[wire.HostID]uint64
	Replicas             []Replica
	IsFinalized          bool
	Admission            []byte
	QuarantinedPositions map[wire.GroupID]wire.Position
}

// Replica describes one stored replica. termraft.ReplicaReport documents the fields.
type Replica struct {
	wire.Membership // the last one in the log
	Group           wire.GroupID
	State           wire.HardState
	CommitIndex     uint64
	Last            wire.Position
	TermStarts      []wire.Position
	Snapshot        wire.Snapshot
	SnapshotError   string
	DatabaseLost    bool
}

// Inspection is the result of InspectDirectory.
type Inspection struct {
	Report
	Log wal.Description
	// KnownHosts lists the hosts that the registry has recorded.
	KnownHosts []wire.HostID
}

// InspectDirectory verifies every checksum in the data directory at path. It changes nothing.
func InspectDirectory(filesystem vfs.FS, path string) (*Inspection, error) {
	description, err := wal.Inspect(filesystem, path)
	if err != nil {
		return nil, err
	}
	stored := &description.Host
	report := Report{
		ClusterID: description.ClusterID, HostID: description.HostID, IsIntact: stored.Loss == wire.LossNone,
		Incarnation: stored.State.Incarnation, PeerGenerations: make(map[wire.HostID]uint64),
		Replicas: make([]Replica, len(stored.Groups)), RecoveryVersion: recoveryVersion,
		IsFinalized: stored.State.IsProtocol6Finalized, QuarantinedPositions: make(map[wire.GroupID]wire.Position),
	}
	for _, group := range description.Quarantine.Groups {
		report.QuarantinedPositions[group.ID] = description.Quarantine.GetHighestPosition(group.ID)
	}
	for _, peer := range stored.Peers {
		report.PeerGenerations[peer.Host] = peer.GetMaxGeneration()
	}
	snapshotErrors := storage.VerifySnapshotFiles(filesystem, path, stored.Groups)
	for i := range stored.Groups {
		report.Replicas[i] = describeReplica(&stored.Groups[i])
		if err := snapshotErrors[stored.Groups[i].ID]; err != nil {
			report.Replicas[i].SnapshotError = err.Error()
		}
	}
	if report.CatalogLineage, err = identity.ReadCatalogLineage(&stored.State); err != nil {
		return nil, err
	}
	if report.ExcludingVoters, err = identity.ReadExcludingVoters(&stored.State); err != nil {
		return nil, err
	}
	if report.Admission, err = identity.ReadAdmission(&stored.State); err != nil {
		return nil, err
	}
	knownHosts, err := identity.ListStoredHosts(&stored.State)
	return &Inspection{Report: report, Log: description, KnownHosts: knownHosts}, err
}

func describeReplica(group *wire.StoredGroup) Replica {
	replica := Replica{
		Membership: *storage.GetLatestMembership(group), Group: group.ID, State: group.HardState,
		CommitIndex: group.CommitIndex, TermStarts: append([]wire.Position{group.Base}, group.TermStarts...),
		Snapshot: group.Snapshot, DatabaseLost: group.HardState.DatabaseLost && group.Snapshot.IsCheckpoint,
	}
	replica.Last = wire.Position{Index: group.LastIndex, Term: replica.getTerm(group.LastIndex)}
	return replica
}

// getTerm returns the term of the entry at index, which must not exceed the last one, or zero if it was compacted.
func (r *Replica) getTerm(index uint64) uint64 {
	for _, start := range slices.Backward(r.TermStarts) {
		if start.Index <= index {
			return start.Term
		}
	}
	return 0
}
