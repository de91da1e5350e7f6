package lifecycle

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// cluster has a voter of every group on every host.
type cluster struct {
	groupCount int
	voters     []termraft.HostID
	configs    map[termraft.HostID]termraft.Config
	hosts      map[termraft.HostID]*termraft.Host
	addresses  map[termraft.HostID]string
}

// startCluster returns a cluster that is not initialized.
func startCluster(b *testing.B, groupCount int, voters ...termraft.HostID) *cluster {
	c := &cluster{
		groupCount: groupCount, voters: voters, configs: map[termraft.HostID]termraft.Config{},
		hosts: map[termraft.HostID]*termraft.Host{}, addresses: map[termraft.HostID]string{},
	}
	for _, id := range voters {
		c.configs[id] = newConfig(b, id)
		c.startHost(b, id)
	}
	return c
}

// startHost opens host id on a new address, and starts its groups.
func (c *cluster) startHost(b *testing.B, id termraft.HostID) {
	c.hosts[id], c.addresses[id] = openHost(b, c.configs[id])
	for peer, host := range c.hosts {
		requireNoError(b, host.SetPeerAddress(id, c.addresses[id]))
		requireNoError(b, c.hosts[id].SetPeerAddress(peer, c.addresses[peer]))
	}
	for group := range c.groupCount {
		startGroup(b, c.hosts[id], group+1, &stateMachine{}, c.voters...)
	}
}

func (c *cluster) closeHosts(b *testing.B) {
	for _, host := range c.hosts {
		requireNoError(b, host.Close())
	}
}
