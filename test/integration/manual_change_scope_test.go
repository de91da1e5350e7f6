package termraft_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

func (c *directoryCluster) requestChange(host hostID, change string, expectedStatus int) (result admin.ChangeResult) {
	c.Helper()
	response := sendAdminRequest(c.hosts[host], http.MethodPost, "/api/"+change)
	expectTrue(c.T, response.Code == expectedStatus, "%s returns %d %s, expected %d", change, response.Code, response.Body, expectedStatus)
	c.checkError(json.Unmarshal(response.Body.Bytes(), &result))
	return result
}

func TestRemovalFromAllGroupsPinsTheGroupsOfOtherHosts(t *testing.T) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		// Group 9 keeps host 2 from being vacated, and groups 2 to 5 keep it from being a destination before its removal.
		c.createGroup(1, 9, 2)
		for id := groupID(2); id <= 5; id++ {
			c.createGroup(1, id, 1, 2)
		}
		c.createGroup(1, 6, 3, 4, 5)
		c.createGroup(1, 7, 3, 4, 5)
		c.requestChange(1, "manage-groups?groups=1,6,7", http.StatusOK)
		result := c.requestChange(1, "remove-member?groups=all&host=2&wait=true", http.StatusOK)
		time.Sleep(4 * recoveryBound)
		for _, location := range c.describeCluster(1).Groups {
			expectTrue(c.T, location.ID == 9 || !slices.Contains(location.Voters, 2), "host 2 is a voter of %+v", location)
		}
		expectTrue(c.T, slices.Equal(result.Pinned, []groupID{1, 6, 7}), "Pinned is %v, expected [1 6 7]", result.Pinned)
	})
}

func TestRemovalFromAllGroupsReportsThatItCannotPinOtherGroups(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		result := c.requestChange(7, "remove-member?groups=all&host=9", http.StatusOK)
		expectTrue(c.T, result.PinError != "" && len(result.Succeeded) == 1, "the result is %+v, expected a success with a PinError", result)
	})
}

func TestRemovalOnAHostThatAMoveHasJustRemovedPinsTheGroup(t *testing.T) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		groups := []*termraft.Group{c.getGroup(3, 1), c.getGroup(4, 1), c.getGroup(5, 1)}
		isRemoved := func(group *termraft.Group) bool { return group.Status().Removed }
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 2}))
		c.waitWithin(recoveryBound, "a move removes a voter", func() bool { return slices.ContainsFunc(groups, isRemoved) })
		removed := hostID(3 + slices.IndexFunc(groups, isRemoved))
		time.Sleep(electionTimeout / 2)
		c.requestChange(removed, fmt.Sprint("remove-member?groups=1&host=", removed), http.StatusOK)
		expectEqual(c.T, "VoterCount", c.describeCluster(1).Groups[0].VoterCount, 0)
	})
}

// An earlier request of the same command may have pinned the group after the cluster has moved it to the replacement.
func TestReplacementInAllGroupsCostsNoPinnedGroupAVoter(t *testing.T) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		c.requestChange(3, "replace-member?groups=all&host=4&replacement=5", http.StatusConflict)
		c.expectSettledVoters(0, 3, 4, 5)
	})
}

func TestDecommissionKeepsASilentLearnerThatWasAddedByHand(t *testing.T) {
	runManagedDeployment(t, 6, func(c *directoryCluster) {
		c.stopHosts(1)
		c.checkError(c.getGroup(4, 1).AddMember(c.newContext(), 1))
		c.checkError(c.hosts[2].DecommissionHost(c.newDecommissionContext(), 6))
		c.startHosts(1)
		time.Sleep(4 * recoveryBound)
		voters := c.describeCluster(2).Groups[0].Voters
		expectTrue(c.T, len(voters) == 4 && voters[0] == 1, "the voters are %v, expected 4 that include host 1", voters)
	})
}

func (c *directoryCluster) newDecommissionContext() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), 4*recoveryBound)
	c.Cleanup(cancel)
	return ctx
}

