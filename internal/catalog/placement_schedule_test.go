package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestOnlyUnplannedChangesOutdateThePlan(t *testing.T) {
	ids := func(ids ...wire.HostID) []wire.HostID { return ids }
	managed := GroupPlacement{VoterCount: 3}
	moving := GroupPlacement{VoterCount: 3, Move: &RecordedMove{Move: placement.Move{Add: 4, Remove: 3}}}
	withLearner := Members{Voters: ids(1, 2, 3), Learners: []wire.Learner{{Host: 4, Replaces: 3}}}
	created := GroupRecord{Members: Members{Voters: ids(1, 2, 3)}, GroupPlacement: managed}
	moved := GroupRecord{Members: Members{Voters: ids(1, 2, 4)}, GroupPlacement: managed}
	life := []GroupRecord{
		{State: GroupPending, Generation: 1, GroupPlacement: managed},
		{State: GroupPending, Generation: 2, GroupPlacement: managed, RequestedVoters: ids(1, 2, 3)},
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
	for name, change := range map[string][2]GroupRecord{
		"manual replacement": {created, moved},
		"manual learner":     {created, {Members: withLearner, GroupPlacement: managed}},
		"abandoned move":     {life[4], created},
		"voter count":        {created, {Members: created.Members, GroupPlacement: GroupPlacement{VoterCount: 5}}},
		"destruction":        {created, {State: GroupDestroyed}},
	} {
		if isPlannedChange(&change[0], &change[1]) {
			t.Errorf("%s: the plan still holds", name)
		}
	}
}
