package termraft_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// recoverWith runs the recovery of host id with options, and returns its action for each group.
func (c *directoryCluster) recoverWith(id hostID, options termraft.RecoveryOptions) (map[groupID]termraft.RecoveryAction, error) {
	options.DataDir, options.FS, options.TrustClock = c.getDataDir(id), c.disks[id], true
	plan, err := termraft.RecoverDataDir(options)
	actions := map[groupID]termraft.RecoveryAction{}
	for i := range plan.Groups {
		actions[plan.Groups[i].Replica.Group] = plan.Groups[i].Action
	}
	return actions, err
}

func (c *directoryCluster) inspectReplica(host hostID, id groupID) termraft.ReplicaReport {
	replicas := c.inspectHosts(host)[0].Replicas
	return replicas[slices.IndexFunc(replicas, func(replica termraft.ReplicaReport) bool { return replica.Group == id })]
}

// laterCommands outnumbers the entries that the recovered group appends.
var laterCommands = slices.Repeat([]string{"acknowledged"}, 30)

// runWithDamagedNewestSnapshot runs test once hosts 1 and 2 of five have refused group 1. Only host 1 has
// laterCommands, and snapshots holds the content of its files from before their damage.
func runWithDamagedNewestSnapshot(t *testing.T, test func(c *directoryCluster, options termraft.RecoveryOptions, snapshots map[string]string)) {
	runRecoveryTest(t, 5, 1, func(c *directoryCluster) {
		c.proposeToGroups(1, fileSizedCommand)
		_, err := c.getGroup(1, 1).Snapshot(c.Context())
		c.checkError(err)
		c.stopHosts(2)
		for _, command := range laterCommands {
			c.proposeToGroups(1, command)
		}
		c.wipeHosts(3, 4, 5)
		c.stopHosts(1)
		snapshots := c.readFiles(filepath.Join(c.getDataDir(1), "snapshots"))
		for path := range snapshots {
			c.checkError(os.Truncate(path, 100))
		}
		options := termraft.RecoveryOptions{LostHosts: listHosts(3, 5), Reports: c.inspectHosts(1, 2)}
		for _, host := range listHosts(1, 2) {
			last := c.inspectReplica(host, 1).Last
			actions, err := c.recoverWith(host, options)
			expectError(c.T, err, termraft.ErrGroupsRefused)
			expectMessage(c.T, err, "host 1 has entries up to", "--accept-loss 1")
			expectEqual(c.T, "action", actions[1], termraft.RecoveryRefuse)
			expectEqual(c.T, "last position", c.inspectReplica(host, 1).Last, last)
		}
		test(c, options, snapshots)
	})
}

func (c *directoryCluster) expectRecoveredCommands(options termraft.RecoveryOptions, commands ...string) {
	c.Helper()
	for i := range options.Reports {
		_, err := c.recoverWith(options.Reports[i].HostID, options)
		c.checkError(err)
	}
	c.startHosts(c.hostIDs...)
	c.waitForVoters(c.hostIDs...)
	c.expectCommandsEverywhere(commands...)
}

func TestRecoveryKeepsTheEntriesOfASurvivorWithADamagedSnapshot(t *testing.T) {
	runWithDamagedNewestSnapshot(t, func(c *directoryCluster, options termraft.RecoveryOptions, snapshots map[string]string) {
		for path, content := range snapshots {
			c.checkError(os.WriteFile(path, []byte(content), 0o600))
		}
		options.Reports = c.inspectHosts(1, 2)
		c.expectRecoveredCommands(options, append([]string{"first", fileSizedCommand}, laterCommands...)...)
	})
}

func TestRecoveryPassesOverADamagedSnapshotOnceTheLossIsAccepted(t *testing.T) {
	runWithDamagedNewestSnapshot(t, func(c *directoryCluster, options termraft.RecoveryOptions, _ map[string]string) {
		options.AcceptLoss = []groupID{1}
		c.expectRecoveredCommands(options, "first", fileSizedCommand)
	})
}

func TestRefusedGroupIsRecoveredAfterTheLostHostsHaveRejoined(t *testing.T) {
	runWithDamagedNewestSnapshot(t, func(c *directoryCluster, _ termraft.RecoveryOptions, _ map[string]string) {
		c.startHosts(c.hostIDs...)
		time.Sleep(2 * recoveryBound)
		c.stopAllHosts()
		options := termraft.RecoveryOptions{Reports: c.inspectHosts(c.hostIDs...), AcceptLoss: []groupID{1}}
		c.expectRecoveredCommands(options, "first", fileSizedCommand)
	})
}

