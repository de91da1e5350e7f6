package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft"
)

func (h *handler) servePlacement(writer http.ResponseWriter, request *http.Request) error {
	if err := parseParameters(request).err; err != nil {
		return err
	}
	status, err := h.host.DescribePlacement(request.Context())
	if err == nil {
		writeJSON(writer, http.StatusOK, status)
	}
	return err
}

func diagnosePlacement(status termraft.CatalogStatus) []finding {
	if !status.RepairPaused {
		return nil
	}
	return []finding{repairPausedFinding}
}

var repairPausedFinding = finding{
	kind: ProblemRepairPaused, summary: "Many hosts are silent at once, so none of them is replaced",
}

// getPlacement reads "voters" and "voter_count".
func (p *parameters) getPlacement(isRequired bool) (placement termraft.Placement) {
	if p.getString("voter_count") != "" {
		placement.VoterCount = int(min(p.getPositiveUint("voter_count", "a positive integer"), math.MaxInt32))
	}
	if p.getString("voters") != "" || isRequired && placement.VoterCount == 0 {
		placement.Voters = p.getVoters()
	}
	return placement
}

// getZones reads "zones", which has one zone in each line, because a zone may contain a comma.
func (p *parameters) getZones() (zones []string) {
	for line := range strings.Lines(p.getString("zones")) {
		zones = append(zones, strings.TrimSpace(line))
	}
	return zones
}

// placeGroups changes the placement of groups of the whole cluster, whether they run on this host or not.
func (h *handler) placeGroups(ctx context.Context, c *change, result *ChangeResult) error {
	cluster, err := h.host.DescribeCluster(ctx)
	if err != nil {
		return err
	}
	// A catalog that is being filled may lack some of the groups.
	if err := h.host.GetCatalogStatus().Err; err != nil || cluster.PartialReason != "" {
		return fmt.Errorf("the catalog cannot list the groups: %s", cmp.Or(cluster.PartialReason, formatError(err)))
	}
	if err := checkVoterCount(&cluster, c.placement.VoterCount); err != nil {
		return classifyClusterError(err)
	}
	targets := listTargets(c.selectLocations(cluster.Groups))
	for i, id := range c.groups {
		if i == len(targets) || targets[i].id != id {
			return fmt.Errorf("%w: group %d does not exist", errNotFound, id)
		}
	}
	changeTargets(targets, func(t *target) error {
		switch {
		case c.action == ActionSetLeaderZones:
			return h.host.SetLeaderZones(ctx, t.id, c.leaderZones)
		case c.placement.VoterCount > 0 || c.placement.Voters != nil:
			return h.host.SetGroupPlacement(ctx, t.id, c.placement)
		case c.action == ActionManageGroups:
			return h.host.ManageGroup(ctx, t.id)
		}
		return h.host.PinGroup(ctx, t.id)
	})
	result.addTargets(targets)
	return nil
}

func checkVoterCount(cluster *termraft.ClusterStatus, voterCount int) error {
	hosts := slices.DeleteFunc(slices.Clone(cluster.Hosts), func(host termraft.ClusterHost) bool {
		return host.State == termraft.HostDecommissioned
	})
	if voterCount > len(hosts) && cluster.PartialReason == "" {
		return fmt.Errorf("the voter count is %d, but the cluster has %d hosts", voterCount, len(hosts))
	}
	return nil
}

// createGroup refuses a voter count for which Host.CreateGroup would wait until more hosts join.
func createGroup(ctx context.Context, host *termraft.Host, c *change) error {
	if c.placement.VoterCount > 0 {
		cluster, err := host.DescribeCluster(ctx)
		if err := cmp.Or(err, checkVoterCount(&cluster, c.placement.VoterCount)); err != nil {
			return err
		}
	}
	return host.CreateGroupWithOptions(ctx, c.group, c.placement, termraft.GroupCreationOptions{SkippedHosts: c.skippedHosts})
}

// selectLocations returns those of locations that the parameter "groups" names.
func (c *change) selectLocations(locations []termraft.GroupLocation) []termraft.GroupLocation {
	return slices.DeleteFunc(locations, func(location termraft.GroupLocation) bool { return !c.namesGroup(location.ID) })
}

func (c *change) namesGroup(id termraft.GroupID) bool {
	_, isListed := slices.BinarySearch(c.groups, id)
	return isListed || c.isAllGroups
}

func listTargets(locations []termraft.GroupLocation) (targets []*target) {
	for _, location := range locations {
		targets = append(targets, &target{id: location.ID})
	}
	return targets
}
