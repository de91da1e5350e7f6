package pebblestore_test

import (
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// Pebble's search for a flipped bit computes checksums of 10 TiB here, which no machine finishes within the timeout.
func TestDamageToALargeValueIsReportedPromptly(t *testing.T) {
	knownissue.ExpectFailure(t, "the damage is not reported within", func(t *testing.T) {
		const valueBytes, timeout = 32 << 20, 3 * time.Second
		fs := pebblevfs.NewMem()
		runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 1, valueBytes) })
		runSession(t, fs, func(*pebblestore.Database) {})
		invertByte(t, fs, listPaths(t, fs, "database", ".sst")[0], func(size int) int { return size / 2 })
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
	})
}
