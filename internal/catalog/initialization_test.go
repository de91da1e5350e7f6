package catalog

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRepeatedInitDiscardsFirstEntryOnlyWithoutMajority(t *testing.T) {
	for wipedCount, expected := range []bool{false, false, true} {
		agent := newFillFixture(t, 3).agents[1]
		agent.host.Incarnation = 0
		agent.server.summary.Latest = &wire.Membership{
			Voters: []wire.Member{{Host: 1, Replica: 1}, {Host: 2, Replica: 2}, {Host: 3, Replica: 3}},
		}
		agent.initialization.requestedUntil = agent.now + time.Second
		agent.advanceInitialization()
		for i, voter := range agent.server.summary.Latest.Voters[1:] {
			if i < wipedCount {
				voter.Replica += 10
			}
			agent.recordContact(voter.Host, 0, &message{SurveyAnswer: &surveyAnswer{
				ID: agent.surveys.lastID, InitialVoters: []wire.HostID{1, 2, 3}, EmptyID: voter.Replica,
			}})
		}
		agent.advanceInitialization()
		if actual := agent.initialization.isDiscarding; actual != expected {
			t.Errorf("with %d of 3 voters wiped, isDiscarding is %v, expected %v", wipedCount, actual, expected)
		}
	}
}
