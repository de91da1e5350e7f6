package snapshot

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	testGroup       = 7
	testInlineLimit = 100
)

func openTestStore(t testing.TB, filesystem vfs.FS, referencedFile uint64) *Store {
	t.Helper()
	groups := []wire.StoredGroup{{ID: testGroup, Snapshot: wire.Snapshot{File: referencedFile}}}
	store, err := OpenStore(filesystem, "/data", groups)
	require.NoError(t, err)
	return store
}

func generatePayload(size int) []byte {
	data, random := make([]byte, size), rand.New(rand.NewPCG(1, uint64(size)))
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

func writePayload(store *Store, file uint64, data []byte) (Payload, error) {
	writer := store.NewWriter(testGroup, file, testInlineLimit)
	defer writer.Abort()
	for pieceBytes := 1; len(data) > 0; pieceBytes *= 3 {
		count, err := writer.Write(data[:min(pieceBytes, len(data))])
		if err != nil {
			return Payload{}, err
		}
		data = data[count:]
	}
	return writer.Finish()
}

func writeSnapshot(t testing.TB, store *Store, file uint64, data []byte) wire.Snapshot {
	t.Helper()
	payload, err := writePayload(store, file, data)
	require.NoError(t, err)
	return wire.Snapshot{Size: payload.Size, Checksum: payload.Checksum, File: payload.File}
}

func readPayload(store *Store, snapshot wire.Snapshot) ([]byte, error) {
	reader, err := store.OpenReader(testGroup, snapshot)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(reader)
	return data, errors.Join(err, reader.Close())
}

func requireFiles(t *testing.T, store *Store, expected ...string) {
	t.Helper()
	names, err := store.fs.ListDirectory(store.directory)
	if require.NoError(t, err); !slices.Equal(names, expected) {
		t.Fatalf("the directory holds %v, expected %v", names, expected)
	}
}

func replaceFile(t testing.TB, store *Store, file uint64, content []byte) {
	require.NoError(t, store.Remove(testGroup, file))
	handle, err := store.fs.Create(store.formatPath(testGroup, file))
	require.NoError(t, err)
	_, err = handle.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, handle.Close()))
}

// pieceBytes is the interval between the syncs of a store without a budget.
var pieceBytes = (*iobudget.Budget)(nil).GetPieceBytes(iobudget.Background)

func TestSmallPayloadStaysInline(t *testing.T) {
	store := openTestStore(t, vfs.NewMemory(), 0)
	for _, size := range []int{0, testInlineLimit} {
		data := generatePayload(size)
		payload, err := writePayload(store, 1, data)
		require.NoError(t, err)
		if payload.File != 0 || !bytes.Equal(payload.Inline, data) || payload.Size != uint64(size) ||
			payload.Checksum != wire.UpdateChecksum(0, data) {
			t.Fatalf("the payload of %d bytes is %+v", size, payload)
		}
	}
	requireFiles(t, store)
}

func TestFinishedFileSurvivesPowerLoss(t *testing.T) {
	for _, size := range []int{
		testInlineLimit + 1, blockPayloadBytes - 1, blockPayloadBytes, blockPayloadBytes + 1, streamBufferBytes,
		pieceBytes, 2*pieceBytes + 12345,
	} {
		memory, data := vfs.NewMemory(), generatePayload(size)
		snapshot := writeSnapshot(t, openTestStore(t, memory, 0), 1, data)
		memory.Crash(nil)
		store := openTestStore(t, memory, 1)
		actual, err := readPayload(store, snapshot)
		if require.NoError(t, errors.Join(err, store.Verify(testGroup, snapshot))); !bytes.Equal(actual, data) {
			t.Fatalf("the payload of %d bytes changed", size)
		}
		for _, offset := range []int{0, 1, size / 2, size - 1, size} {
			for _, maxBytes := range []int{1, blockPayloadBytes, 100_000} {
				chunk, err := store.ReadChunk(testGroup, snapshot, uint64(offset), maxBytes)
				if require.NoError(t, err); !bytes.Equal(chunk, data[offset:min(offset+maxBytes, size)]) {
					t.Fatalf("wrong chunk for size %d, offset %d and maxBytes %d", size, offset, maxBytes)
				}
			}
		}
		if _, err = store.ReadChunk(testGroup, snapshot, uint64(size)+1, 1); err == nil {
			t.Fatal("ReadChunk accepted an offset beyond the payload")
		}
	}
}

// Catalog cases F25 and F30.
func TestErrorOrPowerLossAtEveryStepKeepsPreviousSnapshot(t *testing.T) {
	original := vfs.NewMemory()
	previous := writeSnapshot(t, openTestStore(t, original, 0), 1, generatePayload(1000))
	data := generatePayload(pieceBytes + 1000)
	for failingStep, succeeded := 1, false; !succeeded; failingStep++ {
		memory, step := original.Clone(), 0
		store := openTestStore(t, memory, 1)
		store.fs = vfs.WithFaults(memory, func(vfs.Operation, string) error {
			if step++; step != failingStep {
				return nil
			}
			crashed := memory.Clone()
			crashed.Crash(rand.New(rand.NewPCG(1, uint64(step))))
			reopened := openTestStore(t, crashed, 1)
			require.NoError(t, reopened.Verify(testGroup, previous))
			requireFiles(t, reopened, formatFileName(testGroup, 1))
			return syscall.ENOSPC
		})
		_, err := writePayload(store, 2, data)
		if succeeded = step < failingStep; succeeded {
			require.NoError(t, err)
		} else if requireFiles(t, store, formatFileName(testGroup, 1)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the error after a failure of step %d is %v, expected ENOSPC", failingStep, err)
		}
	}
}

