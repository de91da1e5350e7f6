package identity

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// EncodeRestoredRegistry returns the registry of the directory of host, after a restore of backups with groups. Like an
// initialized cluster, a restored one has no earlier release to roll back to, so it begins with the current rules.
func EncodeRestoredRegistry(host wire.HostID, groups []storage.BackupGroup, omissions storage.Omissions) []byte {
	content := Content{MinProtocolVersion: catalogstate.CurrentRules, RestoredVoterCounts: map[wire.GroupID]int{}}
	for i := range groups {
		group := &groups[i]
		members := catalogstate.DescribeMembership(group.Snapshot.Membership, false)
		members.Term = 0 // so that it never supersedes the report of a replica, whose host may have had another backup
		content.RestoredGroups = append(content.RestoredGroups, catalogstate.Report{
			Group: group.ID, Members: members, VoterCount: group.VoterCount, LeaderZones: group.LeaderZones,
		})
		if group.VoterCount > 0 && members.HasHost(host) {
			content.RestoredVoterCounts[group.ID] = group.VoterCount
		}
	}
	content.storeOmissions(omissions)
	return catalogstate.EncodeJSON(&content)
}

// storeOmissions adds to a restored registry what its backups say about the groups that they lack.
func (c *Content) storeOmissions(omissions storage.Omissions) {
	c.HasUnlistedGroups, c.TermBound = omissions.IsIncomplete, TermBound{Term: omissions.MinTerm}
	for _, id := range omissions.Groups {
		c.RestoredGroups = append(c.RestoredGroups, catalogstate.Report{
			Group: id, Members: catalogstate.Members{Term: max(omissions.MinTerm, omissions.MinOmittedTerm)}, IsOmitted: true,
		})
	}
}

// RestoreComparison marks a restored directory, until a start finds that each of its groups has had a leader.
type RestoreComparison struct {
	AnsweredHosts catalogstate.HostSet `json:"answered,omitempty"`
}

// FormerVoters holds the voter sets of a deleted log that differ from GroupRestore.FormerVoters.
type FormerVoters struct {
	// Generation is that of the record at the deletion.
	Generation uint64          `json:"generation"`
	Sets       [][]wire.HostID `json:"sets"`
}

// acceptedLoss lets the host create lost groups again. It outlasts restarts, until no group is left that it covers.
type acceptedLoss struct {
	Tombstones []wire.GroupID `json:"tombstones,omitempty"`
	// Excluded lists, in ascending order, the groups that have had data or were destroyed since the acceptance.
	Excluded []wire.GroupID `json:"excluded,omitempty"`
}

// AcceptLoss changes state so that the host creates the groups again that it starts as an initial voter, and of which
// no member has any data. If the host has a tombstone of a group, tombstones must list it.
func AcceptLoss(state *wire.HostState, tombstones []wire.GroupID) error {
	content, err := decodeRegistry(state)
	content.AcceptedLoss = &acceptedLoss{Tombstones: tombstones}
	state.Registry = catalogstate.EncodeJSON(&content)
	return err
}

// ExcludesGroup reports whether l is nil, or has ended for the group id.
func (l *acceptedLoss) ExcludesGroup(id wire.GroupID) bool {
	if l == nil {
		return true
	}
	_, isExcluded := slices.BinarySearch(l.Excluded, id)
	return isExcluded
}
