package termraft_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// runManagedDeployment runs test on hosts that start groups only through Config.OnUnknownGroup. CreateGroup has made
// group 1 on the three highest hosts, and it has committed "first".
func runManagedDeployment(t *testing.T, hostCount int, test func(c *directoryCluster)) {
	runEmptyDeployment(t, hostCount, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(nil)
		c.createGroup(1, 1, c.hostIDs[hostCount-3:]...)
		c.commitCommand(hostID(hostCount), 1, "first")
		time.Sleep(electionTimeout)
		test(c)
	})
}

func (c *directoryCluster) requestGroup(caller hostID, id groupID, voters ...hostID) error {
	return c.hosts[caller].CreateGroup(c.newContext(), id, termraft.Placement{Voters: voters})
}

func (c *directoryCluster) createGroup(caller hostID, id groupID, voters ...hostID) {
	c.Helper()
	c.checkError(c.requestGroup(caller, id, voters...))
	c.waitForVoters(voters...)
}

// waitForLocation waits until LocateGroup on host gives exactly voters.
func (c *directoryCluster) waitForLocation(host hostID, id groupID, voters ...hostID) {
	c.Helper()
	for deadline := time.Now().Add(recoveryBound); ; time.Sleep(electionTimeout / 10) {
		location, err := c.hosts[host].LocateGroup(c.Context(), id)
		if err == nil && location.ID == id && slices.Equal(location.Voters, voters) && len(location.Others) == 0 {
			return
		}
		if time.Now().After(deadline) {
			c.Fatalf("group %d has the location %+v and the error %v, expected the voters %v", id, location, err, voters)
		}
	}
}

func (c *directoryCluster) waitForDeletion(id groupID, hosts ...hostID) {
	c.Helper()
	for _, host := range hosts {
		c.waitWithin(recoveryBound, fmt.Sprintf("host %d has deleted group %d", host, id), func() bool {
			return c.getGroup(host, id) == nil && !slices.Contains(c.hosts[host].StoredGroups(), id)
		})
	}
}

func TestCreateGroupWorksOnceFromAnyHost(t *testing.T) {
	runManagedDeployment(t, 7, func(c *directoryCluster) {
		for _, caller := range c.hostIDs {
			id := groupID(10 + caller)
			c.createGroup(caller, id, 6, 2, 4)
			c.commitCommand(2, id, "first")
			c.waitForLocation(7, id, 2, 4, 6)
			expectError(c.T, c.requestGroup(caller, id, 6, 2, 4), termraft.ErrGroupExists)
			expectError(c.T, c.requestGroup(caller, id, 1), termraft.ErrGroupExists)
		}
		c.expectCommandsEverywhere("first")
	})
}

func TestCreatedGroupWaitsForStartGroup(t *testing.T) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		c.checkError(c.requestGroup(1, 7, 1, 2, 3))
		c.restartHosts(c.hostIDs...)
		for _, host := range c.hostIDs {
			expectEqual(c.T, "stored groups", fmt.Sprint(c.hosts[host].StoredGroups()), "[7]")
			c.startGroup(host, 7, nil)
		}
		c.waitForVoters(c.hostIDs...)
		c.commitCommand(1, 7, "first")
		_, err := c.hosts[1].StartGroup(termraft.GroupConfig{ID: 7, StateMachine: newCommandList()})
		expectError(c.T, err, termraft.ErrGroupRunning)
	})
}

func TestConcurrentCreateGroupCallsHaveOneWinner(t *testing.T) {
	runManagedDeployment(t, 6, func(c *directoryCluster) {
		for id := groupID(2); id < 12; id++ {
			results := make([]error, len(c.hostIDs))
			var calls sync.WaitGroup
			for i, host := range c.hostIDs {
				calls.Go(func() { results[i] = c.requestGroup(host, id, host) })
			}
			calls.Wait()
			winner := hostID(slices.Index(results, nil) + 1)
			c.waitForLocation(1, id, winner)
			for i, host := range c.hostIDs {
				c.waitForVoters(host)
				expectEqual(c.T, "ErrGroupExists", errors.Is(results[i], termraft.ErrGroupExists), host != winner)
				expectEqual(c.T, "presence of the group", c.getGroup(host, id) != nil, host == winner)
			}
		}
	})
}

