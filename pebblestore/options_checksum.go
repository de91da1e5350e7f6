package pebblestore

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// Pebble's OPTIONS file has no checksum, so Pebble takes its damage for an incompatible configuration. The file
// optionsChecksumName holds its name and its CRC-32, separated by a space.
const optionsChecksumName = "options-checksum"

func (d directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.joinPath(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

func (d directory) formatChecksumRecord(name string) (string, error) {
	content, err := d.readFile(name)
	return fmt.Sprintf("%s %08x", name, crc32.ChecksumIEEE(content)), err
}

func isOptionsFile(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }

// storeOptionsChecksum follows a writable open, which writes a new OPTIONS file.
func (d directory) storeOptionsChecksum() error {
	names, err := d.fs.List(d.path)
	names = slices.DeleteFunc(names, func(name string) bool { return !isOptionsFile(name) })
	if err != nil || len(names) == 0 {
		return err
	}
	record, err := d.formatChecksumRecord(slices.MaxFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	}))
	if err != nil {
		return err
	}
	file, err := d.fs.Create(d.joinPath(optionsChecksumName), pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(record))
	return errors.Join(err, file.Sync(), file.Close())
}

// removeDamagedOptions deletes an OPTIONS file that fails its checksum. It holds no data, and the next open writes another.
func (d directory) removeDamagedOptions() error {
	expected, err := d.readFile(optionsChecksumName)
	name, _, _ := strings.Cut(string(expected), " ")
	var actual string
	if err == nil && isOptionsFile(name) {
		actual, err = d.formatChecksumRecord(name)
	}
	switch {
	case isDamage(err): // a missing or unreadable file leaves the decision to verifyDatabase
		return nil
	case err != nil || len(actual) != len(expected) || actual == string(expected):
		return err
	}
	guard.GetDefaultLogger().Warn("an options file is damaged, and is being replaced", "path", d.joinPath(name))
	return d.fs.Remove(d.joinPath(name))
}
