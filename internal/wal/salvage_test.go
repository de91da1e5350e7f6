package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// addInitialSnapshot begins a group with a snapshot at index 1 whose voters are the hosts from 1 to voterCount.
func addInitialSnapshot(batch *Batch, group wire.GroupID, voterCount wire.HostID) {
	membership := &wire.Membership{}
	for host := range voterCount {
		membership.Voters = append(membership.Voters, wire.Member{Host: host + 1, Replica: wire.ReplicaID(host + 1)})
	}
	batch.PutHardState(group, wire.HardState{Replica: 1, Term: 1})
	batch.PutSnapshot(group, wire.Snapshot{Position: wire.Position{Index: 1, Term: 1}, Membership: membership}, nil, true)
}

// writeEntryOfGroups writes one frame that has the uncommitted entry at index for each of groups.
func writeEntryOfGroups(t *testing.T, log *Log, index uint64, groups ...wire.GroupID) {
	var batch Batch
	for _, group := range groups {
		batch.AppendEntries(group, []wire.Entry{buildEntry(group, index)}, index-1)
	}
	require.NoError(t, log.Write(&batch))
}

// Groups 1 and 3 share their frames with group 2, whose record is damaged. Group 4 has frames of its own.
func TestCrashDuringARepairKeepsTheEntriesOfOtherGroups(t *testing.T) {
	const damagedGroup, lastIndex = 2, 30
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, damagedIndex := newTestMemory(), 2+random.Uint64N(lastIndex-2)
		log, _ := openTestLog(t, newTestOptions(memory, random))
		var batch Batch
		for group := range wire.GroupID(4) {
			addInitialSnapshot(&batch, group+1, 1)
		}
		require.NoError(t, log.Write(&batch))
		for index := uint64(2); index <= lastIndex; index++ {
			if writeEntryOfGroups(t, log, index, 4); index <= damagedIndex {
				writeEntryOfGroups(t, log, index, 1, damagedGroup, 3)
			} else {
				writeEntryOfGroups(t, log, index, 1, 3)
			}
		}
		checkAfterCrash := func(damagedGroupIndex uint64) {
			crashed := memory.Clone()
			crashed.Crash(random)
			recovered, host := openTestLog(t, newTestOptions(crashed, random))
			if (host.Loss == wire.LossDamaged) != log.HasDamagedSegment() || host.Groups[1].LastIndex != damagedGroupIndex {
				t.Fatalf("Loss is %d with HasDamagedSegment %t, and the damaged group ends at index %d, expected %d",
					host.Loss, log.HasDamagedSegment(), host.Groups[1].LastIndex, damagedGroupIndex)
			}
			for index := uint64(2); index <= lastIndex; index++ {
				require.NoError(t, checkEntry(recovered, 1, index), checkEntry(recovered, 3, index), checkEntry(recovered, 4, index))
			}
		}
		flipBitOfLastRecord(t, memory, log, damagedGroup)
		if checkEntry(log, damagedGroup, damagedIndex) == nil {
			t.Fatal("ReadEntries returned the damaged entry")
		}
		checkAfterCrash(damagedIndex - 1)
		batch.Reset()
		addSnapshotAndCompact(&batch, damagedGroup, damagedIndex)
		for ; log.HasDamagedSegment(); batch.Reset() {
			require.NoError(t, log.Write(&batch))
			checkAfterCrash(damagedIndex)
			runMaintenance(t, log)
		}
	})
}

func TestCrashDuringARepairIsNoLoss(t *testing.T) {
	knownissue.ExpectFailure(t, "Loss is 2, expected 0", func(t *testing.T) {
		memory := newTestMemory()
		options := newTestOptions(memory, newRandom(1))
		log, _ := openTestLog(t, options)
		writeIdleGroups(t, log, 3)
		damageAndReadLastRecord(t, memory, log, 1)
		var batch Batch
		addSnapshotAndCompact(&batch, 1, 2)
		require.NoError(t, log.Write(&batch))
		memory.Crash(nil)
		requireLoss(t, options, wire.LossNone)
	})
}

