package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// decommissionCheck finds out whether every replica can move off host.
type decommissionCheck struct {
	host wire.HostID
	// probes holds a survey of each host on which the moves depend. The catalog probes no host while no group is managed.
	probes map[wire.HostID]*survey
}

// listEarlierLeavingHosts returns the hosts whose decommissions precede that of own. Of two that conflict, the later yields.
func listEarlierLeavingHosts(own *catalogstate.HostRecord, records []catalogstate.HostRecord) (hosts []wire.HostID) {
	for i := range records {
		other := &records[i]
		isEarlier := cmp.Or(cmp.Compare(other.LeavingVersion, own.LeavingVersion), cmp.Compare(other.ID, own.ID)) < 0
		if other.IsLeaving && (!own.IsLeaving || isEarlier) {
			hosts = append(hosts, other.ID)
		}
	}
	return hosts
}

// listGroupsOf returns those of records that need one of hosts.
func listGroupsOf(records []*catalogstate.GroupRecord, hosts ...wire.HostID) []*catalogstate.GroupRecord {
	return slices.DeleteFunc(slices.Clone(records), func(r *catalogstate.GroupRecord) bool { return !slices.ContainsFunc(hosts, r.NeedsHost) })
}

// checkDecommission returns why check.host cannot leave, or nil. leaving lists that host and those that leave before it,
// and received has their groups. isProbing says that the result may still change.
func (a *Agent) checkDecommission(
	check *decommissionCheck, received *catalogstate.Answer, leaving []wire.HostID,
) (isProbing bool, obstacle error) {
	groups := listGroupsOf(received.Groups, leaving...)
	view := catalogstate.BuildView(received.Hosts, groups)
	var successor wire.HostID // a host that can keep the catalog
	for i := range view.Hosts {
		h, record := &view.Hosts[i], &received.Hosts[i]
		h.IsLeaving = record.IsDecommissioned || h.ID != check.host && slices.Contains(leaving, h.ID)
		if probe := check.probes[h.ID]; probe != nil && h.Availability.IsReachable() && !probe.isAnsweredBy(a.getContact(h.ID)) {
			if a.advanceSurvey(probe, []wire.HostID{h.ID}, surveyRequest{}) {
				h.Availability = placement.Silent
			} else {
				isProbing = true
			}
		}
		isStaying := !slices.Contains(leaving, h.ID) && (!record.IsVacated || record.IsLeaving)
		if isStaying && record.State == catalogstate.HostActive && h.Availability.IsReachable() {
			successor = cmp.Or(successor, h.ID)
		}
	}
	moves, obstacle := planDecommission(check.host, view, groups)
	if obstacle == nil && successor == 0 && len(moves) == 0 && slices.Equal(a.listStayingVoters(leaving[1:]), leaving[:1]) {
		obstacle = fmt.Errorf("host %d is the last voter of the catalog, and no running host can replace it", check.host)
	}
	isMonitored := slices.ContainsFunc(groups, func(r *catalogstate.GroupRecord) bool { return r.VoterCount > 0 })
	if !isMonitored && !a.client.hosts[check.host].IsLeaving {
		isProbing = a.startProbes(check, successor) || isProbing
		for _, move := range moves {
			isProbing = a.startProbes(check, append(slices.Clip(catalogstate.FindGroup(groups, move.Group).Voters), move.Add)...) || isProbing
		}
	}
	return isProbing, obstacle
}

// listStayingVoters returns the voters of the catalog without leaving.
func (a *Agent) listStayingVoters(leaving []wire.HostID) []wire.HostID {
	return slices.DeleteFunc(slices.Clone(a.stored.Catalog.Voters), func(host wire.HostID) bool { return slices.Contains(leaving, host) })
}

// startProbes reports whether one of hosts, which may include zero, has not been probed before.
func (a *Agent) startProbes(check *decommissionCheck, hosts ...wire.HostID) (hasStarted bool) {
	for _, host := range hosts {
		if host != 0 && host != a.self && check.probes[host] == nil {
			hasStarted, check.probes[host] = true, &survey{}
			a.ensureAddress(host)
			a.environment.Redial(host) // a backoff could outlast the probe
			a.advanceSurvey(check.probes[host], []wire.HostID{host}, surveyRequest{})
		}
	}
	return hasStarted
}

// planDecommission marks host as leaving in view, which has groups, and returns the required moves. It fails if a group
// cannot move off host, or needs host to move off another one.
func planDecommission(host wire.HostID, view *placement.View, groups []*catalogstate.GroupRecord) ([]placement.Move, error) {
	var blockedBefore []placement.BlockedGroup
	if len(listGroupsOf(groups, host)) < len(groups) {
		blockedBefore = placement.MakePlan(view).Blocked
	}
	if i := slices.IndexFunc(view.Hosts, func(h placement.Host) bool { return h.ID == host }); i >= 0 {
		view.Hosts[i].IsLeaving = true
	} else {
		view.Hosts = append(view.Hosts, placement.Host{ID: host, IsLeaving: true})
	}
	plan := placement.MakePlan(view)
	for _, blocked := range plan.Blocked {
		switch {
		case blocked.Need != placement.ReasonDecommission:
		case catalogstate.FindGroup(groups, blocked.Group).NeedsHost(host):
			return nil, fmt.Errorf("host %d is a member of group %d, and %s", host, blocked.Group, blocked.Cause)
		case !slices.Contains(blockedBefore, blocked):
			return nil, fmt.Errorf("group %d needs host %d to move off another host that is being decommissioned", blocked.Group, host)
		}
	}
	return slices.DeleteFunc(plan.Moves, func(move placement.Move) bool { return move.Reason.IsOptional() }), nil
}
