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

// view opens an iterator only between two writes, since that keeps the memtables of all groups; see stateIterator.
type view struct {
	group    *groupState
	snapshot *pebble.EventuallyFileOnlySnapshot
	// isForeign says that snapshot is of a quarantined database, whose damage does not fail that of group.
	isForeign    bool
	appliedIndex uint64
}

// Snapshot implements [termraft.StateMachine].
func (s *Store) Snapshot() (io.WriterTo, error) {
	if err := s.drainBuffer(); err != nil {
		return nil, err
	}
	return s.openView(s.database.pebble)
}

func (g *groupState) openView(source *pebble.DB) (view, error) {
	appliedIndex, err := readAppliedIndex(source, &g.keys)
	if err != nil {
		return view{}, err
	}
	snapshot := source.NewEventuallyFileOnlySnapshot([]pebble.KeyRange{{Start: g.keys.prefix, End: g.keys.limit}})
	return view{group: g, snapshot: snapshot, isForeign: source != g.database.pebble, appliedIndex: appliedIndex}, nil
}

// Close implements io.Closer. The host calls it.
func (v view) Close() error {
	defer v.group.database.hasClosedSnapshot.Store(true)
	return v.snapshot.Close()
}

// WriteTo implements io.WriterTo.
func (v view) WriteTo(writer io.Writer) (writtenBytes int64, err error) {
	buffer := binary.AppendUvarint(nil, v.appliedIndex)
	for start := v.group.keys.prefix; start != nil; buffer = buffer[:0] {
		if buffer, start, err = v.appendChunk(buffer, start); err != nil {
			if !v.isForeign {
				err = v.group.database.checkReadError(err)
			}
			return writtenBytes, err
		}
		count, err := writer.Write(buffer)
		if writtenBytes += int64(count); err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// appendChunk appends about chunkBytes of records from the key start on. next is nil once it has appended the snapshot's end.
func (v view) appendChunk(buffer, start []byte) (chunk, next []byte, err error) {
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: v.group.keys.limit})
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	var header []byte
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if len(buffer) >= chunkBytes {
			return buffer, bytes.Clone(iterator.Key()), nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, nil, err
		}
		key := iterator.Key()[len(v.group.keys.prefix):]
		header = binary.AppendUvarint(append(header[:0], recordKind), uint64(len(key)))
		buffer = binary.AppendUvarint(buffer, uint64(len(header)+len(key)+len(value)))
		buffer = append(append(append(buffer, header...), key...), value...)
	}
	return append(buffer, 0), nil, nil
}

// EstimateBytes implements [termraft.SnapshotSizer]. It returns the size in tables, which is what a receiver needs.
func (v view) EstimateBytes() int64 { return int64(v.group.estimateStoredBytes()) }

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
