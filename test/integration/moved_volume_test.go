package termraft_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// copyHosts takes images of the volumes of hosts. They rejoin from new addresses, and their Peers name the other originals.
func (c *directoryCluster) copyHosts(hosts ...hostID) *directoryCluster {
	copied := c.takeImages()
	copied.rejoinHosts(hosts...)
	clear(copied.addresses)
	for _, host := range hosts {
		copied.addresses[host] = fmt.Sprintf("copy%d.invalid:1", host)
	}
	return copied
}

func (c *directoryCluster) adoptHosts(hosts ...hostID) {
	c.Helper()
	c.stopHosts(hosts...)
	for _, host := range hosts {
		c.checkError(termraft.AdoptDataDirFS(c.disks[host], c.getDataDir(host)))
	}
}

// The ways in which the copy of a host finds the original of host 3.
var routesToTheOriginal = map[string]func(copied *directoryCluster){
	"Peers has its address": func(*directoryCluster) {},
	"Peers has an alias of it": func(copied *directoryCluster) {
		copied.configure = func(config *termraft.Config) { addAlias(config, 3) }
	},
}

// Hosts 1 and 2 commit an entry that host 3 and the image of host 2 lack, so no reachable host knows of a rollback.
func TestOutdatedCopyLosesNoCommittedEntry(t *testing.T) {
	runVariants(t, routesToTheOriginal, func(t *testing.T, configure func(*directoryCluster)) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.stopHosts(3)
			time.Sleep(recoveryBound)
			copied := c.copyHosts(2)
			copied.hostIDs = listHosts(2, 3)
			configure(copied)
			c.commitCommand(1, 1, "second")
			c.stopHosts(1, 2)
			c.startHosts(3)
			copied.startHosts(2)
			copied.expectNoAnswers(1, 2)
			copied.stopHosts(2)
			c.startHosts(1, 2)
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsEverywhere("first", "second")
			c.expectNoIdentityResets()
		})
	})
}

func TestCopiesOfAMajorityNeitherWriteToTheOriginalNorOutdateIt(t *testing.T) {
	runVariants(t, routesToTheOriginal, func(t *testing.T, configure func(*directoryCluster)) {
		// Group 2 and the catalog keep their majorities, so they promote the copies.
		runDeployment(t, 5, placement{1: {1, 2, 3}, 2: {2, 4, 5}}, func(c *directoryCluster) {
			c.stopHosts(1, 2)
			copied := c.copyHosts(1, 2)
			copied.hostIDs = listHosts(1, 3)
			configure(copied)
			copied.startHosts(1, 2)
			copied.expectNoAnswers(1, 1, 2)
			expectMessage(c.T, copied.getGroup(1, 1).Status().Err, "adopt")
			copied.stopAllHosts()
			c.startHosts(1, 2)
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsEverywhere("first")
			c.expectNoIdentityResets()
		})
	})
}

func TestCopyThatHasCommittedAloneNeverJoinsTheOriginal(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(1, 2)
		copied := c.copyCluster()
		copied.startHosts(1, 2)
		copied.waitForVoters(1, 2)
		copied.commitCommand(1, 1, "drill")
		delete(copied.addresses, 3)
		copied.restartHosts(1, 2)
		copied.waitForVoters(1, 2)
		copied.commitCommand(1, 1, "later drill")
		c.expectNoAnswers(1, 3)
		copied.stopAllHosts()
		c.startHosts(1, 2)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
		c.expectNoIdentityResets()
	})
}

