package diskfault

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
)

// Backup is an earlier copy of a data directory. No process may write to Source during Create or Restore.
type Backup struct {
	// Source is the data directory. Directory holds the copy, on the same filesystem.
	Source, Directory string
	Mode              scenario.RestoreMode
}

func (b Backup) getContentPath() string { return filepath.Join(b.Directory, "content") }

// getInodePath returns the directory of hard links that keeps the original inodes allocated.
func (b Backup) getInodePath() string { return filepath.Join(b.Directory, "inodes") }

// Create copies the data directory.
func (b Backup) Create() error {
	if err := os.CopyFS(b.getContentPath(), os.DirFS(b.Source)); err != nil || b.Mode == scenario.RestoreFiles {
		return err
	}
	return linkFiles(b.Source, b.getInodePath())
}

// Restore replaces the content of the data directory by the copy, and deletes the copy.
func (b Backup) Restore() error {
	restore := b.restoreBlocks
	if b.Mode == scenario.RestoreFiles {
		restore = b.restoreFiles
	}
	if err := restore(); err != nil {
		return err
	}
	return os.RemoveAll(b.Directory)
}

func (b Backup) restoreFiles() error {
	if err := os.RemoveAll(b.Source); err != nil {
		return err
	}
	return os.Rename(b.getContentPath(), b.Source)
}

// restoreBlocks gives every file its earlier name, content, inode number and birth time.
func (b Backup) restoreBlocks() error {
	err := walkFiles(b.Source, func(name string) error { return os.Remove(filepath.Join(b.Source, name)) })
	if err != nil {
		return err
	}
	err = walkFiles(b.getContentPath(), func(name string) error {
		return overwriteFile(filepath.Join(b.getContentPath(), name), filepath.Join(b.getInodePath(), name))
	})
	if err != nil {
		return err
	}
	return linkFiles(b.getInodePath(), b.Source)
}

func walkFiles(directory string, visit func(name string) error) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return visit(name)
	})
}

func linkFiles(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	return walkFiles(from, func(name string) error {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(to, name)), 0o700); err != nil {
			return err
		}
		return os.Link(filepath.Join(from, name), filepath.Join(to, name))
	})
}

func overwriteFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	destination, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