func TestDecommissionWaitsForASilentReplacementThatWasAddedByHand(t *testing.T) {
	runVariants(t, map[string]bool{"the learner starts": true, "the learner is removed": false}, func(t *testing.T, starts bool) {
		runManagedDeployment(t, 6, func(c *directoryCluster) {
			c.stopHosts(1)
			c.checkError(c.getGroup(4, 1).ReplaceMember(c.newContext(), 6, 1))
			c.expectErrorText(c.hosts[2].DecommissionHost(c.newDecommissionContext(), 6), "termraft members remove")
			if starts {
				c.startHosts(1)
			} else {
				c.checkError(c.getGroup(4, 1).RemoveMember(c.newContext(), 1))
			}
			time.Sleep(recoveryBound)
			c.checkError(c.hosts[2].DecommissionHost(c.newDecommissionContext(), 6))
			voters := c.describeCluster(2).Groups[0].Voters
			expectTrue(c.T, len(voters) == 3 && slices.Contains(voters, 1) == starts, "the voters are %v", voters)
		})
	})
}

func TestRestoreOfAStaleBackupKeepsTheLastOfPinAndPlacement(t *testing.T) {
	runVariants(t, map[string]int{"pin": 0, "placement": 4}, func(t *testing.T, voterCount int) {
		runManagedDeployment(t, 9, func(c *directoryCluster) {
			c.changeMemberOnHost7("add-member", 6)
			time.Sleep(recoveryBound)
			c.stopHosts(5) // its copy of the catalog lacks the placement
			c.checkError(c.hosts[7].ManageGroup(c.newContext(), 1))
			time.Sleep(recoveryBound)
			c.stopHosts(1, 2, 3)
			time.Sleep(recoveryBound)
			c.startHosts(5)
			time.Sleep(recoveryBound)
			voters := listHosts(6, 9)
			if voterCount == 0 {
				c.changeMemberOnHost7("remove-member", 6)
				voters = voters[1:]
			}
			restored := c.restoreCluster(c.takeBackup(7, termraft.BackupOptions{AllowStale: true}))
			restored.expectSettledVoters(voterCount, voters...)
		})
	})
}

// runUnfinalizedOffCatalog runs test before the finalization, with the pinned group 1 on three hosts without a catalog replica.
func runUnfinalizedOffCatalog(t *testing.T, test func(c *directoryCluster, catalogVoters, voters []hostID)) {
	runDeployment(t, 8, placement{2: listHosts(1, 5), 3: listHosts(4, 8)}, func(original *directoryCluster) {
		c := original.startUnfinalizedCluster(original.takeBackup(1, termraft.BackupOptions{}))
		c.usesCallback = true
		c.restartHosts(c.hostIDs...)
		time.Sleep(recoveryBound)
		cluster := c.describeCluster(1)
		expectEqual(c.T, "MinProtocolVersion", cluster.MinProtocolVersion, 5)
		voters := slices.DeleteFunc(listHosts(1, 8), func(id hostID) bool { return slices.Contains(cluster.Catalog.Voters, id) })
		c.createGroup(1, 1, voters...)
		test(c, cluster.Catalog.Voters, voters)
	})
}

func TestUnfinalizedChangeWithoutTheCatalogIsNotUndoneByAMissedPlacement(t *testing.T) {
	runVariants(t, map[string]int{"one voter": 1, "all voters": 3}, func(t *testing.T, absentCount int) {
		runUnfinalizedOffCatalog(t, func(c *directoryCluster, catalogVoters, voters []hostID) {
			c.stopHosts(voters[:absentCount]...)
			placementErr := c.hosts[catalogVoters[0]].ManageGroup(c.newContext(), 1)
			c.stopHosts(catalogVoters...)
			c.startHosts(voters[:absentCount]...)
			c.restartHosts(voters[1:]...)
			time.Sleep(recoveryBound)
			err := c.getGroup(voters[0], 1).RemoveMember(c.newContext(), voters[2])
			c.startHosts(catalogVoters...)
			c.checkError(placementErr)
			expectError(c.T, err, termraft.ErrUpgradeNotFinalized)
			expectEqual(c.T, "the member count", len(c.getGroup(voters[0], 1).Status().Members), 3)
		})
	})
}

