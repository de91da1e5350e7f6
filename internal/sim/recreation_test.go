package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host 1 hears nothing of the catalog. It still leads the destroyed group, and fills a replica that has enrolled for
// the successor.
func TestLeaderOfDestroyedGroupCostsSuccessorNoVoter(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		s.network.intercept = func(from wire.HostID, frame loop.Frame) bool {
			if from == 1 || frame.Peer == 1 {
				frame.Data = removeCatalogMessages(frame.Data)
			}
			if s.interceptFrame(from, frame) {
				s.transmit(s.getHost(from).process, frame)
			}
			return false
		}
		s.runFor(3 * electionTimeout)
		appends := s.holdMessages(wire.KindAppend, 1, 2, 3)
		s.requireDestruction(2, operationForcedDestroy)
		createGroup := func(a *catalog.Agent) *catalog.Call { return a.CreateGroup(s.group.id, s.group.initialVoters, 1) }
		s.getHost(2).callAgent(operatorTimeouts*electionTimeout, createGroup, func(error) {})
		hasEnrollment := func() bool { return len(s.getRecord().Enrollments) > 0 }
		s.waitUntil(electionTimeout, "an enrollment", hasEnrollment)
		enrollments := s.getRecord().Enrollments
		h := s.getHost(enrollments[0].Host)
		h.process.resumeGroup(s.group)
		appends.stop()
		s.waitUntil(electionTimeout, "the destroyed log", func() bool { return h.getRaft(s.group).GetLastIndex() > 0 })
		s.waitUntil(electionTimeout, "its deletion", func() bool { return h.getRaft(s.group).GetLastIndex() == 0 })
		s.require(h.getRaft(s.group).GetHardState().Replica == enrollments[0].Replica, "the enrolled replica id is gone")
	})
}
