package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
)

func (h *host) configureManagedHost(config *termraft.Config) {
	config.OnUnknownGroup = h.joinGroup
	config.DeadHostTimeout = h.Scenario.DeadHostTimeout.Duration()
}

// isOperator reports whether this is the one host that reads the placement of the whole cluster.
func (h *host) isOperator() bool {
	return h.Scenario.IsManaged && h.Host == h.Scenario.FindOperatorHost()
}

// waitForGroups waits until the host is ready. The operator's host also waits until the groups have reached their zones.
func (h *host) waitForGroups(ctx context.Context) error {
	if err := h.raft.WaitReady(ctx); err != nil || !h.isOperator() {
		return err
	}
	_, err := h.waitForPlacement(ctx, false)
	return err
}

// waitForMoves waits until the cluster has answered every fault.
func (h *host) waitForMoves(ctx context.Context) error {
	status, err := h.waitForPlacement(ctx, true)
	if err == nil {
		h.recordBalance(&status)
	}
	return err
}

// waitForPlacement returns the placement once it has every expected host, and no move is left.
func (h *host) waitForPlacement(ctx context.Context, isFinal bool) (termraft.PlacementStatus, error) {
	for {
		status, err := h.raft.DescribePlacement(ctx)
		if err == nil {
			err = h.checkPlacement(&status, isFinal)
		}
		if err == nil || !sleepFor(ctx, h.Scenario.ElectionTimeout.Duration()) {
			return status, err
		}
	}
}

func (h *host) checkPlacement(status *termraft.PlacementStatus, isFinal bool) error {
	if count := len(status.ActiveMoves) + len(status.PlannedMoves) + len(status.BlockedGroups); count > 0 {
		return fmt.Errorf("%d moves have not been made", count)
	}
	if status.ManagedGroupCount != h.Scenario.Groups {
		return fmt.Errorf("%d of %d groups are managed", status.ManagedGroupCount, h.Scenario.Groups)
	}
	for index := 0; isFinal && index < h.Scenario.CountManagedHosts(); index++ {
		host := findHostPlacement(status, index)
		if isRetired := h.Scenario.IsRetired(index); isRetired && (host.ReplicaCount > 0 || host.Leaving) {
			return fmt.Errorf("host %d has not left the cluster, and has %d replicas", index, host.ReplicaCount)
		} else if !isRetired && host.Availability != "live" {
			return fmt.Errorf("host %d has the availability %q", index, host.Availability)
		}
	}
	return nil
}

// findHostPlacement returns the zero value if status lacks the host.
func findHostPlacement(status *termraft.PlacementStatus, index int) termraft.HostPlacement {
	for _, host := range status.Hosts {
		if host.ID == workload.GetHostID(index) {
			return host
		}
	}
	return termraft.HostPlacement{}
}

// listFinalGroups returns the groups of which this host is a voter at the end, and tells the checker about them. The
// merged report counts each group's final replicas, and so notices a host that lacks one.
func (h *host) listFinalGroups(ctx context.Context) (groups []int, err error) {
	if !h.Scenario.IsManaged {
		return h.placement.ListGroups(h.Host), nil
	}
	err = h.raft.WaitReady(ctx)
	for _, group := range h.raft.Groups() {
		isOwnVoter := func(member termraft.Member) bool { return member.HostID == h.raft.ID() && member.Voter }
		if status := group.Status(); !status.Removed && slices.ContainsFunc(status.Members, isOwnVoter) {
			groups = append(groups, workload.GetGroupIndex(group.ID()))
		}
	}
	h.sendMessage(Message{FinalGroups: map[int][]int{h.Host: groups}})
	return groups, err
}

func (h *host) recordBalance(status *termraft.PlacementStatus) {
	var counts []float64
	for _, host := range status.Hosts {
		if host.Availability == "live" {
			counts = append(counts, float64(host.ReplicaCount))
		}
	}
	h.measurements.addCount("replicas_per_host_min", slices.Min(counts))
	h.measurements.addCount("replicas_per_host_max", slices.Max(counts))
}

// startOperator decommissions hosts as scheduled, and watches the placement.
func (h *host) startOperator(ctx context.Context) {
	go h.watchPlacement(ctx)
	for _, fault := range h.Scenario.Faults {
		for _, host := range fault.Hosts {
			if fault.Kind == scenario.Decommission {
				go h.decommissionHost(ctx, host, fault.At.Duration())
			}
		}
	}
}

// decommissionHost repeats a refused call, because another fault may have stopped the only host to move to.
func (h *host) decommissionHost(ctx context.Context, host int, startAt time.Duration) {
	for attemptAt := startAt; h.sleepUntil(ctx, attemptAt); attemptAt = h.readClock() + pollInterval {
		if h.raft.DecommissionHost(ctx, workload.GetHostID(host)) == nil {
			h.measurements.recordDuration("decommission_ms", h.readClock()-startAt)
			return
		}
	}
}

// watchPlacement measures how long the cluster needs for each fault that it must answer with moves.
func (h *host) watchPlacement(ctx context.Context) {
	pending := h.Scenario.ListWindows()
	replicaCounts := map[termraft.HostID]int{}
	for sleepFor(ctx, h.Scenario.ElectionTimeout.Duration()/2) {
		status, err := h.raft.DescribePlacement(ctx)
		if err != nil {
			continue
		}
		for _, host := range status.Hosts {
			previous, isKnown := replicaCounts[host.ID]
			if isKnown || workload.GetHostIndex(host.ID) >= h.Scenario.Hosts {
				h.measurements.addCount("replicas_added", float64(max(0, host.ReplicaCount-previous)))
			}
			replicaCounts[host.ID] = host.ReplicaCount
		}
		pending = slices.DeleteFunc(pending, func(window scenario.Window) bool {
			return h.readClock() >= window.Start && h.observeFault(window, &status)
		})
	}
}

// observeFault reports whether status is the last one that concerns a fault which has begun.
func (h *host) observeFault(window scenario.Window, status *termraft.PlacementStatus) bool {
	fault, elapsed := window.Fault, h.readClock()-window.Start
	hasHost := func(predicate func(termraft.HostPlacement) bool) bool {
		return slices.ContainsFunc(fault.Hosts, func(host int) bool { return predicate(findHostPlacement(status, host)) })
	}
	isPending := len(status.ActiveMoves)+len(status.PlannedMoves) > 0
	switch fault.Kind {
	case scenario.AddHosts:
		isPending = isPending || hasHost(func(host termraft.HostPlacement) bool { return host.ID == 0 })
		h.measurements.recordDuration("rebalance_ms", elapsed)
	case scenario.HostLoss:
		isPending = hasHost(func(host termraft.HostPlacement) bool { return host.ReplicaCount > 0 })
		h.measurements.recordDuration("repair_ms", elapsed)
	case scenario.ZoneLoss:
		if status.RepairPaused {
			h.measurements.recordDuration("repair_paused_until_ms", elapsed)
		}
		isDead := func(host termraft.HostPlacement) bool {
			return host.Availability == "dead" && !h.Scenario.IsRetired(workload.GetHostIndex(host.ID))
		}
		isPending = h.readClock() < window.End
		if isPending && len(fault.Hosts) > 1 && 10*len(fault.Hosts) >= len(status.Hosts) && hasHost(isDead) {
			h.sendViolation("placement", fmt.Sprintf("the loss of the zone of hosts %v has started a repair", fault.Hosts))
			return true
		}
	default:
		return true
	}
	return !isPending
}