func TestSoleVoterKeepsItsEntriesAfterTwoDamagedFramesOfAnotherGroup(t *testing.T) {
	memory := newTestMemory()
	options := newTestOptions(memory, newRandom(1))
	log, _ := openTestLog(t, options)
	var batch Batch
	addInitialSnapshot(&batch, 1, 1)
	require.NoError(t, log.Write(&batch))
	for index := range uint64(2) {
		writeEntryOfGroups(t, log, index+1, 2)
		flipBitOfLastRecord(t, memory, log, 2)
	}
	writeEntryOfGroups(t, log, 2, 1)
	memory.Crash(nil)
	log, _ = openTestLog(t, options)
	require.NoError(t, checkEntry(log, 1, 2))
}

func TestSoleVoterKeepsItsEntriesAfterTwoDamagedHeadersOfAnotherGroup(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership()
	f.writeCommand()
	for index := range uint64(2) {
		writeEntryOfGroups(t, f.log, index+1, 2)
		f.damageLastHeader()
	}
	f.writeCommand()
	f.requireCommandsFrom(2)
}

func TestSoleVoterKeepsTheEntriesOfFramesWithDamagedHeaders(t *testing.T) {
	for commandCount := range 20 { // some of the damaged frames start a segment
		for _, damagedCount := range []int{1, 2, 30} {
			f := newSalvageFixture(t)
			f.writeMembership()
			for range commandCount {
				f.writeCommand()
			}
			for range damagedCount {
				f.writeSharedFrame()
				f.damageLastHeader()
			}
			f.writeCommand()
			f.requireCommandsFrom(2)
		}
	}
}

func TestSoleVoterKeepsTheEntriesOfFramesWithDamagedHeadersAroundAStart(t *testing.T) {
	for commandCount := range 20 {
		for _, isOriginalDamaged := range []bool{false, true} {
			f := newSalvageFixture(t)
			f.writeMembership()
			for range commandCount + 1 {
				f.writeCommand()
			}
			original := locateLastFrame(f.log)
			f.restartLog()
			if f.damageLastHeader(); isOriginalDamaged {
				require.NoError(t, f.memory.FlipBit(original.path, original.start*8))
			}
			for range 2 {
				f.writeCommand()
				f.damageLastHeader()
			}
			f.writeCommand()
			f.requireCommandsFrom(2)
		}
	}
}

func TestSoleVoterKeepsTheEntriesOfLastFramesWithDamagedHeaders(t *testing.T) {
	for commandCount := range 20 {
		for _, damagedCount := range []int{1, 3} {
			f := newSalvageFixture(t)
			f.writeMembership()
			for range commandCount {
				f.writeCommand()
			}
			for range damagedCount {
				f.writeCommand()
				f.damageLastHeader()
			}
			f.requireCommandsFrom(2)
		}
	}
}

// writeUncopiedCommand writes a command in a frame that is too large for a copy.
func (f *salvageFixture) writeUncopiedCommand() {
	for int64(f.batch.Len()) <= f.log.segmentBytes/4 {
		f.batch.AppendEntries(2, []wire.Entry{buildEntry(2, 1)}, 0)
	}
	f.writeCommand()
}

func TestSoleVoterKeepsALastFrameWithADamagedHeaderAfterAdopt(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership()
	f.writeUncopiedCommand()
	f.damageLastHeader()
	adopted := f.memory.CloneWithNewIdentity()
	require.NoError(t, Adopt(adopted, testDirectory))
	log, _ := openTestLog(t, newTestOptions(adopted, f.random))
	require.NoError(t, checkEntry(log, 1, f.lastIndex))
}

func TestSoleVoterKeepsALastFrameWithADamagedHeaderAfterARestoredFrame(t *testing.T) {
	for commandCount := range 20 { // some of the damaged frames start a segment
		f := newSalvageFixture(t)
		f.writeMembership()
		for range commandCount + 1 {
			f.writeCommand()
		}
		f.damageLastHeader()
		f.writeUncopiedCommand()
		f.damageLastHeader()
		f.memory.CloseAll()
		log, host := openTestLog(t, newTestOptions(f.memory, f.random))
		if lastIndex := host.Groups[0].LastIndex; lastIndex != f.lastIndex {
			t.Fatalf("LastIndex is %d, expected %d", lastIndex, f.lastIndex)
		}
		require.NoError(t, checkEntry(log, 1, f.lastIndex-1), checkEntry(log, 1, f.lastIndex))
	}
}

