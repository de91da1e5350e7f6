package termraft_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// See journal/bugs/watermarks-drain-the-reserve.md. Another program takes each byte that host 3 releases.
func TestFullHostKeepsItsReserveBeforeTheFinalization(t *testing.T) {
	knownissue.ExpectFailure(t, "host 3 has used up its reserve", func(t *testing.T) {
		runUnfinalizedCluster(t, func(c *directoryCluster) {
			c.disks[3].(*vfs.Memory).SetCapacity(volumeBytes)
			time.Sleep(recoveryBound)
			file, err := c.disks[3].Create(foreignPath)
			c.checkError(err)
			for endAt := time.Now().Add(90 * time.Second); time.Now().Before(endAt); time.Sleep(electionTimeout / 10) {
				expectError(c.T, vfs.ExtendFile(file, 0, volumeBytes), syscall.ENOSPC)
				c.commitCommand(1, 1, time.Now().String())
				if diskErr := c.hosts[3].Stats().DiskErr; errors.Is(diskErr, syscall.ENOSPC) {
					c.Fatalf("host 3 has used up its reserve: %v", diskErr)
				}
			}
			c.checkError(file.Close())
		})
	})
}
