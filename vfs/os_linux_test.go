package vfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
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

// The collector stops and scans a goroutine that has given up its processor for a write.
func TestSynchronousWritesStoreTheirDataDuringCollections(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, filePermissions); err != nil {
		t.Fatal(err)
	}
	file, err := OpenSynchronous(OS(), path)
	if err != nil {
		t.Fatal(err)
	}
	const writerCount, writeBytes = 16, 64 << 10
	var expected []byte
	var writers sync.WaitGroup
	for index := range writerCount {
		data := bytes.Repeat([]byte{byte(index)}, writeBytes)
		expected = append(expected, data...)
		writers.Go(func() {
			if count, err := file.WriteAt(data, int64(index*writeBytes)); count != writeBytes || err != nil {
				t.Errorf("WriteAt returned %d and %v, expected %d and nil", count, err, writeBytes)
			}
		})
		runtime.GC()
	}
	writers.Wait()
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the file has %d bytes that differ from the writes, or the error is %v", len(actual), err)
	}
	if _, err := file.WriteAt(expected, -1); err == nil {
		t.Error("a write at offset -1 has succeeded")
	}
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := file.WriteAt(expected, 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a write after Close returned %v, expected %v", err, os.ErrClosed)
	}
}
