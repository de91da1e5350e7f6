package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble v2.1 checks its blob files less than its tables. It opens a database that lacks one, panics on any goroutine if
// one is missing or has a damaged footer, and does not pass a damaged block to EventListener.DataCorruption.

// errDamagedBlobFile must not wrap pebble.ErrCorruption or fs.ErrNotExist, which cause that panic.
var errDamagedBlobFile = errors.New("a blob file is damaged or missing")

func isBlobFile(path string) bool { return strings.HasSuffix(path, ".blob") }

// blobCheckingFS verifies the footer of a blob file before Pebble reads it.
type blobCheckingFS struct{ pebblevfs.FS }

// Open implements pebblevfs.FS.
func (b blobCheckingFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := b.FS.Open(name, options...)
	if !isBlobFile(name) {
		return file, err
	}
	if err == nil {
		if err = verifyBlobFooter(file); err == nil {
			return file, nil
		}
		_ = file.Close() // it is read-only
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %q: %s", errDamagedBlobFile, name, err.Error())
	}
	return nil, err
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
