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
	// initialLogBytes is the size of the unflushed log before the restore, and takenBytes is the sum of its batches.
	initialLogBytes, takenBytes uint64
}

// takeBytes returns ENOSPC if a batch of byteCount bytes does not fit.
func (b *restoreBudget) takeBytes(byteCount int) error {
	writtenBytes := b.takenBytes
	b.takenBytes += uint64(byteCount)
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
	requiredBytes := b.countFlushBytes(writtenBytes) + 2*uint64(byteCount+spaceCheckIntervalBytes)
	if usage.TotalBytes > 0 && usage.AvailBytes < requiredBytes { // a volume without a limit may report zero for both
		return fmt.Errorf("the database's volume has %d bytes free, and the restore needs at least %d: %w",
			usage.AvailBytes, requiredBytes, syscall.ENOSPC)
	}
	return nil
}

// countFlushBytes returns the free space that a flush needs once the restore has written writtenBytes. The reserve counts
// only toward the part of the log that precedes the restore.
func (b *restoreBudget) countFlushBytes(writtenBytes uint64) uint64 {
	logBytes, r := b.database.GetMetrics().WAL.Size, &b.database.reserve
	earlierBytes := min(b.initialLogBytes, logBytes-min(logBytes, writtenBytes))
	return logBytes - min(earlierBytes, r.countHeldBytes(r.listMissingPaths()))
}
