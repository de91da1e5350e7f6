package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// finishExchanges runs enough exchanges for host 1, whose disk is verified and never lags, to register and enroll.
func (f *fillFixture) finishExchanges() {
	agent := f.agents[1]
	agent.host.IsVerified = true
	agent.host.DurableRevision = 1 << 30
	for range 4 {
		f.runExchanges(1)
		agent.reviewReplicas()
	}
}

func newEmptySummary(voters ...wire.HostID) *loop.ReplicaSummary {
	return &loop.ReplicaSummary{ID: testGroupID, Group: task.NewGroup(testGroupID, voters), EmptyID: 5}
}

func TestFilledCatalogBeginsAboveTheTermsOfAForgottenGroup(t *testing.T) {
	const futureTerm = 2 * testUnixMicroseconds
	expectedTerms := map[uint64]uint64{0: testUnixMicroseconds, futureTerm: futureTerm + storage.RecoveryIncrement}
	for storedTerm, expected := range expectedTerms {
		f, summary := newFillFixture(t, 1), newEmptySummary(1)
		summary.EmptyTerm = storedTerm
		f.agents[1].observeReplica(summary)
		f.finishExchanges()
		if actual := f.state.ReadGroup(testGroupID).Term; actual != expected {
			t.Errorf("with stored term %d, the first term is %d, expected %d", storedTerm, actual, expected)
		}
	}
}

func TestEnrollmentEndsWithItsDirectory(t *testing.T) {
	f := newFillFixture(t, 1)
	for range 2 {
		f.agents[1].observeReplica(newEmptySummary(1, 2))
		f.finishExchanges()
		enrollments := f.state.ReadGroup(testGroupID).Enrollments
		f.startAgent(t, 1, &wire.HostState{})
		f.finishExchanges()
		f.applyCommand(&catalogstate.Command{Host: 1, Enrollments: enrollments}) // a delayed duplicate
		if remaining := f.state.ReadGroup(testGroupID).Enrollments; len(enrollments) != 1 || len(remaining) != 0 {
			t.Fatalf("the enrollments are %+v before the wipe and %+v after it", enrollments, remaining)
		}
	}
}
