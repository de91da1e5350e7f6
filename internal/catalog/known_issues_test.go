package catalog

import (
	"math/rand/v2"
	"testing"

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
