package fleet

import (
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

// The sizing of the client processes: one for each clientRate operations a second, as far as the cores allow.
const clientRate, minClientCores, maxClientCores = 30_000, 2, 4

// workersPerProcess keeps the connections of workers with their own clients within a common limit of descriptors.
const workersPerProcess = 4000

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

// createSupervisors plans the machine's host processes, then its client processes.
func (m *machine) createSupervisors() {
	base := node.Config{
		Scenario: m.Scenario, MachineCount: m.count, ClusterID: m.clusterID, Host: history.NoHost,
		IsOffLoopback: m.isOffLoopback, HistoryDirectory: filepath.Join(m.historyDirectory, "records"),
	}
	for index, host := range m.hosts {
		l := launch{name: fmt.Sprintf("host-%d", host), config: base, cores: m.corePools[index]}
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
		m.createClientSupervisors(base)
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

func (m *machine) createClientSupervisors(base node.Config) {
	cores := m.corePools[len(m.hosts)]
	coreCount := runtime.NumCPU() - m.CoresPerHost*len(m.hosts)
	rate := m.Scenario.GetPeakRate() * float64(len(m.drivenGroups)) / float64(m.Scenario.Groups)
	clientCount := max(1, min(int(math.Ceil(rate/clientRate)), coreCount/minClientCores))
	if m.Scenario.Load == scenario.LoadWorkers {
		workerCount := m.Scenario.Workers * len(m.drivenGroups) / m.Scenario.Groups
		clientCount = max(clientCount, (workerCount+workersPerProcess-1)/workersPerProcess)
	}
	clientCount = min(clientCount, len(m.drivenGroups))
	for client := range clientCount {
		l := launch{name: fmt.Sprintf("client-%d", client), config: base, cores: cores}
		l.maxProcs = min(max(coreCount/clientCount, 1), maxClientCores)
		var groups []int
		for index := client; index < len(m.drivenGroups); index += clientCount {
			groups = append(groups, m.drivenGroups[index])
			l.config.Assignments = append(l.config.Assignments,
				workload.Assignment{Group: m.drivenGroups[index], PartCount: 1})
		}
		l.config.AddressBook = m.buildAddressBook(groups)
		m.supervisors = append(m.supervisors, &supervisor{machine: m, launch: l})
	}
}
