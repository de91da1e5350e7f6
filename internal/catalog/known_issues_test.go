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

// Host 2 checks a greeting of host 1 only after that has restarted.
func TestQuickRestartReportsNoDuplicateID(t *testing.T) {
	const failureText = "the host reports its previous process"
	knownissue.ExpectFailure(t, failureText, func(t *testing.T) {
		n, images := newRegistryNetwork(t)
		peer, previous := n.startHosts(images, "a", 2), n.startHosts(images, "a", 1)
		restarted := n.startHosts(n.stopHosts(previous), "a", 1)
		restarted.config.OnDuplicateID = func(err error) { t.Errorf("%s: %v", failureText, err) }
		if peer.CheckGreeting(1, previous.GetGreeting()) == nil {
			t.Error("host 2 admits the previous process")
		}
	})
}
