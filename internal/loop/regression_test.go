package loop_test

import (
	"math"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// deliverMessage delivers body from host 2 in term 5, and reports whether the loop refused it as invalid.
func (d *driver) deliverMessage(body wire.Body) bool {
	envelope := wire.Envelope{Group: groupID, Term: 5, From: 2, To: d.replica.GetHardState().Replica, Lineage: 1}
	d.sequence++
	info := wire.FrameInfo{Boot: 2, Sequence: d.sequence, Incarnation: incarnation}
	data := wire.FinishFrame(wire.AppendMessage(nil, &envelope, body), &info)
	return d.step(0, loop.Frame{Peer: 2, Data: data})
}

func TestSnapshotAtTheLargestIndexIsRefused(t *testing.T) {
	d := newDriver(t, 1)
	position := wire.Position{Index: math.MaxUint64, Term: 5}
	if !d.deliverMessage(wire.SnapshotOffer{Snapshot: wire.Snapshot{Position: position,
		Membership: &wire.Membership{}}}) {
		t.Errorf("an offer at %v caused no notice; the index after it overflows", position)
	}
}

// One leader never sends two different entries for an index.
func TestAppendThatContradictsItsOwnTermIsRefused(t *testing.T) {
	d := newDriver(t, 1)
	if d.deliverMessage(wire.Append{Entries: []wire.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}}}) {
		t.Fatal("the first append was refused")
	}
	if !d.deliverMessage(wire.Append{Commit: 2, Entries: []wire.Entry{{Index: 1, Term: 2}}}) {
		t.Error("the second append caused no notice")
	}
}

// A host that is closing starts no replica of the catalog, but its agent still answers a request of InitCluster.
func TestDiscardOfAnAbsentReplicaIsIgnored(t *testing.T) {
	d := newDriver(t, 1)
	d.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup})
	if d.deliverMessage(wire.Append{Entries: []wire.Entry{{Index: 1, Term: 1}}}) {
		t.Error("an append after the discard was refused")
	}
}
