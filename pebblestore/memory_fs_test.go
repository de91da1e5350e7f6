package pebblestore_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// memoryFS is a MemFS on which the database creates hard links. Its mutex keeps them from a deadlock with CrashClone.
type memoryFS struct {
	*pebblevfs.MemFS
	linkMutex sync.Mutex
}

func newMemoryFS() *memoryFS { return &memoryFS{MemFS: pebblevfs.NewMem()} }

func newCrashableFS() *memoryFS { return &memoryFS{MemFS: pebblevfs.NewCrashableMem()} }

func (fs *memoryFS) Link(oldName, name string) error {
	fs.linkMutex.Lock()
	defer fs.linkMutex.Unlock()
	return fs.MemFS.Link(oldName, name)
}

func (fs *memoryFS) CrashClone(loss pebblevfs.CrashCloneCfg) *memoryFS {
	fs.linkMutex.Lock()
	defer fs.linkMutex.Unlock()
	return &memoryFS{MemFS: fs.MemFS.CrashClone(loss)}
}

// See journal/bugs/pebble-tests-hang-in-a-link.md.
func TestDatabaseCreatesNoLinkOnAPlainMemFS(t *testing.T) {
	const keyCount = 200
	var linkCount atomic.Int64
	snapshot, memory := encodeSnapshotOfValues(t, keyCount, 2000), pebblevfs.NewCrashableMem()
	runSession(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLink {
			linkCount.Add(1)
		}
		return nil
	})), func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(2), 1, 10)
		require.NoError(t, database.Flush(), database.NewStore(1).Restore(bytes.NewReader(snapshot)))
		expectStoredIndex(t, memory.CrashClone(pebblevfs.CrashCloneCfg{}), keyCount)
	})
	if count := linkCount.Load(); count != 0 {
		t.Errorf("MemFS.Link was called %d times, expected never", count)
	}
}
