package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// mountFS fails the database once its path names another directory, as after a late mount of its volume. Pebble works by
// path, so it would overwrite and delete the files of the database that is there.
type mountFS struct {
	pebblevfs.FS
	database *Database
	path     string
	identity fileIdentity
}

type fileIdentity struct {
	device pebblevfs.DeviceID
	inode  uint64
}

// readIdentity returns zero for a filesystem in memory.
func readIdentity(filesystem pebblevfs.FS, path string) (fileIdentity, error) {
	info, err := filesystem.Stat(path)
	if err != nil {
		return fileIdentity{}, err
	}
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return fileIdentity{device: info.DeviceID(), inode: status.Ino}, nil
	}
	return fileIdentity{}, nil
}

func (m mountFS) checkDirectory() error {
	identity, err := readIdentity(m.FS, m.path)
	if err == nil && identity != m.identity {
		err = fmt.Errorf("%q is no longer the directory that was opened", m.path)
	}
	if err != nil {
		return m.database.recordFailure(err)
	}
	return nil
}

func (m mountFS) runChecked(operation func() error) error {
	if err := m.checkDirectory(); err != nil {
		return err
	}
	return operation()
}

func (m mountFS) openChecked(open func() (pebblevfs.File, error)) (pebblevfs.File, error) {
	if err := m.checkDirectory(); err != nil {
		return nil, err
	}
	return open()
}

func (m mountFS) createChecked(name string, create func() (pebblevfs.File, error)) (pebblevfs.File, error) {
	file, err := m.openChecked(create)
	if err != nil {
		return nil, err
	}
	if tables := &m.database.tableFiles; isTableFile(name) {
		tables.addTable(name, false)
		return tableWriter{File: file, tables: tables, path: name}, nil
	}
	m.database.appendedFiles.addPath(name)
	if number, isManifest := parseManifestNumber(m.PathBase(name)); isManifest {
		return directory{fs: m, path: m.PathDir(name)}.newManifestWriter(file, number, 0)
	}
	return file, nil
}

// Create implements pebblevfs.FS.
func (m mountFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	return m.createChecked(name, func() (pebblevfs.File, error) { return m.FS.Create(name, category) })
}

// ReuseForWrite implements pebblevfs.FS.
func (m mountFS) ReuseForWrite(oldName, name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	m.database.appendedFiles.paths.Delete(oldName)
	return m.createChecked(name, func() (pebblevfs.File, error) { return m.FS.ReuseForWrite(oldName, name, category) })
}

// Link implements pebblevfs.FS. Pebble links the tables that it ingests.
func (m mountFS) Link(oldName, name string) error {
	// MemFS.Link takes a read lock twice, so it deadlocks with the CrashClone of a program's test. The callers copy instead.
	if _, isMemory := pebblevfs.Root(m.FS).(*pebblevfs.MemFS); isMemory {
		return errors.ErrUnsupported
	}
	err := m.runChecked(func() error { return m.FS.Link(oldName, name) })
	if err == nil && isTableFile(name) && !strings.HasSuffix(oldName, linkSuffix) {
		m.database.tableFiles.addTable(name, true)
	}
	return err
}

// RemoveAll implements pebblevfs.FS.
func (m mountFS) RemoveAll(name string) error {
	return m.runChecked(func() error { return m.FS.RemoveAll(name) })
}

// Open implements pebblevfs.FS.
func (m mountFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	return m.openChecked(func() (pebblevfs.File, error) {
		if slices.Contains(options, pebblevfs.RandomReadsOption) {
			if descriptor := m.database.tableFiles.findDescriptor(name); descriptor != nil {
				return descriptor, nil
			}
		}
		if err := m.database.tableFiles.repairTable(name); err != nil {
			return nil, err
		}
		return m.FS.Open(name, options...)
	})
}

// Remove implements pebblevfs.FS.
func (m mountFS) Remove(name string) error {
	m.database.appendedFiles.paths.Delete(name)
	m.database.tableFiles.removeTable(name)
	return m.runChecked(func() error { return m.FS.Remove(name) })
}

// Rename implements pebblevfs.FS.
func (m mountFS) Rename(oldName, name string) error {
	m.database.appendedFiles.paths.Delete(oldName) // pebble.ArchiveCleaner moves obsolete files
	m.database.tableFiles.removeTable(oldName)
	return m.runChecked(func() error { return m.FS.Rename(oldName, name) })
}

// MkdirAll implements pebblevfs.FS.
func (m mountFS) MkdirAll(path string, permissions fs.FileMode) error {
	return m.runChecked(func() error { return m.FS.MkdirAll(path, permissions) })
}
