package termraft_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runWithFiveManagedVoters runs test once group 1 is managed, and all five hosts vote in it.
func runWithFiveManagedVoters(t *testing.T, test func(c *directoryCluster)) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 5}))
		c.expectSettledVoters(5, c.hostIDs...)
		test(c)
	})
}

func TestRemovalFromAManagedGroupIsNotUndone(t *testing.T) {
	runWithFiveManagedVoters(t, func(c *directoryCluster) {
		c.checkError(c.getGroup(3, 1).RemoveMember(c.newContext(), 5))
		c.expectSettledVoters(0, 1, 2, 3, 4)
		expectTrue(c.T, slices.Contains(c.hosts[5].StoredGroups(), 1), "host 5 has deleted its replica")
	})
}

func TestManualChangeWithoutAnEffectPinsTheGroup(t *testing.T) {
	runWithFiveManagedVoters(t, func(c *directoryCluster) {
		term, _ := c.getGroup(c.getGroup(1, 1).Status().Leader, 1).CurrentTerm()
		c.checkError(term.AddMember(c.newContext(), 5))
		c.expectSettledVoters(0, c.hostIDs...)
	})
}

func TestPlacementRightAfterAManualChangeHolds(t *testing.T) {
	runWithFiveManagedVoters(t, func(c *directoryCluster) {
		c.checkError(c.getGroup(3, 1).RemoveMember(c.newContext(), 5))
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
		c.expectSettledVoters(4, 1, 2, 3, 4)
	})
}

func TestUnreportedPinSurvivesSnapshotsRestartsAndAReplacedDisk(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		c.checkError(c.getGroup(7, 1).AddMember(c.newContext(), 6))
		time.Sleep(recoveryBound)
		for _, id := range listHosts(6, 9) {
			_, err := c.getGroup(id, 1).Snapshot(c.newContext())
			c.checkError(err)
		}
		c.restartHosts(6, 7, 8, 9)
		c.wipeHosts(9)
		c.startHosts(1, 2, 3, 9)
		c.expectSettledVoters(0, 6, 7, 8, 9)
		c.waitForVoters(9)
	})
}

func TestBackupHasAPinThatTheCatalogLacks(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		expectVoterCount := func(expected int) {
			c.Helper()
			info, err := termraft.VerifyBackup(bytes.NewReader(c.takeBackup(7, termraft.BackupOptions{AllowStale: true})))
			c.checkError(err)
			expectEqual(c.T, "the backup's VoterCount", info.Groups[0].VoterCount, expected)
		}
		expectVoterCount(3)
		c.changeMemberOnHost7("add-member", 6)
		expectVoterCount(0)
		c.startHosts(1, 2, 3)
		c.checkError(c.hosts[7].ManageGroup(c.newContext(), 1))
		expectVoterCount(4)
	})
}

func TestDecommissionDoesNotAddARemovedLearnerAgain(t *testing.T) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		result := make(chan error, 1)
		go func() { result <- c.hosts[1].DecommissionHost(c.Context(), 9) }()
		learner := c.waitForLearnerOnHost7()
		c.checkError(c.getGroup(7, 1).RemoveMember(c.newContext(), learner))
		c.checkError(<-result)
		voters := c.describeCluster(1).Groups[0].Voters
		expectTrue(c.T, len(voters) == 3 && !slices.Contains(voters, learner), "the voters are %v, expected 3 without host %d", voters, learner)
	})
}

// runWithPendingReplacement runs change while the stopped host 1 is due to replace voter 5.
func runWithPendingReplacement(t *testing.T, change func(c *directoryCluster, group *termraft.Group), expectedVoters ...hostID) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		c.stopHosts(1)
		c.checkError(c.getGroup(3, 1).ReplaceMember(c.newContext(), 5, 1))
		change(c, c.getGroup(3, 1))
		c.startHosts(1)
		c.expectSettledVoters(0, expectedVoters...)
	})
}

