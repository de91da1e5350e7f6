package termraft_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// These are parts of the status of a group without any data, and of that of a host without a cluster.
const lostGroupText, emptyHostText = "none of its members has any of its data", "has found no initialized cluster"

// removeSegments stops hosts and deletes their log files, but not the metadata that lists them.
func (c *directoryCluster) removeSegments(ids ...hostID) {
	c.Helper()
	c.stopHosts(ids...)
	for _, id := range ids {
		paths, err := filepath.Glob(filepath.Join(c.getDataDir(id), "segment-*"))
		c.checkError(err)
		for _, path := range paths {
			c.checkError(os.Remove(path))
		}
	}
}

// expectNoService checks that group 1 on host serves no read, is not ready, and has an error that contains expected.
func (c *directoryCluster) expectNoService(host hostID, expected string) {
	c.Helper()
	time.Sleep(10 * electionTimeout)
	if group := c.getGroup(host, 1); group.ReadBarrier(c.Context()) == nil {
		c.Fatalf("host %d serves a read from an empty state: %+v", host, group.Status())
	}
	c.expectErrorText(c.hosts[host].WaitReady(newTimeout(c.T, electionTimeout)), expected)
}

func TestDamagedInitialVotersDoNotFormTheGroupAgain(t *testing.T) {
	t.Parallel()
	for name, hostCount := range map[string]int{"one voter": 1, "three voters": 3} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, hostCount, 1, func(c *directoryCluster) {
				c.removeSegments(c.hostIDs...)
				for range 2 { // the second start finds an intact log
					c.startHosts(c.hostIDs...)
					c.expectNoService(1, emptyHostText)
					c.stopHosts(c.hostIDs...)
				}
				c.checkError(termraft.AcceptDataLoss(c.getDataDir(1)))
				c.startNewCluster(c.hostIDs...)
				c.waitForVoters(c.hostIDs...)
				c.proposeToGroups(1, "new")
				c.expectCommandsEverywhere("new")
			})
		})
	}
}

func TestSoleVoterWithATombstoneFormsOnlyIfTheLossIsAccepted(t *testing.T) {
	runRecoveryTest(t, 1, 2, func(c *directoryCluster) {
		c.checkError(c.hosts[1].DeleteGroup(c.Context(), 1))
		c.stopHosts(1)
		c.checkError(termraft.AcceptDataLoss(c.getDataDir(1)))
		c.expectErrorText(termraft.AcceptDataLoss(c.getDataDir(1), 1, 2), "group 2 has entries")
		c.startHosts(1)
		c.expectNoService(1, lostGroupText)
		c.stopHosts(1)
		c.checkError(termraft.AcceptDataLoss(c.getDataDir(1), 1))
		c.startHosts(1)
		c.waitForVoters(1)
		c.expectCommands(1, 1)
		c.expectCommands(1, 2, "first")
	})
}

// The copy may predate group 2, so only an operator can say that the group is new.
func TestCopiedHostCreatesNoGroupUntilItIsRecoveredOrAdopted(t *testing.T) {
	t.Parallel()
	for name, isAdopted := range map[string]bool{"recovered": false, "adopted": true} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
				c.stopHosts(1)
				original := c.directory
				c.directory, c.groupCount = c.TempDir(), 2
				c.checkError(os.CopyFS(c.directory, os.DirFS(original)))
				c.startHosts(1)
				time.Sleep(10 * electionTimeout)
				expectError(c.T, c.getGroup(1, 2).ReadBarrier(c.Context()), termraft.ErrNotLeader)
				c.stopHosts(1)
				if isAdopted {
					c.checkError(termraft.AdoptDataDir(c.getDataDir(1)))
				} else {
					c.expectRecovery(1, nil, nil, 1, 0)
				}
				c.startHosts(1)
				if !isAdopted {
					c.expectMissingGroup(1, 2)
					c.checkError(c.requestGroup(1, 2, 1))
				}
				c.waitForVoters(1)
				c.expectCommands(1, 1, "first")
				c.expectCommands(1, 2)
			})
		})
	}
}

// startGroup starts group 2 on its initial voters.
func (c *fixture) startGroup(voters ...hostID) {
	c.t.Helper()
	for _, host := range voters {
		config := c.NewGroupConfig(host, 2)
		config.InitialVoters = voters
		_, err := c.GetHost(host).StartGroup(config)
		requireNoError(c.t, err)
	}
}

