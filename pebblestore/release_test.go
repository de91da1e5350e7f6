package pebblestore_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// loadSample unpacks what release fd99a5c has written: a database in which groups 1 and 2 have 10 values in a table and
// 10 in the log, and a snapshot of group 1. Never regenerate it.
func loadSample(t *testing.T) pebblevfs.FS {
	archive, err := zip.OpenReader("testdata/fd99a5c.zip")
	require.NoError(t, err)
	memory := pebblevfs.NewMem()
	require.NoError(t, memory.MkdirAll("database", 0o755))
	for _, file := range archive.File {
		if !file.FileInfo().IsDir() {
			content, err := fs.ReadFile(archive, file.Name)
			require.NoError(t, err)
			writeFile(t, memory, file.Name, content)
		}
	}
	require.NoError(t, archive.Close())
	return memory
}

func checkSampleGroup(t *testing.T, database *pebblestore.Database, group termraft.GroupID) {
	t.Helper()
	if index := checkPrefix(t, database, group); index != 20 {
		t.Errorf("group %d has applied index %d, expected 20", group, index)
	}
	for index := 1; index <= 20; index++ {
		value, err := database.NewStore(group).Get(fmt.Appendf(nil, "%09d", index))
		if expected := fmt.Sprint("value ", index); string(value) != expected {
			t.Errorf("group %d has %q with error %v, expected %q", group, value, err, expected)
		}
	}
}

func TestDatabaseAndSnapshotOfAnEarlierReleaseOpenWhole(t *testing.T) {
	sample := loadSample(t)
	snapshot := readFile(t, sample, "snapshot")
	for range 2 {
		runSession(t, sample, func(database *pebblestore.Database) {
			for group := termraft.GroupID(1); group <= 2; group++ {
				checkSampleGroup(t, database, group)
				label, err := database.NewStore(group).LoadLabel()
				if expected := fmt.Sprintf(`group %d of cluster "test", lineage 1`, group); label != expected {
					t.Errorf("the label is %q with error %v, expected %q", label, err, expected)
				}
			}
			require.NoError(t, database.NewStore(3).Restore(bytes.NewReader(snapshot)))
			checkSampleGroup(t, database, 3)
			if written := takeSnapshot(t, database.NewStore(1)); !bytes.Equal(written, snapshot) {
				t.Errorf("the snapshot is %q, expected that of the earlier release, %q", written, snapshot)
			}
		})
	}
	if directories := listPaths(t, sample, "database", "quarantine"); len(directories) > 0 {
		t.Errorf("the database has been quarantined in %q", directories)
	}
}

func takeSnapshot(t *testing.T, store *pebblestore.Store) []byte {
	view, err := store.Snapshot()
	require.NoError(t, err)
	var buffer bytes.Buffer
	_, err = view.WriteTo(&buffer)
	require.NoError(t, err, view.(io.Closer).Close())
	return buffer.Bytes()
}

func TestLostBatchesOfAnEarlierReleaseAreNoticed(t *testing.T) {
	sample := loadSample(t)
	runSession(t, sample, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 1, 10) })
	invertLastManifestRecord(t, sample)
	runSession(t, sample, func(database *pebblestore.Database) { checkPrefix(t, database, 1) })
}