// Catalog case F28 (b).
func TestDamagedBytesAreNeverReturned(t *testing.T) {
	memory, data := vfs.NewMemory(), generatePayload(2*blockPayloadBytes+50)
	store := openTestStore(t, memory, 0)
	snapshot, path := writeSnapshot(t, store, 1, data), store.formatPath(testGroup, 1)
	content, err := vfs.ReadFile(memory, path)
	require.NoError(t, err)
	requireCorrupt := func(snapshot wire.Snapshot, offset int) {
		t.Helper()
		chunk, chunkErr := store.ReadChunk(testGroup, snapshot, uint64(offset), 1)
		prefix, readErr := readPayload(store, snapshot)
		if !errors.Is(chunkErr, ErrCorrupt) || !errors.Is(readErr, ErrCorrupt) || chunk != nil ||
			!bytes.HasPrefix(data, prefix) {
			t.Fatalf("the errors at offset %d are %v and %v, expected ErrCorrupt", offset, chunkErr, readErr)
		}
	}
	for offset := range content {
		if inBlock := (offset - headerBytes) % blockBytes; inBlock < 60 || inBlock > blockBytes-10 || offset%997 == 0 {
			require.NoError(t, memory.FlipBit(path, int64(offset*8+offset%8)))
			requireCorrupt(snapshot, max(offset-headerBytes, 0)/blockBytes*blockPayloadBytes)
			require.NoError(t, memory.FlipBit(path, int64(offset*8+offset%8)))
		}
	}
	if err = store.Verify(testGroup, wire.Snapshot{Size: snapshot.Size, File: 1}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Verify returned %v for a wrong checksum, expected ErrCorrupt", err)
	}
	first, second := content[headerBytes:][:blockBytes], content[headerBytes+blockBytes:][:blockBytes]
	for _, damaged := range [][]byte{
		nil, content[:len(content)-1], slices.Concat(content[:headerBytes], second, first, content[len(content)-54:]),
	} {
		replaceFile(t, store, 1, damaged)
		requireCorrupt(snapshot, 0)
	}
	require.NoError(t, errors.Join(store.Remove(testGroup, 1), store.Remove(testGroup, 1)))
	requireCorrupt(snapshot, 0)

	replaceFile(t, store, 1, append(appendHeader(nil, 2, testGroup, 1), content[headerBytes:]...))
	if err = store.Verify(testGroup, snapshot); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("Verify returned %v, expected an error that names the format version", err)
	}
}

func TestLargeFileIsFreedInStepsUnlessItHasReaders(t *testing.T) {
	truncationCount, data := 0, make([]byte, truncationStepBytes+1)
	store := openTestStore(t, vfs.WithFaults(vfs.NewMemory(), func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationTruncate {
			truncationCount++
		}
		return nil
	}), 0)
	reader, err := store.OpenReader(testGroup, writeSnapshot(t, store, 1, data))
	require.NoError(t, errors.Join(err, store.Remove(testGroup, 1)))
	_, err = io.Copy(io.Discard, reader)
	require.NoError(t, errors.Join(err, reader.Close()))

	require.NoError(t, store.Verify(testGroup, writeSnapshot(t, store, 2, data)))
	require.NoError(t, store.Remove(testGroup, 2))
	if requireFiles(t, store); truncationCount != 1 {
		t.Fatalf("Remove truncated %d times, expected 1", truncationCount)
	}
}

func FuzzSnapshotFile(f *testing.F) {
	store := openTestStore(f, vfs.NewMemory(), 0)
	snapshot := writeSnapshot(f, store, 1, generatePayload(200))
	content, err := vfs.ReadFile(store.fs, store.formatPath(testGroup, 1))
	require.NoError(f, err)
	f.Add(content, snapshot.Size, snapshot.Checksum, uint64(3), 50)
	f.Fuzz(func(t *testing.T, content []byte, size uint64, checksum uint32, offset uint64, maxBytes int) {
		store := openTestStore(t, vfs.NewMemory(), 0)
		replaceFile(t, store, 1, content)
		snapshot := wire.Snapshot{Size: size, Checksum: checksum, File: 1}
		if chunk, err := store.ReadChunk(testGroup, snapshot, offset, maxBytes); err == nil && len(chunk) > maxBytes {
			t.Fatalf("ReadChunk returned %d bytes for maxBytes %d", len(chunk), maxBytes)
		}
		data, err := readPayload(store, snapshot)
		if err == nil && (uint64(len(data)) != size || wire.UpdateChecksum(0, data) != checksum) {
			t.Fatalf("the reader accepted %d bytes that do not match %+v", len(data), snapshot)
		}
	})
}

func BenchmarkSnapshotFile(b *testing.B) {
	store, err := OpenStore(vfs.OS(), b.TempDir(), nil)
	require.NoError(b, err)
	data := generatePayload(64 << 20)
	snapshot := writeSnapshot(b, store, 1, data)
	b.Run("write", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		for b.Loop() {
			require.NoError(b, store.Remove(testGroup, writeSnapshot(b, store, 2, data).File))
		}
	})
	b.Run("verify", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		for b.Loop() {
			require.NoError(b, store.Verify(testGroup, snapshot))
		}
	})
}

func TestWriterCreatesADeletedSubdirectoryButNoDataDirectory(t *testing.T) {
	dataDirectory := t.TempDir()
	store, err := OpenStore(vfs.OS(), dataDirectory, nil)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(store.directory))
	require.NoError(t, store.Verify(testGroup, writeSnapshot(t, store, 1, generatePayload(1000))))
	require.NoError(t, os.RemoveAll(dataDirectory))
	if _, err := writePayload(store, 2, generatePayload(1000)); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("writePayload returned %v without a data directory, expected ErrNotExist", err)
	}
}
