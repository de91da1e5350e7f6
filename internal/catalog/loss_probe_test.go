package catalog

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestLossDeclarationIsNotRepeatedToANewCatalogWithoutAProbe(t *testing.T) {
	f := newFillFixture(t, 2)
	f.finishExchanges()
	agent := f.agents[1]
	// The declaration never reaches the catalog.
	runQuery := func() (actions []catalogstate.Action) {
		agent.now += time.Second / 2
		agent.client.isSyncDue = true
		agent.client.current = agent.buildExchange()
		sent := &agent.client.current.request
		if len(sent.Command.Actions) == 0 {
			agent.handleAnswer(f.state.AnswerQuery(1, &sent.Query))
		}
		return sent.Command.Actions
	}
	call := agent.DeclareHostLost(2)
	for len(runQuery()) == 0 {
		if agent.now > time.Hour {
			t.Fatalf("the call has sent no declaration, and has the error %v", call.Err)
		}
	}
	agent.recordContact(2, wire.InheritedIncarnation, &message{})
	agent.learnCatalog(&catalogstate.Members{Lineage: wire.MakeLineage(2, 0)})
	if actions := append(runQuery(), runQuery()...); len(actions) > 0 || !call.isDone || call.Err == nil {
		t.Errorf("for a running host, the call has sent %+v and has the error %v, expected a refusal", actions, call.Err)
	}
}
