package termraft_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// copyCluster is takeImages, and adopts each image.
func (c *directoryCluster) copyCluster() *directoryCluster {
	copied := c.takeImages()
	copied.adoptHosts(slices.Sorted(maps.Keys(copied.disks))...)
	return copied
}

// takeImages takes an image of every volume, for stopped hosts at new addresses in the same network.
func (c *directoryCluster) takeImages() *directoryCluster {
	copied := newDirectoryCluster(c.T, c.clusterID, len(c.hostIDs), 0)
	copied.directory, copied.network, copied.placement, copied.usesMemory = c.directory, c.network, maps.Clone(c.placement), true
	for host := range c.disks {
		copied.disks[host] = c.cloneDisk(host)
		copied.addresses[host] = fmt.Sprintf("copy%d.invalid:1", host)
	}
	return copied
}

// countDialsOfOriginals returns the number of dials, by hosts that start from now on, of the default addresses.
func (c *directoryCluster) countDialsOfOriginals() *atomic.Int64 {
	var count atomic.Int64
	c.configure = func(config *termraft.Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, host hostID, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "host") {
				count.Add(1)
			}
			return dial(ctx, host, address)
		}
	}
	return &count
}

func (c *directoryCluster) expectNoIdentityResets() {
	c.Helper()
	for id, host := range c.hosts {
		expectEqual(c.T, fmt.Sprint("identity resets of host ", id), host.Stats().IdentityResets, 0)
	}
}

func TestCopyOfAClusterNeverDialsTheOriginal(t *testing.T) {
	runVariants(t, map[string]func(copied *directoryCluster){
		"two of three run": func(*directoryCluster) {},
		"they restart":     func(copied *directoryCluster) { copied.restartHosts(1, 2) },
		"Peers lacks the third": func(copied *directoryCluster) {
			copied.hostIDs = listHosts(1, 2)
			copied.restartHosts(1, 2)
		},
		"an empty host joins": func(copied *directoryCluster) {
			copied.hostIDs, copied.addresses[4] = []hostID{1}, "copy4.invalid:1"
			copied.startHosts(4)
			copied.waitForVoters(4)
			copied.startGroup(4, 1, nil)
			copied.checkError(copied.getGroup(1, 1).AddMember(copied.Context(), 4))
			copied.waitForVoters(4)
			copied.restartHosts(4)
			copied.startGroup(4, 1, nil)
		},
	}, func(t *testing.T, operate func(*directoryCluster)) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.setPeerAddresses(c.hostIDs...)
			copied := c.copyCluster()
			dialCount := copied.countDialsOfOriginals()
			c.stopHosts(1, 2) // so that they cannot refuse their copies
			copied.startHosts(1, 2)
			copied.waitForVoters(1, 2)
			operate(copied)
			time.Sleep(recoveryBound)
			copied.commitCommand(1, 1, "drill")
			time.Sleep(recoveryBound)
			expectEqual(c.T, "dials of the original", dialCount.Load(), 0)
			for _, host := range copied.describeCluster(1).Hosts {
				isCopy := host.Address == copied.getAddress(host.ID)
				expectTrue(c.T, isCopy || host.ID == 3 && host.Address == "", "the copy tells its clients of %+v", host)
			}
			c.startHosts(1, 2)
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsEverywhere("first")
			c.expectNoIdentityResets()
		})
	})
}

func TestCopyThatIsGivenAnAddressOfTheOriginalNeverJoinsIt(t *testing.T) {
	runVariants(t, map[string][]hostID{"all originals run": nil, "one is down at first": {1}}, func(t *testing.T, down []hostID) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			copied := c.copyHosts(1, 2)
			c.stopHosts(down...)
			copied.startHosts(1, 2)
			time.Sleep(recoveryBound)
			c.stopHosts(1, 2)
			copied.restartHosts(2)
			for range 3 {
				_, _ = copied.getGroup(1, 1).Propose(c.Context(), []byte("drill"))
				time.Sleep(recoveryBound)
			}
			c.startHosts(1, 2)
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsEverywhere("first")
		})
	})
}

