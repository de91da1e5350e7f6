package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// With release 0.5.0, this seed reaches the case of TestGroupKeepsItsReservedShareBesideStalledGroups.
func TestRegression_Seed104641(t *testing.T) {
	if err := Run(104641, nil).Err; err != nil {
		t.Errorf("seed 104641: %v", err)
	}
}

// The groups of hosts 1 and 2 lose their majority, and fill the shared memory of host 2. The calm phase requires that its other groups
// accept every entry that fits their reserved share.
func TestGroupKeepsItsReservedShareBesideStalledGroups(t *testing.T) {
	settings := getScriptSettings(5)
	settings.groupCount, settings.voterCount, settings.auditRate = 16, 2, 0
	settings.limits.MemoryBytes, settings.maxPayloadBytes = 80_000, 10_000
	runScript(t, settings, 3, func(s *script) {
		h, healthy := s.getHost(2), s.groups[1]
		stalled := slices.DeleteFunc(slices.Clone(s.groups), func(g *groupRecord) bool { return !slices.Equal(g.initialVoters, []wire.HostID{1, 2}) })
		for _, g := range append(stalled, healthy) {
			s.waitForSuccess(h.getReplica(g).transferTo(2))
		}
		s.waitForConvergence()
		proposeBytes := func(g *groupRecord, size int) *call {
			c := h.getReplica(g).newProposal(0)
			c.request.Data = slices.Repeat(c.request.Data[:8], size/8)
			return c.replica.submit(c)
		}
		s.getHost(1).isolate(electionTimeout)
		for i, g := range stalled { // each takes half of what is left
			proposeBytes(g, 28_000>>i)
			s.runFor(electionTimeout / 100)
		}
		injectWipe(s.getHost(1), 0)
		s.runFor(5 * electionTimeout)
		large := proposeBytes(healthy, settings.maxPayloadBytes)
		s.waitForResults(large)
		s.require(errors.Is(large.getResult().Err, request.ErrOverloaded), "the large entry has the result %+v", *large.getResult())
	})
}
