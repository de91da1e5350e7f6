package objects

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
	"sync"
)

// MemoryStore is a Store on the heap. Its zero value is empty, and it is safe for concurrent use.
type MemoryStore struct {
	mutex sync.RWMutex
	// objects is indexed by key. An object is replaced, never modified, so that a snapshot can share it.
	objects [][]byte
}

// GetObject implements Reader.
func (s *MemoryStore) GetObject(key uint32) ([]byte, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if uint64(key) >= uint64(len(s.objects)) {
		return nil, nil
	}
	return s.objects[key], nil
}

// CopyObject implements Store.
func (s *MemoryStore) CopyObject(key uint32) ([]byte, error) {
	object, err := s.GetObject(key)
	return slices.Clone(object), err
}

// SetObject implements Store.
func (s *MemoryStore) SetObject(key uint32, object []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects = append(s.objects, make([][]byte, max(0, int(key)+1-len(s.objects)))...)
	s.objects[key] = object
	return nil
}

// TakeSnapshot returns the current objects, in a form that RestoreSnapshot reads.
func (s *MemoryStore) TakeSnapshot() io.WriterTo {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return memorySnapshot(slices.Clone(s.objects))
}

// RestoreSnapshot replaces the objects. It reads no byte beyond the snapshot.
func (s *MemoryStore) RestoreSnapshot(reader io.Reader) error {
	var count, length uint32
	if err := binary.Read(reader, order, &count); err != nil {
		return err
	}
	restored := make([][]byte, count)
	for key := range restored {
		if err := binary.Read(reader, order, &length); err != nil {
			return err
		}
		if length > 0 {
			restored[key] = make([]byte, length)
		}
		if _, err := io.ReadFull(reader, restored[key]); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects = restored
	return nil
}

type memorySnapshot [][]byte

func (s memorySnapshot) WriteTo(writer io.Writer) (int64, error) {
	buffered, byteCount := bufio.NewWriter(writer), int64(4)
	// Flush returns the first error.
	_, _ = buffered.Write(order.AppendUint32(nil, uint32(len(s))))
	for _, object := range s {
		_, _ = buffered.Write(order.AppendUint32(buffered.AvailableBuffer(), uint32(len(object))))
		_, _ = buffered.Write(object)
		byteCount += 4 + int64(len(object))
	}
	return byteCount, buffered.Flush()
}
