package termraft_test

import (
	"sync"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestReadyRestoredClusterKeepsItsCatalogAfterOneCrash(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
		backup := c.takeBackup(1, termraft.BackupOptions{})
		restored := newDirectoryCluster(c.T, "restored", 5, 1)
		for _, id := range restored.hostIDs {
			c.checkError(restored.restoreHost(id, backup))
		}
		restored.startHosts(restored.hostIDs...)
		var waits sync.WaitGroup
		for _, id := range restored.hostIDs {
			waits.Go(func() {
				expectTrue(c.T, restored.hosts[id].WaitReady(c.newContext()) == nil, "host %d is not ready", id)
			})
		}
		waits.Wait()
		voters := restored.describeCluster(1).Catalog.Voters
		expectTrue(c.T, len(voters) >= 3, "all hosts are ready while the catalog has the voters %v", voters)
	})
}
