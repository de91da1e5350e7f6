package catalog

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestOnlyUnplannedChangesOutdateThePlan(t *testing.T) {
	ids := func(ids ...wire.HostID) []wire.HostID { return ids }
	managed := catalogstate.GroupPlacement{VoterCount: 3}
	moving := catalogstate.GroupPlacement{VoterCount: 3, Move: &catalogstate.RecordedMove{Move: placement.Move{Add: 4, Remove: 3}}}
	withLearner := catalogstate.Members{Voters: ids(1, 2, 3), Learners: []wire.Learner{{Host: 4, Replaces: 3}}}
	created := catalogstate.GroupRecord{Members: catalogstate.Members{Voters: ids(1, 2, 3)}, GroupPlacement: managed}
	moved := catalogstate.GroupRecord{Members: catalogstate.Members{Voters: ids(1, 2, 4)}, GroupPlacement: managed}
	life := []catalogstate.GroupRecord{
		{State: catalogstate.GroupPending, Generation: 1, GroupPlacement: managed},
		{State: catalogstate.GroupPending, Generation: 2, GroupPlacement: managed, RequestedVoters: ids(1, 2, 3)},
		created,
		{Members: created.Members, GroupPlacement: moving},
		{Members: withLearner, GroupPlacement: moving},
		{Members: moved.Members, GroupPlacement: moving},
		moved,
	}
	for i := 1; i < len(life); i++ {
		if !isPlannedChange(&life[i-1], &life[i]) {
			t.Errorf("step %d, to %+v, outdates the plan", i, life[i])
		}
	}
	for name, change := range map[string][2]catalogstate.GroupRecord{
		"manual replacement": {created, moved},
		"manual learner":     {created, {Members: withLearner, GroupPlacement: managed}},
		"abandoned move":     {life[4], created},
		"voter count":        {created, {Members: created.Members, GroupPlacement: catalogstate.GroupPlacement{VoterCount: 5}}},
		"destruction":        {created, {State: catalogstate.GroupDestroyed}},
	} {
		if isPlannedChange(&change[0], &change[1]) {
			t.Errorf("%s: the plan still holds", name)
		}
	}
}

func TestANewPlanContinuesTheMovesThatHaveBegun(t *testing.T) {
	voters, hosts := []wire.HostID{1, 2, 3}, []wire.HostID{1, 2, 3, 4}
	for name, c := range map[string]struct {
		previous  execution
		isForming bool
		expected  []wire.GroupID
	}{
		"no move has begun": {execution{usableHosts: hosts}, false, nil},
		"same hosts":        {execution{hosts, true, map[wire.GroupID]bool{1: true}}, false, []wire.GroupID{1, 2}},
		"added host":        {execution{voters, true, map[wire.GroupID]bool{1: true}}, false, []wire.GroupID{1}},
		"forming cluster":   {execution{hosts, true, map[wire.GroupID]bool{1: true}}, true, []wire.GroupID{1}},
	} {
		s, view := schedule{execution: c.previous}, &placement.View{}
		for _, id := range hosts {
			view.Hosts = append(view.Hosts, placement.Host{ID: id, AcceptsReplicas: true})
		}
		var records []*catalogstate.GroupRecord
		for i, reason := range []placement.Reason{placement.ReasonBalance, placement.ReasonRegroup, placement.ReasonRepair} {
			id := wire.GroupID(i + 1)
			s.moves = append(s.moves, placement.Move{Group: id, Add: 4, Remove: 3, Reason: reason})
			records = append(records, &catalogstate.GroupRecord{ID: id, State: catalogstate.GroupCreated, Members: catalogstate.Members{Voters: voters}})
			view.Groups = append(view.Groups, placement.Group{ID: id})
		}
		s.carryOverMoves(view, records, c.isForming)
		for _, g := range view.Groups {
			if slices.Equal(g.FinalVoters, []wire.HostID{1, 2, 4}) != slices.Contains(c.expected, g.ID) {
				t.Errorf("%s: group %d has FinalVoters %v, expected [1 2 4] only for groups %v", name, g.ID, g.FinalVoters, c.expected)
			}
		}
	}
}
