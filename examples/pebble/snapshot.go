package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A snapshot is the applied index, the length and the bytes of one command for each key, and the length zero.

// chunkBytes is the size of one write to a snapshot, and of one batch of a restore.
const chunkBytes = 8 << 10

type view struct {
	*pebble.Snapshot // the host closes it
	store            *store
	appliedIndex     uint64
}

func (s *store) Snapshot() (io.WriterTo, error) {
	index, err := s.LoadAppliedIndex()
	if err != nil {
		return nil, err
	}
	return view{Snapshot: s.database.NewSnapshot(), store: s, appliedIndex: index}, nil
}

func (v view) WriteTo(writer io.Writer) (writtenBytes int64, err error) {
	iterator, err := v.NewIter(&pebble.IterOptions{LowerBound: v.store.keyPrefix, UpperBound: v.store.keyLimit})
	if err != nil {
		return 0, err
	}
	buffer := binary.AppendUvarint(nil, v.appliedIndex)
	flushBuffer := func() {
		count, writeErr := writer.Write(buffer)
		err = errors.Join(err, writeErr)
		writtenBytes += int64(count)
		buffer = buffer[:0]
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		command := encodeCommand(operationSet, string(iterator.Key()[len(v.store.keyPrefix):]), iterator.Value())
		buffer = append(binary.AppendUvarint(buffer, uint64(len(command))), command...)
		if len(buffer) >= chunkBytes {
			flushBuffer()
		}
	}
	buffer = append(buffer, 0)
	flushBuffer()
	return writtenBytes, errors.Join(err, iterator.Close())
}

// Restore stores the snapshot's index with its last batch. Until then the index is one that fits no log.
func (s *store) Restore(input io.Reader) error {
	reader := bufio.NewReader(input)
	index, err := binary.ReadUvarint(reader)
	if err != nil {
		return err
	}
	s.setPartial(true)
	batch := s.database.NewBatch()
	if err := batch.DeleteRange(s.keyPrefix, s.keyLimit, nil); err != nil {
		return err
	}
	for {
		isLast, err := s.fillBatch(batch, reader)
		if err != nil {
			return err
		}
		if isLast {
			err = s.commitBatch(batch, index)
			s.setPartial(err != nil)
			return err
		}
		if err := s.commitBatch(batch, math.MaxUint64); err != nil {
			return err
		}
		batch = s.database.NewBatch()
	}
}

func (s *store) fillBatch(batch *pebble.Batch, reader *bufio.Reader) (isLast bool, err error) {
	var command []byte
	for batch.Len() < chunkBytes {
		length, err := binary.ReadUvarint(reader)
		if err != nil || length == 0 {
			return true, err
		}
		command = slices.Grow(command[:0], int(length))[:length]
		if _, err := io.ReadFull(reader, command); err != nil {
			return false, err
		}
		if err := s.addCommand(batch, command); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (s *store) setPartial(isPartial bool) {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	s.isPartial = isPartial
}
