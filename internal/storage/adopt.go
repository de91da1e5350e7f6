package storage

import (
	"errors"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Adopt declares a copied directory to be the current one. If a host has already started on the copy and taken new
// replica ids, each replica that its group has not accepted yet gets its old id back. adoptState reports whether it
// has changed the host state.
func Adopt(options wal.Options, adoptState func(*wire.HostState) bool) error {
	// This comes first, because no later start knows that the files are copies.
	if err := snapshot.SyncFiles(options.FS, options.Directory); err != nil {
		return err
	}
	if err := wal.Adopt(options.FS, options.Directory); err != nil {
		return err
	}
	log, stored, err := wal.Open(options)
	if err != nil {
		return err
	}
	var batch wal.Batch
	hasRestoredVote := false
	for i := range stored.Groups {
		group := &stored.Groups[i]
		state, membership := group.HardState, GetLatestMembership(group)
		if state.PreviousReplica != 0 && !listsReplica(membership, state.Replica) {
			state.Replica, state.PreviousReplica = state.PreviousReplica, 0
			batch.PutHardState(group.ID, state)
			hasRestoredVote = hasRestoredVote || listsReplica(membership, state.Replica)
		}
	}
	if hasRestoredVote { // the peers compare the old ids with the watermarks of the directory that had them
		stored.State.Directory = stored.State.AdoptedDirectory
	}
	// The host state would acknowledge a loss.
	if stored.Loss == wire.LossNone && (adoptState(&stored.State) || hasRestoredVote) {
		batch.PutHostState(stored.State)
	}
	if batch.Len() > 0 {
		batch.SetSequence(stored.Sequence)
		err = log.Write(&batch)
	}
	return errors.Join(err, log.Close())
}

// ReplaceClusterID moves a directory to the cluster with clusterID. recordChange stores the previous id in the host state.
func ReplaceClusterID(options wal.Options, clusterID string, recordChange func(state *wire.HostState, formerID, newID string) error) error {
	description, err := wal.Inspect(options.FS, options.Directory)
	if err != nil {
		return err
	}
	err = UpdateHostStateOfCopy(options, func(state *wire.HostState) error { return recordChange(state, description.ClusterID, clusterID) })
	if err != nil {
		return err
	}
	return wal.ReplaceClusterID(options.FS, options.Directory, clusterID)
}

// GetLatestMembership returns the last membership in a stored group's log. It is empty if the log is.
func GetLatestMembership(group *wire.StoredGroup) *wire.Membership {
	if count := len(group.Memberships); count > 0 {
		return group.Memberships[count-1]
	}
	if group.Snapshot.Membership != nil {
		return group.Snapshot.Membership
	}
	return &wire.Membership{}
}

func listsReplica(membership *wire.Membership, id wire.ReplicaID) bool {
	return slices.ContainsFunc(slices.Concat(membership.Voters, membership.Outgoing), func(voter wire.Member) bool {
		return voter.Replica == id
	})
}
