package termraft_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wal"
)

// See journal/bugs/recovery-fences-replacement-disks.md.
func TestRecoveryKeepsTheVotesOfStoppedReplacementDisks(t *testing.T) {
	knownissue.ExpectFailure(t, "waiting until the group has a leader", func(t *testing.T) {
		runRecoveryBesideReplacementDisks(t, func(c *directoryCluster) {
			c.stopHosts(2, 3)
			c.recoverSurvivors([]hostID{1}, 2, 3)
			time.Sleep(2 * recoveryBound)
			c.expectCommands(1, 1, "first")
			c.startHosts(2, 3)
		})
	})
}

// runRecoveryBesideReplacementDisks calls recoverGroup for group 1, whose voters 2 and 3 have lost their disks. Their
// new disks are the majority of group 2.
func runRecoveryBesideReplacementDisks(t *testing.T, recoverGroup func(c *directoryCluster)) {
	runDeployment(t, 5, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.usesCallback = true
		c.restartHosts(4)
		c.wipeHosts(2, 3)
		c.startHosts(2, 3)
		time.Sleep(2 * recoveryBound)
		c.checkError(c.requestGroup(4, 2, 2, 3, 4))
		time.Sleep(recoveryBound)
		c.commitCommand(4, 2, "first")
		recoverGroup(c)
		time.Sleep(recoveryBound)
		c.waitForCommands(4, 2, "first")
		c.waitForCommands(1, 1, "first")
	})
}

// See journal/bugs/former-replica-after-a-recovery.md.
func TestFormerMemberThatMissedItsRemovalRejoinsARecoveredGroup(t *testing.T) {
	knownissue.ExpectFailure(t, "different group with this id", func(t *testing.T) {
		runManagedDeployment(t, 6, func(c *directoryCluster) {
			c.stopHosts(4)
			c.checkError(c.getGroup(5, 1).RemoveMember(c.Context(), 4))
			c.stopHosts(5, 6)
			c.expectRecovery(5, nil, []hostID{6}, 1, 0)
			c.startHosts(4, 5)
			c.waitForVoters(5)
			c.checkError(c.getGroup(5, 1).RemoveMember(c.Context(), 6))
			c.checkError(c.getGroup(5, 1).AddMember(c.Context(), 4))
			time.Sleep(4 * recoveryBound)
			c.checkError(c.hosts[4].WaitReady(c.newContext()))
		})
	})
}

// Only host 1 keeps the fences, and the new disk of host 2 meets no host that has known its predecessor.
// See journal/bugs/old-watermark-takes-votes-of-new-disks.md.
func TestFenceTakesNoVoteFromADiskThatMeetsOnlyLaterHosts(t *testing.T) {
	knownissue.ExpectFailure(t, "identity resets of the replaced disk", func(t *testing.T) {
		runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
			c.stopAllHosts()
			c.wipeHosts(2, 3, 4, 5)
			c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
			c.startHosts(1, 3, 4, 5)
			c.waitForVoters(1, 3, 4, 5)
			time.Sleep(4 * recoveryBound)
			c.stopHosts(1)
			c.startHosts(2)
			time.Sleep(recoveryBound)
			c.checkError(c.getGroup(3, 1).AddMember(c.newContext(), 2))
			c.restartHosts(2)
			c.startHosts(1)
			time.Sleep(recoveryBound)
			expectEqual(c.T, "identity resets of the replaced disk", c.hosts[2].Stats().IdentityResets, 0)
		})
	})
}

// An earlier release ignores the generation that the peers echo to a new disk. See journal/bugs/old-watermark-takes-votes-of-new-disks.md.
func TestFenceTakesNoVoteFromADiskThatAnEarlierReleaseCreated(t *testing.T) {
	knownissue.ExpectFailure(t, "identity resets of the replaced disk", func(t *testing.T) {
		runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
			c.stopAllHosts()
			c.wipeHosts(2, 3, 4, 5)
			c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
			c.startHosts(c.hostIDs...)
			c.waitForVoters(c.hostIDs...)
			time.Sleep(4 * recoveryBound)
			c.stopHosts(1)
			c.wipeHosts(2)
			c.startHosts(2)
			c.waitForVoters(2)
			time.Sleep(recoveryBound)
			c.stopAllHosts()
			c.clearGeneration(2, listHosts(3, 5))
			c.startHosts(2, 3, 4, 5)
			c.waitForVoters(2, 3, 4, 5)
			if resetCount := c.hosts[2].Stats().IdentityResets; resetCount != 0 {
				c.Fatalf("host 2 has %d resets before it has met host 1", resetCount)
			}
			c.startHosts(1)
			time.Sleep(recoveryBound)
			expectEqual(c.T, "identity resets of the replaced disk", c.hosts[2].Stats().IdentityResets, 0)
		})
	})
}

// clearGeneration sets the generation of the directory of host to zero, on that host and in the watermarks of peers. All are stopped.
func (c *directoryCluster) clearGeneration(host hostID, peers []hostID) {
	for _, id := range append([]hostID{host}, peers...) {
		log, stored, err := wal.Open(wal.Options{FS: c.disks[id], Directory: c.getDataDir(id), Random: rand.New(rand.NewPCG(1, 1))})
		c.checkError(err)
		var batch wal.Batch
		if id == host {
			stored.State.Generation = 0
			batch.PutHostState(stored.State)
		}
		for _, peer := range stored.Peers {
			if hostID(peer.Host) == host {
				peer.Watermark.Generation = 0
				batch.PutPeerState(peer)
			}
		}
		batch.SetSequence(stored.Sequence)
		c.checkError(errors.Join(log.Write(&batch), log.Close()))
	}
}

