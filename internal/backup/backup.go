// Package backup gathers the groups of a cluster from their replicas into one stream. See journal/cluster-backup.md.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrDestroyed is the error of Cluster.LocateGroup for a group that no longer exists.
var ErrDestroyed = errors.New("the group has been destroyed")

// Request asks a host about its replica of Group.
type Request struct {
	Group wire.GroupID `json:"group"`
	// Groups replaces Group in a batch; see AnswerBatch. It ascends.
	Groups []wire.GroupID `json:"groups,omitempty"`
	// Incarnation is that of the host that asks.
	Incarnation uint64 `json:"incarnation"`
	// IsProbe asks for a ReplicaState in JSON. Otherwise the answer is a backup of Scope that holds only Group.
	IsProbe bool                `json:"probe,omitempty"`
	Scope   storage.BackupScope `json:"scope,omitempty"`
	// AllowStale keeps a probe from waiting for a leader, and lets a replica with a conflict answer it.
	AllowStale bool `json:"allow_stale,omitempty"`
}

// ReplicaState is the answer to a probe.
type ReplicaState struct {
	Membership *wire.Membership `json:"membership"`
	// Cause says why a read barrier has not succeeded. The other fields describe the durable log then.
	Cause   string         `json:"cause,omitempty"`
	Replica wire.ReplicaID `json:"replica,omitempty"`
	Last    wire.Position  `json:"last,omitzero"`
	// IsUnreadable says that the log counts towards a majority, but that the replica cannot supply its state.
	IsUnreadable bool `json:"unreadable,omitempty"`
	// HasConflict says that the replica has left its group for good, with entries of which it may have the only copy.
	HasConflict bool `json:"conflict,omitempty"`
	// IsSmall, which only a batch sets, says that the replica's copy probably fits MaxBatchedBytes.
	IsSmall bool `json:"small,omitempty"`
	// Predecessors is from the last record of the group that the replica's host has received.
	Predecessors Predecessors `json:"predecessors,omitzero"`
}

// Predecessors describes the destroyed groups that have had a group's id.
type Predecessors struct {
	// IsKnown says that Lineages is from a record of the catalog.
	IsKnown  bool     `json:"known,omitempty"`
	Lineages []uint64 `json:"lineages,omitempty"`
}

// hasLineage reports whether lineage is that of a predecessor, before or after a recovery.
func (p Predecessors) hasLineage(lineage uint64) bool {
	return slices.ContainsFunc(p.Lineages, func(destroyed uint64) bool { return wire.HaveSameOrigin(destroyed, lineage) })
}

// Group is what the catalog knows about a group.
type Group struct {
	storage.ListedGroup
	Hosts        []wire.HostID
	Predecessors Predecessors
	PinnedAt     wire.Position
	LeaderZones  []string
	// IsForgotten says that the gatherer's host stores the group, and that any record with its id is that of another group.
	IsForgotten bool
}

// Cluster is the way to the catalog and to the replicas.
type Cluster interface {
	// LocateGroup reads the catalog.
	LocateGroup(ctx context.Context, id wire.GroupID) (Group, error)
	// OpenAnswer returns the answer of host, which may be this one. It does not wait for that host.
	OpenAnswer(ctx context.Context, host wire.HostID, request Request) io.ReadCloser
}

// Config configures a Gatherer.
type Config struct {
	Cluster Cluster
	// Header is that of the backup, without its Groups. Its Host is the gatherer's.
	Header          storage.BackupHeader
	AllowStale      bool
	ElectionTimeout time.Duration
	// HandleGroup is called for each group that is in the backup.
	HandleGroup func(*storage.BackupGroup)
	// CheckHeader, if set, follows the last group. Its error fails the backup.
	CheckHeader func(context.Context, *storage.BackupHeader) error
}

// readState decodes the answer to a probe of group.
func readState(answer io.ReadCloser, group *Group) (state ReplicaState, err error) {
	if err = errors.Join(json.NewDecoder(answer).Decode(&state), answer.Close()); err != nil {
		return state, err
	}
	return state, state.checkMembership(group)
}

// checkMembership fails unless s describes a replica of group.
func (s *ReplicaState) checkMembership(group *Group) error {
	switch {
	case s.Membership == nil:
		return errors.New("its answer has no membership")
	case slices.Contains(group.Predecessors.Lineages, s.Membership.Lineage):
		return errors.New("its replica is that of a destroyed group with this id")
	}
	return nil
}
