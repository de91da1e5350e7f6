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

// SetSpareBytes sets the space that the writers with LimitToSpareSpace share until the next call. reservedBytes is the
// size of the largest payload for whose successor the reserve has space.
func (s *Store) SetSpareBytes(spareBytes, reservedBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spareBytes, s.reservedBytes = spareBytes, reservedBytes
}

// errNoSpareSpace ends a snapshot before it makes the host refuse the commands of other groups.
var errNoSpareSpace = fmt.Errorf("it does not fit beside the space that the log needs: %w", syscall.ENOSPC)

// takeSpareBytes charges the part of a payload of group from offset to end that neither the reserve nor creditBytes
// covers.
func (s *Store) takeSpareBytes(group wire.GroupID, offset, end, creditBytes int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	coveredBytes := s.payloads[group].computeUsage().LargestBytes
	if coveredBytes > s.reservedBytes {
		coveredBytes = 0
	}
	byteCount := max(end-max(offset, coveredBytes, creditBytes), 0)
	if byteCount > s.spareBytes {
		return errNoSpareSpace
	}
	s.spareBytes -= byteCount
	return nil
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
	for _, sizes := range s.payloads {
		if usage := sizes.computeUsage(); usage.LargestBytes <= maxBytes {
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

func (p payloadSizes) computeUsage() (usage Usage) {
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
	before := sizes.computeUsage()
	sizes[file] = size
	if size.byteCount == 0 {
		delete(sizes, file)
	}
	if len(sizes) == 0 {
		delete(s.payloads, group)
	}
	after := sizes.computeUsage()
	s.usage.TransientBytes += after.TransientBytes - before.TransientBytes
	s.usage.LargestBytes = max(s.usage.LargestBytes, after.LargestBytes)
	if after.LargestBytes < before.LargestBytes && before.LargestBytes == s.usage.LargestBytes {
		s.usage = s.sumUsage(math.MaxInt64)
	}
}
