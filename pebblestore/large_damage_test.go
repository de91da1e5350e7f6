package pebblestore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// runForTablesAndBlobs runs test with large values in the files that have the extension.
func runForTablesAndBlobs(t *testing.T, test func(t *testing.T, extension string, configure func(*pebble.Options))) {
	t.Run("blob", func(t *testing.T) { test(t, ".blob", func(*pebble.Options) {}) })
	t.Run("table", func(t *testing.T) { test(t, ".sst", disableValueSeparation) })
}

func disableValueSeparation(options *pebble.Options) {
	options.Experimental.ValueSeparationPolicy = nil
}

func TestDamageToALargeValueIsReportedPromptly(t *testing.T) {
	runForTablesAndBlobs(t, testPromptReport)
}

// Pebble's search for a flipped bit computes checksums of 10 TiB here, which no machine finishes within the timeout.
func testPromptReport(t *testing.T, extension string, configure func(*pebble.Options)) {
	const valueBytes, timeout = 32 << 20, time.Minute
	fs := configuredFS{newMemoryFS(), configure}
	runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 1, valueBytes) })
	runSession(t, fs, func(*pebblestore.Database) {})
	invertByte(t, fs, listPaths(t, fs, "database", extension)[0], func(size int) int { return size / 2 })
	isReported := make(chan bool, 1)
	go func() {
		database, _, err := openWithFailures(fs, "database")
		if err != nil {
			isReported <- true
			return
		}
		keyCount, err := countKeys(database.NewStore(1))
		isReported <- err != nil || keyCount == 0 // Open empties a group whose damage it finds
	}()
	select {
	case result := <-isReported:
		if !result {
			t.Error("Scan has returned the damaged value")
		}
	case <-time.After(timeout):
		t.Errorf("the damage is not reported within %v", timeout)
	}
}

func TestReadOfADamagedLargeValueEndsOnlyOneRun(t *testing.T) {
	runForTablesAndBlobs(t, testReadOfDamagedLargeValue)
}

func testReadOfDamagedLargeValue(t *testing.T, extension string, configure func(*pebble.Options)) {
	const valueCount, valueBytes = 5, 128 << 10
	memory := newCrashableFS()
	fs := configuredFS{memory, configure}
	runSession(t, fs, func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(1), valueCount, valueBytes)
		appendValues(t, database.NewStore(2), 1, valueBytes)
	})
	runSession(t, fs, func(*pebblestore.Database) {})
	invertByte(t, fs, listPaths(t, fs, "database", extension)[0], func(int) int { return 5 * valueBytes / 2 })
	database, failures, err := openWithFailures(fs, "database")
	require.NoError(t, err)
	_, err = countKeys(database.NewStore(1))
	if !pebble.IsCorruptionError(err) || !strings.Contains(err.Error(), "has a wrong checksum") || len(failures) != 1 {
		t.Fatalf("Scan returned %v after %d calls of OnFailure, expected a wrong checksum after 1", err, len(failures))
	}
	runSession(t, cloneAllData(memory), func(database *pebblestore.Database) {
		if damaged, other := checkPrefix(t, database, 1), checkPrefix(t, database, 2); damaged != 0 || other != 1 {
			t.Errorf("the groups have the applied indexes %d and %d, expected 0 and 1", damaged, other)
		}
	})
}

func TestLargeReadAcrossBlocksIsNoDamage(t *testing.T) {
	memory := newMemoryFS()
	fs := configuredFS{memory, disableValueSeparation}
	runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 2, 128<<10) })
	runSession(t, fs, func(*pebblestore.Database) {})
	var settings *pebble.Options
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand, Configure: func(options *pebble.Options) { options.FS, settings = memory, options },
	})
	require.NoError(t, err)
	file, err := settings.FS.Open(listPaths(t, memory, "database", ".sst")[0]) // the filesystem that Pebble got
	require.NoError(t, err)
	_, err = file.ReadAt(make([]byte, 200<<10), 0)
	require.NoError(t, err, file.Close(), database.Close())
}
