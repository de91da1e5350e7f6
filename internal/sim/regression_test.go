package sim

import (
	"testing"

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

// A learner that could not restore its snapshot was promoted. It replaced the only intact voter, which ended the group.
func TestRegression_DamagedLearnerIsNotPromoted(t *testing.T) {
	settings := getScriptSettings(3)
	settings.inlineBytes = 1
	runScript(t, settings, 3, func(s *script) {
		s.compactLog(3)
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
		s.runFor(electionTimeout)
		h := s.getHost(3)
		h.hasForgotten, h.hasFlippedBit = true, true
		for _, file := range listFiles(h.disk.memory, dataDirectory+"/snapshots") {
			s.require(h.disk.memory.FlipBit(file, 0) == nil, "cannot flip bit 0 of %s", file)
		}
		h.restart(false, 0)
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
