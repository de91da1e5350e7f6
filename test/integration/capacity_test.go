package termraft_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// sizedCluster has managed groups whose state machines are of type machine, on volumes of a limited size.
type sizedCluster struct {
	*directoryCluster
	sizedMachines sync.Map // from replicaKey to *machine
}

const sizedVolumeBytes = 64 << 20

func runSizedCluster(t *testing.T, hostCount, groupCount, voterCount int, test func(c *sizedCluster)) {
	runEmptyDeployment(t, hostCount, func(directory *directoryCluster) {
		c := &sizedCluster{directoryCluster: directory}
		c.configure = func(config *termraft.Config) {
			c.configureZone(config)
			config.Zone = ""
			config.FS.(*vfs.Memory).SetCapacity(sizedVolumeBytes)
			config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
				m := &machine{}
				c.sizedMachines.Store(replicaKey{config.HostID, id}, m)
				return termraft.GroupConfig{StateMachine: m}, true
			}
		}
		c.deployGroups(nil)
		for id := range groupID(groupCount) {
			c.checkError(c.hosts[1].CreateGroup(c.newContext(), id+1, termraft.Placement{VoterCount: voterCount}))
		}
		c.waitForPlacement()
		test(c)
	})
}

// growGroups gives every group a snapshot of byteCount bytes, and compacts its log.
func (c *sizedCluster) growGroups(byteCount int) {
	for _, group := range c.describeCluster(1).Groups {
		c.commitCommand(group.Voters[0], group.ID, string(newPaddingCommand(byteCount)))
		for _, voter := range group.Voters {
			c.checkError(c.getGroup(voter, group.ID).ReadBarrier(c.newContext()))
			_, err := c.getGroup(voter, group.ID).Snapshot(c.newContext())
			c.checkError(err)
		}
	}
	time.Sleep(recoveryBound)
}

func (c *sizedCluster) fillVolume(host hostID) {
	file, err := c.disks[host].Create(foreignPath)
	c.checkError(err)
	expectTrue(c.T, vfs.ExtendFile(file, 0, sizedVolumeBytes) != nil, "the volume of host %d is not full", host)
	c.checkError(errors.Join(file.Sync(), file.Close(), c.disks[host].SyncDirectory("/")))
}

// expectCommits proposes to every group, through a voter that runs and is not one of excluded.
func (c *sizedCluster) expectCommits(excluded ...hostID) {
	c.Helper()
	for _, group := range c.describeCluster(1).Groups {
		i := slices.IndexFunc(group.Voters, func(id hostID) bool { return c.hosts[id] != nil && !slices.Contains(excluded, id) })
		c.commitCommand(group.Voters[i], group.ID, string(newPayload(0)))
	}
}

func (c *sizedCluster) getHostPlacement(host hostID) termraft.HostPlacement {
	return c.describePlacement().Hosts[host-1]
}

func TestRepairStopsBeforeItFillsTheOtherDisks(t *testing.T) {
	runSizedCluster(t, 4, 28, 3, func(c *sizedCluster) {
		c.growGroups(2 << 20) // 42 of 64 MiB, and 14 more for the reserve and its margin
		c.stopHosts(4)
		time.Sleep(deadHostTimeout + silenceBound)
		for range 20 {
			c.expectCommits()
			time.Sleep(electionTimeout)
		}
		status := c.describePlacement()
		expectEqual(c.T, "moves", len(status.ActiveMoves)+len(status.PlannedMoves), 0)
		expectEqual(c.T, "blocked groups", len(status.BlockedGroups), status.Hosts[3].ReplicaCount)
		blocked := fmt.Sprint(status.BlockedGroups)
		expectTrue(c.T, strings.Contains(blocked, "repair no other host has the disk space"), "blocked: %s", blocked)

		c.startHosts(5)
		c.waitWithin(time.Minute, "the repair has finished", func() bool { return c.getHostPlacement(4).ReplicaCount == 0 })
		c.expectCommits()
	})
}

func TestDecommissionWithoutSpaceChangesNothing(t *testing.T) {
	runSizedCluster(t, 4, 28, 3, func(c *sizedCluster) {
		c.growGroups(2 << 20)
		err := c.hosts[1].DecommissionHost(c.newContext(), 4)
		expectError(c.T, err, termraft.ErrInvalidChange)
		expectMessage(c.T, err, "disk space")
		c.expectCommits()
	})
}

