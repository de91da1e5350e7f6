//go:build !race

package sim

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Entry 1 on host 2 names the earlier replicas of hosts 1 and 3, so it can never be committed.
// Like every script, it runs only without the race detector.
func TestInitFinishesAfterAllButOneHolderOfItsFirstEntryAreWiped(t *testing.T) {
	const description = "the end of the repeated init"
	runFromStart(t, getScriptSettings(3), 1, func(s *script) {
		held := s.holdFrames(func(m message) bool {
			return m.receiver == 3 && m.Kind == wire.KindAppend ||
				m.Kind == wire.KindAppendResponse && len(s.catalog.durableHosts) == 2
		})
		s.waitUntil(5*electionTimeout, "entry 1 on host 2", func() bool { return len(s.catalog.durableHosts) == 2 })
		s.wipeHosts(0, 1, 3)
		held.stop()
		s.waitUntil(100*electionTimeout, description, func() bool { return s.incarnation != 0 })
	})
}
