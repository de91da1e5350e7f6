package loop_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// deliverFromLeader delivers body from host, which leads term 1 of the group whose lineage is its own id.
func (d *driver) deliverFromLeader(host wire.HostID, body wire.Body) {
	envelope := wire.Envelope{
		Group: groupID, Term: 1, From: wire.ReplicaID(host), To: d.replica.GetHardState().Replica,
		Lineage: uint64(host),
	}
	d.sequence++
	info := wire.FrameInfo{Boot: wire.BootID(host), Sequence: d.sequence, Incarnation: incarnation}
	d.step(0, loop.Frame{Peer: host, Data: wire.FinishFrame(wire.AppendMessage(nil, &envelope, body), &info)})
}

func newFirstMembership(leader wire.HostID) *wire.Membership {
	return &wire.Membership{
		Position: wire.Position{Index: 1, Term: 1}, Lineage: uint64(leader),
		Voters: []wire.Member{{Host: leader, Replica: wire.ReplicaID(leader)}}, Learners: []wire.Learner{{Host: 1}},
	}
}

// newFirstAppend returns entries 1 and 2 of the group that leader leads, of which entry 1 is committed.
func newFirstAppend(leader wire.HostID) wire.Append {
	return wire.Append{Commit: 1, Entries: []wire.Entry{
		{Index: 1, Term: 1, Kind: wire.EntryMembership, Data: newFirstMembership(leader).AppendTo(nil)},
		{Index: 2, Term: 1},
	}}
}

func TestCommitIndexOfAnotherLineageCommitsNothing(t *testing.T) {
	d := newDriver(t, 1)
	d.deliverFromLeader(2, wire.Heartbeat{Commit: 100})
	d.deliverFromLeader(3, newFirstAppend(3))
	if commit, last := d.replica.GetCommit(), d.replica.GetLastIndex(); commit != 1 || last != 2 {
		t.Errorf("the commit index is %d and the last index is %d, expected 1 and 2", commit, last)
	}
}

// The replica is empty when it fetches the snapshot, and has joined another lineage when the payload is on disk.
func TestSnapshotOfAnotherLineageIsNotInstalled(t *testing.T) {
	for leader, expectedLast := range map[wire.HostID]uint64{2: 100, 3: 2} {
		d := newDriver(t, 1)
		payload := []byte("state")
		d.deliverFromLeader(2, wire.SnapshotOffer{Snapshot: wire.Snapshot{
			Position: wire.Position{Index: 100, Term: 1}, Membership: newFirstMembership(2),
			Size: uint64(len(payload)), Checksum: wire.UpdateChecksum(0, payload),
		}})
		d.deliverFromLeader(2, wire.Chunk{Index: 100, Data: payload})
		completions := d.input.Events
		d.input.Events = nil
		d.deliverFromLeader(leader, newFirstAppend(leader))
		d.input.Events = append(completions, d.input.Events...)
		d.step(0)
		lineage := d.replica.GetMembership().Lineage
		last := d.replica.GetLastIndex()
		if lineage != uint64(leader) || last != expectedLast {
			t.Errorf("the lineage is %d and the last index is %d, expected %d and %d", lineage, last, leader,
				expectedLast)
		}
	}
}

// A connection from before either host had its incarnation has passed the handshake, so the loop must check each frame.
func TestFrameOfAnotherIncarnationIsDropped(t *testing.T) {
	for sender, expectedTerm := range map[uint64]uint64{incarnation: 9, incarnation + 1: 0} {
		d := newDriver(t, 1)
		envelope := wire.Envelope{Group: groupID, Term: 9, From: 2, To: d.replica.GetHardState().Replica, Lineage: 2}
		info := wire.FrameInfo{Boot: 2, Sequence: 1, Incarnation: sender}
		d.step(0, loop.Frame{Peer: 2, Data: wire.FinishFrame(wire.AppendMessage(nil, &envelope, wire.VoteRequest{}), &info)})
		if term := d.replica.GetTerm(); term != expectedTerm {
			t.Errorf("after a vote request of incarnation %d, the term is %d, expected %d", sender, term, expectedTerm)
		}
	}
}
