package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Suspicion, the slowness test, the admission window, the balancer and the snapshot window all react to a longer round
// trip. Here a snapshot fills the link to host 3 under load, and meanwhile the round trips of all hosts rise by up to
// 120 ms and fall again. No controller may take another's reaction for a fault.
func TestControllersDoNotInterfere(t *testing.T) {
	settings := getBalancedSettings(15)
	settings.snapshotPaddingBytes, settings.limits.ChunkBytes = streamBytes, 16<<10
	settings.limits.SnapshotLogBytes = 1 << 30 // only the first group takes snapshots
	runScript(t, settings, 5, func(s *script) {
		s.waitForInitialBalance()
		s.startStream()
		var calls []*call
		s.startProposals(&calls, func(h *host) bool { return h.id != 3 })
		s.runFor(electionTimeout / 2)
		leaders := s.listLeaderHosts()
		for _, h := range s.hosts {
			s.delayRoutes(h, 2*electionTimeout)
		}
		s.waitUntil(8*time.Second, "the snapshot", func() bool {
			for _, h := range s.hosts {
				impairment := s.getStats(h.id).Impairment.Load()
				s.require(*impairment == "", "host %d has the impairment %q", h.id, *impairment)
			}
			return s.hasReceivedStream()
		})
		for i, leader := range s.listLeaderHosts() {
			// Host 3 has lost its groups in the cut, and the balancer returns them.
			s.require(leader == leaders[i] || leader == 3, "group %d has moved from host %d to %d", i+1, leaders[i], leader)
		}
		s.waitForSuccess(calls...)
		s.waitUntil(10*electionTimeout, "leaders on host 3", func() bool { return s.getStats(3).Leaders.Load() >= 2 })
	})
}

// listLeaderHosts waits until each group has a leader, and returns their hosts.
func (s *script) listLeaderHosts() (hosts []wire.HostID) {
	for _, g := range s.groups {
		s.waitUntil(electionTimeout, "a leader", func() bool { return s.findLeader(g) != nil })
		hosts = append(hosts, s.findLeader(g).getHostID())
	}
	return hosts
}