// See journal/bugs/retired-sole-voter.md.
func TestEmptiedMemberRejoinsASoleVoterByItself(t *testing.T) {
	knownissue.ExpectFailure(t, "host 2 has not rejoined", func(t *testing.T) {
		runWithEmptiedNonVoter(t, func(*directoryCluster) {})
	})
}

// See journal/bugs/refilled-disk-does-not-rejoin-a-recovery.md.
func TestRefilledDiskThatIsNoMemberGivesWayToARecoveredGroup(t *testing.T) {
	knownissue.ExpectFailure(t, "different group with this id", func(t *testing.T) {
		runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
			c.checkError(c.getGroup(1, 1).TransferLeadership(c.newContext(), 1))
			c.wipeHosts(2, 3)
			c.startHosts(2, 3)
			time.Sleep(2 * recoveryBound)
			c.stopHosts(2, 3)
			c.recoverSurvivors([]hostID{1}, 2, 3)
			c.waitForCommands(1, 1, "first")
			c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 2))
			c.startHosts(2)
			time.Sleep(4 * recoveryBound)
			c.checkError(c.hosts[2].WaitReady(c.newContext()))
		})
	})
}

// See journal/bugs/recovery-keeps-no-copy-of-a-moved-group.md.
func TestRecoveryPromotesAFormerMemberThatHasOnlyHeardOfItsRemoval(t *testing.T) {
	knownissue.ExpectFailure(t, "host 5 promotes and discards [0 0] replicas", func(t *testing.T) {
		runManagedDeployment(t, 7, func(c *directoryCluster) {
			c.stopHosts(5)
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: listHosts(6, 7)}))
			time.Sleep(2 * recoveryBound)
			c.waitForMembers(1, 6, 7)
			c.stopHosts(1, 2, 3, 4) // so that no record deletes the replica before it has heard of its removal
			c.startHosts(5)
			c.waitWithin(2*recoveryBound, "host 5 knows of its removal", func() bool {
				group := c.getGroup(5, 1)
				return group != nil && group.Status().Removed
			})
			c.stopHosts(5, 6, 7)
			c.expectRecovery(5, nil, listHosts(6, 7), 1, 0)
		})
	})
}

// See journal/bugs/recovery-keeps-no-copy-of-a-moved-group.md.
func TestRecoveryLeavesNoHaltedReplicaOfAGroupThatHasMovedTwice(t *testing.T) {
	knownissue.ExpectFailure(t, "different group with this id", func(t *testing.T) {
		runManagedDeployment(t, 7, func(c *directoryCluster) {
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: listHosts(6, 7)}))
			c.waitWithin(2*recoveryBound, "host 5 knows of its removal", func() bool { return c.getGroup(5, 1).Status().Removed })
			c.stopHosts(5)
			for _, host := range listHosts(1, 3) {
				c.checkError(c.getGroup(6, 1).AddMember(c.newContext(), host))
			}
			time.Sleep(2 * recoveryBound)
			c.stopHosts(6, 7)
			time.Sleep(recoveryBound)
			c.recoverSurvivors([]hostID{5}, 6, 7)
			time.Sleep(4 * recoveryBound)
			c.checkError(c.hosts[5].WaitReady(c.newContext()))
		})
	})
}

// See journal/bugs/recovery-keeps-no-copy-of-a-moved-group.md.
func TestManuallyRemovedReplicaOfALostManagedGroupKeepsItsLogAfterARecovery(t *testing.T) {
	knownissue.ExpectFailure(t, "host 5 has deleted the last copy", func(t *testing.T) {
		runManagedDeployment(t, 7, func(c *directoryCluster) {
			c.createGroup(1, 2, listHosts(1, 7)...) // keeps a majority of the catalog on hosts 1 to 4
			time.Sleep(recoveryBound)
			c.checkError(c.getGroup(6, 1).RemoveMember(c.Context(), 5))
			time.Sleep(recoveryBound)
			c.stopHosts(5)
			time.Sleep(recoveryBound)
			c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
			c.stopHosts(6, 7)
			c.expectLogAfterRecoveryOfHost5()
		})
	})
}

// See journal/bugs/recovery-keeps-no-copy-of-a-moved-group.md.
func TestReplicaThatIsRemovedDuringItsMoveKeepsItsLogAfterARecovery(t *testing.T) {
	knownissue.ExpectFailure(t, "host 5 has deleted the last copy", func(t *testing.T) {
		runManagedDeployment(t, 7, func(c *directoryCluster) {
			c.createGroup(1, 2, listHosts(1, 7)...)
			time.Sleep(recoveryBound)
			c.stopHosts(4) // the move's destination
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{4, 6, 7}}))
			time.Sleep(electionTimeout)
			c.checkError(c.getGroup(6, 1).RemoveMember(c.Context(), 5))
			time.Sleep(100 * time.Millisecond)
			c.stopHosts(5)
			time.Sleep(electionTimeout)
			c.stopHosts(6, 7)
			c.startHosts(4)
			c.expectLogAfterRecoveryOfHost5()
		})
	})
}

// expectLogAfterRecoveryOfHost5 checks that host 5 keeps its log of group 1, whose voters on hosts 6 and 7 are lost.
func (c *directoryCluster) expectLogAfterRecoveryOfHost5() {
	hasLog := func() bool {
		return slices.ContainsFunc(c.inspectDisks(5)[0].Replicas, func(r termraft.ReplicaReport) bool { return r.Group == 1 && r.Last.Index > 0 })
	}
	if !hasLog() {
		c.Fatal("host 5 has no log before the recovery")
	}
	time.Sleep(recoveryBound)
	c.recoverSurvivors([]hostID{5}, 6, 7)
	time.Sleep(4 * recoveryBound)
	c.stopHosts(5)
	expectTrue(c.T, hasLog(), "host 5 has deleted the last copy")
}
