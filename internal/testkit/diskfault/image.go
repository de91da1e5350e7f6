package diskfault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Image is an earlier copy of a data directory. No process may write to Source during CaptureFiles or RestoreFiles.
type Image struct {
	// Source is the data directory. Directory holds the copy, on the same filesystem.
	Source, Directory string
}

func (i Image) getContentPath(name string) string { return filepath.Join(i.Directory, "content", name) }

// getLinkPath returns the hard link that keeps a file's original inode allocated.
func (i Image) getLinkPath(name string) string { return filepath.Join(i.Directory, "inodes", name) }

// CaptureFiles copies the data directory, replacing any earlier copy.
func (i Image) CaptureFiles() error {
	if err := errors.Join(os.RemoveAll(i.Directory), os.MkdirAll(i.getContentPath(""), 0o700)); err != nil {
		return err
	}
	return walkFiles(i.Source, func(name string) error {
		path := filepath.Join(i.Source, name)
		return errors.Join(copyFile(path, i.getContentPath(name)), createLink(path, i.getLinkPath(name)))
	})
}

// RestoreFiles replaces the files of the data directory. With keepsIdentity they get their old inodes, as in a
// block-level rollback. Without it they are new files with the old modification times, as after cp -a.
func (i Image) RestoreFiles(keepsIdentity bool) error {
	err := walkFiles(i.Source, func(name string) error { return os.Remove(filepath.Join(i.Source, name)) })
	if err != nil {
		return err
	}
	return walkFiles(i.getContentPath(""), func(name string) (err error) {
		path := filepath.Join(i.Source, name)
		if keepsIdentity {
			err = createLink(i.getLinkPath(name), path)
		} else {
			err = os.Remove(i.getLinkPath(name)) // so that the new file may get the same inode number
		}
		return errors.Join(err, copyFile(i.getContentPath(name), path))
	})
}

func walkFiles(directory string, visit func(name string) error) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return visit(name)
	})
}

func createLink(from, to string) error {
	return errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), os.Link(from, to))
}

// copyFile copies the content and the modification time. It keeps the inode of an existing destination.
func copyFile(from, to string) error {
	info, statErr := os.Stat(from)
	content, readErr := os.ReadFile(from)
	if err := errors.Join(statErr, readErr, os.MkdirAll(filepath.Dir(to), 0o700)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(to, content, 0o600), os.Chtimes(to, time.Time{}, info.ModTime()))
}
