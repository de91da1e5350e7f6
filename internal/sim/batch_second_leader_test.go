package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRecordFromSecondLeaderHaltsTheFollower(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.commitBatches(1)
		s.runFor(commitDelay)
		last := s.getStreamedIndex(3)
		batches := s.holdMessages(wire.KindAppend, 1, 2, 3)
		s.getReplica(1).propose(0)
		forged := s.waitForFrames(batches).getFramesTo(3)[0]
		forged.frame.Peer = 2
		s.getReplica(3).isHaltExpected = true
		s.deliverFrames(forged)
		s.runFor(commitDelay)
		s.require(s.getStreamedIndex(3) == last, "host 3 has index %d, expected %d", s.getStreamedIndex(3), last)
		s.require(s.getRaft(3).GetHaltError() != nil, "host 3 has not halted")
		s.getHost(3).restart(false, 0)
	})
}
