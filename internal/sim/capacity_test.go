package sim

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const sizedReplicaBytes = 64 << 10

// getCapacitySettings returns managed groups of three voters, whose snapshots have sizedReplicaBytes.
func getCapacitySettings(hostCount, groupCount int) settings {
	s := getPlacementSettings(hostCount, 3)
	s.groupCount = groupCount
	s.volumeBytes = 4 << 20
	s.snapshotPaddingBytes = sizedReplicaBytes
	s.limits.SnapshotLogBytes = 100
	return s
}

func (s *script) countReplicas(id wire.HostID) (count int) {
	for _, g := range s.groups {
		if g.membership.HasHost(id) {
			count++
		}
	}
	return count
}

func (s *script) getCondition(id wire.HostID) placement.Condition {
	if condition := s.readCatalog().Hosts[id].Condition; condition != nil {
		return *condition
	}
	return placement.Condition{}
}

// commitEverywhere makes each group commit twice, which also gives it a snapshot.
func (s *script) commitEverywhere() {
	for range 2 {
		s.requireCommits(func(*groupRecord) bool { return true })
	}
}

func TestCapacity_RepairUsesOnlyTheSpareSpace(t *testing.T) {
	runScript(t, getCapacitySettings(4, 32), 4, func(s *script) {
		s.commitEverywhere()
		s.runFor(5 * electionTimeout)
		volumeBytes := s.settings.volumeBytes
		marginBytes := volumeBytes/10 + volumeBytes/16 // the planner's and the log's
		for _, h := range s.hosts[:3] {
			h.writeForeignFile(marginBytes + 4*sizedReplicaBytes + sizedReplicaBytes/2)
		}
		s.runFor(5 * electionTimeout)
		s.crashHosts(4)
		s.runFor(deadHostTimeout + 20*electionTimeout)
		count := s.countReplicas(4)
		s.require(count >= 24-3*4 && count <= 24-3, "host 4 keeps %d of 24 replicas, expected 12 to 21", count)
		for _, h := range s.hosts[:3] {
			freeBytes := volumeBytes - h.disk.memory.UsedBytes()
			s.require(freeBytes >= marginBytes, "host %d has %d free bytes, expected %d", h.id, freeBytes, marginBytes)
		}
		s.commitEverywhere()
		for _, h := range s.hosts {
			h.removeForeignFile()
		}
		s.waitUntil(15*electionTimeout, "the rest of the repair", func() bool { return s.countReplicas(4) == 0 })
	})
}

func TestCapacity_FullHostLosesItsReplicasAfterTheTimeout(t *testing.T) {
	runScript(t, getCapacitySettings(4, 1), 2, func(s *script) {
		s.getHost(3).writeForeignFile(0)
		s.requireMembersFor(deadHostTimeout, 1, 2, 3)
		s.waitForMembers(10*electionTimeout, 1, 2, 4)
	})
}

func TestCapacity_CrashingHostLosesItsReplicas(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		for range 10 {
			s.getHost(3).restart(false, 0)
			s.runFor(3 * electionTimeout)
		}
		s.require(s.hasMembers(1, 2, 4), "the members are %v", s.group.membership.ListHosts())
		s.waitUntil(20*electionTimeout, "a stable run", func() bool { return s.getCondition(3).Fault == placement.Live })
	})
}

func TestCapacity_StableRunsAreNoCrashLoop(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 1, func(s *script) {
		for range 8 {
			s.getHost(3).restart(false, 0)
			s.requireMembersFor(15*electionTimeout, 1, 2, 3)
		}
	})
}

func TestCapacity_ShrinkingRemovesTheHaltedVoter(t *testing.T) {
	runScript(t, getPlacementSettings(5, 5), 4, func(s *script) {
		halted := wire.HostID(s.seed + 1)
		s.getReplica(halted).state.shouldPanic = true
		s.commitEntries(1, 1)
		s.runFor(electionTimeout / 4)
		s.requireAgentCall(1, func(a *catalog.Agent) *catalog.Call { return a.PlaceGroup(1, nil, 4) })
		others := slices.DeleteFunc([]wire.HostID{1, 2, 3, 4, 5}, func(id wire.HostID) bool { return id == halted })
		s.waitForMembers(15*electionTimeout, others...)
	})
}

func TestCapacity_LateReportChangesNoCondition(t *testing.T) {
	runScript(t, getCapacitySettings(6, 1), 2, func(s *script) {
		replayCommands := s.recordCommands()
		s.getHost(6).writeForeignFile(0)
		s.waitUntil(5*electionTimeout, "a report", func() bool { return s.getCondition(6).IsFull })
		s.getHost(6).removeForeignFile()
		s.runFor(6 * electionTimeout)
		version := s.readCatalog().Hosts[6].ConditionVersion
		replayCommands()
		s.require(s.readCatalog().Hosts[6].ConditionVersion == version, "a late report has been applied")
	})
}

func TestCapacity_GrowingLogsCauseFewReports(t *testing.T) {
	runScript(t, getCapacitySettings(4, 8), 1, func(s *script) {
		versions := map[uint64]bool{}
		for end := s.now + 60*electionTimeout; s.now < end; s.runFor(electionTimeout / 4) {
			s.commitEverywhere()
			versions[s.readCatalog().Hosts[1].ConditionVersion] = true
		}
		s.require(len(versions) >= 2 && len(versions) <= 5, "host 1 has made %d reports, expected 2 to 5", len(versions))
	})
}

// The time doubles with each cancellation of the group's learner, although each host is tried only once.
func TestCapacity_SlowLearnerGetsMoreTimeOnTheNextHost(t *testing.T) {
	runScript(t, getPlacementSettings(6, 3), 1, func(s *script) {
		for id := wire.HostID(4); id <= 6; id++ {
			s.getHost(id).process.stopGroup(s.getReplica(id))
		}
		s.placeGroup(4)
		hasLearner := func() bool { return len(s.group.membership.Learners) > 0 }
		s.waitUntil(3*electionTimeout, "a learner", hasLearner)
		first := s.group.membership.Learners[0].Host
		s.waitUntil(30*electionTimeout, "another learner", func() bool {
			return hasLearner() && s.group.membership.Learners[0].Host != first
		})
		s.requireMembersFor(35*electionTimeout, s.group.membership.ListHosts()...)
	})
}
