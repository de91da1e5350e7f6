package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft"
)

// listEarlierRemovals returns the targets of this host's own removal whose replicas are already removed. Such a replica
// can propose nothing, and may have missed that its host was added again.
func (c *change) listEarlierRemovals(targets []*target, self termraft.HostID) []*target {
	if c.action != ActionRemoveMember || c.host != self || c.isAllGroups { // "groups=all" selects no removed replica
		return nil
	}
	return slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return !t.group.Status().Removed })
}

// confirmRemovals fails each of targets, unless a majority of its voters reports a membership without this host.
func (h *handler) confirmRemovals(ctx context.Context, targets []*target) {
	if len(targets) == 0 {
		return
	}
	survey, _ := h.host.SurveyCluster(ctx) // a failed survey is empty, and confirms nothing
	isConfirmed := findGroupsWithoutHost(&survey, h.host.ID())
	for _, t := range targets {
		if !isConfirmed[t.id] {
			t.err = fmt.Errorf("host %d was removed earlier, but no majority of the voters confirms that it has not been "+
				"added again; send the request to a voter", h.host.ID())
		}
	}
}

// findGroupsWithoutHost marks the groups in which a majority of one set of voters reports that set, and not id as a member.
func findGroupsWithoutHost(survey *termraft.ClusterSurvey, id termraft.HostID) map[termraft.GroupID]bool {
	isAbsent, reportCounts := map[termraft.GroupID]bool{}, map[string]int{}
	for _, host := range survey.Hosts {
		if host.Report == nil {
			continue
		}
		for _, replica := range host.Report.Replicas {
			members := slices.Concat(replica.Voters, replica.OutgoingVoters, replica.Learners, replica.NonVoters)
			if slices.Contains(members, id) || !slices.Contains(replica.Voters, host.ID) {
				continue
			}
			key := fmt.Sprint(replica.Group, replica.Voters)
			if reportCounts[key]++; 2*reportCounts[key] > len(replica.Voters) {
				isAbsent[replica.Group] = true
			}
		}
	}
	return isAbsent
}