// damageOldestHeader lets the first segment retire, and damages the header of the frame that starts the second. That holds a command.
func (f *salvageFixture) damageOldestHeader(isOnlyFrame bool) {
	f.writeMembership()
	for f.log.index.getNewestOrdinal() == 0 {
		f.writeCommand()
	}
	oldest, position := locateLastFrame(f.log), wire.Position{Index: f.lastIndex - 1, Term: 1}
	f.batch.PutHardState(1, wire.HardState{Replica: f.replica, Term: 1})
	f.batch.PutSnapshot(1, wire.Snapshot{Position: position, Membership: f.membership}, nil, false)
	f.batch.Compact(1, position)
	for isOnlyFrame && int64(f.batch.Len()) < f.log.segmentBytes {
		f.batch.AppendEntries(2, []wire.Entry{buildEntry(2, 1)}, 0)
	}
	f.writeCommand()
	for busyIndex := uint64(1); f.log.index.firstOrdinal == 0; busyIndex++ {
		runMaintenance(f.t, f.log)
		require.NoError(f.t, writeBusyEntry(f.log, busyIndex))
	}
	require.NoError(f.t, f.memory.FlipBit(oldest.path, oldest.start*8))
}

func TestSoleVoterKeepsTheEntriesOfTheOldestFrameWithADamagedHeader(t *testing.T) {
	f := newSalvageFixture(t)
	f.damageOldestHeader(false)
	f.requireCommandsFrom(f.log.index.groups[1].base.Index + 1)
}

func TestDamagedHeaderOfTheOldestFrameCostsARecreatedGroupNoEntry(t *testing.T) {
	f := newSalvageFixture(t)
	f.damageOldestHeader(false)
	f.batch.DeleteGroup(1)
	f.lastIndex = 0
	f.writeMembership()
	f.writeCommand()
	f.writeCommand()
	f.damageLastHeader()
	f.writeCommand()
	f.requireCommandsFrom(2)
}

// See journal/bugs/sole-voter-loses-entries-after-two-damaged-frames.md.
func TestSoleVoterKeepsTheEntriesOfAnOldestSegmentWithoutAValidHeader(t *testing.T) {
	knownissue.ExpectFailure(t, "expected LossDamaged and", func(t *testing.T) {
		f := newSalvageFixture(t)
		f.damageOldestHeader(true)
		f.requireCommandsFrom(f.log.index.groups[1].base.Index + 1)
	})
}

func TestHostStateOfAnInvalidFrameIsKept(t *testing.T) {
	for _, isHeaderDamaged := range []bool{false, true} {
		f := newSalvageFixture(t)
		f.writeMembership()
		f.batch.PutHostState(wire.HostState{Incarnation: 7})
		if isHeaderDamaged {
			f.writeCommand()
			f.damageLastHeader()
		} else {
			f.writeCommandAfterDamage()
		}
		f.writeCommand()
		for range 2 {
			if host := f.restartLog(); host.Loss != wire.LossDamaged || host.State.Incarnation != 7 {
				t.Fatalf("Loss is %d and Incarnation is %d, expected LossDamaged and 7", host.Loss, host.State.Incarnation)
			}
		}
	}
}

func TestDeletionInAFrameWithADamagedHeaderTakesEffect(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership()
	f.batch.AppendEntries(1, []wire.Entry{{Index: 2, Term: 1, Data: []byte("of the deleted group")}}, 1)
	f.writeBatch()
	f.batch.DeleteGroup(1)
	f.writeBatch()
	f.damageLastHeader()
	f.lastIndex = 0
	f.writeMembership()
	f.damageLastHeader()
	f.writeCommand()
	f.damageLastHeader()
	f.writeCommand()
	f.requireCommandsFrom(2)
}