func TestMajorityThatMovesToNewAddressesServesOnceItIsAdopted(t *testing.T) {
	runVariants(t, map[string]bool{"before its first start": false, "after a rejoin": true}, func(t *testing.T, startsFirst bool) {
		runDeployment(t, 3, placement{1: {1, 2, 3}, 2: {1}}, func(c *directoryCluster) {
			c.stopHosts(1, 2)
			original := c.cloneDisk(1)
			c.addresses[1], c.addresses[2] = "moved1.invalid:1", "moved2.invalid:1"
			if startsFirst {
				c.rejoinHosts(1, 2)
				c.startHosts(1, 2)
				c.expectNoAnswers(1, 1, 2, 3)
			}
			c.adoptHosts(1, 2)
			c.startHosts(1, 2)
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsEverywhere("first")
			c.expectNoIdentityResets()

			// The adopted directory has the replica ids of the old volume, which must now be found outdated.
			c.commitCommand(1, 1, "second")
			time.Sleep(electionTimeout)
			c.stopHosts(1)
			delete(c.addresses, 1)
			c.disks[1] = original
			c.startHosts(1)
			time.Sleep(recoveryBound)
			expectEqual(c.T, "identity resets", c.hosts[1].Stats().IdentityResets, 1)
		})
	})
}

// Host 3 still leads when the others return with new ids, and sees that they have caught up.
func TestMajorityThatMovesUnderALeaderCanStillBeAdopted(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).TransferLeadership(c.Context(), 3))
		c.commitCommand(3, 1, "second")
		c.rejoinHosts(1, 2)
		c.addresses[1], c.addresses[2] = "moved1.invalid:1", "moved2.invalid:1"
		c.startHosts(1, 2)
		time.Sleep(recoveryBound)
		expectTrue(c.T, !c.getGroup(3, 1).Status().ChangingMembers, "the leader has begun a promotion without a quorum")
		c.adoptHosts(1, 2)
		c.startHosts(1, 2)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first", "second")
	})
}

func TestMajorityThatSwapsItsAddressesKeepsItsVotesOnceItIsAdopted(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(1, 2)
		c.addresses[1], c.addresses[2] = c.getAddress(2), c.getAddress(1)
		c.startHosts(1, 2)
		c.expectWaitForAdoption(1, 2)
		c.adoptHosts(1, 2)
		c.startHosts(1, 2)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
		c.expectNoIdentityResets()
	})
}

// All hosts of a cluster that has moved as a whole are marked as copies.
func TestCopyOfAHostOfAMovedClusterTakesNewReplicaIDs(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(original *directoryCluster) {
		original.stopAllHosts()
		c := original.copyCluster()
		c.startHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.stopHosts(1, 2)
		c.rejoinHosts(2)
		c.addresses[2], c.hostIDs = "moved2.invalid:1", listHosts(2, 3)
		c.configure = func(config *termraft.Config) { addAlias(config, 3) }
		c.startHosts(2)
		c.expectNoAnswers(1, 2, 3)
		c.startHosts(1)
		c.waitForVoters(1, 2, 3)
		c.expectCommandsEverywhere("first")
	})
}

func TestMovedVolumeServesOnceTheEmptiedMachineHasStopped(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(3)
		moved := c.copyHosts(3)
		c.wipeHosts(3)
		c.startHosts(3)
		c.waitForVoters(c.hostIDs...)
		moved.startHosts(3)
		moved.expectNoAnswers(1, 3)
		c.stopHosts(3)
		moved.waitForVoters(3)
		moved.expectCommandsEverywhere("first")
	})
}

// The other directories are a majority that may have committed entries, so only the operator can give them up.
func TestMajorityThatIsRemountedAfterItsReplacementWaitsForTheOperator(t *testing.T) {
	runVariants(t, map[string]bool{"the directories are put back": false, "the group is recovered": true},
		func(t *testing.T, isRecovered bool) {
			runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
				volumes := maps.Clone(c.disks)
				for _, host := range listHosts(2, 3) {
					c.wipeHosts(host)
					c.startHosts(host)
					c.waitForVoters(c.hostIDs...)
					time.Sleep(recoveryBound)
				}
				c.commitCommand(1, 1, "second")
				c.stopHosts(2, 3)
				replacements := c.disks
				c.disks = volumes
				c.startHosts(2, 3)
				c.expectNoAnswers(1, c.hostIDs...)
				for _, host := range c.hostIDs {
					expectMessage(c.T, c.getGroup(host, 1).Status().Err, "start each host on the directory that it used last")
				}
				if isRecovered {
					c.stopHosts(1)
					_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
						DataDir: c.getDataDir(1), FS: c.disks[1], LostHosts: listHosts(2, 3), TrustClock: true,
					})
					c.checkError(err)
					c.wipeHosts(2, 3)
					c.startHosts(c.hostIDs...)
				} else {
					c.disks = replacements
					c.restartHosts(2, 3)
				}
				c.waitForVoters(c.hostIDs...)
				c.expectCommandsEverywhere("first", "second")
			})
		})
}

