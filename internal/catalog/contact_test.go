package catalog

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Without a term in the record, only the catalog knows whether the sender belongs to a later group with the id.
func TestContactForADestroyedGroupRefreshesItsRecordOnceInEachElectionTimeout(t *testing.T) {
	for _, kind := range []loop.ContactKind{loop.CandidateContact, loop.LeaderContact} {
		a := &Agent{self: 1}
		a.config.ElectionTimeout = time.Second
		a.replicas.byID = map[wire.GroupID]*replica{}
		r := a.ensureReplica(1)
		r.record = &catalogstate.GroupRecord{ID: 1, State: catalogstate.GroupDestroyed}
		for _, isQueryExpected := range []bool{true, false, true} {
			a.now += a.config.ElectionTimeout / 2
			a.handleContactedGroup(loop.Contact{Group: 1, Kind: kind})
			if r.isQueued != isQueryExpected {
				t.Errorf("isQueued is %t after a contact of kind %d at %v, expected %t", r.isQueued, kind, a.now, isQueryExpected)
			}
			r.isQueued = false
		}
	}
}
