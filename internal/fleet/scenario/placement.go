package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// Random streams derived from the scenario's seed. The low 56 bits of a stream number identify the instance.
const (
	streamPlacement uint64 = iota + 1
	streamRanking
	// StreamArrivals seeds a load generator.
	StreamArrivals
	// StreamWorkload seeds the choice of commands and their payloads.
	StreamWorkload
	// StreamWorkers seeds the choice of the workers that stop renewing.
	StreamWorkers
	// StreamLoss seeds the packet loss of a connection.
	StreamLoss
	streamGeneration
)

// NewRandom returns the deterministic generator of one instance of a stream.
func (s *Scenario) NewRandom(stream, instance uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(s.Seed), stream<<56^instance*0x9e3779b97f4a7c15>>8))
}

// Placement assigns replicas to hosts, and hosts and load to machines.
type Placement struct {
	scenario         *Scenario
	replacements     []Replacement
	machineCount     int
	hostMachineCount int
	// hasExternalFault is indexed by machine.
	hasExternalFault []bool
	// replicas is indexed by group.
	replicas [][]int
	// drivers is indexed by group. It is nil unless the scenario selects the machines that send load.
	drivers []int
}

// NewPlacement places the scenario on machineCount machines. With more than one machine, it refuses a scenario in
// which two replicas of a group would share a machine.
func NewPlacement(scenario *Scenario, machineCount int) (*Placement, error) {
	p := &Placement{
		scenario: scenario, replacements: scenario.ListReplacements(), machineCount: machineCount, hostMachineCount: 1,
	}
	if machineCount > 1 {
		p.hostMachineCount = min(machineCount-scenario.ClientMachines, scenario.CountManagedHosts())
		if p.hostMachineCount < scenario.Replicas {
			return nil, fmt.Errorf("replicas is %d: needs as many machines with hosts, but there are %d machines and "+
				"client_machines is %d", scenario.Replicas, machineCount, scenario.ClientMachines)
		}
		if len(scenario.LoadMachines) > 0 && slices.Max(scenario.LoadMachines) >= machineCount {
			return nil, fmt.Errorf("load_machines is %v: there are %d machines", scenario.LoadMachines, machineCount)
		}
		if firstClientMachine := machineCount - scenario.ClientMachines; firstClientMachine < machineCount {
			p.drivers = scenario.assignDrivers(selectIndexes(machineCount, func(machine int) bool { return machine >= firstClientMachine }))
		} else if len(scenario.LoadMachines) > 0 {
			p.drivers = scenario.assignDrivers(scenario.LoadMachines)
		}
	}
	p.hasExternalFault = make([]bool, p.hostMachineCount)
	for _, fault := range scenario.Faults {
		for _, host := range fault.Hosts {
			p.hasExternalFault[p.GetMachine(host)] = p.hasExternalFault[p.GetMachine(host)] || fault.IsExternal
		}
	}
	p.replicas = p.layOutGroups()
	for group := range scenario.Groups {
		if len(p.ListReplicas(group)) < scenario.Replicas {
			return nil, fmt.Errorf("hosts is %d: two replicas of group %d would share a machine; use a multiple of "+
				"the %d machines with hosts", scenario.Hosts, group, p.hostMachineCount)
		}
		if scenario.Load == LoadEmbedded && len(p.ListProposers(group)) == 0 {
			return nil, fmt.Errorf(`load is "embedded": replace_member removes every host that proposes to group %d; `+
				`use "client"`, group)
		}
	}
	return p, nil
}

// CountHosts returns the number of hosts, spare and added hosts included.
func (p *Placement) CountHosts() int { return p.scenario.CountManagedHosts() + len(p.replacements) }

// GetMachine returns the machine of host. A spare host runs on the machine of the host that it replaces.
func (p *Placement) GetMachine(host int) int {
	if host >= p.scenario.Hosts && !p.scenario.IsManaged {
		host = p.replacements[host-p.scenario.Hosts].Old
	}
	return host % p.hostMachineCount
}

// GetSlot returns a small number that is unique among the hosts of one machine.
func (p *Placement) GetSlot(host int) int {
	if host < p.scenario.Hosts || p.scenario.IsManaged {
		return host / p.hostMachineCount
	}
	return (p.scenario.Hosts-1)/p.hostMachineCount + 1 + host - p.scenario.Hosts
}

// ListHosts returns the hosts of machine, spare hosts included.
func (p *Placement) ListHosts(machine int) []int {
	return selectIndexes(p.CountHosts(), func(host int) bool { return p.GetMachine(host) == machine })
}

// ListReplicas returns the hosts of the initial replicas of group.
func (p *Placement) ListReplicas(group int) []int { return slices.Clone(p.replicas[group]) }

// ListReplacements returns the replacements that change the members of group.
func (p *Placement) ListReplacements(group int) []Replacement {
	var replacements []Replacement
	for _, replacement := range p.replacements {
		if slices.Contains(p.ListReplicas(group), replacement.Old) {
			replacements = append(replacements, replacement)
		}
	}
	return replacements
}

// ListMembers returns the hosts that the scenario gives a replica of group: the initial replicas, then spare hosts.
// The cluster may move a managed group to any other host.
func (p *Placement) ListMembers(group int) []int {
	members := p.ListReplicas(group)
	for _, replacement := range p.ListReplacements(group) {
		members = append(members, replacement.Spare)
	}
	return members
}

// ListGroups returns the groups whose ListMembers include host.
func (p *Placement) ListGroups(host int) []int {
	return selectIndexes(p.scenario.Groups, func(group int) bool { return slices.Contains(p.ListMembers(group), host) })
}

// GetDriver returns the only machine that sends operations to group, and that therefore has its whole history.
func (p *Placement) GetDriver(group int) int {
	switch {
	case p.machineCount == 1:
		return 0
	case p.drivers != nil:
		return p.drivers[group]
	default:
		// An external fault stops or disconnects a machine's clients too, which then observe nothing.
		replicas := p.ListReplicas(group)
		isUnaffected := func(host int) bool { return !p.hasExternalFault[p.GetMachine(host)] }
		return p.GetMachine(replicas[max(0, slices.IndexFunc(replicas, isUnaffected))])
	}
}

// ListDrivenGroups returns the groups whose driver is machine.
func (p *Placement) ListDrivenGroups(machine int) []int {
	return selectIndexes(p.scenario.Groups, func(group int) bool { return p.GetDriver(group) == machine })
}

// IsReplaced reports whether a fault removes host from its groups for good.
func (p *Placement) IsReplaced(host int) bool {
	return p.scenario.IsRetired(host) ||
		slices.ContainsFunc(p.replacements, func(replacement Replacement) bool { return replacement.Old == host })
}

// ListProposers returns the hosts that share the embedded load of group: its permanent replicas on its driver.
func (p *Placement) ListProposers(group int) []int {
	return slices.DeleteFunc(p.ListReplicas(group), func(host int) bool {
		return p.GetMachine(host) != p.GetDriver(group) || p.IsReplaced(host)
	})
}

func selectIndexes(count int, isSelected func(index int) bool) []int {
	var indexes []int
	for index := range count {
		if isSelected(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
