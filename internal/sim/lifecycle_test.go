package sim

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (s *script) getCatalogState(id wire.HostID) *catalogstate.State {
	return s.getHost(id).getReplica(s.catalog).machine.StateMachine.(*catalogMachine).State
}

func TestLifecycle_DivergedCatalogReplicaRebuildsItself(t *testing.T) {
	runScript(t, getCatalogSettings(3, 3), 2, func(s *script) {
		state := s.getCatalogState(3)
		state.PastMembers = append(state.PastMembers, 99)
		s.crashHosts(2) // a restart causes a check
		s.getHost(2).start()
		s.waitUntil(10*electionTimeout, "the rebuild", func() bool {
			return !slices.Contains(state.PastMembers, 99) && s.findUnsettledMember(s.catalog) == ""
		})
	})
}

// interruptMoveToHost4 cancels a move after its destination has got the messages that isHeld rejects.
func (s *script) interruptMoveToHost4(isHeld func(m message) bool, hasBegun func() bool) {
	held := s.holdFrames(func(m message) bool { return m.Group == s.group.id && isHeld(m) })
	s.placeGroup(0, 1, 2, 4)
	s.waitUntil(5*electionTimeout, "the start of the move", hasBegun)
	s.getHost(4).isolate(15 * electionTimeout)
	held.stop()
	s.placeGroup(0, 1, 2, 3)
	s.waitForMembers(14*electionTimeout, 1, 2, 3)
	s.waitUntil(30*electionTimeout, "the deletion", func() bool {
		return !s.getHost(4).keepsMovedReplica(s.group) && s.getHost(4).process.findLeak() == ""
	})
}

func TestLifecycle_DestinationThatNoLeaderHasReachedIsStopped(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		s.interruptMoveToHost4(func(m message) bool { return m.receiver == 4 }, func() bool { return s.hasMembers(1, 2, 3, 4) })
	})
}

func TestLifecycle_InterruptedMoveLeavesNoSuspendedTransfer(t *testing.T) {
	settings := getPlacementSettings(4, 3)
	settings.snapshotPaddingBytes = 3000
	settings.limits.ChunkBytes = 400
	runScript(t, settings, 2, func(s *script) {
		for id := range wire.HostID(3) {
			s.compactLog(id + 1)
		}
		chunkCount := 0
		s.interruptMoveToHost4(func(m message) bool {
			if m.Kind == wire.KindChunk {
				chunkCount++
			}
			return m.Kind == wire.KindChunk && chunkCount > 3
		}, func() bool { return chunkCount > 4 })
	})
}

func TestLifecycle_ReplicaThatWaitsToJoinAManagedGroupKeepsRunning(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		s.requireAlways(15*electionTimeout, "the replica of host 4", func() bool {
			return s.getReplica(4) != nil && !s.getReplica(4).handle.GetView().Removed
		})
	})
}

func TestLifecycle_ReplicaThatWasRemovedByHandKeepsItsLog(t *testing.T) {
	runScript(t, getCatalogSettings(3, 3), 2, func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
		s.requireAlways(10*electionTimeout, "the log of host 3", func() bool { return s.getReplica(3) != nil })
	})
}

func TestLifecycle_TombstoneKeepsItsTerm(t *testing.T) {
	runScript(t, getPlacementSettings(4, 3), 2, func(s *script) {
		s.moveGroup(1, 2, 4)
		term := s.getRaft(3).GetTerm()
		s.waitUntil(10*electionTimeout, "the deletion", func() bool { return !s.getHost(3).keepsMovedReplica(s.group) })
		s.runFor(electionTimeout)
		s.getHost(3).process.startGroup(s.group)
		s.runFor(electionTimeout / 10)
		state := s.getRaft(3).GetHardState()
		s.require(state.Tombstone && state.Term == term, "the state is %+v, expected a tombstone of term %d", state, term)
	})
}

func TestLifecycle_RemovedReplicaIsDeletedAfterAMoveBackThatNeverBegins(t *testing.T) {
	runScript(t, getPlacementSettings(8, 1), 2, func(s *script) {
		s.moveGroup(7) // which is no member of the catalog, so that its requests can be held
		s.moveGroup(8)
		requests := s.holdFrames(isMoveRequest)
		s.placeGroup(0, 7)
		s.runFor(4 * electionTimeout)
		s.require(s.getHost(7).keepsMovedReplica(s.group), "host 7 has deleted a replica that a move needs")
		s.placeGroup(0, 6)
		s.runFor(electionTimeout)
		s.settings.hasOnlyPlannedChanges = false
		s.waitForSuccess(s.changeMember(8, wire.ChangeAddNonVoter, 5)) // supersedes the recorded move
		s.runFor(electionTimeout)
		requests.stop()
		s.waitUntil(20*electionTimeout, "the deletion", func() bool { return !s.getHost(7).keepsMovedReplica(s.group) })
	})
}
