package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const deadHostTimeout = 4 * electionTimeout

// getPlacementSettings returns one managed group on the first voterCount hosts.
func getPlacementSettings(hostCount, voterCount int) settings {
	s := getCatalogSettings(hostCount, voterCount)
	s.isManaged = true
	s.hasOnlyPlannedChanges = true
	s.deadHostTimeout = deadHostTimeout
	s.auditRate = 0
	return s
}

func (s *script) hasMembers(expected ...wire.HostID) bool {
	return slices.Equal(s.group.membership.ListHosts(), expected)
}

func (s *script) waitForMembers(timeout time.Duration, expected ...wire.HostID) {
	s.waitUntil(timeout, fmt.Sprint("the members ", expected), func() bool { return s.hasMembers(expected...) })
}

func (s *script) requireMembersFor(duration time.Duration, expected ...wire.HostID) {
	s.requireAlways(duration, fmt.Sprint("the members ", expected), func() bool { return s.hasMembers(expected...) })
}

func (s *script) placeGroup(voterCount int, voters ...wire.HostID) {
	s.requireAgentCall(2, func(a *catalog.Agent) *catalog.Call { return a.PlaceGroup(s.group.id, voters, voterCount) })
}

func (s *script) moveGroup(voters ...wire.HostID) {
	s.placeGroup(0, voters...)
	s.waitForMembers(10*electionTimeout, voters...)
}

func isMoveRequest(m message) bool { return m.hasAgentField("moves") }

func TestPlacement_LateRequestMovesNothing(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		requests := s.holdFrames(isMoveRequest)
		s.placeGroup(0, 1, 2, 4)
		s.runFor(electionTimeout)
		requests.stop()
		s.waitForMembers(10*electionTimeout, 1, 2, 4)
		s.moveGroup(1, 2, 3)
		for _, leader := range []wire.HostID{1, 2} { // the catalog's leader sends itself no frame
			s.transferLeadership(leader)
			s.deliverFrames(requests.frames...)
			s.requireMembersFor(electionTimeout, 1, 2, 3)
		}
	})
}

func TestPlacement_LateCommandChangesNoPlacement(t *testing.T) {
	runScript(t, getPlacementSettings(6, 3), 2, func(s *script) {
		replayCommands := s.recordCommands()
		s.requireAgentCall(6, func(a *catalog.Agent) *catalog.Call { return a.PlaceGroup(1, []wire.HostID{1, 2, 4}, 0) })
		s.waitForMembers(10*electionTimeout, 1, 2, 4)
		s.moveGroup(1, 2, 3)
		replayCommands()
		s.requireMembersFor(3*electionTimeout, 1, 2, 3)
	})
}

func TestPlacement_LateCommandResumesNoCanceledDecommission(t *testing.T) {
	runScript(t, getPlacementSettings(6, 5), 2, func(s *script) {
		replayCommands := s.recordCommands()
		s.getHost(6).process.stopGroup(s.getReplica(6))
		err := s.runAgentCall(6, func(a *catalog.Agent) *catalog.Call { return a.DecommissionHost(3) })
		s.require(err != nil, "host 3 is decommissioned without a replacement")
		s.requireAgentCall(2, func(a *catalog.Agent) *catalog.Call { return a.RecommissionHost(3) })
		replayCommands()
		s.require(!s.readCatalog().Hosts[3].IsLeaving, "host 3 is leaving again")
	})
}

func TestPlacement_LateDeletionKeepsAReplicaThatHasReturned(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		s.moveGroup(1, 2, 4)
		discard := loop.DiscardGroup{ID: 1, Lineage: s.group.lineage, RemovedAt: new(s.group.membership.Position)}
		s.moveGroup(1, 2, 3)
		s.getHost(3).process.PostEvent(discard)
	})
}

func TestPlacement_DecommissionWaitsForARecordedMove(t *testing.T) {
	runScript(t, getPlacementSettings(7, 1), 2, func(s *script) {
		s.moveGroup(6) // which is no member of the catalog, so that its requests can be held
		requests := s.holdFrames(isMoveRequest)
		s.placeGroup(0, 7)
		s.runFor(electionTimeout)
		err := s.runAgentCall(2, func(a *catalog.Agent) *catalog.Call { return a.DecommissionHost(7) })
		s.require(err != nil, "host 7 is decommissioned while a move may still add it")
		requests.stop()
		s.waitUntil(15*electionTimeout, "the decommission", func() bool { return s.getHost(7).isDecommissioned })
	})
}

func TestPlacement_RepairWaitsForTheTimeout(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		s.crashHosts(3)
		s.requireMembersFor(deadHostTimeout+2*electionTimeout, 1, 2, 3)
		s.waitForMembers(10*electionTimeout, 1, 2, 4)
	})
}

func TestPlacement_RepairReplacesAHostWithAFailedDisk(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		s.failWrites(3)
		s.commitEntries(1, 1)
		s.requireMembersFor(deadHostTimeout+2*electionTimeout, 1, 2, 3)
		s.waitForMembers(10*electionTimeout, 1, 2, 4)
		s.waitUntil(10*electionTimeout, "the catalog's move", func() bool { return !s.catalog.membership.HasHost(3) })
	})
}

