package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestInitFailsWhileAnyHostIsInitialized(t *testing.T) {
	runScript(t, getCatalogSettings(6, 3), 2, func(s *script) {
		s.wipeHosts(0, 1, 2, 3, 4, 5)
		for _, id := range (hostIDs{1, 3, 6}) {
			err := s.runAgentCall(id, (*catalog.Agent).InitCluster)
			s.require(errors.Is(err, catalog.ErrClusterExists), "InitCluster on host %d returned %v", id, err)
		}
	})
}

func TestInitWaitsForEqualListsOfInitialVoters(t *testing.T) {
	runFromStart(t, getScriptSettings(4), 2, func(s *script) {
		h := s.getHost(2)
		h.peers = buildPeers(1, 2, 3)
		h.restart(false, 0)
		s.requireAlways(3*electionTimeout, "no first entry", func() bool { return s.catalog.lineage == 0 })
		h.peers = s.getHost(1).peers
		h.crash(false)
	})
}

func TestInitRestartsAfterTheOtherVotersAreWiped(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 3, func(s *script) {
		s.isolateFirstEntry()
		s.wipeHosts(0, 2, 3)
	})
}

func TestPowerLossAtEveryStepOfInit(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 60, func(s *script) {
		s.crashAtStep(wire.HostID(1+s.seed%2), 1+s.seed/2, electionTimeout)
	})
}

// The retired host is the sole voter of its group, so it commits, and sends heartbeats to the empty host.
func TestEmptyHostJoinsNeitherOfTwoIncarnations(t *testing.T) {
	runScript(t, getCatalogSettings(5, 3), 3, func(s *script) {
		retired := s.getHost(1)
		retired.startRetiredHost(1, time.Hour)
		s.runFor(2 * electionTimeout)
		leader := retired.getReplica(retired.cluster.groups[0])
		s.waitForSuccess(leader.changeMembership(wire.MembershipChange{Kind: wire.ChangeAdd, Host: 5}, 0))
		s.wipeHosts(0, 5)
		s.requireAlways(3*electionTimeout, "host 5 has no incarnation", func() bool { return s.getIncarnation(5) == 0 })
	})
}

// A connection outlasts the moment at which one of its ends takes an incarnation, so the handshake is not enough.
func TestFramesOfAnotherIncarnationAreDropped(t *testing.T) {
	runScript(t, getScriptSettings(5), 2, func(s *script) {
		s.getHost(2).restart(false, 0) // ids from an earlier boot would be replaced after a foreign watermark
		s.getHost(1).startRetiredHost(5, time.Hour)
		foreign := s.holdFrames(func(m message) bool { return m.sender == 1 })
		s.runFor(2 * electionTimeout)
		s.require(len(foreign.frames) > 0, "the retired host has sent nothing")
		s.deliverFrames(foreign.stop().frames...)
		s.runFor(electionTimeout)
	})
}

// No witness is reachable. The disk is from before the initialization, but has the replica id that entry 1 names.
func TestUninitializedHostReplacesItsReplicaIDs(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 2, func(s *script) {
		h := s.getHost(3)
		s.waitUntil(electionTimeout, "a durable replica id", func() bool {
			return h.getRaft(s.group) != nil && h.getRaft(s.group).GetDurableID() != 0
		})
		oldID, backup := s.getRaft(3).GetDurableID(), h.disk.memory.Clone()
		s.waitForConvergence()
		h.isolate(time.Hour)
		h.revertDisk(backup, 0)
		s.runFor(electionTimeout)
		s.require(s.getRaft(3).GetHardState().Replica != oldID, "host 3 kept its replica id")
	})
}

func TestStartWithoutVolumesLeavesNoTrace(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		membership := s.group.membership.Position
		injectMissingVolumes(s.getHost(1), 10*electionTimeout)
		s.runFor(10*electionTimeout - 1)
		s.require(s.getLastIndex(1) == 0 && s.getIncarnation(1) == 0, "host 1 has formed a group or a cluster")
		s.runFor(electionTimeout)
		s.waitForConvergence()
		s.require(s.group.membership.Position == membership, "the membership has changed to %+v", *s.group.membership)
	})
}

// Host 1 begins a log on each of two volumes. The second commits without host 3, which then meets only the first.
func TestFirstEntryOfAnEarlierInitCannotCommit(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 3, func(s *script) {
		appends := s.holdFrames(func(m message) bool { return m.receiver == 3 && m.Kind == wire.KindAppend })
		s.isolateFirstEntry()
		returnAt := s.now + 5*electionTimeout
		injectMissingVolume(s.getHost(1), returnAt-s.now)
		s.waitUntil(4*electionTimeout, "the second init", func() bool { return s.incarnation != 0 })
		s.partition(hostIDs{1}, hostIDs{2}, hostIDs{3})
		s.runFor(returnAt + 1 - s.now)
		appends.stop()
		s.partition(hostIDs{1, 3}, hostIDs{2})
		s.requireAlways(10*electionTimeout, "host 1 has no incarnation", func() bool { return s.getIncarnation(1) == 0 })
		s.partition(hostIDs{1, 2, 3})
	})
}

// Host 2 has entry 1, and needs the vote of the replica of host 3 that this entry names.
func TestRepeatedInitKeepsTheMajorityOfAFirstEntry(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 3, func(s *script) {
		held := s.holdFrames(func(m message) bool {
			return m.receiver == 3 && m.Kind == wire.KindAppend ||
				m.Kind == wire.KindAppendResponse && len(s.catalog.durableHosts) == 2
		})
		s.waitUntil(5*electionTimeout, "entry 1 on host 2", func() bool { return len(s.catalog.durableHosts) == 2 })
		s.partition(hostIDs{1, 3}, hostIDs{2})
		s.wipeHosts(0, 1)
		s.runFor(10 * electionTimeout)
		held.stop()
		s.partition(hostIDs{1, 2, 3})
		s.waitUntil(30*electionTimeout, "the end of init", func() bool { return s.incarnation != 0 })
	})
}

func TestInitFinishesWhenOneSurvivorHasTheLogAndAnotherTheIncarnation(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 3, func(s *script) {
		lost := s.holdFrames(func(m message) bool {
			return m.receiver == 2 && m.Kind == wire.KindAppend || m.receiver == 3 && s.getIncarnation(1) != 0
		})
		s.waitUntil(electionTimeout, "entry 1 on two hosts", func() bool { return len(s.catalog.durableHosts) == 2 })
		s.getHost(3).process.pause(time.Hour)
		s.waitUntil(electionTimeout, "the incarnation on host 2", func() bool { return s.getIncarnation(2) != 0 })
		s.getHost(1).crash(false)
		s.getHost(3).crash(false)
		s.getHost(3).start()
		lost.stop()
		s.waitUntil(5*electionTimeout, "the incarnation on host 3", func() bool { return s.getIncarnation(3) != 0 })
	})
}
