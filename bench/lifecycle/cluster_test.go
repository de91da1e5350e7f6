package lifecycle

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

// cluster has a voter of every group on every host.
type cluster struct {
	*testcluster.Cluster
	groupCount int
	voters     []termraft.HostID
}

// startCluster returns a cluster that is not initialized.
func startCluster(b *testing.B, groupCount int, voters ...termraft.HostID) *cluster {
	c := &cluster{groupCount: groupCount, voters: voters}
	c.Cluster = testcluster.New(b, func(config *termraft.Config) { config.SnapshotLogBytes = snapshotLogBytes })
	for _, id := range voters {
		c.startHost(b, id)
	}
	return c
}

// startHost opens host id on a new address, and starts its groups.
func (c *cluster) startHost(b *testing.B, id termraft.HostID) {
	host := c.OpenHost(id)
	for group := range c.groupCount {
		startGroup(b, host, group+1, &stateMachine{}, c.voters...)
	}
}
