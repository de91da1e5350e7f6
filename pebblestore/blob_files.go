package pebblestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble v2.1 checks its blob files less than its tables. It opens a database that lacks one, panics on any goroutine if
// one is missing or has a damaged footer, or if its rewrite meets a damaged block, and does not pass other damaged blocks to
// EventListener.DataCorruption.

// errDamagedBlobFile must not wrap pebble.ErrCorruption or fs.ErrNotExist, which cause that panic.
var errDamagedBlobFile = errors.New("a blob file is damaged or missing")

func isBlobFile(path string) bool { return strings.HasSuffix(path, ".blob") }

// blobCheckingFS verifies the footer of a blob file before Pebble reads it.
type blobCheckingFS struct {
	pebblevfs.FS
	rewrites *blobRewrites
}

// Open implements pebblevfs.FS.
func (b blobCheckingFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := b.FS.Open(name, options...)
	if !isBlobFile(name) {
		return file, err
	}
	if err == nil {
		info, statErr := file.Stat()
		if err = cmp.Or(statErr, verifyBlobFooter(file)); err == nil {
			return blobReader{File: file, path: name, size: info.Size(), rewrites: b.rewrites}, nil
		}
		_ = file.Close() // it is read-only
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %q: %s", errDamagedBlobFile, name, err.Error())
	}
	return nil, err
}

type blobReader struct {
	pebblevfs.File
	path     string
	size     int64
	rewrites *blobRewrites
}

// ReadAt implements io.ReaderAt. Pebble reads only single blocks, and the footer at the end of the file. It verifies the
// small blocks by itself, except in a rewrite; see tableReader for the large ones.
func (r blobReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(data, offset)
	isRewritten := r.rewrites.isInput(r.path)
	isBlock := len(data) >= block.TrailerLen && offset+int64(len(data)) != r.size
	if errors.Is(err, io.EOF) && count < len(data) || err == nil && isBlock && (isRewritten || count >= largeBlockBytes) && !hasValidChecksum(data) {
		count, err = 0, fmt.Errorf("the block of %d bytes at offset %d of %q is truncated or has a wrong checksum: %w", len(data), offset, r.path, pebble.ErrCorruption)
	}
	if err != nil && isRewritten {
		r.rewrites.failDatabase(err)
	}
	return count, err
}

func verifyBlobFooter(file pebblevfs.File) error {
	source, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), source, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	return reader.Close()
}

// verifyBlobFiles compares the sizes of the blob files in d with those in the manifest of source, which is read-only.
func (d directory) verifyBlobFiles(source *pebble.DB) error {
	for file := range source.DebugCurrentVersion().BlobFiles.All() {
		path := d.joinPath(file.Physical.FileNum.String() + ".blob")
		info, err := d.fs.Stat(path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && uint64(info.Size()) != file.Physical.Size {
			err = fmt.Errorf("%w: expected %d bytes in %q", errDamagedBlobFile, file.Physical.Size, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recoverMissingBlobFile is deferred around the reads of a database that has not passed verifyBlobFiles.
func recoverMissingBlobFile(err *error) {
	switch value := recover(); value {
	case nil:
	case "unknown metadata type: <nil>":
		*err = errDamagedBlobFile
	default:
		panic(value)
	}
}