func TestVoterThatIsAddedDuringItsReplacementStays(t *testing.T) {
	runWithPendingReplacement(t, func(c *directoryCluster, group *termraft.Group) {
		c.checkError(group.AddMember(c.newContext(), 5))
	}, 1, 3, 4, 5)
}

func TestSecondReplacementOfAVoterIsRefused(t *testing.T) {
	runWithPendingReplacement(t, func(c *directoryCluster, group *termraft.Group) {
		err := group.ReplaceMember(c.newContext(), 5, 2)
		expectTrue(c.T, errors.Is(err, termraft.ErrInvalidChange) && strings.Contains(err.Error(), "members replace 1 2"),
			"ReplaceMember returns %v, expected ErrInvalidChange with the next command", err)
		c.checkError(group.ReplaceMember(c.newContext(), 1, 2))
	}, 2, 3, 4)
}

func TestChangeOfAllGroupsFailsOnAHostWithAStaleMembership(t *testing.T) {
	runVariants(t, map[string]string{
		"add": "add-member?host=4", "remove": "remove-member?host=2", "replace": "replace-member?host=2&replacement=4",
		"transfer": "transfer?host=2",
	}, func(t *testing.T, change string) {
		runManagedDeployment(t, 5, func(c *directoryCluster) {
			c.partitionHosts([]hostID{5}, listHosts(1, 4))
			time.Sleep(recoveryBound)
			c.checkError(c.getGroup(3, 1).ReplaceMember(c.newContext(), 4, 2))
			c.waitForLocation(3, 1, 2, 3, 5)
			response := sendAdminRequest(c.hosts[5], http.MethodPost, "/api/"+change+"&groups=all")
			expectEqual(c.T, "status", response.Code, http.StatusConflict)
		})
	})
}

func TestRemovalOfAVoterFromAllGroupsCostsNoVoterWhereItIsALearner(t *testing.T) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.createGroup(1, 2, listHosts(1, 6)...)
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 2))
		go func() { _ = c.hosts[1].DecommissionHost(c.newContext(), 9) }() // it only begins a move, and is canceled below
		learner := c.waitForLearnerOnHost7()
		c.checkError(errors.Join(c.hosts[1].RecommissionHost(c.newContext(), 9), c.hosts[1].ManageGroup(c.newContext(), 1)))
		path := fmt.Sprintf("/api/remove-member?groups=all&host=%d&wait=true", learner)
		for _, id := range []hostID{learner%6 + 1, 7} {
			expectEqual(c.T, "status", sendAdminRequest(c.hosts[id], http.MethodPost, path).Code, http.StatusOK)
		}
		c.expectSettledVoters(0, 7, 8, 9)
	})
}

func TestManualChangeOfAManagedGroupIsRefusedUntilTheFinalization(t *testing.T) {
	runUnfinalizedCluster(t, func(c *directoryCluster) {
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
		err := c.getGroup(1, 1).RemoveMember(c.newContext(), 3)
		expectTrue(c.T, errors.Is(err, termraft.ErrUpgradeNotFinalized), "RemoveMember returns %v, expected a refusal", err)

		c.stopHosts(3, 4, 5) // the catalog's majority
		c.restartHosts(1)
		time.Sleep(recoveryBound)
		err = c.getGroup(1, 1).RemoveMember(c.newContext(), 3)
		expectTrue(c.T, errors.Is(err, termraft.ErrUpgradeNotFinalized), "RemoveMember returns %v without the catalog, expected a refusal", err)

		c.startHosts(3, 4, 5)
		c.expectSettledVoters(3, 1, 2, 3)
		c.checkError(c.getGroup(1, 2).RemoveMember(c.newContext(), 4))
		c.checkError(c.hosts[2].PinGroup(c.newContext(), 1))
		c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 3))
		c.expectSettledVoters(0, 1, 2)
		c.expectFinalization(5)

		c.checkError(errors.Join(c.hosts[2].ManageGroup(c.newContext(), 1), c.hosts[2].FinalizeUpgrade(c.newContext())))
		c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 2))
		c.expectSettledVoters(0, 1)
	})
}