// addAlias replaces the address of peer in Peers by another name for it.
func addAlias(config *termraft.Config, peer hostID) {
	const alias = "alias.invalid:1"
	address, dial := config.Peers[peer], config.Dial
	config.Peers[peer] = alias
	config.Dial = func(ctx context.Context, host hostID, dialed string) (net.Conn, error) {
		if dialed == alias {
			dialed = address
		}
		return dial(ctx, host, dialed)
	}
}

// moveCluster restarts all hosts at once, at addresses that begin with prefix.
func (c *directoryCluster) moveCluster(prefix string) {
	c.Helper()
	c.adoptHosts(c.hostIDs...)
	for _, host := range c.hostIDs {
		c.addresses[host] = fmt.Sprintf("%s%d.invalid:1", prefix, host)
	}
	c.startHosts(c.hostIDs...)
	c.waitForVoters(c.hostIDs...)
}

func TestMovedClusterReturnsToItsAddressesOneHostAtATime(t *testing.T) {
	runVariants(t, map[string][]string{"one move": {"first"}, "two moves": {"first", "second"}}, func(t *testing.T, prefixes []string) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			var formerAddresses map[hostID]string
			for _, prefix := range prefixes {
				formerAddresses = maps.Clone(c.addresses)
				c.moveCluster(prefix)
			}
			for _, host := range c.hostIDs {
				delete(c.addresses, host)
				if address, isSet := formerAddresses[host]; isSet {
					c.addresses[host] = address
				}
				c.rejoinHosts(host)
				c.startHosts(host)
				c.waitForVoters(c.hostIDs...)
			}
			c.expectCommandsEverywhere("first")
		})
	})
}

func TestCopyOfAMovedClusterThatHasCommittedAloneNeverJoinsIt(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.moveCluster("moved")
		c.stopHosts(1)
		copied := c.copyCluster()
		copied.startHosts(c.hostIDs...)
		copied.waitForVoters(c.hostIDs...)
		copied.commitCommand(1, 1, "drill")
		copied.stopAllHosts()
		copied.addresses[2], copied.addresses[3] = c.addresses[2], c.addresses[3]
		copied.startHosts(1)
		copied.expectNoAnswers(1, 1)
		c.commitCommand(2, 1, "second")
		c.startHosts(1)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first", "second")
		c.expectNoIdentityResets()
	})
}

// The majority has a leader before the third host starts, so it looks like a copy of that host's cluster.
func TestHostThatWasLeftBehindIsAdmittedOnceTheMovedHostsAreAdopted(t *testing.T) {
	runVariants(t, map[string]bool{"first move": false, "second move": true}, func(t *testing.T, hasMovedBefore bool) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			if hasMovedBefore {
				c.moveCluster("moved")
			}
			c.stopAllHosts()
			c.adoptHosts(1, 2)
			c.addresses[1], c.addresses[2], c.hostIDs = "later1.invalid:1", "later2.invalid:1", listHosts(1, 2)
			c.startHosts(1, 2)
			c.waitForVoters(1, 2)
			c.commitCommand(1, 1, "second")
			c.hostIDs = listHosts(1, 3)
			c.startHosts(3)
			c.expectNoAnswers(1, 3)
			c.adoptHosts(1, 2)
			c.startHosts(1, 2)
			c.waitForVoters(c.hostIDs...)
			c.restartHosts(c.hostIDs...)
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsEverywhere("first", "second")
		})
	})
}
