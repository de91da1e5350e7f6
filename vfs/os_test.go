package vfs_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// The kernel resolves ".." after a symbolic link differently from filepath.Join. A log that listed one directory and
// wrote to the other would take the existing data for an empty directory.
func TestListingAndJoinedPathsNameTheSameDirectory(t *testing.T) {
	root := t.TempDir()
	for _, directory := range []string{"data", "other/data", "other/target"} {
		requireError(t, vfs.OS().MakeDirectory(filepath.Join(root, directory)), nil)
	}
	requireError(t, os.Symlink(filepath.Join(root, "other/target"), filepath.Join(root, "link")), nil)
	directory := root + "/link/../data"
	requireError(t, createDurableFile(t, vfs.OS(), filepath.Join(directory, "file"), "text").Close(), nil)
	names, err := vfs.OS().ListDirectory(directory)
	if requireError(t, err, nil); !slices.Equal(names, []string{"file"}) {
		t.Fatalf("the directory lists %q, expected the created file", names)
	}
}

func TestSyncDuringCloseSucceedsOrReportsClosedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file := createDurableFile(t, vfs.OS(), path, "text")
	var closer sync.WaitGroup
	defer closer.Wait()
	closer.Go(func() {
		if err := file.Close(); err != nil {
			t.Error(err)
		}
	})
	var err error
	for err == nil {
		err = file.Sync()
	}
	if !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("the error is %v, expected %v", err, fs.ErrClosed)
	}
}
