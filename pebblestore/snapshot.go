package pebblestore

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A snapshot is the applied index, the length and the bytes of one record for each key, and the length zero. A record is
// recordKind, the length of the key, the key and the value. Numbers are unsigned varints.
//
// A reference to a staged snapshot is the index zero and one record, which is referenceKind and the id. It never leaves its host.
const recordKind, referenceKind = 0, 1

// chunkBytes is the size of one write to a snapshot.
const chunkBytes = 64 << 10

type view struct {
	reader       *Reader
	release      func() error
	appliedIndex uint64
}

// Snapshot implements [termraft.StateMachine].
func (s *Store) Snapshot() (io.WriterTo, error) {
	if err := s.drainBuffer(); err != nil {
		return nil, err
	}
	return s.openView(s.database.pebble)
}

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

// EstimateBytes implements [termraft.SnapshotSizer]. It returns the size in tables, which is what a receiver needs.
func (v view) EstimateBytes() int64 { return int64(v.reader.group.estimateStoredBytes()) }

func encodeReference(stagedID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{0, 9, referenceKind}, stagedID)
}

// snapshotDecoder reads no byte beyond the end of the snapshot from reader.
type snapshotDecoder struct {
	reader *bufio.Reader
	keys   *keySpace

	appliedIndex, stagedID  uint64
	isReference, isComplete bool
	record, key             []byte
}

func (d *snapshotDecoder) readHeader() (err error) {
	if d.appliedIndex, err = binary.ReadUvarint(d.reader); err != nil {
		return err
	}
	reference := encodeReference(0)[1:]
	if next, _ := d.reader.Peek(1); d.appliedIndex != 0 || !bytes.HasPrefix(next, reference[:1]) {
		return nil
	}
	if next, _ := d.reader.Peek(len(reference)); len(next) == len(reference) && next[1] == referenceKind {
		d.isReference, d.stagedID = true, binary.BigEndian.Uint64(next[2:])
		_, err = d.reader.Discard(len(reference))
	}
	return err
}

// readRecords passes the next values, with their database keys, to add. It returns at the end, or after limitBytes.
func (d *snapshotDecoder) readRecords(limitBytes int64, add func(key, value []byte) error) (isComplete bool, err error) {
	for !d.isComplete && limitBytes > 0 {
		length, err := binary.ReadUvarint(d.reader)
		if d.isComplete = length == 0; err != nil || d.isComplete {
			return true, err
		}
		if length > math.MaxInt32 {
			return false, fmt.Errorf("a record has %d bytes; the snapshot is not one of pebblestore", length)
		}
		d.record = slices.Grow(d.record[:0], int(length))[:length]
		if _, err := io.ReadFull(d.reader, d.record); err != nil {
			return false, err
		}
		keyLength, lengthBytes := binary.Uvarint(d.record[1:])
		if d.record[0] != recordKind || lengthBytes <= 0 || keyLength > length-1-uint64(lengthBytes) {
			return false, errors.New("a record is malformed; the snapshot is not one of pebblestore")
		}
		content := d.record[1+lengthBytes:]
		d.key = append(append(d.key[:0], d.keys.prefix...), content[:keyLength]...)
		if err := add(d.key, content[keyLength:]); err != nil {
			return false, err
		}
		limitBytes -= int64(length)
	}
	return d.isComplete, nil
}

// checkEnd refuses a snapshot to which a wrapper of the store has added its own bytes, which only its Restore can read.
func (d *snapshotDecoder) checkEnd() error {
	_, err := d.reader.ReadByte()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return cmp.Or(err, errors.New("bytes follow the last record; the snapshot is not one of pebblestore"))
}
