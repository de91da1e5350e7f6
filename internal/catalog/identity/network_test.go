package identity

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// registryNetwork connects registries by their handshakes alone.
type registryNetwork struct {
	*testing.T
	// listeners maps each address to the process that the other hosts reach there.
	listeners    map[string]*registryProcess
	processes    []*registryProcess
	processCount uint64
}

// registryProcess is one run of a host.
type registryProcess struct {
	*Registry
	hasNewIDs bool
	connected map[*registryProcess]bool
}

// startOptions describes a start. The host listens at address, and announces it unless advertised is set.
type startOptions struct {
	address, advertised string
	peers               map[wire.HostID]string
	// alias is another name at which the other hosts reach it.
	alias string
	// rejoins is RegistryConfig.RejoinsAtNewAddress.
	rejoins bool
}

// formatPeers gives each of hosts the address that consists of prefix and its id.
func formatPeers(prefix string, hosts ...wire.HostID) map[wire.HostID]string {
	peers := map[wire.HostID]string{}
	for _, host := range hosts {
		peers[host] = fmt.Sprint(prefix, host)
	}
	return peers
}

// newRegistryNetwork returns the directories of a stopped cluster at the addresses a1 to a5, with the seeds 1 to 3.
func newRegistryNetwork(t *testing.T) (*registryNetwork, map[wire.HostID]wire.HostState) {
	n := &registryNetwork{T: t, listeners: map[string]*registryProcess{}}
	stored := Content{Peers: map[wire.HostID]PeerRecord{}}
	for host, address := range formatPeers("a", 1, 2, 3, 4, 5) {
		stored.Peers[host] = PeerRecord{Registered: address}
	}
	images := map[wire.HostID]wire.HostState{}
	for host := range stored.Peers {
		images[host] = wire.HostState{Incarnation: 7, Registry: catalogstate.EncodeJSON(&stored)}
	}
	n.startHosts(images, "a", 1, 2, 3, 4, 5)
	return n, n.stopHosts()
}

func (n *registryNetwork) startHost(host wire.HostID, image wire.HostState, o startOptions) *registryProcess {
	n.processCount++
	p := &registryProcess{connected: map[*registryProcess]bool{}}
	if o.advertised == "" {
		o.advertised = o.address
	}
	var err error
	p.Registry, err = NewRegistry(RegistryConfig{
		Host: host, Address: o.advertised, Peers: o.peers, Process: n.processCount, OnChange: func() {}, RejoinsAtNewAddress: o.rejoins,
		FetchHandshakeInfos: func(peer wire.HostID, addresses []string, data []byte) (answers [][]byte) {
			for _, address := range addresses {
				if target := n.findListener(peer, address); target != nil && target.CheckHandshakeInfo(host, data) == nil {
					answers = append(answers, target.GetHandshakeInfo())
				}
			}
			return answers
		},
	}, &image)
	require.NoError(n.T, err)
	p.hasNewIDs = p.IsRejoining()
	n.listeners[o.address], n.processes = p, append(n.processes, p)
	if o.alias != "" {
		n.listeners[o.alias] = p
	}
	return p
}

// startHosts starts hosts at the addresses with prefix, as are those of their seeds, and lets them have a leader.
// It adopts the directories that had other addresses.
func (n *registryNetwork) startHosts(images map[wire.HostID]wire.HostState, prefix string, hosts ...wire.HostID) (first *registryProcess) {
	for _, host := range slices.Backward(hosts) {
		image := images[host]
		if content, _ := decodeRegistry(&image); content.Address != "" && content.Address != fmt.Sprint(prefix, host) {
			image = adoptImage(image)
		}
		first = n.startHost(host, image, startOptions{address: fmt.Sprint(prefix, host), peers: formatPeers(prefix, 1, 2, 3)})
	}
	n.electLeader()
	return first
}

// stopHosts stops processes, or else all, and returns their directories.
func (n *registryNetwork) stopHosts(processes ...*registryProcess) map[wire.HostID]wire.HostState {
	if len(processes) == 0 {
		processes = slices.Clone(n.processes)
	}
	images := map[wire.HostID]wire.HostState{}
	for _, p := range processes {
		images[p.config.Host] = wire.HostState{Incarnation: p.incarnation, Registry: catalogstate.EncodeJSON(&p.content)}
		maps.DeleteFunc(n.listeners, func(_ string, listener *registryProcess) bool { return listener == p })
		n.processes = slices.DeleteFunc(n.processes, func(other *registryProcess) bool { return other == p })
	}
	return images
}

func (n *registryNetwork) findListener(host wire.HostID, address string) *registryProcess {
	if p := n.listeners[address]; p != nil && p.config.Host == host {
		return p
	}
	return nil
}

// connectHosts lets each process dial each address that it has. The later rounds repeat the refused handshakes.
func (n *registryNetwork) connectHosts() {
	for round := range 3 {
		for _, dialer := range n.processes {
			if dialer.IsAddressUnconfirmed() {
				dialer.ProbeStoredAddresses(round)
			}
			for _, host := range slices.Sorted(maps.Keys(dialer.GetAddressBook())) {
				for _, address := range dialer.GetAddresses(host) {
					if acceptor := n.findListener(host, address); acceptor != nil && host != dialer.config.Host {
						dialer.connectTo(acceptor)
					}
				}
			}
		}
	}
}

func (p *registryProcess) connectTo(acceptor *registryProcess) {
	if err := acceptor.CheckHandshakeInfo(p.config.Host, p.GetHandshakeInfo()); err != nil {
		if wire.NewRefusal(err).Code == wire.RefusalDuplicateID {
			p.MarkAsClone()
		}
	} else if p.CheckHandshakeInfo(acceptor.config.Host, acceptor.GetHandshakeInfo()) == nil {
		p.connected[acceptor], acceptor.connected[p] = true, true
	}
}

// electLeader connects the processes, and tells each that it has had a leader.
func (n *registryNetwork) electLeader() {
	n.connectHosts()
	for _, p := range n.processes {
		p.MarkCopyAsClone()
	}
}

func adoptImage(image wire.HostState) wire.HostState {
	AdoptDirectory(&image)
	return image
}
