package pebblestore

import (
	"sync/atomic"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
)

// pacedFile syncs a table in pieces, within the host's budget for background I/O, so that no sync of the host's log
// waits behind a whole table.
type pacedFile struct {
	pebblevfs.File
	disk          *atomic.Pointer[termraft.Disk]
	unsyncedBytes int
}

// Write implements io.Writer.
func (f *pacedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.unsyncedBytes += count
	if disk := f.disk.Load(); err == nil && disk != nil && f.unsyncedBytes >= disk.GetPieceBytes() {
		err = f.SyncData()
	}
	return count, err
}

func (f *pacedFile) runSync(sync func() error) error {
	byteCount := f.unsyncedBytes
	f.unsyncedBytes = 0
	return f.disk.Load().RunIO(byteCount, sync)
}

// Sync implements pebblevfs.File.
func (f *pacedFile) Sync() error { return f.runSync(f.File.Sync) }

// SyncData implements pebblevfs.File.
func (f *pacedFile) SyncData() error { return f.runSync(f.File.SyncData) }

// SyncTo implements pebblevfs.File, and does nothing. It would start writes outside the budget.
func (*pacedFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }
