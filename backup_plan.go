package termraft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/backup"
	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// catalogWaitTimeouts, in election timeouts, lets a new catalog elect its leader and hear from the running hosts.
const catalogWaitTimeouts = 5

type backupGroups map[GroupID]*backup.Group

// listBackupGroups returns the groups that options select, in ascending order. It records in header which
// groups that leaves out.
func (h *Host) listBackupGroups(ctx context.Context, options *BackupOptions, header *storage.BackupHeader) ([]backup.Group, error) {
	groups, usedIDs, catalogErr := h.readCatalogGroups(ctx, options.AllowStale, header)
	if catalogErr != nil {
		if ctx.Err() != nil || errors.Is(catalogErr, ErrClosed) {
			return nil, catalogErr
		}
		if len(options.Groups) == 0 && !options.AllowStale {
			return nil, fmt.Errorf("the catalog cannot list the cluster's groups: %w; list them in "+
				"BackupOptions.Groups (--group), or set AllowStale (--allow-stale) for those that the reachable hosts know",
				catalogErr)
		}
		if err := h.addSurveyedGroups(ctx, groups, options.Groups); err != nil {
			return nil, err
		}
	}
	ids := slices.Clone(options.Groups)
	if len(ids) == 0 {
		ids = slices.Collect(maps.Keys(groups))
	}
	slices.Sort(ids)
	selected := make([]backup.Group, 0, len(ids))
	for _, id := range slices.Compact(ids) {
		if groups[id] == nil {
			return nil, fmt.Errorf("BackupOptions.Groups lists group %d: %w", id, ErrGroupNotFound)
		}
		if !slices.Contains(options.ExcludedGroups, id) {
			selected = append(selected, *groups[id])
		}
	}
	if len(selected) == 0 {
		return nil, errors.Join(errors.New("there is no group to back up"), catalogErr)
	}
	header.IsComplete = catalogErr == nil && len(selected) == len(groups)
	if catalogErr == nil && usedIDs != nil && header.IsProtocol6Finalized { // the previous release cannot read the list
		for i := range selected {
			delete(usedIDs, selected[i].ID)
		}
		header.SetOmittedGroups(slices.Sorted(maps.Keys(usedIDs)))
	}
	return selected, nil
}

// readCatalogGroups returns an error, and what it has got, unless the catalog knows every group. allowStale adds the groups
// that this host stores, and that the catalog has forgotten. usedIDs includes the destroyed groups, and is nil if the
// catalog may lack any. It sets the MaxRecordedTerm of header.
func (h *Host) readCatalogGroups(
	ctx context.Context, allowStale bool, header *storage.BackupHeader,
) (groups backupGroups, usedIDs map[wire.GroupID]bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWaitTimeouts*max(h.config.ElectionTimeout, time.Second))
	defer cancel()
	groups = backupGroups{}
	var call *catalog.Call
	records, err := h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call {
		call = agent.ListGroups()
		return call
	})
	if err == nil && !call.HasUnlistedGroups {
		usedIDs = catalog.CollectUsedIDs(records)
	}
	for _, record := range records {
		if header.IsProtocol6Finalized { // the previous release cannot read the field
			header.MaxRecordedTerm = max(header.MaxRecordedTerm, record.Term, record.MinTerm)
		}
		if record.State == catalogstate.GroupCreated {
			groups[GroupID(record.ID)] = new(host.DescribeBackupGroup(record))
		}
	}
	if err == nil && allowStale {
		err = h.addForgottenGroups(ctx, groups, records)
	}
	return groups, usedIDs, err
}

// addForgottenGroups reads each suspected record again, because the local log may be of a group that is newer than records.
func (h *Host) addForgottenGroups(ctx context.Context, groups backupGroups, records []*catalogstate.GroupRecord) error {
	listForgotten := func(records []*catalogstate.GroupRecord) (forgotten []*catalogstate.GroupRecord) {
		h.agent.Use(func(agent *catalog.Agent) { forgotten = agent.ListForgottenGroups(records) })
		return forgotten
	}
	for _, record := range listForgotten(records) {
		current, err := h.callAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.ReadGroupRecord(record.ID) })
		if err != nil {
			return err
		}
		group := host.DescribeBackupGroup(current[0])
		if len(listForgotten(current)) > 0 {
			group.VoterCount, group.Hosts, group.IsForgotten = 0, nil, true // the record describes another group
			group.LeaderZones = nil
		}
		if group.IsForgotten || current[0].State == catalogstate.GroupCreated {
			groups[GroupID(record.ID)] = &group
		}
	}
	return nil
}

func (groups backupGroups) addHosts(id GroupID, hosts ...HostID) *backup.Group {
	if groups[id] == nil {
		groups[id] = &backup.Group{}
		groups[id].ID = wire.GroupID(id)
	}
	groups[id].Hosts = append(groups[id].Hosts, convertIDs[wire.HostID](hosts)...)
	return groups[id]
}

// addSurveyedGroups adds what the reachable hosts know. A group among selectedIDs may be stopped on any of them.
func (h *Host) addSurveyedGroups(ctx context.Context, groups backupGroups, selectedIDs []GroupID) error {
	survey, err := h.SurveyCluster(ctx)
	var reachableHosts []HostID
	newestVersions := map[GroupID]uint64{}
	for _, surveyed := range survey.Hosts {
		if surveyed.Report == nil {
			continue
		}
		reachableHosts = append(reachableHosts, surveyed.ID)
		for i := range surveyed.Report.Replicas {
			if replica := &surveyed.Report.Replicas[i]; len(replica.Voters) > 0 {
				groups.addHosts(replica.Group, surveyed.ID)
			}
		}
		for _, location := range surveyed.Report.CatalogCopy.Groups {
			group, copied := groups.addHosts(location.ID, location.Voters...), surveyed.Report.RecordVersions[location.ID]
			if copied.Version >= newestVersions[location.ID] {
				newestVersions[location.ID] = copied.Version
				group.VoterCount, group.PinnedAt = location.VoterCount, wire.Position{Index: copied.PinIndex, Term: copied.PinTerm}
				group.LeaderZones = location.LeaderZones
			}
		}
	}
	h.agent.Use(func(agent *catalog.Agent) {
		for _, record := range agent.Describe().LocalGroups {
			groups.addHosts(GroupID(record.ID), h.ID())
		}
	})
	for _, id := range selectedIDs {
		if groups[id] == nil {
			groups.addHosts(id, reachableHosts...)
		}
	}
	return err
}
