package storage

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// backupFixture stores group 1, with one chunk for each entry.
type backupFixture struct {
	*testing.T
	storage    *Storage
	membership wire.Membership
	// pendingBatch is written during the next read of the disk.
	pendingBatch *wal.Batch
}

func (f *backupFixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func newBackupOptions(disk vfs.FS, clusterID string) wal.Options {
	return wal.Options{FS: disk, Directory: "/data", ClusterID: clusterID, HostID: 1, Random: rand.New(rand.NewPCG(1, 1))}
}

func newEntriesBatch(first, last, term uint64) *wal.Batch {
	var batch wal.Batch
	data := make([]byte, entryChunkBytes)
	for index := first; index <= last; index++ {
		batch.AppendEntries(1, []wire.Entry{{Index: index, Term: term, Data: data}}, 0)
	}
	return &batch
}

func newBackupFixture(t *testing.T, lastIndex uint64) *backupFixture {
	f := &backupFixture{T: t, membership: wire.Membership{
		Position: wire.Position{Index: 1, Term: 1}, Lineage: 1, Voters: []wire.Member{{Host: 1, Replica: 1}},
	}}
	disk := vfs.WithFaults(vfs.NewMemory(), func(operation vfs.Operation, _ string) error {
		if batch := f.pendingBatch; batch != nil && operation == vfs.OperationRead {
			f.pendingBatch = nil
			return f.storage.Log.Write(batch)
		}
		return nil
	})
	var err error
	f.storage, _, err = Open(newBackupOptions(disk, "original"), DefaultInlineBytes)
	f.requireNoError(err)
	var first wal.Batch
	entry := wire.Entry{Index: 1, Term: 1, Kind: wire.EntryMembership, Data: f.membership.AppendTo(nil)}
	first.AppendEntries(1, []wire.Entry{entry}, 0)
	f.requireNoError(errors.Join(f.storage.Log.Write(&first), f.storage.Log.Write(newEntriesBatch(2, lastIndex, 1))))
	return f
}

func (f *backupFixture) backUpAndRestore() wire.StoredGroup {
	var content bytes.Buffer
	backup := NewBackupWriter(&content, BackupHeader{ClusterID: "original", Host: 1, Groups: []ListedGroup{{ID: 1}}})
	_, err := f.storage.BackUpGroup(f.Context(), backup, 1, ScopeStaleLog, nil)
	f.requireNoError(errors.Join(err, backup.Finish()))
	options := newBackupOptions(vfs.NewMemory(), "restored")
	_, err = Restore(options, RestoreSettings{}, []io.Reader{&content})
	f.requireNoError(err)
	description, err := wal.Inspect(options.FS, options.Directory)
	f.requireNoError(err)
	return description.Host.Groups[0]
}

func TestBackupHoldsLogThatExceedsMemoryBound(t *testing.T) {
	const lastIndex = maxRetainedEntryBytes/entryChunkBytes + 3
	group := newBackupFixture(t, lastIndex).backUpAndRestore()
	if group.LastIndex != lastIndex || group.CommitIndex != lastIndex {
		t.Fatalf("the restored group is %+v, expected %d committed entries", group, lastIndex)
	}
}

func TestBackupNeverJoinsEntriesAcrossTruncation(t *testing.T) {
	f := newBackupFixture(t, 4)
	f.pendingBatch = newEntriesBatch(2, 5, 2)
	group := f.backUpAndRestore()
	expectedStarts := []wire.Position{{Index: 1, Term: 1}, {Index: 2, Term: 2}}
	if group.LastIndex != 5 || !slices.Equal(group.TermStarts, expectedStarts) {
		t.Fatalf("the restored group is %+v, expected entries 2 to 5 of term 2", group)
	}
}

func TestBackupUsesSnapshotThatCompactsItsEntries(t *testing.T) {
	f := newBackupFixture(t, 4)
	position := wire.Position{Index: 3, Term: 1}
	f.pendingBatch = &wal.Batch{}
	f.pendingBatch.PutSnapshot(1, wire.Snapshot{Position: position, Membership: &f.membership}, nil, false)
	f.pendingBatch.Compact(1, position)
	if group := f.backUpAndRestore(); group.LastIndex != 4 || group.Snapshot.Position != position {
		t.Fatalf("the restored group is %+v, expected a snapshot at index 3 and entry 4", group)
	}
}

func TestBackupThatLacksAListedGroupIsRefused(t *testing.T) {
	f := newBackupFixture(t, 4)
	var content bytes.Buffer
	backup := NewBackupWriter(&content, BackupHeader{ClusterID: "original", Groups: []ListedGroup{{ID: 1}, {ID: 2}}})
	_, err := f.storage.BackUpGroup(f.Context(), backup, 1, ScopeStaleLog, nil)
	f.requireNoError(errors.Join(err, backup.Finish()))
	_, err = Restore(newBackupOptions(vfs.NewMemory(), "restored"), RestoreSettings{}, []io.Reader{&content})
	if !errors.Is(err, ErrInvalidBackup) {
		t.Fatalf("the restore gave %v, expected ErrInvalidBackup", err)
	}
}
