//go:build upgrade

package pebblestore_test

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os/exec"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// buildPreviousProgram needs the history of the repository.
func buildPreviousProgram(t *testing.T, revision string) string {
	const script = `git -C .. archive "$1" | tar -x -C "$0" && cp -R testdata/previous "$0/pebblestore" &&
		cd "$0/pebblestore" && GOWORK=off go build -o ../previous ./previous`
	directory := t.TempDir()
	if output, err := exec.Command("sh", "-c", script, directory, revision).CombinedOutput(); err != nil {
		t.Fatalf("building the previous release failed with %v: %s", err, output)
	}
	return directory + "/previous"
}

func TestPreviousReleaseResumesTheDatabaseAndHandsItBack(t *testing.T) {
	for _, revision := range []string{"91aca88", "d4f25662"} {
		t.Run(revision, func(t *testing.T) { checkRollback(t, buildPreviousProgram(t, revision)) })
	}
}

func checkRollback(t *testing.T, program string) {
	directory := t.TempDir()
	snapshot := encodeSnapshotOfValues(t, 100, 8<<10)
	for round := range 3 {
		database, _, err := openWithFailures(pebblevfs.Default, directory)
		require.NoError(t, err)
		var expected []byte
		var indexes [4]uint64
		for group := termraft.GroupID(1); group <= 3; group++ { // with blob files; ingested; ingested and then changed
			store, tag := database.NewStore(group), fmt.Sprint("tag-", round)
			store.SetHistoryTag(tag)
			require.NoError(t, store.StoreLabel("label"))
			if group > 1 {
				require.NoError(t, store.StageSnapshot(uint64(round), 0, bytes.NewReader(snapshot)), store.CommitStaged(uint64(round)))
			}
			if group != 2 {
				appendValues(t, store, 10, 4<<10)
			}
			indexes[group] = checkPrefix(t, database, group)
			expected = fmt.Appendf(expected, "%x label %s;", crc32.ChecksumIEEE(takeSnapshot(t, store)), tag)
		}
		require.NoError(t, database.Close())
		if actual, err := exec.Command(program, directory).CombinedOutput(); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the previous release printed %q with error %v, expected %q", actual, err, expected)
		}
		database, _, err = openWithFailures(pebblevfs.Default, directory)
		require.NoError(t, err)
		for group := termraft.GroupID(1); group <= 3; group++ {
			if index := checkPrefix(t, database, group); index != indexes[group]+1 {
				t.Errorf("group %d has the applied index %d, expected %d", group, index, indexes[group]+1)
			}
		}
		require.NoError(t, database.Close())
	}
}
