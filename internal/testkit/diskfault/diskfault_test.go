package diskfault

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func newDisk(t *testing.T) *Disk {
	t.Helper()
	d, err := NewDisk(t.TempDir())
	require.NoError(t, err)
	return d
}

func writeText(file vfs.File, offset int64, text string) error {
	_, err := file.WriteAt([]byte(text), offset)
	return err
}

func createSyncedFile(t *testing.T, fs vfs.FS, path, text string) vfs.File {
	t.Helper()
	file, err := fs.Create(path)
	require.NoError(t, err)
	require.NoError(t, writeText(file, 0, text), file.Sync())
	return file
}

func checkFiles(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	files := map[string]string{}
	require.NoError(t, walkFiles(directory, func(name string) error {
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
	fs := newDisk(t)
	path := func(name string) string { return filepath.Join(directory, name) }
	log, truncated := createSyncedFile(t, fs, path("log"), "0123"), createSyncedFile(t, fs, path("truncated"), "abcd")
	closed, reopened := createSyncedFile(t, fs, path("closed"), "old"), createSyncedFile(t, fs, path("reopened"), "old")
	require.NoError(t, fs.SyncDirectory(directory), writeText(log, 1, "x"), log.Sync())

	require.NoError(t, writeText(log, 2, "yyyy"), writeText(log, 0, "zzz"), truncated.Truncate(1))
	require.NoError(t, writeText(closed, 0, "new"), closed.Close(), fs.Rename(path("closed"), path("renamed")))
	require.NoError(t, writeText(reopened, 0, "new"), reopened.Close())
	reopened, err := fs.Open(path("reopened"))
	require.NoError(t, err)
	require.NoError(t, reopened.Sync(), createSyncedFile(t, fs, path("unlisted"), "data").Close())

	if lostBytes, err := fs.CutPower(1); lostBytes != 10 || err != nil {
		t.Errorf("CutPower returned %d, %v; expected 10 lost bytes", lostBytes, err)
	}
	checkFiles(t, directory, map[string]string{"log": "0x23", "truncated": "abcd", "closed": "old", "reopened": "new"})
}

func TestSyncedRenameOverAFileIsDurableAndFreesIt(t *testing.T) {
	directory := t.TempDir()
	fs := newDisk(t)
	current := filepath.Join(directory, "current")
	next := filepath.Join(directory, "next")
	require.NoError(t, createSyncedFile(t, fs, current, "old").Close(), fs.SyncDirectory(directory))
	file := createSyncedFile(t, fs, next, "new")
	require.NoError(t, writeText(file, 3, " tail"), fs.Rename(next, current), fs.SyncDirectory(directory))
	_, err := fs.CutPower(1)
	require.NoError(t, err)
	checkFiles(t, directory, map[string]string{"current": "new"})
	if links, err := os.ReadDir(fs.linkDirectory); len(links) != 1 {
		t.Errorf("the link directory has %v, %v; expected 1 link", links, err)
	}
}

func TestSyncCoversOnlyEarlierWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		fs := newDisk(t)
		file := createSyncedFile(t, fs, filepath.Join(directory, "log"), "a")
		require.NoError(t, fs.SyncDirectory(directory), writeText(file, 1, "b"))
		fs.SetSyncDelay(time.Second)
		result := make(chan error)
		go func() { result <- file.Sync() }()
		synctest.Wait()
		require.NoError(t, writeText(file, 0, "xyz"), <-result)
		_, err := fs.CutPower(1)
		require.NoError(t, err)
		checkFiles(t, directory, map[string]string{"log": "ab"})
	})
}

func TestRestoreKeepsFileIdentityOnlyAtBlockLevel(t *testing.T) {
	for _, keepsIdentity := range []bool{false, true} {
		backup := Image{Source: t.TempDir(), Directory: t.TempDir()}
		path := func(name string) string { return filepath.Join(backup.Source, name) }
		require.NoError(t, os.MkdirAll(path("log"), 0o700), os.WriteFile(path("log/1"), []byte("one"), 0o600),
			os.WriteFile(path("meta"), []byte("old"), 0o600), backup.CaptureFiles())
		before, err := vfs.OS().Stat(path("log/1"))
		require.NoError(t, err, os.Rename(path("log/1"), path("log/2")),
			os.WriteFile(path("log/2"), []byte("recycled"), 0o600), os.Remove(path("meta")),
			backup.RestoreFiles(keepsIdentity))
		checkFiles(t, backup.Source, map[string]string{"log/1": "one", "meta": "old"})
		after, err := vfs.OS().Stat(path("log/1"))
		if err != nil || (after.Identity == before.Identity) != keepsIdentity {
			t.Errorf("keepsIdentity is %t: the identity changed from %v to %v (%v)",
				keepsIdentity, before.Identity, after.Identity, err)
		}
	}
}

func TestPowerLossKeepsExactlyWhatWasSynced(t *testing.T) {
	d, directory := newDisk(t), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	writeText := func(f vfs.File, text string, offset int64) {
		_, err := f.WriteAt([]byte(text), offset)
		require.NoError(t, err)
	}
	createFile := func(name string) vfs.File {
		f, err := d.Create(getPath(name))
		require.NoError(t, err)
		t.Cleanup(func() { _ = f.Close() })
		writeText(f, name, 0)
		require.NoError(t, f.Sync())
		return f
	}
	overwritten, failed := createFile("overwritten"), createFile("failed")
	createFile("removed")
	createFile("replaced")
	require.NoError(t, d.SyncDirectory(directory))
	writeText(overwritten, "unsynced, and longer", 2)
	writeText(failed, "lost", 0)
	d.failures.Store(&failureRates{sync: 1})
	if failed.Sync() == nil {
		t.Fatal("Sync succeeded at a failure rate of 1")
	}
	d.SetFailing(false)
	createFile("temporary")
	require.NoError(t, failed.Sync(), d.Remove(getPath("removed")), d.Rename(getPath("temporary"), getPath("replaced")))
	_, err := d.CutPower(1)
	require.NoError(t, err)

	names, err := d.ListDirectory(directory)
	if err != nil || len(names) != 4 {
		t.Fatalf("expected the 4 synced files, got %v, %v", names, err)
	}
	for _, name := range names {
		if content, err := os.ReadFile(getPath(name)); string(content) != name {
			t.Errorf("file %s holds %q, %v", name, content, err)
		}
	}
}

func TestSynchronousWriteMakesOnlyItsOwnPagesDurable(t *testing.T) {
	d, path := newDisk(t), filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(path, make([]byte, 3*pageBytes), 0o600))
	buffered, bufferedErr := d.Open(path)
	synchronous, err := vfs.OpenSynchronous(d, path)
	require.NoError(t, bufferedErr, err)
	_, bufferedErr = buffered.WriteAt([]byte{1}, 0)
	_, err = synchronous.WriteAt([]byte{2}, pageBytes)
	require.NoError(t, bufferedErr, err)
	d.failures.Store(&failureRates{sync: 1})
	if _, err := synchronous.WriteAt([]byte{3}, 2*pageBytes); err == nil {
		t.Error("WriteAt succeeded at a sync failure rate of 1")
	}
	_, err = d.CutPower(1)
	require.NoError(t, err, buffered.Close(), synchronous.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if durable := [...]byte{content[0], content[pageBytes], content[2*pageBytes]}; durable != [...]byte{0, 2, 0} {
		t.Errorf("the pages begin with %v, expected [0 2 0]", durable)
	}
}
