package scenario

import (
	"fmt"
	"slices"
)

// managedKinds lists the faults that need a managed scenario.
var managedKinds = []Kind{AddHosts, Decommission, HostLoss, ZoneLoss}

// GetZone returns the name of the zone of host, or "" if the scenario has no zones.
func (s *Scenario) GetZone(host int) string {
	if s.Zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", host%s.Zones)
}

// CountManagedHosts returns the number of the initial hosts and of those that add_hosts faults start.
func (s *Scenario) CountManagedHosts() int {
	count := s.Hosts
	for _, fault := range s.Faults {
		if fault.Kind == AddHosts {
			count += len(fault.Hosts)
		}
	}
	return count
}

// HasPlacementFaults reports whether the cluster must answer a fault by moving replicas, or by refusing to.
func (s *Scenario) HasPlacementFaults() bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return slices.Contains(managedKinds, fault.Kind) })
}

// IsRetired reports whether a fault takes host out of a managed cluster for good.
func (s *Scenario) IsRetired(host int) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool {
		return (fault.Kind == Decommission || fault.Kind == HostLoss) && fault.AffectsHost(host)
	})
}

// FindOperatorHost returns the first initial host that no fault stops or retires, or else the first that none retires.
// It decommissions the others, and measures the moves.
func (s *Scenario) FindOperatorHost() int {
	hosts := selectIndexes(s.CountManagedHosts(), func(host int) bool { return !s.IsRetired(host) })
	return hosts[max(0, slices.IndexFunc(hosts, func(host int) bool { return len(s.ListEvents(host)) == 0 }))]
}

// extendToZones adds the other hosts of their zones to the hosts of a zone_loss fault.
func (f *Fault) extendToZones(s *Scenario) {
	f.Hosts = selectIndexes(s.CountManagedHosts(), func(host int) bool {
		return slices.ContainsFunc(f.Hosts, func(listed int) bool { return listed%s.Zones == host%s.Zones })
	})
}

func (s *Scenario) validateManagedFields(v *validator) {
	requireRange(v, "zones", s.Zones, 0, maxHosts)
	v.require(!s.IsManaged || s.Load != LoadEmbedded, "managed", s.IsManaged, `must be false when load is "embedded"`)
	if s.DeadHostTimeout != 0 {
		requireRange(v, "dead_host_timeout_s", s.DeadHostTimeout, Seconds(s.ElectionTimeout/1000), maxSeconds)
	}
}

func (s *Scenario) validateManagedFaults(v *validator) {
	nextHost := s.Hosts
	for index, f := range s.Faults {
		v.prefix = fmt.Sprintf("faults[%d].", index)
		v.require(s.IsManaged || !slices.Contains(managedKinds, f.Kind), "kind", f.Kind, "needs managed to be true")
		v.require(!s.IsManaged || f.Kind != ReplaceMember, "kind", f.Kind, "needs managed to be false")
		v.require(s.Zones > 0 || f.Kind != ZoneLoss, "kind", f.Kind, "needs zones to be positive")
		if f.Kind != AddHosts {
			continue
		}
		for _, host := range f.Hosts {
			v.require(host == nextHost, "hosts", f.Hosts, fmt.Sprintf("must continue with the unused index %d", nextHost))
			nextHost++
		}
	}
	v.prefix = ""
	if s.IsManaged && len(v.errs) == 0 {
		remainingCount := nextHost - len(selectIndexes(nextHost, s.IsRetired))
		v.require(remainingCount >= s.Replicas, "replicas", s.Replicas,
			fmt.Sprintf("must be at most the %d hosts that the faults leave", remainingCount))
	}
}
