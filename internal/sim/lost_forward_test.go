package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestOvertakenForwardEndsAsNotLeaderAndIsNeverAppended(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		s.commitEntries(3, 1)
		delayed := s.holdMessages(wire.KindForward, 3, 1)
		lost := s.getReplica(3).propose(0)
		s.waitForFrames(delayed).stop()
		s.commitEntries(3, 1)
		s.require(lost.request.IsDone(), "the overtaken call still waits")
		result := lost.getResult()
		s.require(result.Outcome == request.NotLeader && errors.Is(result.Err, request.ErrForwardLost),
			"the result is %+v, expected NotLeader and ErrForwardLost", result)
		lastIndex := s.getLastIndex(1)
		s.releaseFrames(delayed)
		s.runFor(electionTimeout / 10)
		s.require(s.getLastIndex(1) == lastIndex, "the last index is %d, expected %d", s.getLastIndex(1), lastIndex)
	})
}

func TestForwardWithinASnapshotDoesNotCountAsOvertaken(t *testing.T) {
	runScript(t, getSnapshotSettings(), 3, func(s *script) {
		lost := s.holdFrames(func(m message) bool { return m.receiver == 3 })
		skipped := s.getReplica(3).propose(0)
		s.waitUntil(electionTimeout, "the commit", func() bool { return skipped.appliedAt.Index != 0 })
		s.waitForSuccess(s.submitCall(1, request.KindSnapshot))
		// Only a clock jump lets the leader compact within the proposal's deadline.
		s.runFor(electionTimeout / 5)
		s.getHost(1).process.clockOffset += 3 * electionTimeout
		s.waitUntil(electionTimeout, "compaction", func() bool { return s.getRaft(1).GetBase().Index > 0 })
		lost.stop()
		s.waitUntil(electionTimeout, "the snapshot", func() bool { return s.getRaft(3).GetBase().Index > 0 })
		s.commitEntries(3, 1)
		s.require(!skipped.request.IsDone(), "the call has ended with %+v", *skipped.getResult())
	})
}

// A rejection of the duplicate would overtake the commit of the original, and the follower would propose the command again.
func TestDuplicateForwardIsAppendedOnce(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		lastIndex := s.getLastIndex(1)
		forwards := s.holdMessages(wire.KindForward, 3, 1)
		proposal := s.getReplica(3).propose(0)
		frames := s.waitForFrames(forwards).stop().frames
		s.getHost(1).stallDisk(electionTimeout / 10)
		s.getHost(2).stallDisk(electionTimeout / 10)
		s.deliverFrames(slices.Concat(frames, frames)...)
		s.waitForSuccess(proposal)
		s.runFor(electionTimeout)
		s.require(s.getLastIndex(1) == lastIndex+1, "the last index is %d, expected %d", s.getLastIndex(1), lastIndex+1)
	})
}
