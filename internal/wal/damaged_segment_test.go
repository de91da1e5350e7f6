package wal

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// flipBitOfLastRecord damages the record that holds the last entry of group.
func flipBitOfLastRecord(t *testing.T, memory *vfs.Memory, log *Log, group wire.GroupID) {
	extents := log.index.groups[group].extents
	damaged := extents[len(extents)-1].location
	path := filepath.Join(testDirectory, formatSegmentName(log.index.getSegment(damaged.ordinal).file.number))
	require.NoError(t, memory.FlipBit(path, int64(damaged.offset+30)*8))
}

// damageAndReadLastRecord lets log find damage in a group of writeIdleGroups.
func damageAndReadLastRecord(t *testing.T, memory *vfs.Memory, log *Log, group wire.GroupID) {
	flipBitOfLastRecord(t, memory, log, group)
	if err := checkEntry(log, group, 2); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("ReadEntries returned %v, expected ErrCorrupt", err)
	}
}

// runQuietPeriods calls log as the engine of a host without proposals does.
func runQuietPeriods(t *testing.T, log *Log, periodCount int) {
	for range periodCount {
		log.EndPeriod()
		log.PlanReclamation(Volume{})
		runMaintenance(t, log)
		if log.NeedsWrite() {
			require.NoError(t, log.Write(&Batch{}))
		}
	}
}

func TestRepairedRecordIsNoLossAtTheNextOpen(t *testing.T) {
	const groupCount = 20
	for name, group := range map[string]wire.GroupID{"oldest segment": 1, "middle": 10, "newest segment": groupCount - 1} {
		t.Run(name, func(t *testing.T) {
			memory := newTestMemory()
			options := newTestOptions(memory, newRandom(1))
			log, _ := openTestLog(t, options)
			writeIdleGroups(t, log, groupCount)
			damageAndReadLastRecord(t, memory, log, group)
			var batch Batch
			addSnapshotAndCompact(&batch, group, 2)
			require.NoError(t, log.Write(&batch))
			runQuietPeriods(t, log, 50)
			if log.NeedsWrite() {
				t.Fatal("NeedsWrite is still true after 50 periods")
			}
			memory.Crash(nil)
			log, host := openTestLog(t, options)
			if host.Loss != wire.LossNone {
				t.Fatalf("Loss is %d, expected LossNone", host.Loss)
			}
			for id := range wire.GroupID(groupCount) {
				if id != group {
					require.NoError(t, checkEntry(log, id, 2))
				}
			}
		})
	}
}

// requireLastIndexOrLoss fails unless host has the entry at lastIndex of its only group, or reports a loss.
func requireLastIndexOrLoss(t *testing.T, host wire.StoredHost, lastIndex uint64) {
	if host.Loss == wire.LossNone && host.Groups[0].LastIndex < lastIndex {
		t.Fatalf("a synced entry is missing without a reported loss: LastIndex is %d, expected %d",
			host.Groups[0].LastIndex, lastIndex)
	}
}

func TestTruncatedExtensionOfASegmentIsReported(t *testing.T) {
	b := &burstTest{T: t, random: newRandom(1)}
	memory := vfs.NewMemory()
	log, _ := b.openLog(memory)
	b.writeEntry(log, 1)
	path := filepath.Join(testDirectory, formatSegmentName(log.getNewestFile().number))
	size := log.writeOffset
	b.writeEntry(log, 2)
	b.writeEntry(log, 3)
	memory.Crash(nil)
	file, err := memory.Open(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Truncate(size), file.Sync(), file.Close()))
	_, host := b.openLog(memory)
	requireLastIndexOrLoss(t, host, 3)
}

func TestDamageToTheLastFrameIsRestoredOrReportedAfterAKill(t *testing.T) {
	for lastIndex := uint64(2); lastIndex < 2+sealSlotCount; lastIndex++ {
		memory := newTestMemory()
		options := newTestOptions(memory, newRandom(1))
		log, _ := openTestLog(t, options)
		for index := range lastIndex {
			require.NoError(t, writeBusyEntry(log, index+1))
		}
		memory.CloseAll()
		flipBitOfLastRecord(t, memory, log, busyGroupID)
		requireEntriesWithoutLoss(t, memory.Clone(), lastIndex)
		require.NoError(t, memory.Remove(copyPath))
		requireLoss(t, options, wire.LossDamaged)
	}
}

func TestRepairedRecordIsNoLossAfterAnImmediateRestart(t *testing.T) {
	const groupCount = 20
	stopFunctions := map[string]func(*testing.T, *Log){
		"close": func(t *testing.T, log *Log) { require.NoError(t, log.Close()) },
		"crash before the period ends": func(t *testing.T, log *Log) {
			for runMaintenance(t, log); log.NeedsWrite(); runMaintenance(t, log) {
				require.NoError(t, log.Write(&Batch{}))
			}
		},
	}
	for name, stopLog := range stopFunctions {
		t.Run(name, func(t *testing.T) {
			for group := range wire.GroupID(groupCount) {
				memory := newTestMemory()
				options := newTestOptions(memory, newRandom(1))
				log, _ := openTestLog(t, options)
				writeIdleGroups(t, log, groupCount)
				damageAndReadLastRecord(t, memory, log, group)
				var batch Batch
				addSnapshotAndCompact(&batch, group, 2)
				require.NoError(t, log.Write(&batch))
				stopLog(t, log)
				memory.Crash(nil)
				requireLoss(t, options, wire.LossNone)
			}
		})
	}
}

func TestCloseDoesNotHideDamageThatWasNotRepaired(t *testing.T) {
	memory := newTestMemory()
	options := newTestOptions(memory, newRandom(1))
	log, _ := openTestLog(t, options)
	writeIdleGroups(t, log, 20)
	damageAndReadLastRecord(t, memory, log, 10)
	require.NoError(t, log.Close())
	requireLoss(t, options, wire.LossDamaged)
}

func TestDamagedRecordIsDeclaredLostOnAScarceVolume(t *testing.T) {
	const groupCount, damagedGroup = 20, 10
	for isReplaced, expectedLoss := range map[bool]wire.Loss{false: wire.LossDamaged, true: wire.LossNone} {
		memory := newTestMemory()
		options := newTestOptions(memory, newRandom(1))
		log, _ := openTestLog(t, options)
		writeIdleGroups(t, log, groupCount)
		damageAndReadLastRecord(t, memory, log, damagedGroup)
		for range 200 {
			log.PlanReclamation(Volume{IsScarce: true})
			log.EndPeriod()
			_ = log.Maintain() // it reports the damage
			var batch Batch
			batch.PutHostState(wire.HostState{Generation: 1}) // must not acknowledge the loss
			require.NoError(t, log.Write(&batch))
		}
		if err := checkEntry(log, damagedGroup, 2); log.HasDamagedSegment() || !errors.Is(err, ErrCorrupt) {
			t.Fatalf("HasDamagedSegment is %t and ReadEntries returned %v, expected false and ErrCorrupt", log.HasDamagedSegment(), err)
		}
		if isReplaced {
			var batch Batch
			addSnapshotAndCompact(&batch, damagedGroup, 2)
			require.NoError(t, log.Write(&batch), log.Maintain())
		}
		memory.Crash(nil)
		log, host := openTestLog(t, options)
		if host.Loss != expectedLoss {
			t.Fatalf("Loss is %d with isReplaced %t, expected %d", host.Loss, isReplaced, expectedLoss)
		}
		for id := range wire.GroupID(groupCount) {
			if id != damagedGroup {
				require.NoError(t, checkEntry(log, id, 2))
			}
		}
	}
}
