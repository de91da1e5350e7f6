package pebblestore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// largeBlockBytes is the size from which Pebble's search for a flipped bit takes about a second.
	largeBlockBytes = 64 << 10
	// checksumRotation and checksumDelta turn a CRC-32C into the checksum of Pebble's table format.
	checksumRotation = -15
	checksumDelta    = 0xa282ead8
)

// tableReader reports a large damaged block before Pebble sees it. Pebble would first search for a flipped bit, with up
// to 327,680 checksums of the whole block. It also reports a truncated table as damaged, which Pebble does only in Open.
type tableReader struct {
	pebblevfs.File
	path    string
	options *sstable.ReaderOptions
}

// ReadAt implements io.ReaderAt.
func (r tableReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(data, offset)
	if errors.Is(err, io.EOF) && count < len(data) {
		return 0, fmt.Errorf("%q ends before the %d bytes at offset %d: %w", r.path, len(data), offset, pebble.ErrCorruption)
	}
	if err != nil || count < largeBlockBytes || hasValidChecksum(data) ||
		!r.hasBlock(block.Handle{Offset: uint64(offset), Length: uint64(count - block.TrailerLen)}) {
		return count, err
	}
	return 0, fmt.Errorf("the block of %d bytes at offset %d of %q has a wrong checksum: %w", count, offset, r.path, pebble.ErrCorruption)
}

func hasValidChecksum(data []byte) bool {
	end := len(data) - crc32.Size
	checksum := crc32.Checksum(data[:end], crc32.MakeTable(crc32.Castagnoli))
	return bits.RotateLeft32(checksum, checksumRotation)+checksumDelta == binary.LittleEndian.Uint32(data[end:])
}

// hasBlock reports whether the table's index lists handle. Any other range need not end with a checksum, and is left to Pebble.
func (r tableReader) hasBlock(handle block.Handle) bool {
	source, err := sstable.NewSimpleReadable(borrowedFile{r.File})
	if err != nil {
		return false
	}
	table, err := sstable.NewReader(context.Background(), source, *r.options)
	if err != nil {
		return false
	}
	defer func() { _ = table.Close() }() // it is read-only
	layout, err := table.Layout()
	return err == nil && (slices.Contains(layout.ValueBlock, handle) ||
		slices.ContainsFunc(layout.Data, func(listed block.HandleWithProperties) bool { return listed.Handle == handle }))
}

type borrowedFile struct{ pebblevfs.File }

// Close implements io.Closer, and leaves the file open for its owner.
func (borrowedFile) Close() error { return nil }
