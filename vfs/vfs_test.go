package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/vfs"
)

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("the error is %v, expected %v", actual, expected)
	}
}

func requireContent(t *testing.T, filesystem vfs.FS, path, expected string) {
	t.Helper()
	content, err := vfs.ReadFile(filesystem, path)
	if requireError(t, err, nil); string(content) != expected {
		t.Fatalf("%s holds %q, expected %q", path, content, expected)
	}
}

func writeText(t *testing.T, file vfs.File, text string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	requireError(t, err, nil)
}

func createDurableFile(t *testing.T, filesystem vfs.FS, path, text string) vfs.File {
	t.Helper()
	file, err := filesystem.Create(path)
	requireError(t, err, nil)
	writeText(t, file, text, 0)
	requireError(t, errors.Join(file.Sync(), filesystem.SyncDirectory(filepath.Dir(path))), nil)
	return file
}

func getIdentity(t *testing.T, filesystem vfs.FS, path string) vfs.Identity {
	t.Helper()
	info, err := filesystem.Stat(path)
	requireError(t, err, nil)
	return info.Identity
}

func TestImplementationsBehaveAlike(t *testing.T) {
	for name, filesystem := range map[string]vfs.FS{
		"OS": vfs.OS(), "Memory": vfs.NewMemory(),
		"WithFaults": vfs.WithFaults(vfs.NewMemory(), func(vfs.Operation, string) error { return nil }),
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "data")
			first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
			_, err := filesystem.Create(first)
			requireError(t, err, fs.ErrNotExist)
			requireError(t, filesystem.MakeDirectory(filepath.Join(directory, "child")), nil)
			requireError(t, filesystem.MakeDirectory(directory), nil)

			file := createDurableFile(t, filesystem, first, "abcdef")
			_, err = filesystem.Create(first)
			requireError(t, err, fs.ErrExist)
			requireError(t, errors.Join(file.Truncate(2), file.Truncate(6)), nil)
			writeText(t, file, "x", 4)
			count, err := file.ReadAt(make([]byte, 10), 3)
			if requireError(t, err, io.EOF); count != 3 {
				t.Fatalf("ReadAt returned %d bytes, expected 3", count)
			}
			requireError(t, file.Close(), nil)
			_, err = file.WriteAt([]byte{1}, 0)
			requireError(t, err, fs.ErrClosed)

			identity := getIdentity(t, filesystem, first)
			requireError(t, filesystem.Rename(first, second), nil)
			requireContent(t, filesystem, second, "ab\x00\x00x\x00")
			requireError(t, createDurableFile(t, filesystem, first, "").Close(), nil)
			if getIdentity(t, filesystem, second) != identity || getIdentity(t, filesystem, first) == identity {
				t.Fatal("the identity did not follow the renamed file")
			}
			requireError(t, filesystem.Remove(first), nil)
			_, err = filesystem.Open(first)
			requireError(t, err, fs.ErrNotExist)
			if names, err := filesystem.ListDirectory(directory); !slices.Equal(names, []string{"child", "second"}) {
				t.Fatalf("ListDirectory returned %v and %v", names, err)
			}

			for range 2 {
				lock, err := filesystem.LockDirectory(directory)
				requireError(t, err, nil)
				_, err = filesystem.LockDirectory(directory)
				requireError(t, err, vfs.ErrLocked)
				requireError(t, lock.Close(), nil)
			}
		})
	}
}

// listCrashOutcomes returns the distinct results of describe over many power losses, ascending.
func listCrashOutcomes(t *testing.T, memory *vfs.Memory, describe func(*vfs.Memory) string) (outcomes []string) {
	for seed := range uint64(300) {
		first, second := memory.Clone(), memory.Clone()
		first.Crash(rand.New(rand.NewPCG(seed, 0)))
		second.Crash(rand.New(rand.NewPCG(seed, 0)))
		if outcomes = append(outcomes, describe(first)); describe(first) != describe(second) {
			t.Fatalf("seed %d gave two outcomes", seed)
		}
	}
	slices.Sort(outcomes)
	return slices.Compact(outcomes)
}