func TestUnfinishedCreateGroupStaysUntilItIsFulfilledReplacedOrDestroyed(t *testing.T) {
	runManagedDeployment(t, 4, func(c *directoryCluster) {
		const fulfilled, replaced, destroyed = 2, 3, 4
		c.stopHosts(4)
		for _, id := range []groupID{fulfilled, replaced, destroyed} {
			err := c.requestGroup(1, id, 2, 3, 4)
			expectError(c.T, err, context.DeadlineExceeded)
			expectMessage(c.T, err, "waiting for hosts [4]")
			_, err = c.hosts[1].LocateGroup(c.Context(), id)
			expectError(c.T, err, termraft.ErrGroupNotFound)
		}
		c.createGroup(1, replaced, 1, 2)
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), destroyed))
		c.startHosts(4)
		c.waitForMembers(fulfilled, 2, 3, 4)
		c.waitForMembers(replaced, 1, 2)
		c.restartHosts(c.hostIDs...)
		c.waitForDeletion(destroyed, c.hostIDs...)
		c.waitForDeletion(replaced, 3, 4)
	})
}

func TestDestroyGroupDeletesEveryReplica(t *testing.T) {
	runManagedDeployment(t, 8, func(c *directoryCluster) {
		c.stopHosts(8)
		groups := []*termraft.Group{c.getGroup(6, 1), c.getGroup(7, 1)}
		for range 2 {
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
			for _, group := range groups {
				result, err := group.Propose(c.Context(), []byte("late"))
				expectOutcome(c.T, result, err, termraft.NotLeader)
				expectTrue(c.T, errors.Is(err, termraft.ErrRemoved) || errors.Is(err, termraft.ErrClosed), "error is %v", err)
			}
			c.waitForDeletion(1, 6, 7)
			expectError(c.T, groups[0].ReadBarrier(c.Context()), termraft.ErrClosed)
		}
		_, err := c.hosts[2].LocateGroup(c.Context(), 1)
		expectError(c.T, err, termraft.ErrGroupNotFound)
		expectEqual(c.T, "group count", len(c.describeCluster(2).Groups), 0)
		c.startHosts(8)
		c.waitForDeletion(1, 8)
		c.restartHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.waitForDeletion(1, c.hostIDs...)
	})
}

func TestInitialVotersDoNotCreateADestroyedGroup(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.waitForDeletion(1, c.hostIDs...)
		c.restartHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.expectNoAnswers(1, c.hostIDs...)
		expectMessage(c.T, c.getGroup(1, 1).Status().Err, "destroyed", "Host.CreateGroup")
		c.createGroup(1, 1, 1, 2, 3)
		c.commitCommand(1, 1, "new")
		c.expectCommandsEverywhere("new")
	})
}

// Host 8 misses both the destruction and the creation.
func TestIDOfADestroyedGroupIsUsedAgainWithHigherTerms(t *testing.T) {
	runVariants(t, map[string][]hostID{
		"same hosts": {6, 7}, "other hosts": {1, 2},
	}, func(t *testing.T, voters []hostID) {
		runManagedDeployment(t, 8, func(c *directoryCluster) {
			c.stopHosts(8)
			usedTerm := c.commitCommand(6, 1, "second").Term
			for range 3 {
				c.checkError(c.hosts[3].DestroyGroup(c.newContext(), 1))
				c.createGroup(4, 1, voters...)
				term := c.commitCommand(voters[0], 1, "new").Term
				expectTrue(c.T, term > usedTerm, "the term is %d, expected one above %d", term, usedTerm)
				usedTerm = term
			}
			c.checkError(c.getGroup(voters[0], 1).AddMember(c.Context(), 8))
			c.startHosts(8)
			c.waitForMembers(1, voters[0], voters[1], 8)
			c.expectCommandsEverywhere("new")
		})
	})
}

func TestOnlyForceDestroyGroupEndsAGroupWithoutAMajority(t *testing.T) {
	runManagedDeployment(t, 8, func(c *directoryCluster) {
		c.stopHosts(7, 8)
		err := c.hosts[1].DestroyGroup(c.newContext(), 1)
		expectError(c.T, err, context.DeadlineExceeded)
		expectMessage(c.T, err, "hosts [6 7 8]", "has not committed its end")
		c.waitForLocation(1, 1, 6, 7, 8)
		for range 2 {
			c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		}
		c.waitForDeletion(1, 6)
		c.startHosts(7, 8)
		c.waitForDeletion(1, 6, 7, 8)
	})
}

func TestForceDestroyGroupReachesAMajorityThatWasCutOff(t *testing.T) {
	runVariants(t, map[string]hostID{"two of three": 7, "all three": 6}, func(t *testing.T, firstCutOff hostID) {
		runManagedDeployment(t, 8, func(c *directoryCluster) {
			c.partitionHosts(listHosts(1, firstCutOff-1), listHosts(firstCutOff, 8))
			time.Sleep(recoveryBound)
			c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
			c.commitCommand(8, 1, "lost")
			time.Sleep(time.Minute)
			c.network.HealAll()
			time.Sleep(2 * time.Minute)
			c.waitForDeletion(1, 6, 7, 8)
		})
	})
}