// Group 2 has its only replica on host 1, whose disk returns to a state from before that group.
func TestSoleVoterWithAnOutdatedDiskDoesNotFormTheGroupAgain(t *testing.T) {
	runCases(t, options{}, map[string]func(*vfs.Memory) *vfs.Memory{
		"wiped": func(*vfs.Memory) *vfs.Memory { return vfs.NewMemory() }, "restored": (*vfs.Memory).CloneWithNewIdentity,
		"rolled back": (*vfs.Memory).Clone,
	}, func(t *testing.T, c *fixture, copyDisk func(*vfs.Memory) *vfs.Memory) {
		c.setLeader(1)
		disk := copyDisk(c.GetDisk(1))
		c.startGroup(1)
		c.Propose(2, newPayload(0))
		time.Sleep(electionTimeout)
		c.ReplaceDisk(1, disk)
		c.StartHost(1)
		c.startGroup(1)
		time.Sleep(5 * electionTimeout)
		expectTrue(t, c.GetGroup(1, 2).ReadBarrier(t.Context()) != nil, "host 1 serves a read from an empty state")
		expectMessage(t, c.GetGroup(1, 2).Status().Err, lostGroupText, "restore a backup")
	})
}

func TestNewGroupFormsAfterRepairedLosses(t *testing.T) {
	runCases(t, options{}, map[string]func(*fixture, hostID){
		"all wiped in turn": (*fixture).WipeHost,
		"two restored in turn": func(c *fixture, host hostID) {
			if host != 1 {
				c.ReplaceDisk(host, c.GetDisk(host).CloneWithNewIdentity())
				c.StartHost(host)
			}
		},
	}, func(t *testing.T, c *fixture, loseData func(*fixture, hostID)) {
		c.setLeader(1)
		for _, host := range c.GetHostIDs() {
			loseData(c, host)
			requireNoError(t, c.GetHost(host).WaitReady(newTimeout(t, recoveryBound)))
		}
		c.startGroup(1, 2, 3)
		c.Propose(2, newPayload(0))
	})
}

// Host 3 is a member whose replica is an empty tombstone, and no leader reaches it.
func TestUnreachedEmptyMemberIsNotSkipped(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.WaitForReplicas(2)
		c.commit(10, 0)
		host := c.GetHost(3)
		requireNoError(t, host.DeleteGroup(t.Context(), 1))
		for _, id := range []hostID{1, 2} {
			requireNoError(t, c.GetGroup(id, 1).Stop(t.Context()))
		}
		_, err := host.StartGroup(c.NewGroupConfig(3, 1))
		requireNoError(t, err)
		time.Sleep(10 * electionTimeout)
		expectTrue(t, !c.getStatus(3).Removed, "a member counts as removed")
		expectTrue(t, host.CheckSafeToStop(t.Context()) != nil, "CheckSafeToStop ignores group 1")
		for _, allowStale := range []bool{false, true} {
			info, err := host.Backup(newTimeout(t, recoveryBound), io.Discard, termraft.BackupOptions{AllowStale: allowStale})
			requireNoError(t, err)
			expectTrue(t, info.Groups[0].ID == 1 && info.Groups[0].Index > 10, "the backup lacks group 1's entries: %+v", info)
		}
		expectError(t, host.WaitReady(newTimeout(t, electionTimeout)), context.DeadlineExceeded)
		expectMessage(t, c.getStatus(3).Err, "no leader has contacted it")
	})
}

// Host 3 was removed before host 4 was added, so its membership says nothing about host 4.
func TestOutdatedMembershipDoesNotRemoveAnEmptyMember(t *testing.T) {
	runCluster(t, options{hostCount: 4, voterCount: 3}, func(t *testing.T, c *fixture) {
		requireNoError(t, c.setLeader(1).RemoveMember(t.Context(), 3))
		c.addVoters(4)
		requireNoError(t, c.GetHost(4).DeleteGroup(t.Context(), 1))
		c.CrashHost(1)
		c.CrashHost(2)
		c.RestartHost(4)
		time.Sleep(10 * electionTimeout)
		expectTrue(t, !c.getStatus(4).Removed, "a member counts as removed")
	})
}

