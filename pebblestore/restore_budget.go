package pebblestore

import (
	"errors"
	"fmt"
	"syscall"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// spaceCheckIntervalBytes is how much a restore writes between two measurements of the volume.
const spaceCheckIntervalBytes = 1 << 20

// restoreBudget keeps one restore from taking the space that Pebble needs to flush its log. The flush would use up the
// reserve, and a failed write of the log ends the process.
type restoreBudget struct {
	database *Database
	// remainingBytes may be written before the next measurement.
	remainingBytes int
}

// takeBytes returns ENOSPC if a batch of byteCount bytes does not fit.
func (b *restoreBudget) takeBytes(byteCount int) error {
	if b.remainingBytes -= byteCount; b.remainingBytes >= 0 {
		return nil
	}
	b.remainingBytes = spaceCheckIntervalBytes
	usage, err := b.database.directory.fs.GetDiskUsage(b.database.directory.path)
	if errors.Is(err, pebblevfs.ErrUnsupported) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("measure the database's volume: %w", err)
	}
	// A batch is written twice: to the log, and to a table.
	requiredBytes := b.database.GetMetrics().WAL.Size + 2*uint64(byteCount+spaceCheckIntervalBytes)
	if usage.TotalBytes > 0 && usage.AvailBytes < requiredBytes { // a volume without a limit may report zero for both
		return fmt.Errorf("the database's volume has %d bytes free, and the restore needs at least %d: %w",
			usage.AvailBytes, requiredBytes, syscall.ENOSPC)
	}
	return nil
}