func TestCloneOfARunningHostIsRefused(t *testing.T) {
	runVariants(t, map[string]string{
		"it announces its own address": "", "it announces the original's": "host4.invalid:1",
	}, func(t *testing.T, announced string) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.hostIDs = []hostID{1}
			c.startHosts(4)
			c.waitForVoters(4)
			c.startGroup(4, 1, nil)
			c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 4))
			c.waitForMembers(1, 1, 2, 3, 4)
			time.Sleep(electionTimeout)

			clone := c.takeImages()
			if announced == "" {
				clone.rejoinHosts(4)
			}
			clone.hostIDs, clone.addresses[1] = []hostID{1}, ""
			clone.configure = func(config *termraft.Config) { config.AdvertiseAddr = announced }
			c.commitCommand(4, 1, "second")
			clone.startHosts(4)
			clone.startGroup(4, 1, nil)
			clone.expectNoAnswers(1, 4)
			expectMessage(c.T, clone.hosts[4].GetCatalogStatus().Err, "the handshake with host")
			expectTrue(c.T, clone.logs.hasLine("two processes have host id 4"), "the clone does not report its original")
			expectTrue(c.T, c.logs.hasLine("another process has this host's id"), "the original does not report its clone")
			c.commitCommand(4, 1, "third")
			c.expectNoIdentityResets()
			for _, host := range listHosts(1, 3) {
				expectEqual(c.T, "address of host 4", c.hosts[host].Info().Peers[4], c.getAddress(4))
			}

			if announced != "" {
				return
			}
			c.stopHosts(4)
			clone.restartHosts(4)
			clone.startGroup(4, 1, nil)
			clone.expectNoAnswers(1, 4)
			clone.stopHosts(4)
			c.checkError(termraft.AdoptDataDirFS(clone.disks[4], clone.getDataDir(4)))
			clone.startHosts(4)
			clone.startGroup(4, 1, nil)
			clone.waitForVoters(4)
		})
	})
}

func TestHostReplacesASilentMachine(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(2)
		c.partitionHosts([]hostID{3}, []hostID{1})
		c.adoptHosts(3)
		c.addresses[3] = "moved3.invalid:1"
		c.startHosts(3)
		c.waitWithin(recoveryBound, "host 3 serves", func() bool { return c.getGroup(3, 1).ReadBarrier(c.Context()) == nil })
		c.expectNoIdentityResets()
	})
}

// The other cluster has the same cluster id, as all have that keep the default, and its host has the same host id.
func TestMovedHostIsNoCopyOfAnotherClustersHostAtItsOldAddress(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.adoptHosts(3)
		other := newDirectoryCluster(c.T, c.clusterID, 0, 0)
		other.hostIDs, other.usesMemory = []hostID{3}, true
		other.startNewCluster(3)
		other.stopHosts(3)
		other.network = c.network
		other.startHosts(3)

		c.addresses[3] = "moved3.invalid:1"
		c.startHosts(3)
		c.waitWithin(recoveryBound, "host 3 serves", func() bool { return c.getGroup(3, 1).ReadBarrier(c.Context()) == nil })
		c.expectNoIdentityResets()
	})
}

func TestHostsThatAllChangeTheirAddressesKeepWorking(t *testing.T) {
	runVariants(t, map[string][]hostID{"Peers lists all": listHosts(1, 4), "Peers lists a seed": {1}},
		func(t *testing.T, peers []hostID) {
			runDeployment(t, 4, placement{1: {2, 3, 4}, 2: {1, 2, 3}}, func(c *directoryCluster) {
				c.adoptHosts(c.hostIDs...)
				for _, host := range c.hostIDs {
					c.addresses[host] = fmt.Sprintf("host%d.invalid:1", host%4+1)
				}
				c.hostIDs = peers
				c.startHosts(1, 2, 3, 4)
				c.waitForVoters(1, 2, 3, 4)
				c.expectCommandsEverywhere("first")
			})
		})
}

// The images hold a move to host 4, whose address the catalog's leader sends to the group's voters.
func TestCopyOfAClusterMovesNoReplicaToTheOriginal(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(placement{1: {2, 3}})
		c.setPeerAddresses(c.hostIDs...)
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
		c.stopHosts(4) // so that the move is not planned yet
		time.Sleep(2 * recoveryBound)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: listHosts(2, 4)}))
		expectEqual(c.T, "the member count", len(c.getGroup(3, 1).Status().Members), 2)
		c.stopHosts(2) // so that the move cannot begin
		c.startHosts(4)
		c.waitWithin(recoveryBound, "the move is recorded", func() bool {
			status, err := c.hosts[1].DescribePlacement(c.newContext())
			return err == nil && len(status.ActiveMoves) == 1
		})
		time.Sleep(electionTimeout)
		copied := c.copyCluster()
		dialCount := copied.countDialsOfOriginals()
		copied.hostIDs, copied.usesCallback = listHosts(1, 3), true
		copied.startHosts(1, 2, 3)
		copied.waitWithin(recoveryBound, "the copy has added host 4", func() bool {
			return len(copied.getGroup(2, 1).Status().Members) == 3
		})
		time.Sleep(2 * recoveryBound)
		expectEqual(c.T, "dials of the original", dialCount.Load(), 0)
	})
}
