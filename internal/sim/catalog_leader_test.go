package sim

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
)

// Without that summary, the leader's work would wait for an unrelated message or timer of its agent.
func TestNewLeaderOfTheCatalogWakesItsAgent(t *testing.T) {
	servesCatalog := func(summary loop.ReplicaSummary) bool { return summary.ServesCatalog }
	isWoken := func(h *host) bool {
		return h.process != nil && slices.ContainsFunc(h.process.runner.observations.Replicas, servesCatalog)
	}
	runFromStart(t, getScriptSettings(3), 3, func(s *script) {
		s.waitUntil(20*electionTimeout, "the summary of a serving leader", func() bool {
			return slices.ContainsFunc(s.hosts, isWoken)
		})
	})
}
