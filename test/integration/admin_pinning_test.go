package termraft_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runWithoutCatalog runs test while the catalog has no majority, and manages group 1 on hosts 7 to 9.
func runWithoutCatalog(t *testing.T, test func(c *directoryCluster)) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 3}))
		time.Sleep(recoveryBound)
		c.stopHosts(1, 2, 3)
		test(c)
	})
}

func (c *directoryCluster) changeMemberOnHost7(action string, host hostID) {
	c.Helper()
	path := fmt.Sprintf("/api/%s?groups=1&host=%d&wait=true&timeout=10s", action, host)
	expectEqual(c.T, "status", sendAdminRequest(c.hosts[7], http.MethodPost, path).Code, http.StatusOK)
	time.Sleep(2 * electionTimeout)
}

func (c *directoryCluster) expectSettledVoters(voterCount int, voters ...hostID) {
	c.Helper()
	time.Sleep(4 * recoveryBound)
	location := c.describeCluster(1).Groups[0]
	expectTrue(c.T, location.VoterCount == voterCount && slices.Equal(location.Voters, voters),
		"the group is %+v, expected VoterCount %d and the voters %v", location, voterCount, voters)
}

func TestMemberThatIsAddedWithoutTheCatalogStaysAVoter(t *testing.T) {
	type variant struct{ restartedBefore, restartedAfter []hostID }
	runVariants(t, map[string]variant{
		"no restart": {}, "restart before": {restartedBefore: listHosts(6, 9)}, "restart after": {restartedAfter: listHosts(6, 9)},
	}, func(t *testing.T, v variant) {
		runWithoutCatalog(t, func(c *directoryCluster) {
			c.restartHosts(v.restartedBefore...)
			time.Sleep(time.Duration(len(v.restartedBefore)) * electionTimeout)
			c.changeMemberOnHost7("add-member", 6)
			c.restartHosts(v.restartedAfter...)
			c.startHosts(1, 2, 3)
			c.expectSettledVoters(0, 6, 7, 8, 9)
		})
	})
}

func TestMemberThatIsRemovedWithoutTheCatalogIsNotReplaced(t *testing.T) {
	runVariants(t, map[string]hostID{"the caller": 7, "another host": 8}, func(t *testing.T, removed hostID) {
		runWithoutCatalog(t, func(c *directoryCluster) {
			c.changeMemberOnHost7("remove-member", removed)
			c.startHosts(1, 2, 3)
			c.expectSettledVoters(0, 7+8-removed, 9)
		})
	})
}

// runWithUnreportedPin runs test after host 7 has added host 6 without the catalog, with and without a restart before that.
func runWithUnreportedPin(t *testing.T, test func(c *directoryCluster)) {
	runVariants(t, map[string][]hostID{"no restart": nil, "restart before": {7}}, func(t *testing.T, restarted []hostID) {
		runWithoutCatalog(t, func(c *directoryCluster) {
			c.restartHosts(restarted...)
			time.Sleep(time.Duration(len(restarted)) * recoveryBound)
			c.changeMemberOnHost7("add-member", 6)
			test(c)
		})
	})
}

func TestPinWithoutTheCatalogNeedsNoOriginAndUndoesNoLaterPlacement(t *testing.T) {
	runWithUnreportedPin(t, func(c *directoryCluster) {
		c.stopHosts(7)
		c.startHosts(1, 2, 3)
		c.expectSettledVoters(0, 6, 7, 8, 9)
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1))
		c.startHosts(7)
		c.expectSettledVoters(4, 6, 7, 8, 9)
	})
}

func TestPinWithoutTheCatalogUndoesNoLaterPlacementThatReachesTheCatalogFirst(t *testing.T) {
	runVariants(t, map[string]int{"same count": 3, "other count": 4}, func(t *testing.T, voterCount int) {
		runWithUnreportedPin(t, func(c *directoryCluster) {
			c.stopHosts(6, 7, 8, 9)
			c.startHosts(1, 2, 3)
			c.expectUnconfirmedPlacement(voterCount)
			result := make(chan error)
			go func() {
				result <- c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: voterCount})
			}()
			time.Sleep(electionTimeout)
			c.startHosts(6, 7, 8, 9)
			c.checkError(<-result)
			time.Sleep(2 * recoveryBound)
			expectEqual(c.T, "VoterCount", c.describeCluster(1).Groups[0].VoterCount, voterCount)
		})
	})
}

// The versions of a rebuilt catalog start again.
func TestPinWithoutTheCatalogUndoesNoPlacementInARebuiltCatalog(t *testing.T) {
	runWithUnreportedPin(t, func(c *directoryCluster) {
		c.stopHosts(4, 5)
		c.checkError(c.hosts[8].RebuildCatalog(c.newContext(), listHosts(1, 5)...))
		c.checkError(c.hosts[8].ManageGroup(c.newContext(), 1))
		time.Sleep(2 * recoveryBound)
		expectEqual(c.T, "VoterCount", c.describeCluster(8).Groups[0].VoterCount, 4)
	})
}

