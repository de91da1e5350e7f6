package fleet

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
)

// The sizing of the client processes: one for each clientRate operations a second, as far as the cores allow.
const clientRate, minClientCores, maxClientCores = 30_000, 2, 4

// Separate clients reconnect in bursts, so they get a process for every core, down to minClientsPerProcess each.
// maxClientsPerProcess keeps their connections within a common limit of descriptors.
const minClientsPerProcess, maxClientsPerProcess = 1000, 4000

// createClientSupervisors plans the client processes of class. No two classes share a process, so that the backlog of one
// delays the others only on the hosts.
func (m *machine) createClientSupervisors(base node.Config, class int) {
	load := m.Scenario.SelectLoad(class)
	groups := slices.DeleteFunc(slices.Clone(m.drivenGroups), func(group int) bool { return group >= load.Groups })
	share := float64(len(groups)) / float64(load.Groups)
	coreCount := runtime.NumCPU() - m.CoresPerHost*len(m.hosts)
	processCount := max(1, min(int(math.Ceil(load.GetPeakRate()*share/clientRate)), coreCount/minClientCores))
	clientCount := float64(m.Scenario.CountSeparateClients(class)) * share
	processCount = max(processCount, min(int(clientCount/minClientsPerProcess), coreCount))
	processCount = min(max(processCount, int(math.Ceil(clientCount/maxClientsPerProcess))), len(groups))
	for _, assigned := range divideGroups(groups, load.WeighGroupsAtPeak(), processCount) {
		l := launch{name: fmt.Sprintf("client-%d", len(m.supervisors)-len(m.hosts)), config: base, cores: m.corePools[len(m.hosts)]}
		l.maxProcs = min(max(coreCount/processCount, 1), maxClientCores)
		for _, group := range assigned {
			l.config.Assignments = append(l.config.Assignments, workload.Assignment{Group: group, PartCount: 1})
		}
		l.config.Class, l.config.AddressBook = class, m.buildAddressBook(assigned)
		if class >= scenario.FirstObjectClass {
			// The hosts publish only the scheduler's port, and a group may move to any of them.
			for host := range m.placement.CountHosts() {
				l.config.AddressBook[host] = m.getAddresses(host)
			}
		}
		m.supervisors = append(m.supervisors, &supervisor{machine: m, launch: l})
	}
}

// divideGroups divides groups into partCount parts whose lengths differ by at most 1, and whose sums of weights are as
// equal as that allows. In each round, the lightest part gets the heaviest remaining group.
func divideGroups(groups []int, weights []float64, partCount int) [][]int {
	type part struct {
		groups []int
		weight float64
	}
	parts := make([]part, partCount)
	heaviestFirst := slices.SortedStableFunc(slices.Values(groups), func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	for round := range slices.Chunk(heaviestFirst, max(partCount, 1)) {
		slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(a.weight, b.weight) })
		for index, group := range round {
			parts[index] = part{append(parts[index].groups, group), parts[index].weight + weights[group]}
		}
	}
	divided := make([][]int, partCount)
	for index := range parts {
		divided[index] = slices.Sorted(slices.Values(parts[index].groups))
	}
	return divided
}