func TestCrashKeepsAnySubsetOfUnsyncedSectors(t *testing.T) {
	memory := vfs.NewMemory()
	memory.SetSectorBytes(2)
	file := createDurableFile(t, memory, "/file", "aabbcc")
	writeText(t, file, "BBCCDD", 2)
	actual := listCrashOutcomes(t, memory, func(crashed *vfs.Memory) string {
		content, err := vfs.ReadFile(crashed, "/file")
		requireError(t, err, nil)
		return string(bytes.ReplaceAll(content, []byte{0}, []byte("0")))
	})
	var expected []string
	for _, prefix := range []string{"aaBBCC", "aaBBcc", "aabbCC", "aabbcc"} {
		expected = append(expected, prefix, prefix+"00", prefix+"DD")
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the outcomes are %q, expected %q", actual, expected)
	}
	memory.Crash(nil)
	requireContent(t, memory, "/file", "aabbcc")
	requireError(t, file.Sync(), fs.ErrClosed)
}

func TestCrashKeepsAnySubsetOfDirectoryChanges(t *testing.T) {
	memory := vfs.NewMemory()
	createDurableFile(t, memory, "/a", "")
	createDurableFile(t, memory, "/x", "")
	_, err := memory.Create("/y")
	requireError(t, errors.Join(err, memory.Rename("/a", "/b"), memory.Rename("/b", "/c"), memory.Remove("/x")), nil)
	actual := listCrashOutcomes(t, memory, func(crashed *vfs.Memory) string {
		names, err := crashed.ListDirectory("/")
		requireError(t, err, nil)
		return strings.Join(names, "")
	})
	if expected := strings.Fields("a ax axy ay b bx bxy by c cx cxy cy"); !slices.Equal(actual, expected) {
		t.Fatalf("the outcomes are %q, expected %q", actual, expected)
	}
}

func TestFailedSyncLeavesDataReadableButNotDurable(t *testing.T) {
	for _, usesHook := range []bool{false, true} {
		memory := vfs.NewMemory()
		var hookErr error
		filesystem := vfs.WithFaults(memory, func(vfs.Operation, string) error { return hookErr })
		file := createDurableFile(t, filesystem, "/f", "ab")
		if writeText(t, file, "A", 0); usesHook {
			hookErr = syscall.EIO
		} else {
			memory.FailNextSync()
		}
		requireError(t, file.Sync(), syscall.EIO)
		hookErr = nil
		writeText(t, file, "B", 1)
		requireError(t, file.Sync(), nil)
		memory.CloseAll()
		requireContent(t, memory, "/f", "AB")
		memory.Crash(nil)
		requireContent(t, memory, "/f", "aB")
	}
}

func TestCapacityLimitsGrowthButNotOverwrites(t *testing.T) {
	memory := vfs.NewMemory()
	memory.SetCapacity(4)
	file := createDurableFile(t, memory, "/file", "ab")
	_, err := file.WriteAt([]byte("cdef"), 2)
	requireError(t, err, syscall.ENOSPC)
	writeText(t, file, "ABC", 0)
	if requireContent(t, memory, "/file", "ABCd"); memory.UsedBytes() != 4 {
		t.Fatalf("UsedBytes is %d, expected 4", memory.UsedBytes())
	}
}

func TestClonesAreIndependent(t *testing.T) {
	memory := vfs.NewMemory()
	writeText(t, createDurableFile(t, memory, "/file", "ab"), "B", 1)
	clone, backup := memory.Clone(), memory.CloneWithNewIdentity()
	requireError(t, memory.FlipBit("/file", 1), nil)
	for expected, filesystem := range map[string]*vfs.Memory{"cb": memory, "ab": clone, "aB": backup} {
		filesystem.Crash(nil)
		requireContent(t, filesystem, "/file", expected)
	}
	identity := getIdentity(t, memory, "/file")
	if getIdentity(t, clone, "/file") != identity || getIdentity(t, backup, "/file") == identity {
		t.Fatal("expected Clone to keep the identity, and CloneWithNewIdentity to change it")
	}
}
