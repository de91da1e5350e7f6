package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestNewLineageIsUnrelatedToEveryDestroyedOne(t *testing.T) {
	const failureText = "looks like a recovery"
	knownissue.ExpectFailure(t, failureText, func(t *testing.T) {
		newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }
		earlier := newRandom().Uint64() - 1<<wire.LineageCounterShift
		record := GroupRecord{DestroyedLineages: []uint64{earlier, earlier + 1<<63}}
		if lineage := record.drawLineage(newRandom()); wire.AreRelatedByRecovery(lineage, earlier) {
			t.Errorf("lineage %x %s of the destroyed %x", lineage, failureText, earlier)
		}
	})
}

// The catalog returns while host 3 is being removed by hand, so the report of that and a move precede the deferred pin.
func TestDeferredPinEndsTheMoveThatUndoesItsChange(t *testing.T) {
	const failureText = "the pinned group still moves"
	knownissue.ExpectFailure(t, failureText, func(t *testing.T) {
		f := newStateFixture()
		setVoterCount := func(voterCount int) {
			place := f.getRecord().buildAction(actionPlace)
			place.VoterCount, place.Since = voterCount, f.Version
			f.submitAction(place)
		}
		f.reportMembers(Members{Lineage: 1, Index: 1, Term: 1, Voters: []wire.HostID{1, 2, 3}})
		setVoterCount(3)
		f.reportMembers(Members{Lineage: 1, Index: 5, Term: 1, Voters: []wire.HostID{1, 2}})
		f.submitAction(&action{Kind: actionMove, Group: testGroupID, Move: placement.Move{Group: testGroupID, Add: 3}, Since: f.Version})
		setVoterCount(0)
		if move := f.getRecord().Move; move != nil {
			t.Errorf("%s to host %d", failureText, move.Add)
		}
	})
}
