package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The coordinator runs several surveys at once, and keeps only the latest answer of each host.
func TestEverySurveyAnswerOffersThePreparedReplica(t *testing.T) {
	agent := newFillFixture(t, 1).agents[1]
	agent.host = loop.HostSummary{IsVerified: true}
	agent.server = server{group: task.NewGroup(wire.CatalogGroup, nil), summary: loop.ReplicaSummary{EmptyID: 5}}
	agent.ownMessages = nil
	agent.answerSurvey(1, &surveyRequest{ID: 1})
	if answer := agent.ownMessages[0].SurveyAnswer; answer.EmptyID != 5 {
		t.Errorf("the answer is %+v, expected EmptyID 5", answer)
	}
}

// The host crashes after the loop has stored the incarnation, and before the agent has stored anything.
func TestEmptiedHostStaysNewAcrossAnEarlyCrash(t *testing.T) {
	var state wire.HostState
	for range 2 {
		registry, err := identity.NewRegistry(identity.RegistryConfig{Host: 1}, &state)
		if err != nil || !registry.GetContent().IsNew {
			t.Fatalf("with incarnation %d, IsNew is %v and the error is %v", state.Incarnation, registry.GetContent().IsNew, err)
		}
		state.Incarnation = 3
	}
}
