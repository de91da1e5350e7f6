package catalogstate

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (f *stateFixture) buildPlacement(voterCount int) *Action {
	place := f.getRecord().BuildAction(ActionPlace)
	place.VoterCount, place.Since = voterCount, f.Version
	return place
}

func TestReportOfAManualChangeVoidsEarlierMovesAndPlacements(t *testing.T) {
	f := newStateFixture()
	f.reportMembers(Members{Lineage: 1, Index: 1, Term: 1, Voters: []wire.HostID{1, 2, 3}})
	f.submitAction(f.buildPlacement(4))
	move := &Action{Kind: ActionMove, Group: testGroupID, Move: placement.Move{Group: testGroupID, Add: 4}, Since: f.Version}
	f.submitAction(move)
	move.Since = f.Version
	delayedPlacement := f.buildPlacement(3)

	changed := Members{Lineage: 1, Index: 5, Term: 1, Voters: []wire.HostID{1, 2}, PinnedAt: wire.Position{Index: 4, Term: 1}}
	f.reportMembers(changed)
	f.submitAction(move)
	f.submitAction(delayedPlacement)
	if record := f.getRecord(); record.IsPlaced() {
		t.Errorf("the placement is %+v, expected a pinned group without a move", record.GroupPlacement)
	}

	f.submitAction(f.buildPlacement(3))
	changed.Index++
	f.reportMembers(changed)
	if voterCount := f.getRecord().VoterCount; voterCount != 3 {
		t.Errorf("VoterCount is %d after another report with the same PinnedAt, expected 3", voterCount)
	}
}

func TestRecoveryRepeatsNoSupersededPin(t *testing.T) {
	f := newStateFixture()
	pinnedAt, voters := wire.Position{Index: 4, Term: 1}, []wire.HostID{1}
	f.reportMembers(Members{Lineage: 1, Index: 4, Term: 1, Voters: voters, PinnedAt: pinnedAt})
	f.submitAction(f.buildPlacement(3))
	recovered := Members{Lineage: 1 + 1<<wire.LineageCounterShift, Term: 2 * storage.RecoveryIncrement, Voters: voters}
	f.reportMembers(recovered)
	recovered.Index, recovered.PinnedAt = 9, pinnedAt
	f.reportMembers(recovered)
	if record := f.getRecord(); record.Index != 9 || record.VoterCount != 3 {
		t.Errorf("the record is %+v, expected Index 9 and VoterCount 3", record)
	}
}
