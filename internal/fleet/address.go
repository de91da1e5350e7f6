package fleet

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
)

// portLimit keeps a fleet's ports below every system's range of ephemeral ports.
const portLimit = 16384

// countHostPorts returns the number of ports on which each host listens.
func (m *machine) countHostPorts() int {
	if m.Scenario.State.Objects > 0 {
		return 3
	}
	return 2
}

// buildAddresses calls getAddress with each offset below countHostPorts.
func (m *machine) buildAddresses(getAddress func(offset int) string) node.Addresses {
	addresses := node.Addresses{Peer: getAddress(0), Client: getAddress(1)}
	if m.Scenario.State.Objects > 0 {
		addresses.Objects = getAddress(2)
	}
	return addresses
}

// reserveLoopbackAddresses gives each host its free loopback ports. They stay reserved, also while their host is down,
// until release is called.
func (m *machine) reserveLoopbackAddresses() (release func(), err error) {
	var releases []func()
	release = func() {
		for _, releasePort := range releases {
			releasePort()
		}
	}
	addresses := make([]string, m.countHostPorts()*m.placement.CountHosts())
	for index := range addresses {
		address, releasePort, err := loopback.ReserveAddress()
		if err != nil {
			return release, fmt.Errorf("reserve a loopback port: %w", err)
		}
		releases = append(releases, releasePort)
		addresses[index] = address
	}
	m.getAddresses = func(host int) node.Addresses {
		return m.buildAddresses(func(offset int) string { return addresses[m.countHostPorts()*host+offset] })
	}
	m.getListenAddresses = m.getAddresses
	return release, nil
}

// assignAddresses gives each host its ports from the base port up. Machines with the same name get separate ranges. A
// machine listens on all interfaces, unless its name is a loopback address.
func (m *machine) assignAddresses(membership Membership) error {
	names := membership.Machines
	if index := slices.Index(names, ""); index >= 0 {
		return fmt.Errorf("machines has an empty name at index %d", index)
	}
	portCount := m.countHostPorts() * (m.placement.GetSlot(m.placement.CountHosts()-1) + 1)
	firstPorts, nameCounts := make([]int, len(names)), map[string]int{}
	for machine, name := range names {
		firstPorts[machine] = membership.BasePort + nameCounts[name]*portCount
		nameCounts[name]++
	}
	if lastPort := slices.Max(firstPorts) + portCount - 1; membership.BasePort < 1 || lastPort >= portLimit {
		return fmt.Errorf("base port is %d: the ports up to %d must be from 1 to %d",
			membership.BasePort, lastPort, portLimit-1)
	}
	formatAddresses := func(name string, host int) node.Addresses {
		port := firstPorts[m.placement.GetMachine(host)] + m.countHostPorts()*m.placement.GetSlot(host)
		return m.buildAddresses(func(offset int) string { return formatAddress(name, port+offset) })
	}
	m.getAddresses = func(host int) node.Addresses { return formatAddresses(names[m.placement.GetMachine(host)], host) }
	m.getListenAddresses = m.getAddresses
	if address, _ := netip.ParseAddr(names[m.index]); !address.IsLoopback() && names[m.index] != "localhost" {
		m.isOffLoopback = true
		m.getListenAddresses = func(host int) node.Addresses { return formatAddresses("", host) }
	}
	return nil
}

func formatAddress(name string, port int) string { return net.JoinHostPort(name, strconv.Itoa(port)) }

// buildAddressBook returns the addresses of the members of groups.
func (m *machine) buildAddressBook(groups []int) map[int]node.Addresses {
	book := map[int]node.Addresses{}
	for _, group := range groups {
		for _, host := range m.placement.ListMembers(group) {
			if _, isListed := book[host]; !isListed {
				book[host] = m.getAddresses(host)
			}
		}
	}
	return book
}

// initialHostCount is the number of lowest hosts that take part in termraft.Host.InitCluster.
const initialHostCount = 5

// listSeedHosts returns the hosts that host needs to join the cluster, even if it shares no group with them. The
// initial hosts must know each other. Any other host gets one of them, so that they share the connections.
func (m *machine) listSeedHosts(host int) (seeds []int) {
	if m.Scenario.IsManaged && host >= m.Scenario.Hosts {
		return []int{m.Scenario.FindOperatorHost() % m.Scenario.Hosts} // the others may be retired by then
	}
	count := min(initialHostCount, m.Scenario.Hosts)
	for seed := range m.Scenario.Hosts {
		if m.Scenario.ListsAllPeers || seed < count && (host < count || seed == (host+1)%count) {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}