func TestFullHostsLoseTheirReplicasWithoutAPause(t *testing.T) {
	runSizedCluster(t, 6, 12, 3, func(c *sizedCluster) {
		c.fillVolume(5)
		c.fillVolume(6)
		time.Sleep(deadHostTimeout / 2)
		c.expectReplicaCounts(6, 6, 6, 6, 6, 6)
		c.waitWithin(time.Minute, "hosts 5 and 6 are empty", func() bool {
			status := c.describePlacement()
			expectEqual(c.T, "RepairPaused", status.RepairPaused, false)
			return status.Hosts[4].ReplicaCount+status.Hosts[5].ReplicaCount == 0
		})
		expectEqual(c.T, "availability of host 5", c.getHostPlacement(5).Availability, "full")
		c.expectCommits()

		c.checkError(errors.Join(c.disks[5].Remove(foreignPath), c.disks[6].Remove(foreignPath)))
		c.waitForPlacement()
		c.expectReplicaCounts(6, 6, 6, 6, 6, 6)
	})
}

func TestHostThatKeepsRestartingLosesItsReplicas(t *testing.T) {
	runSizedCluster(t, 4, 8, 3, func(c *sizedCluster) {
		for range 10 {
			c.restartHosts(4)
			time.Sleep(3 * electionTimeout)
		}
		status := c.getHostPlacement(4)
		expectEqual(c.T, "host 4", fmt.Sprint(status.Availability, " ", status.ReplicaCount), "crashing 0")
		c.expectCommits()

		c.waitWithin(time.Minute, "host 4 has stayed up, and gets replicas", func() bool {
			return c.getHostPlacement(4).ReplicaCount > 0
		})
		c.waitForPlacement()
		c.expectReplicaCounts(6, 6, 6, 6)
	})
}

func TestRepeatedRollingRestartsMoveNothing(t *testing.T) {
	runSizedCluster(t, 4, 8, 3, func(c *sizedCluster) {
		before := fmt.Sprint(c.describeCluster(1).Groups)
		for i := range 20 {
			c.restartHosts(hostID(i%4 + 1))
			time.Sleep(4 * electionTimeout)
			expectEqual(c.T, "groups", fmt.Sprint(c.describeCluster(1).Groups), before)
		}
	})
}

func TestLoweringTheVoterCountRemovesTheHaltedReplica(t *testing.T) {
	type variant struct {
		voterCount, newCount int
		halted               hostID
	}
	variants := map[string]variant{}
	for host := range hostID(3) {
		variants[fmt.Sprint("5 to 4 without host ", host+1)] = variant{5, 4, host + 1}
		variants[fmt.Sprint("3 to 1 without host ", host+1)] = variant{3, 1, host + 1}
	}
	runVariants(t, variants, func(t *testing.T, v variant) {
		runSizedCluster(t, v.voterCount, 1, v.voterCount, func(c *sizedCluster) {
			healthy := v.halted%3 + 1
			c.checkError(c.getGroup(healthy, 1).TransferLeadership(c.newContext(), healthy))
			m, _ := c.sizedMachines.Load(replicaKey{v.halted, 1})
			m.(*machine).setHook(stepApply, func() error { return errInjected })
			c.expectCommits(v.halted)
			time.Sleep(electionTimeout / 2)
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: v.newCount}))
			c.waitWithin(time.Minute, "the group has shrunk", func() bool {
				return len(c.describeCluster(1).Groups[0].Voters) == v.newCount
			})
			voters := c.describeCluster(1).Groups[0].Voters
			expectTrue(c.T, !slices.Contains(voters, v.halted), "the voters are %v", voters)
			c.expectCommits()
		})
	})
}

func TestDecommissionNeedsNoSpaceForALogThatIsGone(t *testing.T) {
	runSizedCluster(t, 4, 2, 3, func(c *sizedCluster) {
		c.growGroups(4 << 20)
		for _, group := range c.describeCluster(1).Groups {
			c.commitCommand(group.Voters[0], group.ID, string(newPayload(7<<20)))
		}
		time.Sleep(recoveryBound)
		c.growGroups(0)
		for _, host := range c.hostIDs {
			file, err := c.disks[host].Create(foreignPath)
			c.checkError(err)
			c.checkError(errors.Join(vfs.ExtendFile(file, 0, sizedVolumeBytes-c.disks[host].(*vfs.Memory).UsedBytes()-22<<20), file.Close()))
		}
		time.Sleep(recoveryBound)
		leavingHost := slices.Max(c.describeCluster(1).Groups[0].Voters)
		c.checkError(c.hosts[1].DecommissionHost(c.newContext(), leavingHost))
	})
}
