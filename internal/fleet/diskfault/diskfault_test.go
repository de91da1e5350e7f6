package diskfault

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func checkNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func writeText(file vfs.File, offset int64, text string) error {
	_, err := file.WriteAt([]byte(text), offset)
	return err
}

func createSyncedFile(t *testing.T, fs vfs.FS, path, text string) vfs.File {
	t.Helper()
	file, err := fs.Create(path)
	checkNoError(t, err)
	checkNoError(t, writeText(file, 0, text), file.Sync())
	return file
}

func checkFiles(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	files := map[string]string{}
	checkNoError(t, walkFiles(directory, func(name string) error {
		data, err := os.ReadFile(filepath.Join(directory, name))
		files[name] = string(data)
		return err
	}))
	if !maps.Equal(files, expected) {
		t.Errorf("the files are %q, expected %q", files, expected)
	}
}

func TestCutPowerLosesExactlyTheUnsyncedChanges(t *testing.T) {
	directory := t.TempDir()
	fs := NewVolatileFS(vfs.OS())
	path := func(name string) string { return filepath.Join(directory, name) }
	log, truncated := createSyncedFile(t, fs, path("log"), "0123"), createSyncedFile(t, fs, path("truncated"), "abcd")
	closed, reopened := createSyncedFile(t, fs, path("closed"), "old"), createSyncedFile(t, fs, path("reopened"), "old")
	checkNoError(t, fs.SyncDirectory(directory), writeText(log, 1, "x"), log.Sync())

	checkNoError(t, writeText(log, 2, "yyyy"), writeText(log, 0, "zzz"), truncated.Truncate(1))
	checkNoError(t, writeText(closed, 0, "new"), closed.Close(), fs.Rename(path("closed"), path("renamed")))
	checkNoError(t, writeText(reopened, 0, "new"), reopened.Close())
	reopened, err := fs.Open(path("reopened"))
	checkNoError(t, err)
	checkNoError(t, reopened.Sync(), createSyncedFile(t, fs, path("unlisted"), "data").Close())

	if lostBytes, err := fs.CutPower(); lostBytes != 10 || err != nil {
		t.Errorf("CutPower returned %d, %v; expected 10 lost bytes", lostBytes, err)
	}
	checkFiles(t, directory, map[string]string{"log": "0x23", "truncated": "abcd", "closed": "old", "reopened": "new"})
}

func TestCutPowerKeepsARenameOverAFile(t *testing.T) {
	directory := t.TempDir()
	fs := NewVolatileFS(vfs.OS())
	current, next := filepath.Join(directory, "current"), filepath.Join(directory, "next")
	checkNoError(t, createSyncedFile(t, fs, current, "old").Close(), fs.SyncDirectory(directory))
	file := createSyncedFile(t, fs, next, "new")
	checkNoError(t, writeText(file, 3, " tail"), fs.Rename(next, current))
	_, err := fs.CutPower()
	checkNoError(t, err)
	checkFiles(t, directory, map[string]string{"current": "new"})
}

func TestRestoreKeepsFileIdentityOnlyAtBlockLevel(t *testing.T) {
	for _, mode := range []scenario.RestoreMode{scenario.RestoreFiles, scenario.RestoreBlocks} {
		backup := Backup{Source: t.TempDir(), Directory: t.TempDir(), Mode: mode}
		path := func(name string) string { return filepath.Join(backup.Source, name) }
		checkNoError(t, os.MkdirAll(path("log"), 0o700), os.WriteFile(path("log/1"), []byte("one"), 0o600),
			os.WriteFile(path("meta"), []byte("old"), 0o600), backup.Create())
		before, err := vfs.OS().Stat(path("log/1"))
		checkNoError(t, err, os.Rename(path("log/1"), path("log/2")),
			os.WriteFile(path("log/2"), []byte("recycled"), 0o600), os.Remove(path("meta")), backup.Restore())
		checkFiles(t, backup.Source, map[string]string{"log/1": "one", "meta": "old"})
		after, err := vfs.OS().Stat(path("log/1"))
		if err != nil || (after.Identity == before.Identity) != (mode == scenario.RestoreBlocks) {
			t.Errorf("%s: the identity changed from %v to %v (%v)", mode, before.Identity, after.Identity, err)
		}
	}
}

func TestDiskFaultsFollowTheSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := scenario.Parse([]byte(`{"hosts": 2, "replicas": 1, "groups": 1, "phases": [{"duration_s": 9}],
			"faults": [
			{"at_s": 1, "kind": "slow_disk", "hosts": [0], "duration_s": 1, "delay_ms": 700},
			{"at_s": 2, "kind": "disk_error", "hosts": [0], "duration_s": 1}]}`))
		checkNoError(t, err)
		origin, memory := time.Now(), vfs.NewMemory()
		clock := func() time.Duration { return time.Since(origin) }
		if WrapFS(memory, s, 1, clock) != vfs.FS(memory) {
			t.Error("expected no wrapper for a host without disk faults")
		}
		file := createSyncedFile(t, WrapFS(memory, s, 0, clock), "/file", "data")
		time.Sleep(time.Second)
		checkNoError(t, writeText(file, 0, "more"), file.Sync())
		firstSyncEnd := clock()
		// This sync's delay ends with the fault, where the errors begin.
		if err := file.Sync(); firstSyncEnd != 1700*time.Millisecond || clock() != 2*time.Second || err == nil {
			t.Errorf("the syncs ended at %v and %v with %v, expected 1.7s, 2s, EIO", firstSyncEnd, clock(), err)
		}
		if err := writeText(file, 0, "lost"); !errors.Is(err, syscall.EIO) {
			t.Errorf("the write returned %v, expected EIO", err)
		}
		time.Sleep(time.Second)
		checkNoError(t, writeText(file, 0, "kept"), file.Sync())
	})
}
