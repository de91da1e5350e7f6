package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// These scripts reproduce bugs that random seeds have found. A script outlasts a seed, whose schedule changes with
// the code.

// isolateFirstEntry returns the host of the catalog's first leader once entry 1 is on its disk, and on no other host.
func (s *script) isolateFirstEntry() *host {
	lost := s.holdFrames(func(m message) bool { return m.Kind == wire.KindAppend })
	s.waitUntil(5*electionTimeout, "entry 1", func() bool { return len(s.catalog.durableHosts) == 1 })
	h := s.findLeader(s.catalog).process.host
	h.crash(false)
	lost.stop()
	return h
}

// The only replica with a log took a new id. It refused the others' formation, and never campaigned itself.
func TestRegression_SoleHolderOfTheFirstEntryHasANewID(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 3, func(s *script) {
		h := s.isolateFirstEntry()
		h.revertDisk(h.disk.memory.CloneWithNewIdentity(), 0)
	})
}

// A restored disk brought back entry 1 of an abandoned formation, and the replica took its group for a foreign one.
func TestRegression_UncommittedFormationIsReplaced(t *testing.T) {
	runFromStart(t, getScriptSettings(3), 3, func(s *script) {
		h := s.isolateFirstEntry()
		backup := h.disk.memory.CloneWithNewIdentity()
		injectWipe(h, 0)
		s.runFor(0)
		s.waitForConvergence()
		h.revertDisk(backup, 0)
	})
}

func (s *script) restartWithDamagedSnapshots(id wire.HostID) {
	h := s.getHost(id)
	h.hasForgotten, h.hasFlippedBit = true, true
	for _, file := range listFiles(h.disk.memory, dataDirectory+"/snapshots") {
		s.require(h.disk.memory.FlipBit(file, 0) == nil, "cannot flip bit 0 of %s", file)
	}
	h.restart(false, 0)
}

// A learner that could not restore its snapshot was promoted. It replaced the only intact voter, which ended the group.
func TestRegression_DamagedLearnerIsNotPromoted(t *testing.T) {
	settings := getScriptSettings(3)
	settings.inlineBytes = 1
	runScript(t, settings, 3, func(s *script) {
		s.compactLog(3)
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
		s.runFor(electionTimeout)
		s.restartWithDamagedSnapshots(3)
		s.runFor(electionTimeout)
		s.require(s.getReplica(3).hasDamagedSnapshot, "expected host 3 to fail its restore")
		repair := s.holdFrames(func(m message) bool { return m.Kind == wire.KindChunkRequest })
		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, 3))
		s.requireAlways(3*electionTimeout, "host 3 is a learner", func() bool {
			return len(s.getRaft(1).GetMembership().Voters) == 2
		})
		repair.stop()
	})
}

// A follower acknowledged a synced entry, and replaced it with the next leader's in the same step. The checker took the
// acknowledged term from the log after that step, and so reported a loss.
func TestRegression_AcknowledgedEntryIsReplacedInTheSameStep(t *testing.T) {
	runScript(t, getScriptSettings(5), 3, func(s *script) {
		term, index := s.getRaft(1).GetTerm(), s.getLastIndex(1)+1
		s.partition(hostIDs{1, 5}, hostIDs{2, 3, 4})
		s.getReplica(1).propose(term)
		key := termKey{s.getRaft(5).GetHardState().Replica, term}
		s.waitUntil(electionTimeout, "the sync on host 5", func() bool { return s.group.durableIndexes[key] == index })
		s.getHost(5).process.pause(3 * electionTimeout)
		s.partition(hostIDs{1}, hostIDs{2, 3, 4, 5})
		successor := s.holdFrames(func(m message) bool { return m.receiver == 5 && m.Term > term })
		s.runFor(5 * electionTimeout / 2)
		// The frames wait in the input of host 5, so that the step which completes its write also reads them.
		for _, held := range successor.stop().frames {
			s.getHost(5).process.receive(held.frame)
		}
		isReplaced := false
		observer := s.observeMessages(func(m message) {
			if m.Kind == wire.KindAppendResponse && m.sender == 5 && m.Term == term {
				isReplaced = getTermAt(s.getRaft(5), index) > term
			}
		})
		s.waitUntil(electionTimeout, "an acknowledgement of the replaced entry", func() bool { return isReplaced })
		observer.stop()
	})
}

