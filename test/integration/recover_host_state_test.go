package termraft_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// damageHostStates flips a bit in every record of a stopped host from which a start could take the host state.
func (c *directoryCluster) damageHostStates(host hostID) {
	disk, directory := c.disks[host].(*vfs.Memory), c.getDataDir(host)
	names, err := disk.ListDirectory(directory)
	c.checkError(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "segment-") && name != "frame-copies" })
	for {
		description, err := wal.Inspect(disk, directory)
		if c.checkError(err); description.Host.State.Incarnation == 0 {
			return
		}
		for _, name := range names {
			content, err := vfs.ReadFile(disk, filepath.Join(directory, name))
			c.checkError(err)
			if offset := bytes.Index(content, description.Host.State.Registry); offset >= 0 {
				c.checkError(disk.FlipBit(filepath.Join(directory, name), int64(offset)*8))
			}
		}
	}
}

// See journal/bugs/host-waits-for-itself-after-losing-its-host-state.md.
func TestSingleHostServesAfterARecoveryWithoutItsHostState(t *testing.T) {
	knownissue.ExpectFailure(t, "hosts [1] run without their earlier data directories", func(t *testing.T) {
		runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
			c.stopHosts(1)
			c.damageHostStates(1)
			c.startHosts(1)
			c.recoverSurvivors([]hostID{1})
			time.Sleep(2 * recoveryBound)
			c.checkError(c.getGroup(1, 1).Status().Err)
			c.waitForCommands(1, 1, "first")
		})
	})
}
