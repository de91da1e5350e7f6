package storage

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	testInlineBytes    = 1000
	snapshotsDirectory = "/data/snapshots"
)

type testStorage struct {
	*Storage
	t    *testing.T
	disk *vfs.Memory
}

func openTestStorage(t *testing.T) *testStorage {
	s := &testStorage{t: t, disk: vfs.NewMemory()}
	var err error
	s.Storage, _, err = Open(wal.Options{
		FS: s.disk, Directory: "/data", ClusterID: "test", HostID: 1, Random: rand.New(rand.NewPCG(1, 1)),
	}, testInlineBytes)
	s.requireNoError(err)
	return s
}

func (s *testStorage) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *testStorage) listSnapshotFiles() []string {
	names, err := s.disk.ListDirectory(snapshotsDirectory)
	s.requireNoError(err)
	return names
}

func (s *testStorage) recordSnapshot(description wire.Snapshot, inline []byte) {
	var batch wal.Batch
	batch.PutSnapshot(1, description, inline, true)
	s.requireNoError(s.Log.Write(&batch))
}

func (s *testStorage) saveView(view io.WriterTo) *task.SaveSnapshot {
	work := &task.SaveSnapshot{Group: task.NewGroup(1, nil), View: view, Snapshot: wire.Snapshot{
		Position: wire.Position{Index: 5, Term: 1}, Membership: &wire.Membership{}, File: 77,
	}}
	if s.Run(work); work.Err == nil {
		s.recordSnapshot(work.Snapshot, work.Inline)
	}
	return work
}

// receiveSnapshot copies a snapshot from source in chunks, and passes each through alter.
func (s *testStorage) receiveSnapshot(
	source *testStorage, sent wire.Snapshot, alter func([]byte),
) *task.WriteChunk {
	write := &task.WriteChunk{Group: 1, Snapshot: sent}
	write.Snapshot.File = 88
	for offset := uint64(0); !write.IsLast && write.Err == nil; {
		read := &task.ReadChunk{Group: task.NewGroup(1, nil), Snapshot: sent, Offset: offset, MaxBytes: 7001}
		source.Run(read)
		s.requireNoError(read.Err)
		offset += uint64(len(read.Data))
		write.Parts = [][]byte{slices.Clone(read.Data)}
		write.IsLast = offset >= sent.Size
		alter(write.Parts[0])
		s.Run(write)
	}
	return write
}

func newContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // never fails
	return content
}

func TestSnapshotIsSavedTransferredAndRead(t *testing.T) {
	for _, size := range []int{0, testInlineBytes, testInlineBytes + 1, 300_000} {
		source, target, content := openTestStorage(t), openTestStorage(t), newContent(size)
		saved := source.saveView(bytes.NewReader(content))
		source.requireNoError(saved.Err)
		received := target.receiveSnapshot(source, saved.Snapshot, func([]byte) {})
		target.requireNoError(received.Err)
		target.recordSnapshot(received.Snapshot, received.Inline)
		reader, err := target.OpenSnapshot(1, &received.Snapshot)
		target.requireNoError(err)
		actual, err := io.ReadAll(reader)
		target.requireNoError(errors.Join(err, reader.Close()))
		files := target.listSnapshotFiles()
		if !bytes.Equal(actual, content) || (len(files) > 0) != (size > testInlineBytes) {
			t.Errorf("a snapshot of %d bytes reads back as %d bytes, from files %v", size, len(actual), files)
		}
	}
}

func TestAlteredTransferIsRefusedAndRemoved(t *testing.T) {
	for _, size := range []int{100, 300_000} {
		source, target := openTestStorage(t), openTestStorage(t)
		saved := source.saveView(bytes.NewReader(newContent(size)))
		received := target.receiveSnapshot(source, saved.Snapshot, func(chunk []byte) { chunk[0] ^= 1 })
		if files := target.listSnapshotFiles(); received.Err == nil || len(files) > 0 {
			t.Errorf("an altered snapshot of %d bytes gives error %v and files %v", size, received.Err, files)
		}
	}
}

func TestDamagedSnapshotIsRefusedBeforeItsFirstByte(t *testing.T) {
	s := openTestStorage(t)
	saved := s.saveView(bytes.NewReader(newContent(300_000)))
	s.requireNoError(s.disk.FlipBit(snapshotsDirectory+"/"+s.listSnapshotFiles()[0], 8*299_000))
	if _, err := s.OpenSnapshot(1, &saved.Snapshot); !errors.Is(err, snapshot.ErrCorrupt) {
		t.Errorf("error is %v, expected %v", err, snapshot.ErrCorrupt)
	}
}

func TestReplacedInlineSnapshotIsUnavailable(t *testing.T) {
	s := openTestStorage(t)
	replaced := s.saveView(bytes.NewReader([]byte("first")))
	s.saveView(bytes.NewReader([]byte("second")))
	if _, err := s.OpenSnapshot(1, &replaced.Snapshot); !errors.Is(err, wal.ErrUnavailable) {
		t.Errorf("error is %v, expected %v", err, wal.ErrUnavailable)
	}
}

// errorIgnoringView reports success whatever its writer returns.
type errorIgnoringView struct{}

func (errorIgnoringView) WriteTo(writer io.Writer) (int64, error) {
	count, _ := writer.Write(make([]byte, 4<<20))
	return int64(count), nil
}

func TestSaveFailsEvenIfTheViewIgnoresAWriteError(t *testing.T) {
	s := openTestStorage(t)
	s.disk.SetCapacity(s.disk.UsedBytes() + 10_000)
	if work := s.saveView(errorIgnoringView{}); !errors.Is(work.Err, syscall.ENOSPC) || len(s.listSnapshotFiles()) > 0 {
		t.Errorf("error is %v, and files are %v", work.Err, s.listSnapshotFiles())
	}
}