func TestUnreadableSnapshotDoesNotBlockTheRecoveryOfOtherGroups(t *testing.T) {
	runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
		c.proposeToGroups(1, fileSizedCommand)
		_, err := c.getGroup(1, 2).Snapshot(c.Context())
		c.checkError(err)
		c.stopHosts(c.hostIDs...)
		for path := range c.readFiles(filepath.Join(c.getDataDir(1), "snapshots")) {
			if strings.HasPrefix(filepath.Base(path), "snapshot-2-") {
				c.checkError(os.Remove(path))
			}
		}
		actions, err := c.recoverWith(1, termraft.RecoveryOptions{LostHosts: []hostID{2, 3}})
		expectMessage(c.T, err, "group 2: no survivor has a readable snapshot", "groups destroy 2 --force")
		expectEqual(c.T, "action for group 2", actions[2], termraft.RecoveryRefuse)
		c.startHosts(1)
		c.waitForCommands(1, 1, "first", fileSizedCommand)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 2))
	})
}

func TestRecoveredCatalogServesOnceItsLossIsAccepted(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopHosts(2, 5)
		c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 5))
		time.Sleep(electionTimeout)
		c.stopAllHosts()
		options := termraft.RecoveryOptions{LostHosts: listHosts(3, 5), Reports: c.inspectDisks(1, 2)}
		options.Reports[0].Replicas[0].SnapshotError = "unreadable"
		_, err := c.recoverWith(2, options)
		expectMessage(c.T, err, "--accept-loss 0")
		options.AcceptLoss = []groupID{termraft.CatalogGroupID}
		for _, host := range []hostID{1, 2} {
			_, err = c.recoverWith(host, options)
			c.checkError(err)
		}
		c.startHosts(1, 2)
		time.Sleep(2 * recoveryBound)
		_, err = c.hosts[1].LocateGroup(c.newContext(), 1)
		c.checkError(err)
	})
}

// damageCommand flips a bit in each stored copy of command on host 1, or in the header of its frame, which is one block.
func (c *directoryCluster) damageCommand(command string, isInHeader bool) {
	const blockBytes = 4096
	for path, content := range c.readFiles(c.getDataDir(1)) {
		if offset := strings.Index(content, command); offset >= 0 {
			damaged := []byte(content)
			for ; offset >= 0; offset = bytes.Index(damaged, []byte(command)) {
				if damaged[offset] ^= 1; isInHeader {
					damaged[offset-offset%blockBytes] ^= 1
				}
			}
			c.checkError(os.WriteFile(path, damaged, 0o600))
		}
	}
}

// runWithDamageToGroup2 damages two consecutive frames of group 2 on host 1, which becomes the sole voter of group 1 before or after them.
func runWithDamageToGroup2(t *testing.T, isInHeader bool, body func(*directoryCluster, termraft.RecoveryOptions)) {
	type variant struct{ changesVoters, startsFirst bool }
	runVariants(t, map[string]variant{
		"two frames": {}, "two frames and a start": {startsFirst: true},
		"change of voters": {changesVoters: true}, "change of voters and a start": {true, true},
	}, func(t *testing.T, v variant) {
		runRecoveryTest(t, 2, 2, func(c *directoryCluster) {
			c.checkError(c.getGroup(1, 2).RemoveMember(c.newContext(), 2))
			if !v.changesVoters {
				c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 2))
			}
			time.Sleep(recoveryBound)
			c.commitCommand(1, 2, "damaged command")
			c.commitCommand(1, 2, "damaged command")
			if v.changesVoters {
				c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 2))
			}
			c.commitCommand(1, 1, "acknowledged")
			c.stopHosts(1, 2)
			c.damageCommand("damaged command", isInHeader)
			if v.startsFirst {
				c.startHosts(1)
				time.Sleep(recoveryBound)
				c.stopHosts(1)
			}
			body(c, termraft.RecoveryOptions{LostHosts: []hostID{2}, AcceptLoss: []groupID{termraft.CatalogGroupID, 2}})
		})
	})
}

func TestRecoveryKeepsALogBesideTheDamagedRecordsOfAnotherGroup(t *testing.T) {
	runWithDamageToGroup2(t, false, func(c *directoryCluster, options termraft.RecoveryOptions) {
		_, err := c.recoverWith(1, options)
		c.checkError(err)
		c.startHosts(1)
		c.waitForCommands(1, 1, "first", "acknowledged")
	})
}

// The damaged headers keep the start from joining the later entries of group 1 to the earlier ones.
func TestRecoveryRefusesALogThatDamageHasShortened(t *testing.T) {
	runWithDamageToGroup2(t, true, func(c *directoryCluster, options termraft.RecoveryOptions) {
		_, err := c.recoverWith(1, options)
		expectMessage(c.T, err, "group 1", "only in damaged log files", "--accept-loss 1")
		files := slices.Collect(maps.Values(c.readFiles(c.getDataDir(1))))
		expectTrue(c.T, strings.Contains(strings.Join(files, ""), "acknowledged"), "no file has the last command of group 1")

		options.AcceptLoss = []groupID{1}
		_, err = c.recoverWith(1, options)
		c.checkError(err)
		c.startHosts(1)
		c.waitForCommands(1, 1, "first")
	})
}
