package fleet

import (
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
	weights := load.WeighGroupsAtPeak()
	share, peakRate := float64(len(groups))/float64(load.Groups), load.GetPeakRate()*sumWeights(groups, weights)
	coreCount := runtime.NumCPU() - m.CoresPerHost*len(m.hosts)
	processCount := max(1, min(int(math.Ceil(peakRate/clientRate)), coreCount/minClientCores))
	clientCount := float64(m.Scenario.CountSeparateClients(class)) * share
	processCount = max(processCount, min(int(clientCount/minClientsPerProcess), coreCount))
	processCount = min(max(processCount, int(math.Ceil(clientCount/maxClientsPerProcess))), len(groups))
	// The process that finishes a task verifies that the watch of its worker delivers the end, so it needs all the group's workers.
	splitsGroups := class >= scenario.FirstObjectClass || !m.Scenario.HasWatches
	for _, assignments := range divideLoad(groups, weights, processCount, splitsGroups) {
		l := launch{name: fmt.Sprintf("client-%d", len(m.supervisors)-len(m.hosts)), config: base, cores: m.corePools[len(m.hosts)]}
		l.maxProcs, l.config.Assignments = min(max(coreCount/processCount, 1), maxClientCores), assignments
		var assigned []int
		for _, assignment := range assignments {
			assigned = append(assigned, assignment.Group)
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

// divideLoad divides the load of groups among processCount processes. weights is indexed by group. If splitsGroups, a
// group with more than one process's share of the load is sent by several, which share this machine's clock and history.
func divideLoad(groups []int, weights []float64, processCount int, splitsGroups bool) [][]workload.Assignment {
	const roundingError = 1e-6
	var assignments []workload.Assignment
	var assignmentWeights []float64
	processWeight := sumWeights(groups, weights) / float64(processCount)
	for _, group := range groups {
		partCount := 1
		if splitsGroups {
			partCount = max(1, int(math.Ceil(weights[group]/processWeight-roundingError)))
		}
		for part := range partCount {
			assignments = append(assignments, workload.Assignment{Group: group, Part: part, PartCount: partCount})
			assignmentWeights = append(assignmentWeights, weights[group]/float64(partCount))
		}
	}
	divided := make([][]workload.Assignment, processCount)
	for process, indexes := range scenario.DivideWeights(assignmentWeights, processCount) {
		for _, index := range indexes {
			divided[process] = append(divided[process], assignments[index])
		}
	}
	return divided
}

func sumWeights(groups []int, weights []float64) (sum float64) {
	for _, group := range groups {
		sum += weights[group]
	}
	return sum
}
