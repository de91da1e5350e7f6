package termraft_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// See journal/bugs/watermarks-drain-the-reserve.md. Another program takes each byte that host 3 releases.
func TestFullHostKeepsItsReserveForDeleteGroup(t *testing.T) {
	knownissue.ExpectFailure(t, "DeleteGroup has failed on the host without a reserve", func(t *testing.T) {
		runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
			c.limitVolumes()
			c.waitForLeaders()
			c.setLeader(1)
			c.SetLeader(2, 1)
			host := c.GetHost(3)
			for endAt := time.Now().Add(90 * time.Second); time.Now().Before(endAt) && host.Stats().DiskErr == nil; {
				c.takeFreeSpace(3)
				c.commit(1, 0)
				time.Sleep(electionTimeout / 10)
			}
			err := host.DeleteGroup(newTimeout(t, 3*callBound), 2)
			if diskErr := host.Stats().DiskErr; err != nil && errors.Is(diskErr, syscall.ENOSPC) {
				t.Fatalf("DeleteGroup has failed on the host without a reserve: %v; DiskErr is %v", err, diskErr)
			}
			requireNoError(t, err)
		})
	})
}
