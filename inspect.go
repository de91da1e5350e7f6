package termraft

import (
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Condition says whether a data directory holds everything that its host made durable, as far as the files can tell.
type Condition string

// The conditions. In all but the first, the host's replicas take new ids at the next start and catch up before they
// vote.
const (
	ConditionIntact  Condition = "intact"
	ConditionCopied  Condition = "copied" // see AdoptDataDir
	ConditionDamaged Condition = "damaged"
)

// DataDirReport describes a data directory. Its JSON form is the input of a recovery with several survivors.
type DataDirReport struct {
	// FormatVersion, ClusterID and HostID are zero if the metadata file is damaged.
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	HostID        HostID    `json:"host_id"`
	Condition     Condition `json:"condition"`
	// Incarnation is that of [ClusterStatus]. It is zero in format 1.
	Incarnation uint64 `json:"incarnation,string,omitempty"`
	// RecoveryVersion identifies the rules by which this release plans a recovery. All survivors need the same.
	RecoveryVersion int `json:"recovery_version"`
	// CatalogLineage is that of the catalog which the host last used. A recovered catalog that has not served has a higher one.
	CatalogLineage uint64 `json:"catalog_lineage,string,omitempty"`
	// ExcludingVoters lists the voters of that catalog if a peer has refused this directory as lost or decommissioned.
	ExcludingVoters []HostID `json:"excluding_voters,omitempty"`
	// Admission says when this directory joined the cluster, and which directories of other hosts it refuses. Its content
	// is private to this module.
	Admission []byte `json:"admission,omitempty"`
	// UpgradeFinalized says that the directory has stored the result of [Host.FinalizeUpgrade].
	UpgradeFinalized bool `json:"upgrade_finalized,omitempty"`
	// Findings is the evidence for a Condition other than intact.
	Findings []string `json:"findings,omitempty"`
	// LogBytes is the size of the write-ahead log's files, and Sequence counts the batches written to it.
	LogBytes         int64    `json:"log_bytes"`
	Sequence         uint64   `json:"sequence"`
	QuarantinedFiles []string `json:"quarantined_files,omitempty"`
	// QuarantinedPositions holds the newest entry of each group in the damaged or quarantined log files.
	QuarantinedPositions map[GroupID]Position `json:"quarantined_positions,omitempty"`
	// PeerGenerations holds the last generation seen of each peer. A host raises its generation when it has lost data.
	PeerGenerations map[HostID]uint64 `json:"peer_generations"`
	// KnownHosts lists the hosts for which a recovery may wait, besides the members of its groups and its Peers.
	KnownHosts []HostID `json:"known_hosts,omitempty"`
	// Replicas ascends by group. It includes the catalog, as [CatalogGroupID].
	Replicas []ReplicaReport `json:"replicas"`
}

// Position names a log entry.
type Position struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// ReplicaReport describes one stored replica.
type ReplicaReport struct {
	Group GroupID `json:"group"`
	// Lineage is random, and separates groups that have the same id. It is zero if the log is empty.
	Lineage   uint64 `json:"lineage,string"`
	ReplicaID uint64 `json:"replica_id,string"`
	Term      uint64 `json:"term"`
	// Removed says that the host knows that it is no longer a member.
	Removed bool `json:"removed,omitempty"`
	// Tombstone says that the host has deleted or lost the group's data at some time.
	Tombstone bool `json:"tombstone,omitempty"`
	// Retained says that a recovery has taken the replica's vote, and that the host keeps the log until the recovered group
	// serves. LossAccepted adds that the log is deleted then even if that group lacks some of its entries.
	Retained     bool `json:"retained,omitempty"`
	LossAccepted bool `json:"loss_accepted,omitempty"`
	// RecoveredAfter is the last entry that the latest recovery has kept, if it has recorded that.
	RecoveredAfter Position `json:"recovered_after,omitzero"`

	// CommitIndex is a lower bound: it is stored only together with later entries.
	CommitIndex uint64   `json:"commit_index"`
	Last        Position `json:"last"`
	// TermStarts holds the first known position of each term, beginning with the last compacted entry.
	TermStarts    []Position `json:"term_starts"`
	SnapshotIndex uint64     `json:"snapshot_index"`
	SnapshotBytes uint64     `json:"snapshot_bytes"`
	// SnapshotError says why the snapshot is unreadable.
	SnapshotError string `json:"snapshot_error,omitempty"`
	// DatabaseLost says that the host's last run found the database of a [PersistentStateMachine] empty, outdated or
	// foreign, and has not restored it.
	DatabaseLost bool `json:"database_lost,omitempty"`

	// Voters, OutgoingVoters and Learners are the last membership in the log. OutgoingVoters is set during a change.
	Voters         []MemberReport `json:"voters"`
	OutgoingVoters []MemberReport `json:"outgoing_voters,omitempty"`
	Learners       []MemberReport `json:"learners,omitempty"`
	// NonVoters lists its permanent non-voters.
	NonVoters []MemberReport `json:"non_voters,omitempty"`
	// RemovedHosts lists the hosts that membership calls, and not the cluster's moves, have last removed or made non-voters.
	RemovedHosts []HostID `json:"removed_hosts,omitempty"`
}

// MemberReport is one member of a stored membership.
type MemberReport struct {
	HostID HostID `json:"host_id"`
	// ReplicaID is set for a voter. Replaces is the voter that a learner's promotion removes, or zero.
	ReplicaID uint64 `json:"replica_id,string,omitempty"`
	Replaces  HostID `json:"replaces,omitempty"`
}

// InspectDataDir verifies every checksum in the data directory at path and describes it. It changes nothing.
// The error wraps [vfs.ErrLocked] if a host is running on the directory.
func InspectDataDir(path string) (DataDirReport, error) {
	return InspectDataDirFS(vfs.OS(), path)
}
