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
