package pebblestore

import (
	"errors"
	"slices"
	"sync"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/yield"
)

// maxUnpacedBytes is the size of a last piece, such as the whole table of a label, that needs no slot of the budget.
const maxUnpacedBytes = 8 << 10

// maxSmallFileBytes is the size from which a buffer gets the capacity for a whole piece.
const maxSmallFileBytes = 64 << 10

// pieceBuffers spares the many small files of a rebuild the growth of their buffers.
var pieceBuffers = sync.Pool{New: func() any { return new([]byte) }}

// pacedFile writes and syncs a table in pieces, within the host's budget for background I/O, so that no sync of the host's
// log waits behind a whole table. One piece is in progress while Pebble encodes the next.
type pacedFile struct {
	pebblevfs.File
	database *Database
	category pebblevfs.DiskWriteCategory
	pacer    yield.Pacer

	buffer, spareBuffer []byte
	// pieceBytes is zero between two pieces.
	pieceBytes int
	// isUrgent says that the job has fallen behind. On a saturated host, yielding would then stall all writes.
	isUrgent bool
	// pieceResult is nil unless a piece is in progress.
	pieceResult chan error
	// err is kept, because the file then lacks bytes that an earlier Write has accepted. The file is closed with it,
	// since Pebble's Close syncs first, and leaves the file open if that fails. It would keep its space after its removal.
	err error
}

// Write implements io.Writer.
func (f *pacedFile) Write(data []byte) (int, error) {
	if f.pieceBytes == 0 {
		f.selectPieceSize()
	}
	if !f.isUrgent {
		f.pacer.YieldIfDue() // Pebble's encoder waits meanwhile
	}
	if f.buffer == nil {
		f.buffer = (*pieceBuffers.Get().(*[]byte))[:0]
	}
	if length := len(f.buffer) + len(data); length > max(cap(f.buffer), maxSmallFileBytes) { // append would allocate five times as much
		f.buffer = slices.Grow(f.buffer, max(f.pieceBytes-len(f.buffer), 0)+2*len(data))
	}
	if f.buffer = append(f.buffer, data...); len(f.buffer) >= f.pieceBytes {
		f.startPiece(f.File.SyncData)
	}
	if f.err != nil {
		return 0, f.err
	}
	return len(data), nil
}

func (f *pacedFile) selectPieceSize() {
	minBytes := f.database.flusher.getMinPieceBytes(f.category)
	f.pieceBytes, f.isUrgent = max(f.database.disk.Load().GetPieceBytes(), minBytes), minBytes >= urgentPieceBytes/2
}

func (f *pacedFile) startPiece(syncFile func() error) {
	if f.waitForPiece() != nil {
		return
	}
	piece, result := f.buffer, make(chan error, 1)
	isSmall := len(piece) <= maxUnpacedBytes
	f.buffer, f.spareBuffer, f.pieceResult, f.pieceBytes = f.spareBuffer[:0], piece, result, 0
	go func() {
		if err := f.writePiece(piece); err != nil { // outside the budget, since a failure sleeps
			result <- err
			return
		}
		if isSmall {
			result <- syncFile()
		} else {
			result <- f.database.disk.Load().RunIO(len(piece), syncFile)
		}
	}()
}

func (f *pacedFile) writePiece(piece []byte) (err error) {
	if len(piece) > 0 {
		_, err = f.File.Write(piece)
	}
	return err
}

func (f *pacedFile) waitForPiece() error {
	if f.pieceResult != nil {
		if f.err, f.pieceResult = <-f.pieceResult, nil; f.err != nil {
			f.err = errors.Join(f.err, f.File.Close())
		}
	}
	return f.err
}

// Sync implements pebblevfs.File.
func (f *pacedFile) Sync() error {
	f.startPiece(f.File.Sync)
	return f.waitForPiece()
}

// SyncData implements pebblevfs.File.
func (f *pacedFile) SyncData() error {
	f.startPiece(f.File.SyncData)
	return f.waitForPiece()
}

// SyncTo implements pebblevfs.File, and does nothing. It would start writes outside the budget.
func (*pacedFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

// Close implements io.Closer.
func (f *pacedFile) Close() error {
	err := f.waitForPiece()
	if err == nil {
		err = f.writePiece(f.buffer)
		err = errors.Join(err, f.File.Close())
	}
	for _, buffer := range [...][]byte{f.buffer, f.spareBuffer} {
		if buffer != nil {
			pieceBuffers.Put(&buffer)
		}
	}
	f.buffer, f.spareBuffer = nil, nil
	return err
}
