package pebblestore_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// loadSample unpacks what release fd99a5c has written: a database in which groups 1 and 2 have 10 values in a table and
// 10 in the log, and a snapshot of group 1. Never regenerate it.
func loadSample(t *testing.T) pebblevfs.FS { return loadArchive(t, "testdata/fd99a5c.zip") }

func loadArchive(t *testing.T, path string) pebblevfs.FS {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	memory := newMemoryFS()
	for _, file := range archive.File {
		if !file.FileInfo().IsDir() {
			content, err := fs.ReadFile(archive, file.Name)
			require.NoError(t, err, memory.MkdirAll(memory.PathDir(file.Name), 0o755))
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

// Release d4f25662 has written the sample; never regenerate it. Groups 1 to 3 have 150 values, and group 4 a staged snapshot of
// them. Group 2 has been restored, so that the other two share a blob file which that release rewrites without end.
func TestDatabaseWithVirtualTablesOfAnEarlierReleaseOpensWholeAndBecomesIdle(t *testing.T) {
	const keyCount = 150
	expected := modelState{}
	for index := 1; index <= keyCount; index++ {
		expected[fmt.Sprintf("%09d", index)] = string(bytes.Repeat(fmt.Appendf(nil, "%04d", index), 500))
	}
	runInBubble(t, func(t *testing.T) {
		var writeCount, rewriteCount atomic.Int64
		sample := loadArchive(t, "testdata/d4f25662.zip")
		for range 2 {
			runSession(t, enableCompactions(countWrites(sample, &writeCount), &rewriteCount), func(database *pebblestore.Database) {
				require.NoError(t, database.NewStore(4).CommitStaged(7))
				for range 2 {
					for group := termraft.GroupID(1); group <= 4; group++ {
						store := database.NewStore(group)
						label, labelErr := store.LoadLabel()
						tag, tagErr := store.LoadHistoryTag()
						require.NoError(t, labelErr, tagErr, store.View(expected.checkAllKeys))
						if index := checkPrefix(t, database, group); index != keyCount || group != 4 && label+" "+tag != "label tag" {
							t.Errorf("group %d has the applied index %d, the label %q and the tag %q", group, index, label, tag)
						}
					}
					expectIdleDatabase(t, &writeCount)
				}
			})
		}
		if directories := listPaths(t, sample, "database", "quarantine"); len(directories) > 0 || rewriteCount.Load() > 4 {
			t.Errorf("%d rewrites have left the directories %q, expected at most 4 and no quarantine", rewriteCount.Load(), directories)
		}
	})
}
