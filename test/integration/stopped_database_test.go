package termraft_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestBackupRefusesAStoppedDatabaseUntilItsGroupRuns(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		for host, m := range c.machines {
			m.setHook(stepWrite, func() error {
				time.Sleep(electionTimeout) // longer than Stop waits for a snapshot
				return nil
			})
			requireNoError(t, c.GetGroup(host, databaseGroup).Stop(t.Context()))
		}
		_, err := c.GetHost(1).Backup(t.Context(), io.Discard, termraft.BackupOptions{})
		expectMessage(t, err, fmt.Sprint("Group ", databaseGroup), "start the group on one of its hosts")

		for _, host := range c.GetHostIDs() {
			c.startDatabaseGroup(host)
		}
		time.Sleep(recoveryBound)
		_, err = c.GetHost(1).Backup(t.Context(), io.Discard, termraft.BackupOptions{})
		requireNoError(t, err)
		c.expectCounts(1, 5, 0)
	})
}
