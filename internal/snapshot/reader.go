package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const streamBufferBytes = 8 * blockPayloadBytes

// blockFile is an open snapshot file whose header and length are valid.
type blockFile struct {
	store    *Store
	handle   vfs.File
	path     string
	snapshot wire.Snapshot
}

// wrapReadError classifies a missing, short or unreadable file as ErrCorrupt.
func wrapReadError(path string, err error) error {
	if errors.Is(err, io.EOF) { // not wrapped, or a state machine could take it for the end of the payload
		return fmt.Errorf("%w: %s is too short", ErrCorrupt, path)
	}
	if vfs.IsDataLoss(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (s *Store) openBlockFile(group wire.GroupID, snapshot wire.Snapshot) (*blockFile, error) {
	path := s.formatPath(group, snapshot.File)
	info, err := s.fs.Stat(path)
	if err != nil {
		return nil, wrapReadError(path, err)
	}
	blockCount := (snapshot.Size + blockPayloadBytes - 1) / blockPayloadBytes
	if size := uint64(info.Size); size < snapshot.Size || size != headerBytes+snapshot.Size+blockCount*checksumBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes, which does not match a payload of %d bytes",
			ErrCorrupt, path, size, snapshot.Size)
	}
	s.addReaders(path, 1) // before the file is opened, so that Remove sees every reader
	handle, err := s.fs.OpenReadOnly(path)
	if err != nil {
		s.addReaders(path, -1)
		return nil, wrapReadError(path, err)
	}
	file := &blockFile{store: s, handle: handle, path: path, snapshot: snapshot}
	if err = file.checkHeader(group); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *blockFile) Close() error {
	err := f.handle.Close()
	if !errors.Is(err, fs.ErrClosed) {
		f.store.addReaders(f.path, -1)
	}
	return err
}

func (f *blockFile) checkHeader(group wire.GroupID) error {
	header := make([]byte, headerBytes)
	if _, err := f.handle.ReadAt(header, 0); err != nil {
		return wrapReadError(f.path, err)
	}
	version := binary.LittleEndian.Uint32(header[len(fileMagic):])
	if !bytes.Equal(header, appendHeader(nil, version, group, f.snapshot.File)) {
		return fmt.Errorf("%w: %s has an invalid header", ErrCorrupt, f.path)
	}
	if version != formatVersion {
		return fmt.Errorf("%s has format version %d, but this build reads only version %d",
			f.path, version, formatVersion)
	}
	return nil
}

// readPayload returns the verified payload from offset start to offset end, reusing buffer's array.
func (f *blockFile) readPayload(buffer []byte, start, end uint64) ([]byte, error) {
	firstBlock, blockLimit := start/blockPayloadBytes, (end+blockPayloadBytes-1)/blockPayloadBytes
	payloadStart := firstBlock * blockPayloadBytes
	payloadEnd := min(blockLimit*blockPayloadBytes, f.snapshot.Size)
	size := int(payloadEnd - payloadStart + (blockLimit-firstBlock)*checksumBytes)
	encoded := slices.Grow(buffer[:0], size)[:size]
	if _, err := f.handle.ReadAt(encoded, int64(headerBytes+firstBlock*blockBytes)); err != nil {
		return nil, wrapReadError(f.path, err)
	}
	payload, blockIndex := encoded[:0], firstBlock
	for block := range slices.Chunk(encoded, blockBytes) {
		data, checksum := block[:len(block)-checksumBytes], block[len(block)-checksumBytes:]
		if binary.LittleEndian.Uint32(checksum) != computeBlockChecksum(data, f.snapshot.File, blockIndex) {
			return nil, fmt.Errorf("%w: block %d of %s failed its checksum", ErrCorrupt, blockIndex, f.path)
		}
		payload, blockIndex = append(payload, data...), blockIndex+1
	}
	return payload[start-payloadStart : end-payloadStart], nil
}

// ReadChunk returns maxBytes of verified payload from offset on, or fewer at the end of the payload.
func (s *Store) ReadChunk(group wire.GroupID, snapshot wire.Snapshot, offset uint64, maxBytes int) ([]byte, error) {
	if offset > snapshot.Size || maxBytes <= 0 {
		return nil, fmt.Errorf("offset is %d and maxBytes is %d, expected offset <= %d and maxBytes > 0",
			offset, maxBytes, snapshot.Size)
	}
	file, err := s.openBlockFile(group, snapshot)
	if err != nil {
		return nil, err
	}
	chunk, err := file.readPayload(nil, offset, offset+min(uint64(maxBytes), snapshot.Size-offset))
	return chunk, errors.Join(err, file.Close())
}

// OpenReader returns a buffered reader of the payload. It verifies each block before it returns any of its bytes, and
// snapshot.Checksum before it returns the last bytes.
func (s *Store) OpenReader(group wire.GroupID, snapshot wire.Snapshot) (io.ReadCloser, error) {
	file, err := s.openBlockFile(group, snapshot)
	if err != nil {
		return nil, err
	}
	return &payloadReader{file: file}, nil
}

// Verify checks the whole file.
func (s *Store) Verify(group wire.GroupID, snapshot wire.Snapshot) error {
	reader, err := s.OpenReader(group, snapshot)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, reader)
	return errors.Join(err, reader.Close())
}

type payloadReader struct {
	file           *blockFile
	buffer, unread []byte
	offset         uint64 // of the end of buffer in the payload
	checksum       uint32
	err            error
}

func (r *payloadReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.err = r.fillBuffer()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	count := copy(output, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// fillBuffer returns io.EOF together with the last bytes.
func (r *payloadReader) fillBuffer() (err error) {
	snapshot := &r.file.snapshot
	end := min(r.offset+streamBufferBytes, snapshot.Size)
	err = r.file.store.Budget.Run(iobudget.Background, 0, func() (err error) {
		r.buffer, err = r.file.readPayload(r.buffer, r.offset, end)
		return err
	})
	if err != nil {
		return err
	}
	r.offset, r.checksum = end, wire.UpdateChecksum(r.checksum, r.buffer)
	if end == snapshot.Size {
		if r.checksum != snapshot.Checksum {
			return fmt.Errorf("%w: the payload of %s has checksum %08x, expected %08x",
				ErrCorrupt, r.file.path, r.checksum, snapshot.Checksum)
		}
		err = io.EOF
	}
	r.unread = r.buffer
	return err
}

func (r *payloadReader) Close() error { return r.file.Close() }