func TestLostGroupStartsEmptyWithHigherTerms(t *testing.T) {
	voters := listHosts(6, 8)
	runVariants(t, map[string]func(*directoryCluster){
		"AcceptDataLoss": func(c *directoryCluster) {
			c.stopHosts(7)
			c.checkError(termraft.AcceptDataLossFS(c.disks[7], c.getDataDir(7)))
			c.startHosts(7)
		},
		"ForceDestroyGroup and CreateGroup": func(c *directoryCluster) {
			c.checkError(c.hosts[7].ForceDestroyGroup(c.newContext(), 1))
			c.createGroup(7, 1, voters...)
		},
	}, func(t *testing.T, acceptLoss func(*directoryCluster)) {
		runDeployment(t, 8, placement{1: voters, 2: {1, 2, 7}}, func(c *directoryCluster) {
			for range 2 { // the first acceptance does not cover the second loss
				usedTerm := c.commitCommand(6, 1, "lost").Term
				c.wipeHosts(voters...)
				c.startHosts(voters...)
				c.expectNoAnswers(1, voters...)
				expectError(c.T, c.getGroup(7, 1).Status().Err, termraft.ErrGroupLost)
				acceptLoss(c)
				c.waitForVoters(voters...)
				term := c.commitCommand(6, 1, "new").Term
				expectTrue(c.T, term > usedTerm, "the term is %d, expected one above %d", term, usedTerm)
				c.expectCommandsOn(voters, 1, "new")
				c.expectCommands(7, 2, "first")
			}
		})
	})
}

func TestAcceptDataLossOutlastsTheSilenceOfTheOtherVoters(t *testing.T) {
	voters := listHosts(6, 8)
	runDeployment(t, 8, placement{1: voters}, func(c *directoryCluster) {
		c.wipeHosts(voters...)
		c.startHosts(voters...)
		c.expectNoAnswers(1, voters...)
		c.stopHosts(voters...)
		c.checkError(termraft.AcceptDataLossFS(c.disks[7], c.getDataDir(7)))
		c.startHosts(7)
		time.Sleep(5 * electionTimeout) // host 7 gets the group's record
		c.partitionHosts(listHosts(1, 5), voters)
		c.startHosts(6, 8)
		time.Sleep(5 * electionTimeout) // it finds the group lost, and waits for the catalog
		c.stopHosts(6, 8)
		c.network.HealAll()
		time.Sleep(10 * electionTimeout)
		c.startHosts(6, 8)
		c.waitForVoters(voters...)
		c.commitCommand(6, 1, "new")
	})
}

func TestAcceptDataLossKeepsAGroupOfWhichAMemberMayHaveData(t *testing.T) {
	runDeployment(t, 8, placement{1: {6, 7, 8}}, func(c *directoryCluster) {
		c.stopHosts(8)
		c.wipeHosts(6, 7)
		c.startHosts(6, 7)
		expectError(c.T, termraft.AcceptDataLossFS(c.disks[7], c.getDataDir(7)), vfs.ErrLocked)
		expectMessage(c.T, termraft.AcceptDataLossFS(c.disks[7], "/absent"), "/absent")
		c.stopHosts(7)
		c.checkError(termraft.AcceptDataLossFS(c.disks[7], c.getDataDir(7)))
		c.startHosts(7)
		c.expectNoAnswers(1, 6, 7)
		c.startHosts(8)
		c.expectNoAnswers(1, 6, 7, 8)
		c.stopHosts(8)
		c.wipeHosts(6, 7)
		c.expectRecovery(8, nil, []hostID{6, 7}, 1, 0)
		c.startHosts(8, 6, 7)
		c.waitForVoters(6, 7, 8)
		c.expectCommandsEverywhere("first")
	})
}

func TestLocateGroupFollowsMembershipChanges(t *testing.T) {
	runManagedDeployment(t, 8, func(c *directoryCluster) {
		c.moveGroup(1, listHosts(6, 8), listHosts(1, 3))
		c.waitForLocation(8, 1, 1, 2, 3)
		c.stopHosts(7)
		c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 7))
		c.waitWithin(electionTimeout, "the location lists the learner", func() bool {
			location, _ := c.hosts[8].LocateGroup(c.Context(), 1)
			return slices.Equal(location.Others, []hostID{7})
		})
	})
}

func TestCallbackLeavesAStoppedGroupStopped(t *testing.T) {
	runManagedDeployment(t, 3, func(c *directoryCluster) {
		c.checkError(c.getGroup(3, 1).Stop(c.Context()))
		time.Sleep(recoveryBound)
		expectTrue(c.T, c.getGroup(3, 1) == nil, "the callback has started a stopped group")
		c.waitForVoters(3)
	})
}
