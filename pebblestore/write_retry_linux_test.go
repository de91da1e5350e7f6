package pebblestore_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// overwritingFS clears the argument of each write to Pebble's log, as pebblevfs.File permits. One write fails after
// isFull has been set.
type overwritingFS struct {
	pebblevfs.FS
	isFull *atomic.Bool
}

type overwritingFile struct {
	pebblevfs.File
	isFull *atomic.Bool
}

func (fs overwritingFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return overwritingFile{file, fs.isFull}, nil
}

func (f overwritingFile) Write(data []byte) (int, error) {
	defer clear(data)
	if f.isFull.Swap(false) {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestRepeatedWriteHasTheOriginalData(t *testing.T) {
	t.Chdir(t.TempDir())
	fs := overwritingFS{pebblevfs.Default, new(atomic.Bool)}
	runSession(t, enableLog(fs), func(database *pebblestore.Database) {
		store := database.NewStore(1)
		for _, isFull := range []bool{false, true} {
			fs.isFull.Store(isFull)
			appendValues(t, store, 1, 10)
			_, err := store.SyncState()
			require.NoError(t, err)
		}
	})
	expectStoredIndex(t, fs, 2)
}
