package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestRemovalAwaitsTheRejectionOfASlowForward(t *testing.T) {
	runScript(t, getScriptSettings(5), 3, func(s *script) {
		forwards := s.holdFrames(func(m message) bool { return m.Group == s.group.id && m.Kind == wire.KindForward })
		proposal := s.getReplica(2).propose(0)
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 2))
		s.waitUntil(electionTimeout/4, "the notice of the removal", s.getRaft(2).IsRemoved)
		s.runFor(electionTimeout / 2)
		s.deliverFrames(forwards.stop().frames...)
		s.waitForResults(proposal)
		s.require(proposal.getResult().Outcome == request.NotLeader, "the result is %+v", *proposal.getResult())
	})
}

// removeLaggingHost removes host 2 while its window is full, so that it has not been sent the entries of its proposals.
func (s *script) removeLaggingHost() (proposals []*call, acknowledgements *hold) {
	acknowledgements = s.holdFrames(func(m message) bool {
		return m.sender == 2 && (m.Kind == wire.KindAppendResponse || m.Kind == wire.KindBatchDurable)
	})
	s.commitEntries(1, 5)
	s.runFor(electionTimeout / 50) // so that no forward shares a frame with an acknowledgement
	proposals = s.proposeMany(2, 3)
	s.runFor(electionTimeout / 50)
	s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 2))
	s.runFor(electionTimeout / 50) // until the joint membership has ended
	return proposals, acknowledgements
}

func getNarrowWindowSettings() settings {
	s := getScriptSettings(5)
	s.limits.GroupWindowBytes = wire.EntryOverheadBytes
	return s
}

func TestRemovalLetsALaggingHostSeeItsProposalsCommit(t *testing.T) {
	runScript(t, getNarrowWindowSettings(), 3, func(s *script) {
		proposals, acknowledgements := s.removeLaggingHost()
		late := s.getReplica(2).propose(0)
		s.runFor(electionTimeout / 50)
		s.deliverFrames(acknowledgements.stop().frames...)
		s.waitForSuccess(proposals...)
		s.waitUntil(electionTimeout/4, "the notice of the removal", s.getRaft(2).IsRemoved)
		s.waitForResults(late)
		s.require(late.getResult().Outcome == request.NotLeader, "a call after the removal has %+v", *late.getResult())
	})
}

func TestRemovalReleasesAHostThatNeverCatchesUp(t *testing.T) {
	runScript(t, getNarrowWindowSettings(), 3, func(s *script) {
		s.removeLaggingHost()
		s.waitUntil(3*electionTimeout, "the notice of the removal", s.getRaft(2).IsRemoved)
	})
}

func TestLateAppendDoesNotUndoTheNoticeOfARemoval(t *testing.T) {
	runScript(t, getScriptSettings(5), 1, func(s *script) {
		appends := s.holdFrames(func(m message) bool { return m.Group == s.group.id && m.receiver == 2 && m.Kind == wire.KindAppend })
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 2))
		s.waitUntil(electionTimeout/4, "the notice of the removal", s.getRaft(2).IsRemoved)
		s.deliverFrames(appends.stop().frames[0])
		s.runFor(electionTimeout / 4)
		s.require(s.getRaft(2).IsRemoved(), "the late append has cleared the removal on host 2")

		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, 2))
		s.waitUntil(electionTimeout/4, "the same leader has added host 2 again", func() bool { return !s.getRaft(2).IsRemoved() })
	})
}

func TestRemovedHostWithANewReplicaIDGetsNoEntries(t *testing.T) {
	runScript(t, getNarrowWindowSettings(), 3, func(s *script) {
		_, acknowledgements := s.removeLaggingHost()
		acknowledgements.stop()
		s.getHost(2).replaceDisk(vfs.NewMemory(), 0)
		s.waitUntil(electionTimeout, "the start of the empty replica", func() bool {
			return s.getHost(2).process != nil && s.getHost(2).getRaft(s.group) != nil
		})
		s.requireAlways(2*electionTimeout, "host 2 gets no entry", func() bool { return s.getLastIndex(2) == 0 })
	})
}