func TestPinWithoutTheCatalogSurvivesTheFailureOfItsOriginRightAfterTheChange(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		expectEqual(c.T, "status", sendAdminRequest(c.hosts[7], http.MethodPost, "/api/add-member?groups=1&host=6").Code, http.StatusOK)
		c.partitionHosts([]hostID{7}, listHosts(1, 9))
		c.stopHosts(7)
		c.startHosts(1, 2, 3)
		c.expectSettledVoters(0, 6, 7, 8, 9)
	})
}

func TestPinWithoutTheCatalogReachesAMemberThatReturnsAfterItsOriginHasFailed(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		c.stopHosts(9)
		c.changeMemberOnHost7("add-member", 6)
		c.stopHosts(7)
		c.startHosts(9)
		time.Sleep(recoveryBound)
		c.stopHosts(4, 5, 6, 8) // hosts 4 and 5 hold requests with the pin
		c.startHosts(listHosts(1, 5)...)
		time.Sleep(recoveryBound)
		expectEqual(c.T, "VoterCount", c.describeCluster(1).Groups[0].VoterCount, 0)
	})
}

func TestPinHoldsForAChangeThatItsOriginHasNotApplied(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		machine, _ := c.callbackMachines.Load(replicaKey{7, 1})
		gate := make(chan struct{})
		machine.(*commandList).gate = gate
		// Apply blocks shortly before host 7 gives the catalog up, so that host still admits the change.
		time.AfterFunc(electionTimeout, func() { c.commitCommand(8, 1, "blocks Apply") })
		body := sendAdminRequest(c.hosts[7], http.MethodPost, "/api/add-member?groups=1&host=6").Body.String()
		close(gate)
		expectTrue(c.T, strings.Contains(body, "not applied on this host"), "the response is %s, expected ErrApplyTimeout", body)
		c.startHosts(1, 2, 3)
		c.expectSettledVoters(0, 6, 7, 8, 9)
	})
}

func TestReplacementByAVoterIsRefusedWithoutTheCatalog(t *testing.T) {
	runVariants(t, map[string][]hostID{"no restart": nil, "restart before": {7}}, func(t *testing.T, restarted []hostID) {
		runWithoutCatalog(t, func(c *directoryCluster) {
			c.restartHosts(restarted...)
			time.Sleep(time.Duration(len(restarted)) * recoveryBound)
			path := "/api/replace-member?groups=1&host=9&replacement=8&wait=true&timeout=10s"
			body := sendAdminRequest(c.hosts[7], http.MethodPost, path).Body.String()
			c.startHosts(1, 2, 3)
			c.expectSettledVoters(3, 7, 8, 9)
			expectTrue(c.T, strings.Contains(body, "would lose a voter"), "the response is %s, expected a refusal", body)
		})
	})
}

// expectPinAfterMissedPlacement sets the placement while absentHosts are down. Host 7 then adds host 6 without the catalog.
func expectPinAfterMissedPlacement(t *testing.T, absentHosts, stoppedAfterChange []hostID) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.stopHosts(absentHosts...)
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 3}))
		time.Sleep(recoveryBound)
		c.stopHosts(1, 2, 3)
		c.startHosts(absentHosts...)
		time.Sleep(recoveryBound)
		expectEqual(c.T, "status", sendAdminRequest(c.hosts[7], http.MethodPost, "/api/add-member?groups=1&host=6").Code, http.StatusOK)
		c.stopHosts(stoppedAfterChange...)
		c.startHosts(1, 2, 3)
		c.expectSettledVoters(0, 6, 7, 8, 9)
	})
}

func TestPinWithoutTheCatalogOverridesAnEarlierPlacementThatItsOriginMissed(t *testing.T) {
	runVariants(t, map[string][]hostID{"origin runs": nil, "origin stops": {7}}, func(t *testing.T, stopped []hostID) {
		expectPinAfterMissedPlacement(t, []hostID{7}, stopped)
	})
}

// A placement that every voter has missed could not be ordered with their manual changes.
func TestPlacementWithoutTheGroupFailsAndUndoesNoLaterChange(t *testing.T) {
	runManagedDeployment(t, 9, func(c *directoryCluster) {
		c.stopHosts(6, 7, 8, 9)
		c.expectUnconfirmedPlacement(3)
		c.stopHosts(1, 2, 3)
		c.startHosts(6, 7, 8, 9)
		time.Sleep(recoveryBound)
		c.changeMemberOnHost7("add-member", 6)
		c.startHosts(1, 2, 3)
		c.expectSettledVoters(0, 6, 7, 8, 9)
	})
}

func (c *directoryCluster) expectUnconfirmedPlacement(voterCount int) {
	c.Helper()
	err := c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: voterCount})
	expectTrue(c.T, err != nil && strings.Contains(err.Error(), "a majority of the group's voters") &&
		!errors.Is(err, termraft.ErrOutcomeUnknown), "SetGroupPlacement returns %v, expected a definite failure", err)
}
