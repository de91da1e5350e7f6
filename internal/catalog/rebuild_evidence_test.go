package catalog

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRebuildRefusesALostHostThatIsLoadingItsData(t *testing.T) {
	a := newFillFixture(t, 2).agents[1]
	call := a.RebuildCatalog(2)
	call.advance(call)
	answer := &surveyAnswer{ID: a.surveys.lastID, Rules: catalogstate.CurrentRules, Inventory: &inventoryAnswer{IsLoading: true}}
	a.recordContact(2, a.host.Incarnation, &message{SurveyAnswer: answer})
	call.advance(call)
	if !call.isDone || !errors.Is(call.Err, request.ErrInvalidChange) {
		t.Errorf("isDone is %t and the error is %v, expected a refusal", call.isDone, call.Err)
	}
}

// Hosts 1 and 2 have a joint membership that needs host 3. That has a new replica id, and alone stores the final one.
func TestCatalogHasNoMajorityIfItsVotersCannotLeaveAJointMembership(t *testing.T) {
	incoming := []wire.Member{{Host: 1, Replica: 1}, {Host: 2, Replica: 2}}
	outgoing := []wire.Member{{Host: 1, Replica: 1}, {Host: 3, Replica: 3}}
	joint, final := wire.Position{Index: 8, Term: 1}, wire.Position{Index: 9, Term: 1}
	answers := map[wire.HostID]*inventoryAnswer{
		1: {Replica: 1, VoterSets: [][]wire.Member{incoming, outgoing}, Position: joint},
		2: {Replica: 2, VoterSets: [][]wire.Member{incoming, outgoing}, Position: joint},
		3: {Replica: 99, VoterSets: [][]wire.Member{incoming, nil}, Position: final},
	}
	if hasCatalogMajority(answers) {
		t.Error("a membership that no voter stores counts as a majority")
	}
	if answers[3].Replica = 3; !hasCatalogMajority(answers) {
		t.Error("the catalog has no majority, although all its voters can vote")
	}
}