// See journal/bugs/sole-voter-loses-entries-after-two-damaged-frames.md.
func TestSoleVoterKeepsItsEntriesAfterTwoErasedFramesOfAnotherGroup(t *testing.T) {
	knownissue.ExpectFailure(t, "LastIndex is 2, expected LossDamaged and 3", func(t *testing.T) {
		f := newSalvageFixture(t)
		f.writeMembership()
		f.writeCommand()
		for index := range uint64(2) {
			writeEntryOfGroups(t, f.log, index+1, 2)
			f.eraseLastFrame()
		}
		f.writeCommand()
		f.requireCommandsFrom(2)
	})
}

// See journal/bugs/sole-voter-loses-entries-after-two-damaged-frames.md.
func TestSoleVoterKeepsItsEntriesAfterDamageBeforeItsLastRecovery(t *testing.T) {
	knownissue.ExpectFailure(t, "expected LossDamaged and 5", func(t *testing.T) {
		f := newSalvageFixture(t)
		f.writeMembership()
		f.writeCommand()
		f.writeCommandAfterDamage()
		f.replica++ // as recover does
		f.writeMembership()
		f.writeCommand()
		f.requireCommandsFrom(f.lastIndex)
	})
}

// See journal/bugs/sole-voter-loses-entries-after-two-damaged-frames.md.
func TestSoleVoterKeepsAStagedEntryWithADamagedHeader(t *testing.T) {
	knownissue.ExpectFailure(t, "LastIndex is 2, expected LossDamaged and 4", func(t *testing.T) {
		f := newBlockAlignedFixture(t)
		f.writeMembership()
		data := make([]byte, 2*defaultBlockBytes)
		f.batch.StageData(data, 0, defaultBlockBytes)
		f.writeCommand()
		f.lastIndex++
		f.batch.UseStagedData(data)
		f.batch.AppendEntries(1, []wire.Entry{{Index: f.lastIndex, Term: 1, Data: data}}, f.lastIndex-1)
		f.writeBatch()
		f.damageLastHeader()
		f.writeCommand()
		f.requireCommandsFrom(f.lastIndex)
	})
}

func TestEntriesAreNotJoinedAcrossDamageThatMayHaveReplacedThem(t *testing.T) {
	for name, v := range map[string]struct {
		voterCount wire.HostID
		nextIndex  uint64
		addChange  func(*Batch)
	}{
		"truncation on one of three voters": {3, 4, func(batch *Batch) { batch.AppendEntries(1, []wire.Entry{{Index: 3, Term: 2}}, 2) }},
		"deletion on a sole voter":          {1, 1, func(batch *Batch) { batch.DeleteGroup(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			random, memory := newRandom(1), newTestMemory()
			log, _ := openTestLog(t, newTestOptions(memory, random))
			var first, damaged, last Batch
			addInitialSnapshot(&first, 1, v.voterCount)
			require.NoError(t, log.Write(&first))
			writeEntryOfGroups(t, log, 2, 1)
			writeEntryOfGroups(t, log, 3, 1)
			v.addChange(&damaged)
			require.NoError(t, log.Write(&damaged))
			locateLastFrame(log).applyDamage(t, memory, random)
			for index := v.nextIndex; index <= 5; index++ {
				last.AppendEntries(1, []wire.Entry{{Index: index, Term: 2}}, 0)
			}
			require.NoError(t, log.Write(&last))
			memory.Crash(nil)
			destroyCopies(t, memory)
			_, host := openTestLog(t, newTestOptions(memory, random))
			if group := host.Groups[0]; group.Base.Term == 1 && group.LastIndex > 3 {
				t.Fatalf("the log %+v combines records from before and after the damage", group)
			}
		})
	}
}

// matchesUncompactedLog reports whether stored is one of states, continued by the entries of the following ones.
func matchesUncompactedLog(log *Log, stored wire.StoredGroup, states []groupModel) bool {
	for i, joined := range states {
		for _, next := range states[i:] {
			lastIndex := joined.getLastIndex()
			if next.getLastIndex() < lastIndex || next.base.Index > lastIndex { // deleted or discarded
				break
			}
			joined.entries, joined.commitIndex = slices.Concat(joined.entries, next.entries[lastIndex-next.base.Index:]), next.commitIndex
		}
		if matchesEarlierLog(log, stored, joined) {
			return true
		}
	}
	return false
}

func TestDamagedFrameLeavesSoleVotersOnlyEntriesOfOneHistory(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, model := newTestMemory(), newHostModel()
		for id := range wire.GroupID(7) {
			model.groups[id+1] = groupModel{soleVoterStates: new([]groupModel)}
		}
		log, _ := openTestLog(t, newTestOptions(memory, random))
		var frames []storedFrame
		for range 20 + random.IntN(150) {
			var batch *Batch
			batch, model = model.generateBatch(random)
			require.NoError(t, log.Write(batch))
			frames = append(frames, locateLastFrame(log))
			runMaintenance(t, log)
		}
		require.NoError(t, log.Close())
		for _, target := range frames {
			damaged := memory.Clone()
			if _, err := damaged.Stat(target.path); err != nil { // its segment has been deleted
				continue
			}
			target.applyDamage(t, damaged, random)
			recovered, host := openTestLog(t, newTestOptions(damaged, random))
			for _, group := range host.Groups {
				if group.LastIndex > 0 && !matchesUncompactedLog(recovered, group, *model.groups[group.ID].soleVoterStates) {
					t.Fatalf("after damage to %+v, group %+v matches no history", target, group)
				}
			}
		}
	})
}

