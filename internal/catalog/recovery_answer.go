package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// omitGivenUpGroups returns recovered without the groups of which a recovery has given up this host's last entries.
func (a *Agent) omitGivenUpGroups(recovered map[wire.GroupID]wire.Position) map[wire.GroupID]wire.Position {
	recovered = maps.Clone(recovered)
	maps.DeleteFunc(recovered, func(id wire.GroupID, _ wire.Position) bool {
		r := a.replicas.byID[id]
		return r != nil && r.summary.Retention == wire.RetainUntilServed
	})
	return recovered
}

// listDestroyedGroups returns the recovered groups of asked that this host's copy of the catalog shows as destroyed. A
// destruction is permanent, so any copy proves it, also one that is outdated or has not been announced.
func (a *Agent) listDestroyedGroups(asked *inventoryRequest) (ids []wire.GroupID) {
	if !a.isCatalogReplicaWorking() {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(asked.Lineages)) {
		record, lineage := a.server.state.ReadGroup(id), asked.Lineages[id]
		if record.IsOriginDestroyed(lineage) || record.IsLogOutdated(lineage, asked.Recovered[id].Term) {
			ids = append(ids, id)
		}
	}
	return ids
}

// findExemptDirectory returns the id of this directory if the fence of asker would take only votes that its recovery does
// not concern, and zero otherwise. replaced is identity.Recovery.Replaced. A directory without votes takes the fence, which
// makes those of the other survivors void.
func (a *Agent) findExemptDirectory(asker wire.HostID, replaced map[wire.GroupID]uint64) wire.DirectoryID {
	isVoter := func(r *replica) bool { return r.summary.IsCommittedVoter }
	isRivalRecovery := slices.Contains(a.revokedHosts, asker)
	if len(replaced) == 0 || !a.host.IsVerified || isRivalRecovery ||
		!a.server.summary.IsCommittedVoter && !slices.ContainsFunc(a.replicas.list, isVoter) {
		return 0
	}
	for id, lineage := range replaced {
		summary := &a.server.summary
		if r := a.replicas.byID[id]; r != nil {
			summary = &r.summary
		}
		if summary.ID == id && (summary.IsLatestVoter || summary.IsCommittedVoter) &&
			(lineage == 0 || !wire.IsLaterLineage(summary.Latest.Lineage, lineage)) {
			return 0
		}
	}
	return a.host.Directory
}
