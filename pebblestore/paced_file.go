package pebblestore

import (
	"errors"
	"sync/atomic"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
)

// tableBufferBytes is the size of a table's writes. Pebble's own have 4 KiB, and cost as much as the rest of a flush.
const tableBufferBytes = 128 << 10

// pacedFile syncs a table in pieces, within the host's budget for background I/O, so that no sync of the host's log
// waits behind a whole table.
type pacedFile struct {
	pebblevfs.File
	disk          *atomic.Pointer[termraft.Disk]
	buffer        []byte
	unsyncedBytes int
	writeErr      error
}

// Write implements io.Writer.
func (f *pacedFile) Write(data []byte) (count int, err error) {
	f.buffer = append(f.buffer, data...)
	f.unsyncedBytes += len(data)
	switch disk := f.disk.Load(); {
	case disk != nil && f.unsyncedBytes >= disk.GetPieceBytes():
		err = f.SyncData()
	case len(f.buffer) >= tableBufferBytes:
		err = f.writeBuffer()
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeBuffer keeps its error, because the file then lacks bytes that an earlier Write has accepted.
func (f *pacedFile) writeBuffer() error {
	if f.writeErr == nil && len(f.buffer) > 0 {
		_, f.writeErr = f.File.Write(f.buffer)
	}
	f.buffer = f.buffer[:0]
	return f.writeErr
}

func (f *pacedFile) runSync(sync func() error) error {
	if err := f.writeBuffer(); err != nil {
		return err
	}
	byteCount := f.unsyncedBytes
	f.unsyncedBytes = 0
	return f.disk.Load().RunIO(byteCount, sync)
}

// Close implements io.Closer.
func (f *pacedFile) Close() error { return errors.Join(f.writeBuffer(), f.File.Close()) }

// Sync implements pebblevfs.File.
func (f *pacedFile) Sync() error { return f.runSync(f.File.Sync) }

// SyncData implements pebblevfs.File.
func (f *pacedFile) SyncData() error { return f.runSync(f.File.SyncData) }

// SyncTo implements pebblevfs.File, and does nothing. It would start writes outside the budget.
func (*pacedFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }
