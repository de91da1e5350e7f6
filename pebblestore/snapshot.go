package pebblestore

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A snapshot is the applied index, the length and the bytes of one record for each key, and the length zero. A record is
// recordKind, the length of the key, the key and the value. Numbers are unsigned varints.
const recordKind = 0

// partialIndex is the applied index during a restore. It fits no log.
const partialIndex = math.MaxUint64

// chunkBytes is the size of one write to a snapshot, and of one batch of a restore.
const chunkBytes = 8 << 10

// discardTimeout bounds the wait for a compaction, whose flush Pebble repeats without end on a full volume.
const discardTimeout = 10 * time.Second

type view struct {
	reader       *Reader
	release      func() error
	appliedIndex uint64
}

// Snapshot implements [termraft.StateMachine].
func (s *Store) Snapshot() (io.WriterTo, error) { return s.openView(s.database.pebble) }

func (g *groupState) openView(source *pebble.DB) (v view, err error) {
	if v.appliedIndex, err = readAppliedIndex(source, &g.keys); err == nil {
		v.reader, v.release, err = g.pinState(source)
	}
	return v, err
}

// Close implements io.Closer. The host calls it.
func (v view) Close() error { return v.release() }

// WriteTo implements io.WriterTo.
func (v view) WriteTo(writer io.Writer) (writtenBytes int64, err error) {
	buffer := binary.AppendUvarint(nil, v.appliedIndex)
	flushBuffer := func() bool {
		var count int
		count, err = writer.Write(buffer)
		writtenBytes += int64(count)
		buffer = buffer[:0]
		return err == nil
	}
	var header []byte
	scanErr := v.reader.Scan(nil, nil, func(key, value []byte) bool {
		header = binary.AppendUvarint(append(header[:0], recordKind), uint64(len(key)))
		buffer = binary.AppendUvarint(buffer, uint64(len(header)+len(key)+len(value)))
		buffer = append(append(append(buffer, header...), key...), value...)
		return len(buffer) < chunkBytes || flushBuffer()
	})
	if err == nil && scanErr == nil {
		buffer = append(buffer, 0)
		flushBuffer()
	}
	return writtenBytes, errors.Join(err, scanErr)
}

// Restore implements [termraft.StateMachine]. It stores the snapshot's index with its last batch. It fails with ENOSPC
// rather than fill the volume, and the host then repeats it.
func (s *Store) Restore(input io.Reader) error {
	reader := bufio.NewReader(input)
	index, err := binary.ReadUvarint(reader)
	if err != nil {
		return err
	}
	s.setPartial(true)
	if err := s.startClearingBatch(); err != nil {
		return err
	}
	budget := restoreBudget{database: s.database, remainingBytes: chunkBytes} // a small state needs no more than a command
	budget.initialLogBytes = s.database.GetMetrics().WAL.Size
	for isFirst := true; ; isFirst = false {
		isLast, err := s.fillBatch(reader)
		if err != nil {
			return err
		}
		if err := budget.takeBytes(s.batch.changes.Len()); err != nil {
			if isFirst {
				return err
			}
			return errors.Join(err, s.discardPartialState())
		}
		if isLast {
			err = s.commitBatch(index)
			s.setPartial(err != nil)
			return err
		}
		if err := s.commitBatch(partialIndex); err != nil {
			return err
		}
		s.batch.resetChanges()
	}
}

// startClearingBatch starts a batch that deletes all values of the group.
func (s *Store) startClearingBatch() error {
	s.batch.resetChanges()
	return s.batch.DeleteRange(nil, nil)
}

// discardPartialState frees the space of an unfinished restore, which other restores may need.
func (s *Store) discardPartialState() error {
	if err := errors.Join(s.startClearingBatch(), s.commitBatch(partialIndex)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), discardTimeout)
	defer cancel()
	return s.database.compactRange(ctx, s.keys.prefix, s.keys.limit)
}

func (s *Store) fillBatch(reader *bufio.Reader) (isLast bool, err error) {
	var record []byte
	for s.batch.changes.Len() < chunkBytes {
		length, err := binary.ReadUvarint(reader)
		if err != nil || length == 0 {
			return true, err
		}
		if length > math.MaxInt32 {
			return false, fmt.Errorf("a record has %d bytes; the snapshot is not one of pebblestore", length)
		}
		record = slices.Grow(record[:0], int(length))[:length]
		if _, err := io.ReadFull(reader, record); err != nil {
			return false, err
		}
		keyLength, lengthBytes := binary.Uvarint(record[1:])
		if record[0] != recordKind || lengthBytes <= 0 || keyLength > length-1-uint64(lengthBytes) {
			return false, errors.New("a record is malformed; the snapshot is not one of pebblestore")
		}
		content := record[1+lengthBytes:]
		if err := s.batch.Set(content[:keyLength], content[keyLength:]); err != nil {
			return false, err
		}
	}
	return false, nil
}