// A removed replica learned of its group's destruction only from a poll, whose interval depends on DeadHostTimeout. The
// checker expected the deletion within a number of election timeouts, which can be shorter.
func TestRegression_RemovedReplicaLearnsOfTheDestructionFromItsPoll(t *testing.T) {
	settings := getScriptSettings(9)
	settings.fanout, settings.deadHostTimeout = 2, 2*pollsPerDeadHostTimeout*catalogTimeouts*electionTimeout
	runScript(t, settings, 2, func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 7))
		s.runFor(10 * electionTimeout)
		s.requireDestruction(1, operationDestroy)
		s.runFor(10 * electionTimeout)
		h := s.getHost(7)
		s.require(h.storesEndedLineage(s.group) && h.isWaitingForPoll(s.group), "expected host 7 to wait for its poll")
		s.requireConvergence()
		s.require(!h.storesEndedLineage(s.group), "host 7 stores destroyed group %d", s.group.id)
	})
}

// A committed call waits until its entry is applied. That needed a new snapshot, which no leader sends to a removed replica.
func TestRegression_RemovedReplicaWithADamagedSnapshotReleasesItsCalls(t *testing.T) {
	settings := getScriptSettings(3)
	settings.inlineBytes = 1
	restoreDelays := map[string]time.Duration{"damage found first": 0, "removed first": 2 * electionTimeout}
	runVariants(t, settings, 2, restoreDelays, func(s *script, restoreDelay time.Duration) {
		s.compactLog(3)
		s.holdFrames(func(m message) bool { return m.Kind == wire.KindChunkRequest })
		s.restartWithDamagedSnapshots(3)
		s.runFor(0)
		r := s.getReplica(3)
		r.stuckUntil = s.now + restoreDelay
		s.runFor(electionTimeout / 2)
		commit := s.group.getCommit()
		r.propose(0)
		s.waitUntil(electionTimeout, "the commit", func() bool { return s.group.getCommit() > commit })
		s.require(r.process.loop.CountRequests(r.handle) > 0, "expected host 3 to keep its call")
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
		s.runFor(5 * electionTimeout)
		s.require(r.hasDamagedSnapshot && r.getRaft().IsRemoved(), "expected a removed replica that has failed its restore")
		count := r.process.loop.CountRequests(r.handle)
		s.require(count == 0, "host 3 keeps %d requests", count)
	})
}

// The checker opened the image of a directory of format 1 without its migration. So the clone, unlike a real process, had
// no incarnation, and passed for the empty successor of its lost original.
func TestRegression_CloneOfALostHostOfFormat1IsRefused(t *testing.T) {
	runScript(t, getScriptSettings(5), 2, func(s *script) {
		h := s.getHost(5)
		h.isOffline = true
		injectUpgrade(h, 0)
		s.loseHosts(5)
		s.runFor(10 * electionTimeout)
		s.requireDeclaration(1, 5)
		s.runFor(2 * electionTimeout)
		h.isOffline = false
		h.start()
		for range 20 { // each draws one of two addresses
			injectClone(h, 0)
		}
		s.require(s.report.Counts["refused clone"] > 0, "no host has checked the clone")
		s.emptyLostHosts()
	})
}

// Only host 3 has the catalog's final membership, and it cannot vote. The others' joint one has no majority, but the
// inventory judged only the final one, and so refused every rebuild.
func TestRegression_CatalogThatCannotLeaveAJointMembershipIsRebuilt(t *testing.T) {
	runScript(t, getCatalogSettings(6, 1), 2, func(s *script) {
		h := s.getHost(3)
		leader := h.getReplica(s.catalog)
		s.waitForSuccess(leader.transferTo(3))
		isReplaced := func() bool { return !leader.getRaft().GetMembership().HasHost(3) }
		final := s.holdFrames(func(m message) bool { return m.sender == 3 && isReplaced() })
		leader.changeMembership(wire.MembershipChange{Kind: wire.ChangeAdd, Host: 6, Replaces: 3}, 0)
		s.waitUntil(5*electionTimeout, "the final membership", isReplaced)
		s.loseHosts(4, 5)
		s.runFor(10 * s.settings.diskDelay)
		h.revertDisk(h.disk.memory.CloneWithNewIdentity(), 0)
		final.stop()
		s.runFor(3 * electionTimeout)
		s.require(s.findLeader(s.catalog) == nil && s.getHost(1).getRaft(s.catalog).GetMembership().IsJoint(),
			"expected a joint membership without a leader")
		s.requireRebuild(1, 4, 5)
		s.emptyLostHosts()
	})
}
