package termraft_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestHostThatCrashesAfterItsFirstHandshakeRejoinsItsMovedCluster(t *testing.T) {
	checkCrashAfterFirstHandshake(t, false, false)
}

func TestCopyThatCrashesAfterItsFirstHandshakeRejoinsItsMovedCluster(t *testing.T) {
	t.Run("adopted", func(t *testing.T) { checkCrashAfterFirstHandshake(t, true, true) })
	t.Run("not adopted", func(t *testing.T) { checkCrashAfterFirstHandshake(t, true, false) })
}

func checkCrashAfterFirstHandshake(t *testing.T, isFileCopy, isAdopted bool) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(original *directoryCluster) {
		original.stopAllHosts()
		c := original.copyCluster()
		c.startHosts(1, 2)
		c.commitCommand(1, 1, "second")

		// Only the writes for which Open waits reach the disk before the crash.
		disk := c.cloneDisk(3)
		if isFileCopy {
			disk = disk.CloneWithNewIdentity()
		}
		var isOpen atomic.Bool
		resumed := make(chan struct{})
		c.disks[3] = vfs.WithFaults(disk, func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationWrite && !isOpen.Load() {
				time.Sleep(time.Millisecond)
			}
			if operation == vfs.OperationWrite && isOpen.Load() {
				<-resumed
			}
			return nil
		})
		c.startHosts(3)
		isOpen.Store(true)
		time.Sleep(2 * electionTimeout)
		image := disk.Clone()
		c.stopHosts(1, 2)
		close(resumed)
		c.stopHosts(3)

		c.disks[3] = image
		if isAdopted {
			adoptMemoryDirectory(c.T, image, c.getDataDir(3))
		} else if isFileCopy {
			c.startHosts(1, 2, 3)
			c.expectCommandsEverywhere("first", "second")
			expectTrue(c.T, c.hosts[3].Stats().IdentityResets > 0, "the copy has kept its replica ids")
			return
		}
		c.startHosts(1, 3)
		c.waitForVoters(1, 3)
		c.expectCommandsEverywhere("first", "second")
		c.expectNoIdentityResets()
	})
}

func TestHostOnAFullVolumeStoresItsMove(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(original *directoryCluster) {
		original.disks[3].(*vfs.Memory).SetCapacity(volumeBytes) // an unlimited volume gets no reserve
		time.Sleep(recoveryBound)
		original.stopAllHosts()
		c := original.copyCluster()
		disk := c.cloneDisk(3)
		disk.SetCapacity(disk.UsedBytes())
		c.disks[3] = disk
		c.startHosts(1, 3)
		c.waitForVoters(1)
	})
}
