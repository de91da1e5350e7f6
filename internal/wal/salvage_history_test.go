package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// salvageFixture writes the history of group 1 as a host does, and damages the records of group 2.
type salvageFixture struct {
	t          *testing.T
	random     *rand.Rand
	memory     *vfs.Memory
	log        *Log
	batch      Batch
	replica    wire.ReplicaID
	membership *wire.Membership
	lastIndex  uint64
}

func newSalvageFixture(t *testing.T) *salvageFixture {
	f := &salvageFixture{t: t, random: newRandom(1), memory: newTestMemory(), replica: 1}
	f.restartLog()
	return f
}

func (f *salvageFixture) restartLog() (host wire.StoredHost) {
	if f.memory.Crash(nil); f.log != nil {
		destroyCopies(f.t, f.memory)
	}
	f.log, host = openTestLog(f.t, newTestOptions(f.memory, f.random))
	return host
}

func (f *salvageFixture) writeBatch() {
	require.NoError(f.t, f.log.Write(&f.batch))
	f.batch.Reset()
}

// writeMembership appends an uncommitted membership whose voters are this replica and otherVoters.
func (f *salvageFixture) writeMembership(otherVoters ...wire.Member) {
	f.lastIndex++
	f.membership = &wire.Membership{
		Position: wire.Position{Index: f.lastIndex, Term: 1}, Voters: append([]wire.Member{{Host: 1, Replica: f.replica}}, otherVoters...),
	}
	f.batch.PutHardState(1, wire.HardState{Replica: f.replica, Term: 1})
	f.batch.AppendEntries(1, []wire.Entry{{Index: f.lastIndex, Term: 1, Kind: wire.EntryMembership, Data: f.membership.AppendTo(nil)}}, 0)
	f.writeBatch()
}

func (f *salvageFixture) writeCommand() {
	f.lastIndex++
	f.batch.AppendEntries(1, []wire.Entry{buildEntry(1, f.lastIndex)}, f.lastIndex-1)
	f.writeBatch()
}

// writeSharedFrame writes a record of group 2, and then a command, in one frame.
func (f *salvageFixture) writeSharedFrame() {
	f.batch.AppendEntries(2, []wire.Entry{buildEntry(2, 1)}, 0)
	f.writeCommand()
}

func (f *salvageFixture) writeCommandAfterDamage() {
	f.writeSharedFrame()
	flipBitOfLastRecord(f.t, f.memory, f.log, 2)
}

func (f *salvageFixture) damageLastHeader() {
	last := locateLastFrame(f.log)
	require.NoError(f.t, f.memory.FlipBit(last.path, last.start*8))
}

func (f *salvageFixture) eraseLastFrame() { locateLastFrame(f.log).eraseBytes(f.t, f.memory) }

// requireCommandsFrom restarts the log as after a kill, which keeps the seal, and checks the commands from firstIndex on.
func (f *salvageFixture) requireCommandsFrom(firstIndex uint64) {
	f.t.Helper()
	require.NoError(f.t, vfs.SyncFile(f.memory, f.log.directory.joinPath(sealName)))
	host := f.restartLog()
	if lastIndex := host.Groups[0].LastIndex; host.Loss != wire.LossDamaged || lastIndex != f.lastIndex {
		f.t.Fatalf("Loss is %d and LastIndex is %d, expected LossDamaged and %d", host.Loss, lastIndex, f.lastIndex)
	}
	for index := firstIndex; index <= f.lastIndex; index++ {
		require.NoError(f.t, checkEntry(f.log, 1, index))
	}
}

func TestSoleVoterKeepsItsEntriesAfterDamageBeforeItsFirstCommand(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership()
	f.writeCommandAfterDamage()
	f.writeCommand()
	f.requireCommandsFrom(2)
}

func TestSoleVoterKeepsItsEntriesAfterDamageBeforeItsSnapshot(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership()
	f.writeCommand()
	f.writeCommandAfterDamage()
	f.batch.PutSnapshot(1, wire.Snapshot{Position: wire.Position{Index: 2, Term: 1}, Membership: f.membership}, nil, false)
	f.writeCommand()
	f.writeCommandAfterDamage()
	f.writeCommand()
	f.requireCommandsFrom(2)
}

