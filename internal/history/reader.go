package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// incompleteSuffix marks a file whose recorder had to discard records.
const incompleteSuffix = ".incomplete"

// storedStream locates the blocks of one group in one file.
type storedStream struct {
	file      *os.File
	host      int
	createdAt Time // of the file
	offsets   []int64
	// earlierRequests counts the requests before the last block.
	earlierRequests uint64
	damaged         bool // the blocks after offsets are lost
}

// archive indexes the history files of one machine.
type archive struct {
	files      []*os.File
	streams    map[uint64][]*storedStream // by group; the streams of one host are in the order of its restarts
	blockCount map[uint64]int64           // by group
}

func openArchive(directory string, findings *Findings) (*archive, error) {
	directoryEntries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("read history directory: %w", err)
	}
	a := &archive{streams: make(map[uint64][]*storedStream), blockCount: make(map[uint64]int64)}
	for _, directoryEntry := range directoryEntries {
		name, incomplete := strings.CutSuffix(directoryEntry.Name(), incompleteSuffix)
		if !strings.HasSuffix(name, fileSuffix) {
			continue
		}
		if incomplete {
			findings.AddUnverified(RuleRecordsComplete, 1, "the recorder of %s failed and discarded records", name)
		}
		if err := a.indexFile(filepath.Join(directory, directoryEntry.Name())); err != nil {
			return nil, errors.Join(fmt.Errorf("index history file %s: %w", name, err), a.close())
		}
	}
	if len(a.files) == 0 {
		findings.AddUnverified(RuleRecordsComplete, 1, "directory %s has no history file", directory)
	}
	return a, nil
}

func (a *archive) indexFile(path string) error {
	var host int
	var createdAt Time
	if _, err := fmt.Sscanf(filepath.Base(path), "%d_%d_", &host, &createdAt); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	a.files = append(a.files, file)
	streams := make(map[uint64]*storedStream)
	header := make([]byte, blockHeaderBytes)
	for offset := int64(0); ; offset += blockBytes {
		if _, err := file.ReadAt(header, offset); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if binary.NativeEndian.Uint64(header) == 0 {
			continue
		}
		sequence := binary.NativeEndian.Uint64(header[sequenceOffset:])
		group := binary.NativeEndian.Uint64(header[groupOffset:])
		s := streams[group]
		if s == nil {
			s = &storedStream{file: file, host: host, createdAt: createdAt}
			streams[group], a.streams[group] = s, append(a.streams[group], s)
		}
		if sequence != uint64(len(s.offsets)) {
			s.damaged = true
			continue
		}
		s.offsets, s.earlierRequests = append(s.offsets, offset), binary.NativeEndian.Uint64(header[earlierRequestsOffset:])
		a.blockCount[group]++
	}
}

func (a *archive) close() error {
	var err error
	for _, file := range a.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// estimateRequests returns the number of requests in streams, or slightly more. Allocating them at once lowers the
// peak memory for a large group.
func estimateRequests(streams []*storedStream) (count uint64) {
	const minRequestBytes = 3
	for _, s := range streams {
		if s.earlierRequests > 0 {
			count += min(s.earlierRequests+blockBytes/minRequestBytes,
				uint64(len(s.offsets))*blockBytes/minRequestBytes)
		}
	}
	return count + count/64 // for repeated commits
}

// readRecords calls readRecord for each record. It sets s.damaged and stops at a malformed one, or at a
// block with a wrong checksum.
func (s *storedStream) readRecords(readRecord func(d *decoder)) error {
	block := make([]byte, blockBytes)
	for _, offset := range s.offsets {
		length, err := s.file.ReadAt(block, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		lengthAndChecksum := binary.NativeEndian.Uint64(block)
		used, checksum := int(uint32(lengthAndChecksum)), uint32(lengthAndChecksum>>32)
		d := decoder{failed: used < blockHeaderBytes || used > length ||
			crc32.Checksum(block[sequenceOffset:used], checksumTable) != checksum}
		if !d.failed {
			d.data = block[blockHeaderBytes:used]
		}
		for len(d.data) > 0 && !d.failed {
			readRecord(&d)
		}
		if d.failed {
			s.damaged = true
			return nil
		}
	}
	return nil
}
