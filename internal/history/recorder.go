// Package history records what clients sent and received and what replicas applied, and checks those records against
// the promises P1 to P6.
//
// Each process writes one memory-mapped file through a [Recorder]. The file is a sequence of blocks, each of which
// belongs to one group, so that [Check] can load and check the groups independently. [CompareMachines] completes the
// checks that need the replicas of other machines. journal/history-checker.md gives the reasons for the design.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NoHost is the host index of a process that runs only clients.
const NoHost = -1

const (
	fileSuffix  = ".history"
	extentBytes = 64 << 20
	blockBytes  = 16 << 10 // a multiple of every supported page size

	// A block starts with four uint64 fields. The first has the used length in its low half, and in its high half the
	// checksum of the used bytes from sequenceOffset.
	sequenceOffset        = 8  // the block's sequence number in the stream
	groupOffset           = 16 // the stream's group
	earlierRequestsOffset = 24 // the number of requests in the stream's earlier blocks
	blockHeaderBytes      = 32
	maxRecordBytes        = 128
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Recorder writes the history of one process. A record is in the page cache when its method returns, so it survives
// SIGKILL. All methods are safe for concurrent use.
type Recorder struct {
	streamsMutex sync.RWMutex
	streams      map[uint64]*stream

	mutex   sync.Mutex // guards the fields below; acquired after a stream's mutex
	file    *os.File
	extents [][]byte
	free    []byte // the unallocated end of the last extent
	closed  bool
	err     error
}

// NewRecorder creates a history file in directory for the process that runs host, or NoHost.
// createdAt is the current time.
func NewRecorder(directory string, host int, createdAt Time) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	// The time in the name orders the files of one host, and tells which outages preceded the process.
	file, err := os.CreateTemp(directory, fmt.Sprintf("%d_%019d_*%s", host, createdAt, fileSuffix))
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	recorder := &Recorder{streams: make(map[uint64]*stream), file: file}
	if err := recorder.mapExtent(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return recorder, nil
}

// Close releases the file and returns the first recording error. Later records are discarded.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	wasClosed := r.closed
	r.closed = true
	r.mutex.Unlock()
	if wasClosed {
		return nil
	}
	r.streamsMutex.RLock()
	defer r.streamsMutex.RUnlock()
	for _, s := range r.streams {
		s.mutex.Lock()
		s.block = nil
		s.mutex.Unlock()
	}
	err := r.err
	for _, extent := range r.extents {
		err = errors.Join(err, unix.Munmap(extent))
	}
	return errors.Join(err, r.file.Close())
}

func (r *Recorder) mapExtent() error {
	offset := int64(len(r.extents)) * extentBytes
	if err := r.file.Truncate(offset + extentBytes); err != nil {
		return fmt.Errorf("extend history file: %w", err)
	}
	extent, err := unix.Mmap(int(r.file.Fd()), offset, extentBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s at offset %d: %w", r.file.Name(), offset, err)
	}
	r.extents, r.free = append(r.extents, extent), extent
	// Without this, a page fault reads ahead and allocates megabytes of zero pages while Apply waits.
	return unix.Madvise(extent, unix.MADV_RANDOM)
}

// allocateBlock returns an empty block, or nil after Close or an error.
func (r *Recorder) allocateBlock() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed || r.err != nil {
		return nil
	}
	if len(r.free) == 0 {
		if r.err = r.mapExtent(); r.err != nil {
			// The suffix makes the checker report the file as incomplete.
			r.err = errors.Join(r.err, os.Rename(r.file.Name(), r.file.Name()+incompleteSuffix))
			return nil
		}
	}
	block := r.free[:blockBytes:blockBytes]
	r.free = r.free[blockBytes:]
	return block
}

func (r *Recorder) getStream(group uint64) *stream {
	r.streamsMutex.RLock()
	s := r.streams[group]
	r.streamsMutex.RUnlock()
	if s != nil {
		return s
	}
	r.streamsMutex.Lock()
	defer r.streamsMutex.Unlock()
	if r.streams[group] == nil {
		r.streams[group] = &stream{recorder: r, group: group}
	}
	return r.streams[group]
}

// stream is the sequence of records of one group in one process.
type stream struct {
	mutex sync.Mutex
	codec
	block      []byte // the current block up to its used length; nil before the first record and after Close
	checksum   uint32 // of block, from sequenceOffset
	blockCount uint64
	group      uint64
	recorder   *Recorder
}

// beginRecord locks the stream and returns a buffer with capacity for one record, to append to and pass to endRecord.
func (s *stream) beginRecord() []byte {
	s.mutex.Lock()
	if cap(s.block)-len(s.block) < maxRecordBytes {
		s.replaceBlock()
	}
	return s.block
}

// endRecord publishes the record and unlocks the stream. The length and the checksum are stored last and together, so
// a process that is killed in the middle of a record leaves no part of it visible.
func (s *stream) endRecord(buffer []byte) {
	if s.block != nil {
		s.block, s.checksum = buffer, crc32.Update(s.checksum, checksumTable, buffer[len(s.block):])
		atomic.StoreUint64((*uint64)(unsafe.Pointer(&buffer[0])), uint64(s.checksum)<<32|uint64(len(buffer)))
	}
	s.mutex.Unlock()
}

func (s *stream) replaceBlock() {
	if s.block != nil {
		// Keeps the history out of the host's resident set; the data stays in the page cache, also on failure.
		_ = unix.Madvise(s.block[:blockBytes], unix.MADV_DONTNEED)
	}
	if s.block = s.recorder.allocateBlock(); s.block == nil {
		return
	}
	binary.NativeEndian.PutUint64(s.block[sequenceOffset:], s.blockCount)
	binary.NativeEndian.PutUint64(s.block[groupOffset:], s.group)
	binary.NativeEndian.PutUint64(s.block[earlierRequestsOffset:], s.requestCount)
	s.block = s.block[:blockHeaderBytes]
	s.checksum = crc32.Checksum(s.block[sequenceOffset:], checksumTable)
	s.blockCount++
}
