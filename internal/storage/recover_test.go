package storage

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	longLogEntryCount = 40
	longLogEntryBytes = 16 << 10
	longLogLineage    = 1
)

func newLogOptions(filesystem vfs.FS) wal.Options {
	return wal.Options{FS: filesystem, Directory: "/data", ClusterID: "test", HostID: 1, Random: rand.New(rand.NewPCG(1, 1))}
}

func newCommandData(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, longLogEntryBytes) }

// storeLongLog stores group 1, whose entries all follow a membership.
func storeLongLog(t *testing.T, disk *vfs.Memory) {
	log, _, err := wal.Open(newLogOptions(disk))
	require.NoError(t, err)
	membership := wire.Membership{
		Position: wire.Position{Index: 1, Term: 1}, Lineage: longLogLineage, Voters: []wire.Member{{Host: 1, Replica: 1}},
	}
	for index := uint64(1); index <= longLogEntryCount; index++ {
		entry := wire.Entry{Index: index, Term: 1, Kind: wire.EntryCommand, Data: newCommandData(index)}
		if index == 1 {
			entry.Kind, entry.Data = wire.EntryMembership, membership.AppendTo(nil)
		}
		var batch wal.Batch
		batch.PutHardState(1, wire.HardState{Replica: 1, Term: 1})
		batch.AppendEntries(1, []wire.Entry{entry}, index)
		batch.SetSequence(index)
		require.NoError(t, log.Write(&batch))
	}
	require.NoError(t, log.Close())
}

// checkLongLog fails unless disk is intact and has every command. It reports whether the group has been promoted.
func checkLongLog(t *testing.T, disk *vfs.Memory) (isPromoted bool) {
	t.Helper()
	log, stored, err := wal.Open(newLogOptions(disk))
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	group := &stored.Groups[0]
	isPromoted = group.LastIndex == longLogEntryCount+1
	if hasNewLineage := group.Memberships[0].Lineage != longLogLineage; stored.Loss != wire.LossNone || hasNewLineage != isPromoted {
		t.Fatalf("the loss is %v and the last index %d, with hasNewLineage %v", stored.Loss, group.LastIndex, hasNewLineage)
	}
	for index := uint64(2); index <= longLogEntryCount; index++ {
		entries, err := log.ReadEntries(1, index, index, 1)
		require.NoError(t, err)
		if !bytes.Equal(entries[0].Data, newCommandData(index)) {
			t.Fatalf("entry %d has changed", index)
		}
	}
	return isPromoted
}

func TestRecoverWritesALongLogInSeveralBatchesAtomically(t *testing.T) {
	const maxBatchBytes = 4 * longLogEntryBytes
	original := vfs.NewMemory()
	storeLongLog(t, original)
	recovery := &Recovery{
		Host: 1, Sequence: longLogEntryCount, Promotions: map[wire.GroupID]Promotion{1: {EarlierLineage: longLogLineage, Term: 1 << 30}},
	}
	for _, losesPower := range []bool{true, false} {
		for failedOperation, count := 0, 1; count > failedOperation; {
			failedOperation, count = failedOperation+1, 0
			disk, writeCount := original.Clone(), 0
			err := recoverInBatches(newLogOptions(vfs.WithFaults(disk, func(operation vfs.Operation, _ string) error {
				if count++; count == failedOperation+1 || losesPower && count > failedOperation {
					return syscall.EIO
				}
				if operation == vfs.OperationWrite {
					writeCount++
				}
				return nil
			})), recovery, maxBatchBytes)
			if losesPower {
				disk.Crash(rand.New(rand.NewPCG(uint64(failedOperation), 0)))
			}
			if isPromoted := checkLongLog(t, disk); err == nil && !isPromoted {
				t.Fatalf("Recover has succeeded without a promotion, after a failure of operation %d", failedOperation+1)
			}
			if minCount := longLogEntryCount * longLogEntryBytes / (2 * maxBatchBytes); err == nil && writeCount < minCount {
				t.Fatalf("Recover has made %d writes, expected at least %d", writeCount, minCount)
			}
		}
	}
}
