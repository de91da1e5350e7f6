package snapshot

import (
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ShareReserve makes the store use the write-ahead log's handle of the reserve. It must precede NewWriter.
func (s *Store) ShareReserve(file *reserve.File) { s.reserve = file }

// SetLogReserveBytes sets the part of the reserve that no snapshot file may use.
func (s *Store) SetLogReserveBytes(byteCount int64) { s.logReserveBytes.Store(byteCount) }

func (s *Store) runWrite(byteCount int, write func() error) error {
	return s.reserve.RunWrite(int64(byteCount), s.logReserveBytes.Load(), write)
}

// Usage describes the payloads in files, including unfinished ones.
type Usage struct {
	// LargestBytes is the size of the largest payload. Its successor needs as much free space.
	LargestBytes int64
	// TransientBytes is what the groups hold beyond one payload each, until their snapshots have been replaced.
	TransientBytes int64
}

// GetUsage returns the present Usage. It does no I/O.
func (s *Store) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usage
}

// payloadSizes maps the files of one group to the sizes of their payloads.
type payloadSizes map[uint64]int64

func (p payloadSizes) computeUsage() (usage Usage) {
	for _, size := range p {
		usage.TransientBytes += min(size, usage.LargestBytes)
		usage.LargestBytes = max(size, usage.LargestBytes)
	}
	return usage
}

// recordPayloadBytes records the size of the payload in file, which is zero once that is deleted.
func (s *Store) recordPayloadBytes(group wire.GroupID, file, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sizes := s.payloads[group]
	if sizes == nil {
		sizes = payloadSizes{}
		s.payloads[group] = sizes
	}
	before := sizes.computeUsage()
	sizes[file] = int64(size)
	if size == 0 {
		delete(sizes, file)
	}
	if len(sizes) == 0 {
		delete(s.payloads, group)
	}
	after := sizes.computeUsage()
	s.usage.TransientBytes += after.TransientBytes - before.TransientBytes
	s.usage.LargestBytes = max(s.usage.LargestBytes, after.LargestBytes)
	if after.LargestBytes < before.LargestBytes && before.LargestBytes == s.usage.LargestBytes {
		s.usage.LargestBytes = 0
		for _, other := range s.payloads {
			s.usage.LargestBytes = max(s.usage.LargestBytes, other.computeUsage().LargestBytes)
		}
	}
}
