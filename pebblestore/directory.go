package pebblestore

import (
	"errors"
	"io/fs"
	"slices"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// directory is that of a database.
type directory struct {
	fs   pebblevfs.FS
	path string
}

func (d directory) joinPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d directory) getChild(name string) directory {
	return directory{fs: d.fs, path: d.joinPath(name)}
}

// syncEntries makes the entries of the subdirectory at names durable, or those of d itself.
func (d directory) syncEntries(names ...string) error {
	file, err := d.fs.OpenDir(d.joinPath(names...))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d directory) hasEntry(name string) (bool, error) {
	names, err := d.fs.List(d.path)
	return slices.Contains(names, name), err
}

func (d directory) renameEntry(oldName, name string) error {
	if err := d.fs.Rename(d.joinPath(oldName), d.joinPath(name)); err != nil {
		return err
	}
	return d.syncEntries()
}

// ensureExists durably creates the directory and its missing parents.
func (d directory) ensureExists() error {
	_, err := d.fs.Stat(d.path)
	parent := directory{fs: d.fs, path: d.fs.PathDir(d.path)}
	if !errors.Is(err, fs.ErrNotExist) || parent.path == d.path {
		return err
	}
	if err := parent.ensureExists(); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(d.path, 0o755); err != nil {
		return err
	}
	return parent.syncEntries()
}
