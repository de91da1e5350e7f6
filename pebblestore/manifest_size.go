package pebblestore

import (
	"fmt"
	"slices"
	"strings"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest that has lost whole records at its end looks like that of a kill before them. So the name of an empty file has
// the number of the manifest and the size that it had at a sync. That file is not synced, so it may name an earlier sync.
const (
	manifestPrefix     = "MANIFEST-"
	manifestSizePrefix = "manifest-size-"
	manifestSizeFormat = manifestSizePrefix + "%d-%d"
)

// manifestWriter updates that file. Pebble writes one manifest at a time.
type manifestWriter struct {
	pebblevfs.File
	directory         directory
	number, byteCount int64
	// sizeName is empty until the file exists.
	sizeName string
}

func parseManifestNumber(name string) (number int64, isManifest bool) {
	_, err := fmt.Sscanf(name, manifestPrefix+"%d", &number)
	return number, err == nil
}

// Write implements io.Writer.
func (w *manifestWriter) Write(data []byte) (int, error) {
	count, err := w.File.Write(data)
	w.byteCount += int64(count)
	return count, err
}

// Sync implements pebblevfs.File. If the size cannot be stored, the next call tries again.
func (w *manifestWriter) Sync() error {
	if err := w.File.Sync(); err != nil {
		return err
	}
	d, name := w.directory, fmt.Sprintf(manifestSizeFormat, w.number, w.byteCount)
	if w.sizeName == "" || d.fs.Rename(d.joinPath(w.sizeName), d.joinPath(name)) != nil {
		names, _ := d.fs.List(d.path)
		for _, earlier := range names {
			if strings.HasPrefix(earlier, manifestSizePrefix) {
				_ = d.fs.Remove(d.joinPath(earlier))
			}
		}
		if file, err := d.fs.Create(d.joinPath(name), pebblevfs.WriteCategoryUnspecified); err == nil {
			_ = file.Close() // it is empty
		}
	}
	w.sizeName = name
	return nil
}

// hasLostRecords reports whether the manifest at path is shorter than it has been at a sync.
func (d directory) hasLostRecords(path string) (bool, error) {
	info, err := d.fs.Stat(path)
	if err != nil {
		return false, err
	}
	names, err := d.fs.List(d.path)
	currentNumber, _ := parseManifestNumber(d.fs.PathBase(path))
	return slices.ContainsFunc(names, func(name string) bool {
		var number, byteCount int64
		_, err := fmt.Sscanf(name, manifestSizeFormat, &number, &byteCount)
		return err == nil && number == currentNumber && byteCount > info.Size()
	}), err
}
