package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest cannot show whether its end is an unfinished write, or has been damaged or lost. So the name of an empty file has
// the number of the manifest and its committed size: Pebble has acted on no record beyond that size. If the file is
// missing, as after release 0.5.0 or on a full volume, it may have acted on any record.
const (
	manifestPrefix     = "MANIFEST-"
	manifestSizeFormat = "manifest-size-%d-%d"
)

func parseManifestNumber(name string) (number int64, isManifest bool) {
	_, err := fmt.Sscanf(name, manifestPrefix+"%d", &number)
	return number, err == nil
}

func parseManifestSize(name string) (number, byteCount int64, isSize bool) {
	_, err := fmt.Sscanf(name, manifestSizeFormat, &number, &byteCount)
	return number, byteCount, err == nil
}

// findCommittedSize returns zero if names has no size of the manifest with that number.
func findCommittedSize(names []string, number int64) (committedBytes int64) {
	for _, name := range names {
		if sizeNumber, byteCount, isSize := parseManifestSize(name); isSize && sizeNumber == number {
			committedBytes = max(committedBytes, byteCount)
		}
	}
	return committedBytes
}

// manifestWriter stores the committed size of a manifest. Pebble writes one manifest at a time.
type manifestWriter struct {
	pebblevfs.File
	directory directory
	// directoryFile stays open, so that Sync works in a process that has no free descriptor.
	directoryFile                     pebblevfs.File
	number, byteCount, committedBytes int64
}

// newManifestWriter owns file, also if it fails. It removes the sizes of deleted manifests, but not that of the previous
// one, which is current until Pebble has moved its marker.
func (d directory) newManifestWriter(file pebblevfs.File, number, byteCount int64) (pebblevfs.File, error) {
	names, err := d.fs.List(d.path)
	w := &manifestWriter{File: file, directory: d, number: number, byteCount: byteCount, committedBytes: findCommittedSize(names, number)}
	if err == nil {
		w.directoryFile, err = d.fs.OpenDir(d.path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	for _, name := range names {
		sizeNumber, _, isSize := parseManifestSize(name)
		if isSize && !slices.Contains(names, fmt.Sprintf(manifestPrefix+"%06d", sizeNumber)) {
			_ = d.fs.Remove(d.joinPath(name)) // the next manifest repeats it
		}
	}
	return w, nil
}

// Write implements io.Writer.
func (w *manifestWriter) Write(data []byte) (int, error) {
	count, err := w.File.Write(data)
	w.byteCount += int64(count)
	return count, err
}

// Sync implements pebblevfs.File. If the new size cannot be stored, it removes the earlier one, and the next call tries again.
func (w *manifestWriter) Sync() error {
	if err := w.File.Sync(); err != nil || w.byteCount == w.committedBytes {
		return err
	}
	d := w.directory
	earlierPath := d.joinPath(fmt.Sprintf(manifestSizeFormat, w.number, w.committedBytes))
	path := d.joinPath(fmt.Sprintf(manifestSizeFormat, w.number, w.byteCount))
	if d.fs.Rename(earlierPath, path) != nil {
		if err := d.fs.Remove(earlierPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if file, err := d.fs.Create(path, pebblevfs.WriteCategoryUnspecified); err == nil {
			_ = file.Close() // it is empty
		}
	}
	w.committedBytes = w.byteCount
	return w.directoryFile.Sync()
}

// Close implements io.Closer.
func (w *manifestWriter) Close() error { return errors.Join(w.File.Close(), w.directoryFile.Close()) }

// commitManifest must precede a writable open. A kill can leave a whole record beyond the committed size, which may
// not even be synced. Pebble acts on it, and starts a new manifest at once only if it has a log to replay.
func (d directory) commitManifest(manifest manifestState) error {
	file, err := d.fs.Open(manifest.path)
	if err != nil {
		return err
	}
	w, err := d.newManifestWriter(file, manifest.number, manifest.byteCount)
	if err != nil {
		return err
	}
	return errors.Join(w.Sync(), w.Close())
}