func TestPlacement_MassFailureWaitsForTheOperator(t *testing.T) {
	runScript(t, getPlacementSettings(7, 5), 2, func(s *script) {
		s.crashHosts(4, 5)
		s.requireMembersFor(3*deadHostTimeout, 1, 2, 3, 4, 5)
		s.requireAgentCall(2, (*catalog.Agent).ConfirmRepair)
		s.waitForMembers(10*electionTimeout, 1, 2, 3, 6, 7)
	})
}

func TestPlacement_ShrinkingRemovesAVoterThatHasJustFailed(t *testing.T) {
	runScript(t, getPlacementSettings(6, 6), 2, func(s *script) {
		s.crashHosts(6)
		s.runFor(3 * electionTimeout / 2)
		s.placeGroup(5)
		s.requireMembersFor(electionTimeout, 1, 2, 3, 4, 5, 6)
		s.waitForMembers(10*electionTimeout, 1, 2, 3, 4, 5)
	})
}

func TestPlacement_StalledLearnerGivesWay(t *testing.T) {
	runScript(t, getPlacementSettings(5, 3), 1, func(s *script) {
		s.getHost(4).process.stopGroup(s.getReplica(4))
		s.getHost(5).process.stopGroup(s.getReplica(5))
		s.placeGroup(4)
		s.waitUntil(3*electionTimeout, "a learner", func() bool { return len(s.group.membership.Learners) > 0 })
		other := 4 + 5 - s.group.membership.Learners[0].Host
		s.getHost(other).process.resumeGroup(s.group)
		s.waitForMembers(30*electionTimeout, 1, 2, 3, other)
	})
}

func TestPlacement_CreationReplacesAFailedInitialVoter(t *testing.T) {
	settings := getPlacementSettings(4, 3)
	settings.groupCount = 2 // which keeps the job active, so that it assigns voters before it notices the failure
	runScript(t, settings, 3, func(s *script) {
		s.requireDestruction(2, operationDestroy)
		s.crashHosts(wire.HostID(s.seed))
		s.createGroup(s.group, s.group.initialVoters)
		s.waitUntil(7*electionTimeout, "the creation", func() bool { return s.group.isLive() })
	})
}

func TestPlacement_MovesAreBoundedForEachHost(t *testing.T) {
	settings := getPlacementSettings(3, 2)
	settings.groupCount = 64
	limit := catalog.GetMoveLimit(settings.groupCount)
	runScript(t, settings, 1, func(s *script) {
		for _, g := range s.groups {
			s.getHost(1).callAgentOnce("PlaceGroup", electionTimeout, func(a *catalog.Agent) *catalog.Call {
				return a.PlaceGroup(g.id, nil, 3)
			})
		}
		s.waitUntil(20*electionTimeout, "three voters in each group", func() bool {
			learnerCounts := map[wire.HostID]int{}
			for _, g := range s.groups {
				for _, learner := range g.membership.Learners {
					learnerCounts[learner.Host]++
					s.require(learnerCounts[learner.Host] <= limit, "host %d has too many learners", learner.Host)
				}
			}
			return !slices.ContainsFunc(s.groups, func(g *groupRecord) bool { return len(g.membership.Voters) < 3 })
		})
	})
}

func TestScale_RepairReachesHostsBeyondTheFirstProbes(t *testing.T) {
	settings := getManyGroupsSettings(80, 80)
	settings.voterCount = 3
	settings.isSparse = true
	settings.isManaged = true
	settings.deadHostTimeout = deadHostTimeout
	runFromStart(t, settings, 1, func(s *script) {
		s.requireCatalogRecovery()
		for _, g := range s.groups { // any host may get a replica now
			g.hosts = s.hosts
			g.startsOnDemand = true
		}
		for _, h := range s.hosts {
			h.groups = append([]*groupRecord{s.catalog}, s.groups...)
		}
		s.crashHosts(75)
		s.waitUntil(deadHostTimeout+12*electionTimeout, "the repair", func() bool {
			return !slices.ContainsFunc(s.groups, func(g *groupRecord) bool { return g.membership.HasHost(75) })
		})
	})
}

// The leader cannot begin its recorded move, nor rule it out, so the decommission of its destination has to wait.
func TestPlacement_DecommissionWaitsForTheMoveOfAGroupWithoutItsDatabase(t *testing.T) {
	settings := getPlacementSettings(3, 1)
	settings.hasDatabases, settings.limits.SnapshotLogBytes, settings.limits.RetainedLogBytes = true, 100, 100
	runScript(t, settings, 2, func(s *script) {
		s.moveGroup(3) // the catalog's leader sends itself no frame
		s.commitEntries(3, 20)
		s.waitUntil(8*electionTimeout, "compaction", func() bool { return s.getRaft(3).GetBase().Index > 2 })
		requests := s.holdFrames(isMoveRequest)
		s.placeGroup(2)
		s.getReplica(3).replaceDatabase(databaseContent{}, 0)
		s.runFor(3 * electionTimeout)
		requests.stop()
		s.requireMembersFor(electionTimeout, 3)
		s.waitUntil(5*electionTimeout, "a recorded move", func() bool { return s.getRecord().Move != nil })
		destination := s.getRecord().Move.Add
		err := s.runAgentCall(1, func(a *catalog.Agent) *catalog.Call { return a.DecommissionHost(destination) })
		s.require(err != nil && s.readCatalog().Hosts[destination].IsLeaving, "the decommission returns %v", err)
	})
}