func TestSoleVoterKeepsItsEntriesAfterDamageToARewrittenFrame(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership()
	f.writeCommand()
	f.writeSharedFrame()
	f.restartLog()
	flipBitOfLastRecord(t, f.memory, f.log, 2)
	f.writeCommand()
	f.requireCommandsFrom(2)
}

func TestSoleVoterKeepsItsEntriesInADamagedLastFrame(t *testing.T) {
	for commandCount := range 20 { // one of the last frames starts a segment
		f := newSalvageFixture(t)
		f.writeMembership()
		for range commandCount + 1 {
			f.writeCommand()
		}
		f.writeCommandAfterDamage()
		require.NoError(t, f.memory.Remove(copyPath), f.memory.SyncDirectory(testDirectory))
		f.requireCommandsFrom(2)
	}
}

func TestEntriesAreNotJoinedAcrossAHiddenDeletionAndCreation(t *testing.T) {
	for commandCount := range 2 {
		f := newSalvageFixture(t)
		f.writeMembership()
		for range commandCount {
			f.writeCommand()
		}
		formerLastIndex := f.lastIndex
		f.replica++
		f.batch.DeleteGroup(1)
		f.batch.PutHardState(1, wire.HardState{Replica: f.replica})
		f.writeBatch()
		f.eraseLastFrame()
		f.writeBatch()
		for f.lastIndex = 0; f.lastIndex+1 < formerLastIndex; f.lastIndex++ {
			f.batch.AppendEntries(1, []wire.Entry{{Index: f.lastIndex + 1, Term: 1}}, 0)
		}
		f.writeMembership()
		f.eraseLastFrame()
		f.writeCommand()
		if group := f.restartLog().Groups[0]; group.LastIndex > formerLastIndex {
			t.Fatalf("the log %+v combines the entries of two groups", group)
		}
	}
}

func TestEntriesAreNotJoinedAfterAnUncommittedChangeToOneVoter(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership(wire.Member{Host: 2, Replica: 2})
	f.writeMembership()
	f.batch.AppendEntries(1, []wire.Entry{buildEntry(1, 2)}, 1)
	f.writeBatch()
	flipBitOfLastRecord(t, f.memory, f.log, 1)
	f.writeCommand()
	if group := f.restartLog().Groups[0]; group.LastIndex > 2 {
		t.Fatalf("the log %+v continues after the replaced entry 2", group)
	}
}

func TestSoleVoterKeepsItsEntriesAfterDamageBeforeAChangeOfVoters(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership(wire.Member{Host: 2, Replica: 2})
	f.writeCommandAfterDamage()
	f.writeMembership()
	f.writeCommand()
	f.requireCommandsFrom(4)
}

// The damaged record may have replaced the uncommitted entry 2, but only if entry 3 has another term.
func TestEntriesOfSeveralVotersAreJoinedOnlyWithinATerm(t *testing.T) {
	for nextTerm, expectedIndex := range map[uint64]uint64{1: 4, 2: 2} {
		f := newSalvageFixture(t)
		f.writeMembership(wire.Member{Host: 2, Replica: 2})
		f.writeCommand()
		f.batch.AppendEntries(1, []wire.Entry{{Index: 2, Term: nextTerm, Data: make([]byte, 100)}}, 1)
		f.writeBatch()
		flipBitOfLastRecord(t, f.memory, f.log, 1)
		sole := wire.Membership{Voters: []wire.Member{{Host: 1, Replica: f.replica}}}
		f.batch.AppendEntries(1, []wire.Entry{
			{Index: 3, Term: nextTerm}, {Index: 4, Term: nextTerm, Kind: wire.EntryMembership, Data: sole.AppendTo(nil)},
		}, 1)
		f.writeBatch()
		if group := f.restartLog().Groups[0]; group.LastIndex != expectedIndex {
			t.Fatalf("with entry 3 in term %d, LastIndex is %d, expected %d", nextTerm, group.LastIndex, expectedIndex)
		}
	}
}

func TestSoleVoterKeepsItsEntriesAfterManyDamagedFrames(t *testing.T) {
	for damagedCount := range 30 { // the longest runs include whole segments
		f := newSalvageFixture(t)
		f.writeMembership()
		for range damagedCount + 1 {
			f.writeCommandAfterDamage()
		}
		if damagedCount%2 == 0 {
			f.writeCommand()
		}
		f.requireCommandsFrom(2)
	}
}