func TestUnfinalizedChangeOfAGroupThatWasNeverManagedNeedsTheCatalog(t *testing.T) {
	runUnfinalizedOffCatalog(t, func(c *directoryCluster, catalogVoters, voters []hostID) {
		c.stopHosts(append(catalogVoters, voters[2])...)
		c.restartHosts(voters[:2]...)
		time.Sleep(recoveryBound)
		expectError(c.T, c.getGroup(voters[0], 1).RemoveMember(c.newContext(), voters[2]), termraft.ErrUpgradeNotFinalized)
		c.startHosts(catalogVoters...)
		time.Sleep(recoveryBound)
		c.checkError(c.getGroup(voters[0], 1).RemoveMember(c.newContext(), voters[2]))
	})
}

func TestGroupWithANewNonVoterIsStillRepaired(t *testing.T) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
		for _, id := range listHosts(3, 5) {
			result := c.requestChange(id, "add-non-voter?groups=all&host=1&wait=true", http.StatusOK)
			expectEqual(c.T, "the number of pinned groups", len(result.Pinned), 0)
		}
		c.stopHosts(5)
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[1].ConfirmRepair(c.newContext()))
		c.expectSettledVoters(3, 2, 3, 4)
	})
}

func TestNewNonVoterIsPromotedOnlyByALaterPlacement(t *testing.T) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		requested := termraft.Placement{Voters: listHosts(2, 4)}
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
		c.stopHosts(2) // so that the move is not planned
		time.Sleep(2 * recoveryBound)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, requested))
		c.checkError(c.getGroup(3, 1).AddNonVoter(c.newContext(), 2))
		c.startHosts(2)
		c.expectSettledVoters(0, 3, 4, 5)

		c.checkError(c.getGroup(3, 1).AddNonVoter(c.newContext(), 2))
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, requested))
		c.expectSettledVoters(0, 2, 3, 4)
	})
}

func TestDecommissionThatLacksOnlyARemovedHostNamesTheNextCommand(t *testing.T) {
	runManagedDeployment(t, 4, func(c *directoryCluster) {
		result := make(chan error, 1)
		go func() { result <- c.hosts[3].DecommissionHost(c.newDecommissionContext(), 4) }()
		c.waitWithin(recoveryBound, "a learner", func() bool { return len(c.getGroup(3, 1).Status().Members) == 4 })
		c.checkError(c.getGroup(3, 1).RemoveMember(c.newContext(), 1))
		time.Sleep(recoveryBound)
		status, err := c.hosts[3].DescribePlacement(c.newContext())
		expectTrue(c.T, err == nil && strings.Contains(fmt.Sprint(status.BlockedGroups), "removed by hand"),
			"BlockedGroups is %v, and the error %v", status.BlockedGroups, err)
		c.checkError(c.hosts[3].ManageGroup(c.newContext(), 1))
		c.checkError(<-result)
	})
}

func TestRemovalFromAllGroupsFailsWhileARecordedMoveMayStillAddTheHost(t *testing.T) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 4}))
		c.partitionHosts(listHosts(7, 9), listHosts(1, 6))
		var status termraft.PlacementStatus
		c.waitWithin(recoveryBound, "the move is recorded", func() bool {
			status, _ = c.hosts[1].DescribePlacement(c.newContext()) // it is empty after an error
			return len(status.ActiveMoves) == 1
		})
		result := c.requestChange(1, fmt.Sprint("remove-member?groups=all&timeout=2s&host=", status.ActiveMoves[0].Add), http.StatusConflict)
		expectTrue(c.T, strings.Contains(fmt.Sprint(result.Failures), "may still add host"), "Failures is %v", result.Failures)
	})
}
