package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// An earlier catalog has created the successor, whose report reaches this one only after the request.
func TestRequestDoesNotHideSuccessorOfDestroyedGroup(t *testing.T) {
	f := newStateFixture()
	f.enrollHost(1, 10, 1)
	f.submitAction(f.getRecord().buildAction(actionDestroy))
	create := f.getRecord().buildAction(actionCreate)
	create.Voters = []wire.HostID{3}
	create.MinTerm = 1 << 50
	f.submitAction(create)
	successor := Members{Lineage: 1<<62 | 1, Index: 1, Term: 1 + storage.RecoveryIncrement, Voters: []wire.HostID{2}}
	f.reportMembers(successor)
	f.enrollHost(3, 30, 3)
	if record := f.getRecord(); record.Lineage != successor.Lineage {
		t.Fatalf("the record is %+v, expected lineage %d", record, successor.Lineage)
	}
}