// Group 2 is on hosts 1 to 3, which all lose their disks at once. The other members of group 1 knew them.
func TestInitialVotersThatAreWipedTogetherDoNotFormTheGroupAgain(t *testing.T) {
	runCases(t, options{hostCount: 9}, map[string]bool{
		"no copy is left": false, "a silent host has a copy": true,
	}, func(t *testing.T, c *fixture, hasCopy bool) {
		voters := []hostID{1, 2, 3}
		c.setLeader(9)
		c.startGroup(voters...)
		c.Propose(2, newPayload(0))
		if hasCopy {
			config := c.NewGroupConfig(4, 2)
			config.InitialVoters = nil
			group, err := c.GetHost(4).StartGroup(config)
			requireNoError(t, errors.Join(err, c.GetGroup(1, 2).AddMember(t.Context(), 4)))
			requireNoError(t, group.ReadBarrier(t.Context()))
			c.CrashHost(4)
		}
		startLate := func(host hostID) { // group 1 runs for a while before group 2 does
			c.StartHost(host)
			time.Sleep(electionTimeout)
		}
		for _, restartHost := range []func(hostID){c.WipeHost, startLate} {
			for _, host := range voters {
				c.CrashHost(host)
			}
			for _, host := range voters {
				restartHost(host)
			}
			c.startGroup(voters...)
			time.Sleep(10 * electionTimeout)
			for _, host := range voters {
				group := c.GetGroup(host, 2)
				expectTrue(t, group.ReadBarrier(t.Context()) != nil, "host %d serves a read from an empty state", host)
				expectMessage(t, group.Status().Err, "catalog is unavailable", "no majority of hosts")
			}
		}
	})
}

func TestInitialVotersThatAreWipedInTwoStepsDoNotFormTheGroupAgain(t *testing.T) {
	runCases(t, options{}, map[string][]hostID{
		"host 1 last": {2, 3, 1}, "host 2 last": {1, 3, 2}, "host 3 last": {1, 2, 3},
	}, func(t *testing.T, c *fixture, order []hostID) {
		// A surviving leader would copy its log to the wiped hosts. The leader crashes second, or the other two could
		// elect one between the crashes.
		c.setLeader(order[1])
		c.commit(3, 0)
		time.Sleep(electionTimeout)
		for _, hosts := range [][]hostID{order[:2], order[2:]} {
			for _, host := range hosts {
				c.CrashHost(host)
			}
			for _, host := range hosts {
				c.WipeHost(host)
			}
			time.Sleep(10 * electionTimeout)
		}
		for _, host := range order {
			err := c.getReplica(host).ReadBarrier(t.Context())
			expectTrue(t, err != nil, "host %d serves a read from an empty state", host)
		}
		expectMessage(t, c.getStatus(order[2]).Err, "this host", "empty")
	})
}

// Host 1 does not campaign after its loss, so it must ask the other initial voters whether it is still a member.
func TestRemovedInitialVoterLearnsOfItsRemovalAfterALoss(t *testing.T) {
	runCases(t, options{}, map[string]func(*vfs.Memory) *vfs.Memory{
		"wiped": func(*vfs.Memory) *vfs.Memory { return vfs.NewMemory() }, "restored": (*vfs.Memory).CloneWithNewIdentity,
	}, func(t *testing.T, c *fixture, copyDisk func(*vfs.Memory) *vfs.Memory) {
		c.setLeader(1)
		disk := copyDisk(c.GetDisk(1))
		c.startGroup(1, 2, 3)
		c.SetLeader(2, 2)
		requireNoError(t, c.GetGroup(2, 2).RemoveMember(t.Context(), 1))
		time.Sleep(electionTimeout)
		c.ReplaceDisk(1, disk)
		c.StartHost(1)
		config := c.NewGroupConfig(1, 2)
		config.InitialVoters = []hostID{1, 2, 3}
		group, err := c.GetHost(1).StartGroup(config)
		requireNoError(t, errors.Join(err, c.GetHost(1).WaitReady(newTimeout(t, 2*recoveryBound))))
		expectTrue(t, group.Status().Removed, "the status is %+v", group.Status())
	})
}

// Host 3 joined after the formation, so its InitialVoters do not say that it is a member.
func TestEmptyJoinedMemberReportsALostMajority(t *testing.T) {
	runCluster(t, options{hostCount: 3, voterCount: 1}, func(t *testing.T, c *fixture) {
		c.addVoters(2, 3)
		for host := hostID(1); host <= 3; host++ {
			c.CrashHost(host)
		}
		c.WipeHost(1)
		c.WipeHost(3)
		c.RestartHost(2)
		time.Sleep(10 * electionTimeout)
		expectMessage(t, c.getStatus(2).Err, "a majority of the voters has lost")
		expectMessage(t, c.getStatus(3).Err, "this replica is empty")
	})
}
