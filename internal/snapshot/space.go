package snapshot

import (
	"fmt"
	"math"
	"syscall"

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

// SetReservedBytes sets the size of the largest payload for whose successor the reserve has space.
func (s *Store) SetReservedBytes(reservedBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservedBytes = reservedBytes
}

// SetDatabase records whether group has a database. The successor of its payload is then a checkpoint, which needs no space.
func (s *Store) SetDatabase(group wire.GroupID, hasDatabase bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.databases[group] == hasDatabase {
		return
	}
	if s.databases[group] = hasDatabase; !hasDatabase {
		delete(s.databases, group)
	}
	if len(s.payloads[group]) > 0 {
		s.usage = s.sumUsage(math.MaxInt64)
	}
}

// errNoSpareSpace ends a snapshot before it makes the host refuse the commands of other groups.
var errNoSpareSpace = fmt.Errorf("it does not fit beside the space that the log needs: %w", syscall.ENOSPC)

// getCoveredBytes returns the size up to which the reserve has space for a new payload of group.
func (s *Store) getCoveredBytes(group wire.GroupID) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if coveredBytes := s.computeUsage(group).LargestBytes; coveredBytes <= s.reservedBytes {
		return coveredBytes
	}
	return 0
}

// Usage describes the payloads in files.
type Usage struct {
	// LargestBytes is the size of the largest finished payload. Its successor needs as much free space.
	LargestBytes int64
	// TransientBytes is what the successors of finished payloads hold, until they have replaced those.
	TransientBytes int64
}

// GetUsage returns the present Usage of the groups whose payloads have at most maxBytes. It does no I/O.
func (s *Store) GetUsage(maxBytes int64) Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usage.LargestBytes <= maxBytes {
		return s.usage
	}
	return s.sumUsage(maxBytes)
}

func (s *Store) sumUsage(maxBytes int64) (sum Usage) {
	for group := range s.payloads {
		if usage := s.computeUsage(group); usage.LargestBytes <= maxBytes {
			sum.LargestBytes = max(sum.LargestBytes, usage.LargestBytes)
			sum.TransientBytes += usage.TransientBytes
		}
	}
	return sum
}

// payloadSize is the size of a payload so far. The zero value stands for one that has been deleted.
type payloadSize struct {
	byteCount  int64
	isFinished bool
}

// payloadSizes maps the files of one group to the sizes of their payloads.
type payloadSizes map[uint64]payloadSize

func (s *Store) computeUsage(group wire.GroupID) (usage Usage) {
	if s.databases[group] {
		return usage
	}
	p := s.payloads[group]
	for _, size := range p {
		if size.isFinished {
			usage.LargestBytes = max(usage.LargestBytes, size.byteCount)
		}
	}
	for _, size := range p {
		usage.TransientBytes += min(size.byteCount, usage.LargestBytes)
	}
	usage.TransientBytes -= usage.LargestBytes
	return usage
}

func (s *Store) recordPayloadSize(group wire.GroupID, file uint64, size payloadSize) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sizes := s.payloads[group]
	if sizes == nil {
		sizes = payloadSizes{}
		s.payloads[group] = sizes
	}
	before := s.computeUsage(group)
	sizes[file] = size
	if size.byteCount == 0 {
		delete(sizes, file)
	}
	if len(sizes) == 0 {
		delete(s.payloads, group)
	}
	after := s.computeUsage(group)
	s.usage.TransientBytes += after.TransientBytes - before.TransientBytes
	s.usage.LargestBytes = max(s.usage.LargestBytes, after.LargestBytes)
	if after.LargestBytes < before.LargestBytes && before.LargestBytes == s.usage.LargestBytes {
		s.usage = s.sumUsage(math.MaxInt64)
	}
}