// readCountingFS adds the size of each read to readBytes.
type readCountingFS struct {
	vfs.FS
	readBytes *int64
}

type readCountingFile struct {
	vfs.File
	readBytes *int64
}

func (f readCountingFS) OpenReadOnly(path string) (vfs.File, error) {
	file, err := f.FS.OpenReadOnly(path)
	return readCountingFile{file, f.readBytes}, err
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*f.readBytes += int64(len(buffer))
	return f.File.ReadAt(buffer, offset)
}

// newBlockAlignedFixture returns a fixture whose log has the block size of a real host.
func newBlockAlignedFixture(t *testing.T) *salvageFixture {
	f := &salvageFixture{t: t, random: newRandom(1), memory: newTestMemory(), replica: 1}
	options := newTestOptions(f.memory, f.random)
	options.SegmentBytes, options.BlockBytes = minSegmentBytes, defaultBlockBytes
	f.log, _ = openTestLog(t, options)
	return f
}

// See journal/bugs/start-hangs-after-wide-damage.md.
func TestRecoveryWithoutTheNewestSegmentsReadsTheLogOnlyAFewTimes(t *testing.T) {
	const segmentCount, removedCount, maxReadFactor = 32, 16, 10
	f := newBlockAlignedFixture(t)
	for f.writeMembership(); len(f.log.index.segments) < segmentCount; {
		f.writeCommand()
	}
	require.NoError(t, f.log.Close())
	for _, removed := range f.log.index.segments[segmentCount-removedCount:] {
		require.NoError(t, f.memory.Remove(removed.file.handle.path))
	}
	var readBytes int64
	description, err := Inspect(readCountingFS{f.memory, &readBytes}, testDirectory)
	require.NoError(t, err)
	if limit := maxReadFactor * description.DiskBytes; description.Host.Loss != wire.LossDamaged || readBytes > limit {
		t.Fatalf("Loss is %d after reading %d bytes, expected LossDamaged and at most %d", description.Host.Loss, readBytes, limit)
	}
}

func TestSoleVoterKeepsAnEntryAfterEmptyFramesWithDamagedHeaders(t *testing.T) {
	f := newBlockAlignedFixture(t)
	f.writeMembership()
	for range 5 {
		f.writeBatch()
		f.damageLastHeader()
	}
	f.writeCommand()
	f.damageLastHeader()
	f.writeCommand()
	f.requireCommandsFrom(2)
}
