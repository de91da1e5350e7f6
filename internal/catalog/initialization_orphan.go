package catalog

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// heldFirstEntry describes the log of the catalog on an uninitialized host, which has no data.
type heldFirstEntry struct {
	// VoterIDs lists the replica ids in entry 1, and HolderID is the current id of the replica that stores it.
	VoterIDs []wire.ReplicaID `json:"voter_ids"`
	HolderID wire.ReplicaID   `json:"holder_id"`
}

func (a *Agent) describeFirstEntry() *heldFirstEntry {
	summary := &a.server.summary
	if summary.Latest == nil {
		return nil
	}
	held := &heldFirstEntry{HolderID: summary.CatalogReplica}
	for _, voter := range summary.Latest.Voters {
		held.VoterIDs = append(held.VoterIDs, voter.Replica)
	}
	return held
}

// findOrphanedReplica returns the replica id of another of voters that can never commit its first entry, or zero.
// All voters must have answered that they are uninitialized, since a silent one may have begun the cluster.
func (a *Agent) findOrphanedReplica(voters []wire.HostID) wire.ReplicaID {
	var currentIDs []wire.ReplicaID
	var entries []*heldFirstEntry
	for _, host := range voters {
		c := a.getContact(host)
		id := c.answer.EmptyID
		if held := c.answer.FirstEntry; held != nil {
			id = held.HolderID
			if host != a.self {
				entries = append(entries, held)
			}
		}
		if !a.initialization.voterSurvey.isAnsweredBy(c) || id == 0 || !slices.Equal(c.answer.InitialVoters, voters) {
			return 0
		}
		currentIDs = append(currentIDs, id)
	}
	for _, held := range entries {
		remaining := slices.DeleteFunc(slices.Clone(held.VoterIDs), func(id wire.ReplicaID) bool { return !slices.Contains(currentIDs, id) })
		if len(remaining) <= len(held.VoterIDs)/2 || !slices.Contains(remaining, held.HolderID) {
			return held.HolderID
		}
	}
	return 0
}

// discardFirstEntry deletes this host's log of the catalog, if that has lineage and no entry known to be committed.
func (a *Agent) discardFirstEntry(lineage uint64) {
	a.environment.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup, Lineage: lineage, IsAbandoned: true})
}
