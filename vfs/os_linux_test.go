package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// ext4 gives a new file the inode number of the one just deleted. Without birth times, only the generation differs.
func TestInodeGenerationDistinguishesRecreatedFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	var generations [2]uint32
	for i := range generations {
		writeErr := os.WriteFile(path, nil, filePermissions)
		first, firstErr := readInodeGeneration(path)
		chmodErr := os.Chmod(path, 0o400)
		second, secondErr := readInodeGeneration(path)
		if err := errors.Join(writeErr, firstErr, chmodErr, secondErr, os.Remove(path)); err != nil || first != second {
			t.Fatalf("the generation is %d, and %d after chmod, expected equal values: %v", first, second, err)
		}
		generations[i] = first
	}
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		t.Fatal(err)
	}
	if status.Type == unix.EXT4_SUPER_MAGIC && generations[0] == generations[1] {
		t.Fatalf("both files have generation %d, expected different values", generations[0])
	}
}

// No test can observe a real disk's durability, so this one checks the flag that provides it.
func TestSynchronousFileHasDataSyncFlag(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, filePermissions); err != nil {
		t.Fatal(err)
	}
	file, err := OpenSynchronous(OS(), path)
	if err != nil {
		t.Fatal(err)
	}
	flags, err := unix.FcntlInt(file.(synchronousOSFile).Fd(), unix.F_GETFL, 0)
	if err = errors.Join(err, file.Close()); err != nil || flags&unix.O_DSYNC == 0 {
		t.Errorf("the flags are %#o and the error is %v, expected O_DSYNC and nil", flags, err)
	}
}
