package termraft_test

import (
	"io"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

func TestBackupIncludesAStoppedDatabaseWhoseSnapshotIsSlow(t *testing.T) {
	knownissue.ExpectFailure(t, "the backup has failed", func(t *testing.T) {
		runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
			for host, m := range c.machines {
				m.setHook(stepWrite, func() error {
					time.Sleep(electionTimeout)
					return nil
				})
				requireNoError(t, c.GetGroup(host, databaseGroup).Stop(t.Context()))
			}
			_, err := c.GetHost(1).Backup(t.Context(), io.Discard, termraft.BackupOptions{})
			expectTrue(t, err == nil, "the backup has failed: %v", err)
		})
	})
}
