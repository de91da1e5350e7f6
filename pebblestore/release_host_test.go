package pebblestore_test

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// sampleCommandCount is the number of commands in group 1 of testdata/91aca88.zip. Half of them follow its checkpoint.
const sampleCommandCount = 20

// extractHostSample unpacks what release 91aca88 has written for a sole voter that has been adopted once: "data",
// "database", the database's "history-tag", and a "backup". Never regenerate it.
func extractHostSample(t *testing.T) (root string) {
	archive, err := zip.OpenReader("testdata/91aca88.zip")
	require.NoError(t, err)
	root = t.TempDir()
	require.NoError(t, os.CopyFS(root, archive), archive.Close())
	return root
}

// openSampleDatabase opens a database in which each command is appended to the value of the key "commands".
func openSampleDatabase(t *testing.T, root string) *pebblestore.Database {
	database, err := pebblestore.Open(filepath.Join(root, "database"), pebblestore.Options{
		Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
			return nil, batch.Merge([]byte("commands"), entry.Data)
		},
	})
	require.NoError(t, err)
	return database
}

// runSampleHost calls use while host 1 runs group 1 on the directories in root.
func runSampleHost(t *testing.T, root, clusterID string, use func(*termraft.Host, *termraft.Group, *pebblestore.Store)) {
	database := openSampleDatabase(t, root)
	listener, err := memnet.New().Listen("127.0.0.1:7201")
	require.NoError(t, err)
	host, err := termraft.Open(termraft.Config{
		ClusterID: clusterID, HostID: 1, DataDir: filepath.Join(root, "data"), Listener: listener,
		ElectionTimeout: 3 * time.Second, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close(), database.Close()) }()
	store := database.NewStore(1)
	config := store.NewGroupConfig()
	config.InitialVoters = []termraft.HostID{1}
	group, err := host.StartGroup(config)
	require.NoError(t, err)
	use(host, group, store)
}

// expectSampleCommands checks that the group has commandCount commands, each once, and commits one more.
func expectSampleCommands(t *testing.T, root, clusterID string, commandCount int) {
	runSampleHost(t, root, clusterID, func(host *termraft.Host, group *termraft.Group, store *pebblestore.Store) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, host.WaitReady(ctx))
		_, err := group.Propose(ctx, fmt.Append(nil, commandCount, ";"))
		require.NoError(t, err)
		var expected []byte
		for number := range commandCount + 1 {
			expected = fmt.Append(expected, number, ";")
		}
		if actual, err := store.Get([]byte("commands")); !bytes.Equal(actual, expected) {
			t.Errorf("the commands are %q with error %v, expected %q", actual, err, expected)
		}
	})
}

func TestHostAndDatabaseOfThePreviousReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	root := extractHostSample(t)
	database := openSampleDatabase(t, root)
	tag, tagErr := database.NewStore(1).LoadHistoryTag()
	expectedTag, err := os.ReadFile(filepath.Join(root, "history-tag"))
	require.NoError(t, tagErr, err, database.Close(), termraft.AdoptDataDir(filepath.Join(root, "data")))
	if tag == "" || tag != string(expectedTag) {
		t.Errorf("the history tag is %q, expected %q", tag, expectedTag)
	}
	expectSampleCommands(t, root, "sample", sampleCommandCount)
	expectSampleCommands(t, root, "sample", sampleCommandCount+1)
}

func TestBackupOfADatabaseOfThePreviousReleaseRestores(t *testing.T) {
	t.Parallel()
	backup, err := os.ReadFile(filepath.Join(extractHostSample(t), "backup"))
	require.NoError(t, err)
	root := t.TempDir()
	options := termraft.RestoreOptions{DataDir: filepath.Join(root, "data"), ClusterID: "restored", HostID: 1, UsedTerm: 100}
	_, err = termraft.RestoreDataDir(options, bytes.NewReader(backup))
	require.NoError(t, err)
	expectSampleCommands(t, root, "restored", sampleCommandCount)
}
