package pebblestore

import (
	"fmt"
	"syscall"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleBufferBytes is the least size of Pebble's writes to a blob file, except for the last.
const pebbleBufferBytes = 4 << 10

// blobWriter keeps errors from the last write, the sync and the Close of a blob file, after which Pebble v2.1 dereferences nil.
// It refuses an earlier write unless the rest of the piece fits, and Pebble then repeats the job. Any later error fails the
// database.
type blobWriter struct {
	pacedFile
	// isAborted says that Pebble has got an error, so it only closes the file.
	isAborted bool
}

// checkBlobSpace returns ENOSPC unless byteCount bytes fit, and the end of a file. Only a flush may count on the reserve.
func (d *Database) checkBlobSpace(category pebblevfs.DiskWriteCategory, byteCount int) error {
	usableBytes := d.flusher.measureFreeBytes()
	if category == flushCategory {
		usableBytes += max(d.reserve.measureHeldBytes(), reserveFileBytes) - reserveFileBytes
	}
	if requiredBytes := uint64(byteCount + 2*pebbleBufferBytes); usableBytes < requiredBytes {
		time.Sleep(failureDelay)
		return fmt.Errorf("a blob file needs %d bytes, and the volume has %d: %w", requiredBytes, usableBytes, syscall.ENOSPC)
	}
	return nil
}

// Write implements io.Writer.
func (w *blobWriter) Write(data []byte) (count int, err error) {
	if len(data) < pebbleBufferBytes {
		count, err = w.pacedFile.Write(data)
		return count, w.checkFinalResult(err)
	}
	if w.pieceBytes == 0 {
		w.selectPieceSize()
		err = w.database.checkBlobSpace(w.category, len(w.spareBuffer)+w.pieceBytes+len(data))
	}
	if err == nil {
		count, err = w.pacedFile.Write(data)
	}
	w.isAborted = err != nil
	return count, err
}

func (w *blobWriter) checkFinalResult(err error) error {
	if err == nil || w.isAborted {
		return err
	}
	return w.database.recordFailure(fmt.Errorf("finish a blob file: %w", err))
}

// Sync implements pebblevfs.File.
func (w *blobWriter) Sync() error { return w.checkFinalResult(w.pacedFile.Sync()) }

// SyncData implements pebblevfs.File.
func (w *blobWriter) SyncData() error { return w.checkFinalResult(w.pacedFile.SyncData()) }

// Close implements io.Closer.
func (w *blobWriter) Close() error {
	if w.isAborted {
		w.buffer = nil
	}
	return w.checkFinalResult(w.pacedFile.Close())
}
