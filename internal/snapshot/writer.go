package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var errWriterClosed = errors.New("snapshot writer is finished or aborted")

// Payload describes what a Writer received.
type Payload struct {
	Size     uint64
	Checksum uint32 // CRC-32C
	File     uint64 // zero if the payload is in Inline
	Inline   []byte
}

// Writer receives one payload. It is not safe for concurrent use. After an error all calls fail.
type Writer struct {
	store       *Store
	group       wire.GroupID
	file        uint64
	inlineLimit int
	payload     Payload
	handle      vfs.File // nil while the payload is inline, and after Finish or Abort
	buffer      []byte   // the encoded bytes that follow offset
	offset      int64
	blockStart  int // of the incomplete block in buffer
	blockIndex  uint64
	pieceBytes  int // between two syncs, or zero if the budget has yet to be asked
	// Priority is that of the writes in the store's budget. It may change between calls.
	Priority iobudget.Priority
	// Reservation, if set, is told of the written bytes. It may change between calls.
	Reservation *reserve.Reservation
	// isLimited and creditBytes are set by LimitToSpareSpace. flushedBytes is the part of the payload before offset.
	isLimited                 bool
	creditBytes, flushedBytes int64
	err                       error
}

// NewWriter returns a Writer that keeps a payload of up to inlineLimit bytes in memory, and stores a larger one under
// the number file, which must be new and not zero. It does no I/O.
func (s *Store) NewWriter(group wire.GroupID, file uint64, inlineLimit int) *Writer {
	return &Writer{store: s, group: group, file: file, inlineLimit: inlineLimit}
}

// LimitToSpareSpace makes w fail with ENOSPC rather than exceed the spare space of Store.Ledger. The first
// creditBytes of the payload do not count.
func (w *Writer) LimitToSpareSpace(creditBytes int64) { w.isLimited, w.creditBytes = true, creditBytes }

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	if err := w.storeData(data); err != nil {
		return 0, w.failWith(err)
	}
	w.payload.Size += uint64(len(data))
	w.payload.Checksum = wire.UpdateChecksum(w.payload.Checksum, data)
	return len(data), nil
}

func (w *Writer) storeData(data []byte) error {
	if w.handle == nil {
		if len(w.payload.Inline)+len(data) <= max(w.inlineLimit, 0) {
			w.payload.Inline = append(w.payload.Inline, data...)
			return nil
		}
		if err := w.createFile(); err != nil {
			return err
		}
	}
	return w.appendBlocks(data)
}

func (w *Writer) createFile() error {
	if w.file == 0 {
		return errors.New("file is 0, which denotes an inline payload")
	}
	var handle vfs.File
	err := w.store.runWrite(headerBytes, func() (err error) {
		handle, err = w.store.createFile(w.store.formatPath(w.group, w.file))
		return err
	})
	if err != nil {
		return err
	}
	inline := w.payload.Inline
	w.handle, w.payload.File, w.payload.Inline = handle, w.file, nil
	w.buffer, w.blockStart = appendHeader(nil, formatVersion, w.group, w.file), headerBytes
	return w.appendBlocks(inline)
}

func (w *Writer) appendBlocks(data []byte) error {
	for len(data) > 0 {
		count := min(len(data), w.blockStart+blockPayloadBytes-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:count]...), data[count:]
		if len(w.buffer) < w.blockStart+blockPayloadBytes {
			break
		}
		if w.endBlock(); w.pieceBytes == 0 {
			w.pieceBytes = w.store.Budget.GetPieceBytes(w.Priority)
		}
		if len(w.buffer)+blockBytes/2 >= w.pieceBytes {
			if err := w.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) endBlock() {
	checksum := computeBlockChecksum(w.buffer[w.blockStart:], w.file, w.blockIndex)
	w.buffer = binary.LittleEndian.AppendUint32(w.buffer, checksum)
	w.blockStart, w.blockIndex = len(w.buffer), w.blockIndex+1
}

func (w *Writer) flushBuffer() error {
	end := w.offset + int64(len(w.buffer))
	payloadBytes := end - headerBytes - int64(w.blockIndex)*crc32.Size
	if w.isLimited { // the size of a save is unknown, so it reserves each piece
		byteCount := max(payloadBytes-max(w.flushedBytes, w.store.getCoveredBytes(w.group), w.creditBytes), 0)
		piece := w.store.Ledger.NewReservation()
		if !piece.Extend(byteCount, 0) {
			return errNoSpareSpace
		}
		defer piece.RecordWritten(byteCount)
	} else if w.Reservation != nil {
		defer w.Reservation.RecordWritten(payloadBytes - w.flushedBytes)
	}
	w.flushedBytes = payloadBytes
	w.store.recordPayloadSize(w.group, w.file, payloadSize{byteCount: payloadBytes})
	err := w.store.Budget.Run(w.Priority, len(w.buffer), func() error {
		return w.store.runWrite(len(w.buffer), func() error {
			if _, err := w.handle.WriteAt(w.buffer, w.offset); err != nil {
				return err
			}
			return w.handle.Sync()
		})
	})
	w.offset, w.buffer, w.blockStart, w.pieceBytes = end, w.buffer[:0], 0, 0
	return err
}

// Finish makes the file, if there is one, and its directory entry durable. After an error it removes the file.
func (w *Writer) Finish() (Payload, error) {
	if w.err != nil {
		return Payload{}, w.err
	}
	if w.handle != nil {
		if len(w.buffer) > w.blockStart {
			w.endBlock()
		}
		if err := w.flushBuffer(); err != nil {
			return Payload{}, w.failWith(err)
		}
		if err := errors.Join(w.store.fs.SyncDirectory(w.store.directory), w.handle.Close()); err != nil {
			return Payload{}, w.failWith(err)
		}
		w.store.recordPayloadSize(w.group, w.file, payloadSize{byteCount: int64(w.payload.Size), isFinished: true})
	}
	w.handle, w.buffer, w.err = nil, nil, errWriterClosed
	return w.payload, nil
}

// Abort removes the partial file. It does nothing after Finish.
func (w *Writer) Abort() {
	if w.err == nil {
		w.err = errWriterClosed
	}
	if w.handle != nil {
		// The next OpenStore deletes the file if this fails.
		_, _ = w.handle.Close(), w.store.Remove(w.group, w.file)
		w.handle, w.buffer = nil, nil
	}
}

func (w *Writer) failWith(err error) error {
	w.err = fmt.Errorf("write a snapshot of group %d: %w", w.group, err)
	w.Abort()
	return w.err
}
