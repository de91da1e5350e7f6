package termraft_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	planner "github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// planInitialVoters returns the voters that the planner chooses for new groups.
func planInitialVoters(hostCount, groupCount int) map[groupID][]hostID {
	var view planner.View
	for id := range wire.HostID(hostCount) {
		view.Hosts = append(view.Hosts, planner.Host{ID: id + 1, AcceptsReplicas: true})
	}
	for id := range wire.GroupID(groupCount) {
		view.Groups = append(view.Groups, planner.Group{ID: id + 1, VoterCount: 3})
	}
	voters := map[groupID][]hostID{}
	for _, move := range planner.MakePlan(&view).Moves {
		id := groupID(move.Group)
		voters[id] = slices.DeleteFunc(append(voters[id], hostID(move.Add)), func(h hostID) bool { return h == hostID(move.Remove) })
		slices.Sort(voters[id])
	}
	return voters
}

func TestClusterThatStartsInThePlannersLayoutMovesNothing(t *testing.T) {
	runVariants(t, map[string]int{"disjoint sets": 21, "leftover hosts": 20}, func(t *testing.T, hostCount int) {
		runEmptyDeployment(t, 5, func(c *directoryCluster) {
			layout := planInitialVoters(hostCount, 4*hostCount)
			startGroups := func(host hostID) {
				for id := range groupID(len(layout)) {
					if voters := layout[id+1]; slices.Contains(voters, host) {
						config := termraft.GroupConfig{ID: id + 1, StateMachine: newCommandList(), InitialVoters: voters, VoterCount: 3}
						_, err := c.hosts[host].StartGroup(config)
						c.checkError(err)
					}
				}
			}
			c.usesCallback = true
			c.configure = func(config *termraft.Config) {
				c.configureZone(config)
				config.Zone, config.DeadHostTimeout = "", time.Hour
				for _, id := range listHosts(1, hostID(hostCount)) {
					config.Peers[id] = c.getAddress(id)
				}
			}
			c.deployGroups(nil)
			for _, host := range c.hostIDs {
				startGroups(host)
			}
			for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(hostCount - 5) {
				host := hostID(index + 6)
				c.startHosts(host)
				time.Sleep(electionTimeout / 2) // it registers meanwhile
				startGroups(host)
				time.Sleep(time.Duration(index%4) * electionTimeout)
				expectEqual(c.T, "active moves", fmt.Sprint(c.describePlacement().ActiveMoves), "[]")
			}
			c.waitForPlacement()
			for _, group := range c.describeCluster(1).Groups {
				expectEqual(c.T, fmt.Sprint("voters of group ", group.ID), fmt.Sprint(group.Voters), fmt.Sprint(layout[group.ID]))
			}
		})
	})
}
