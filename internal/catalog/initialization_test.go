package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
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

func TestInitWaitsForAnInitialVoterWithAnOlderProtocolVersion(t *testing.T) {
	for _, rules := range []uint64{catalogstate.Protocol6Rules, catalogstate.CurrentRules} {
		agent := newFillFixture(t, 2).agents[1]
		agent.host.Incarnation, agent.server.summary.EmptyID = 0, 1
		agent.initialization.requestedUntil = agent.now + time.Second
		agent.advanceInitialization()
		agent.recordContact(2, 0, &message{SurveyAnswer: &surveyAnswer{
			ID: agent.surveys.lastID, InitialVoters: []wire.HostID{1, 2}, EmptyID: 2, Rules: rules,
		}})
		agent.advanceInitialization()
		i, isOlder := &agent.initialization, rules < catalogstate.CurrentRules
		if i.isRequestingOffers == isOlder || strings.Contains(i.status.Reason, "host 2 runs an older release") != isOlder {
			t.Errorf("with rules %d on host 2, isRequestingOffers is %t and the reason is %q", rules, i.isRequestingOffers, i.status.Reason)
		}
	}
}

// See journal/bugs/old-host-joins-new-cluster.md.
func TestInitWaitsForAnOlderHostThatIsNoInitialVoter(t *testing.T) {
	knownissue.ExpectFailure(t, "isRequestingOffers is true", func(t *testing.T) {
		const olderHost = 6
		agent := newFillFixture(t, olderHost).agents[1]
		agent.host.Incarnation, agent.server.summary.EmptyID = 0, 1
		agent.initialization.requestedUntil = agent.now + time.Second
		agent.advanceInitialization()
		voters := agent.registry.ListInitialVoters()
		for _, voter := range voters[1:] {
			agent.recordContact(voter, 0, &message{SurveyAnswer: &surveyAnswer{
				ID: agent.surveys.lastID, InitialVoters: voters, EmptyID: wire.ReplicaID(voter), Rules: catalogstate.CurrentRules,
			}})
		}
		agent.recordContact(olderHost, 0, &message{SurveyAnswer: &surveyAnswer{
			ID: agent.surveys.lastID, InitialVoters: voters, Rules: catalogstate.Protocol6Rules,
		}})
		agent.advanceInitialization()
		if i := &agent.initialization; !strings.Contains(i.status.Reason, "host 6 runs an older release") {
			t.Errorf("isRequestingOffers is %t and the reason is %q, expected one that names host 6", i.isRequestingOffers, i.status.Reason)
		}
	})
}
