package fleet

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

const maxRelayCores = 4

// listCorePools returns the cores of each local host, followed by those of the clients. Empty means not pinned.
func (m *machine) listCorePools() ([][]int, error) {
	pools := make([][]int, len(m.hosts)+1)
	if m.CoresPerHost == 0 {
		return pools, nil
	}
	cores, err := subprocess.ListCores()
	if err != nil {
		return nil, err
	}
	if m.CoresPerHost < 0 || m.CoresPerHost > len(cores)/max(len(m.hosts), 1) {
		return nil, fmt.Errorf("cores per host is %d: must be from 0 to %d, for %d hosts on %d cores",
			m.CoresPerHost, len(cores)/max(len(m.hosts), 1), len(m.hosts), len(cores))
	}
	for index := range m.hosts {
		pools[index], cores = cores[:m.CoresPerHost], cores[m.CoresPerHost:]
	}
	pools[len(m.hosts)] = cores
	return pools, nil
}

// createSupervisors plans the machine's host processes, then its client processes, then its relay.
func (m *machine) createSupervisors() {
	base := node.Config{
		Scenario: m.Scenario, MachineCount: m.count, ClusterID: m.clusterID, Host: history.NoHost,
		RelayAddress: m.relayAddress, IsOffLoopback: m.isOffLoopback, HistoryDirectory: filepath.Join(m.historyDirectory, "records"),
	}
	for index, host := range m.hosts {
		l := launch{name: fmt.Sprintf("host-%d", host), config: base, cores: m.corePools[index], executable: m.hostExecutable}
		l.config.IsPreviousRelease = m.previousExecutable != "" && host < m.Scenario.Hosts
		if len(l.cores) == 0 {
			// Many runtimes that each size themselves for the whole machine would waste threads and memory.
			l.maxProcs = min(max(2, runtime.NumCPU()/len(m.hosts)), runtime.NumCPU())
		}
		groups := m.placement.ListGroups(host)
		l.config.Host, l.config.DataDirectory = host, filepath.Join(m.dataDirectory, l.name)
		l.config.Listen, l.config.AddressBook = m.getListenAddresses(host), m.buildAddressBook(groups)
		for _, peer := range append(m.listSeedHosts(host), host) {
			l.config.AddressBook[peer] = m.getAddresses(peer)
		}
		if m.Scenario.Load == scenario.LoadEmbedded {
			l.config.Assignments = m.assignEmbeddedLoad(host, groups)
		}
		m.supervisors = append(m.supervisors, &supervisor{
			machine: m, launch: l, events: m.Scenario.ListEvents(host),
			stopCount: len(m.Scenario.SelectFaults(host, scenario.AddHosts)),
		})
	}
	if m.Scenario.Load != scenario.LoadEmbedded {
		for _, class := range m.Scenario.ListLoadClasses() {
			m.createClientSupervisors(base, class)
		}
	}
	if m.relayAddress != "" {
		l := launch{name: "relay", config: base, cores: m.corePools[len(m.hosts)], maxProcs: min(maxRelayCores, runtime.NumCPU())}
		l.config.IsRelay = true
		m.supervisors = append(m.supervisors, &supervisor{machine: m, launch: l})
	}
}

func (m *machine) assignEmbeddedLoad(host int, groups []int) (assignments []workload.Assignment) {
	for _, group := range groups {
		proposers := m.placement.ListProposers(group)
		if part := slices.Index(proposers, host); part >= 0 {
			assignments = append(assignments, workload.Assignment{Group: group, Part: part, PartCount: len(proposers)})
		}
	}
	return assignments
}