// Replay meets the relocated commands, then the damage, and only then the memberships and the group's state record.
func TestSoleVoterKeepsItsEntriesAfterDamageAmongRelocatedRecords(t *testing.T) {
	for name, hadSecondVoter := range map[string]bool{"initial sole voter": false, "later sole voter": true} {
		t.Run(name, func(t *testing.T) {
			f, busyIndex := newSalvageFixture(t), uint64(0)
			writeUntil := func(isDone func() bool) {
				for !isDone() {
					busyIndex++
					runMaintenance(t, f.log)
					require.NoError(t, writeBusyEntry(f.log, busyIndex))
				}
			}
			if hadSecondVoter {
				f.writeMembership(wire.Member{Host: 2, Replica: 2})
			}
			f.writeMembership()
			writeUntil(func() bool { return f.log.index.getNewestOrdinal() > 0 })
			f.writeCommand()
			group := f.log.index.groups[1]
			original := group.findExtent(f.lastIndex).location
			writeUntil(func() bool {
				current := group.findExtent(f.lastIndex).location
				return current != original && current.ordinal > group.stateOrdinal
			})
			writeEntryOfGroups(t, f.log, 1, 2)
			flipBitOfLastRecord(t, f.memory, f.log, 2)
			stateOrdinal := group.stateOrdinal
			writeUntil(func() bool { return f.log.index.firstOrdinal > stateOrdinal })
			f.requireCommandsFrom(f.lastIndex)
		})
	}
}

// Figure 8 of the Raft paper: a leader replaces entry 3 of term 2 by one of term 1, which the log already has.
func TestEntriesAreNotJoinedIfTheNextOneHasAnEarlierTerm(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership(wire.Member{Host: 2, Replica: 2})
	f.writeCommand()
	for _, term := range []uint64{2, 1} {
		f.batch.AppendEntries(1, []wire.Entry{{Index: 3, Term: term, Data: make([]byte, 100)}}, 2)
		f.writeBatch()
	}
	flipBitOfLastRecord(t, f.memory, f.log, 1)
	sole := wire.Membership{Voters: []wire.Member{{Host: 1, Replica: f.replica}}}
	f.batch.AppendEntries(1, []wire.Entry{{Index: 4, Term: 1}, {Index: 5, Term: 3, Kind: wire.EntryMembership, Data: sole.AppendTo(nil)}}, 4)
	f.writeBatch()
	if group := f.restartLog().Groups[0]; group.LastIndex > 3 {
		t.Fatalf("the log %+v continues after the replaced entry 3", group)
	}
}

// A replica keeps its id across a deletion if it has offered that for the group's successor.
func TestEntriesAreNotJoinedAcrossAHiddenDeletionThatKeepsTheReplicaID(t *testing.T) {
	for _, isHeaderDamaged := range []bool{false, true} {
		f := newSalvageFixture(t)
		f.writeMembership()
		f.batch.DeleteGroup(1)
		f.batch.PutHardState(1, wire.HardState{Replica: f.replica, Term: 1, Tombstone: true})
		f.writeBatch()
		if last := locateLastFrame(f.log); isHeaderDamaged {
			f.eraseLastFrame()
		} else {
			require.NoError(t, f.memory.FlipBit(last.path, (last.start+frameHeaderBytes)*8))
		}
		f.lastIndex = 0
		f.writeMembership(wire.Member{Host: 2, Replica: 2})
		flipBitOfLastRecord(t, f.memory, f.log, 1)
		f.writeCommand()
		if group := f.restartLog().Groups[0]; group.LastIndex > 1 {
			t.Errorf("with isHeaderDamaged %t, the log %+v combines the entries of two groups", isHeaderDamaged, group)
		}
	}
}

func TestEntriesAreNotJoinedAcrossAHiddenChangeOfLineage(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership(wire.Member{Host: 2, Replica: 2})
	f.batch.DeleteGroup(1)
	f.lastIndex = 0
	f.writeMembership(wire.Member{Host: 3, Replica: 3})
	f.eraseLastFrame()
	sole := wire.Membership{Lineage: 2, Voters: []wire.Member{{Host: 1, Replica: f.replica}}}
	f.batch.AppendEntries(1, []wire.Entry{{Index: 2, Term: 1, Kind: wire.EntryMembership, Data: sole.AppendTo(nil)}}, 1)
	f.writeBatch()
	if group := f.restartLog().Groups[0]; group.LastIndex > 1 {
		t.Fatalf("the log %+v combines the entries of two groups", group)
	}
}
