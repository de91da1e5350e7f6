package pebblestore_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// limitedVolume refuses all writes while isFull is set. The removal of a preallocated file clears that.
type limitedVolume struct {
	pebblevfs.FS
	isFull atomic.Bool
}

func newLimitedVolume() *limitedVolume {
	v := &limitedVolume{}
	var preallocatedPath atomic.Value
	v.FS = errorfs.Wrap(newMemoryFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case operation.Kind == errorfs.OpFilePreallocate && !strings.HasSuffix(operation.Path, ".log"):
			preallocatedPath.Store(operation.Path)
		case operation.Kind == errorfs.OpRemove && operation.Path == preallocatedPath.Load():
			v.isFull.Store(false)
		case operation.Kind == errorfs.OpFileWrite && v.isFull.Load():
			return syscall.ENOSPC
		}
		return nil
	}))
	return v
}

func (*limitedVolume) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{AvailBytes: 1 << 30}, nil
}

// openInBackground returns the database, or the failure that would have ended the process.
func openInBackground(t *testing.T, fs pebblevfs.FS, releaseOpen func()) (database *pebblestore.Database, failure error) {
	opened, failures := make(chan *pebblestore.Database), make(chan error, 2)
	go func() {
		database, err := pebblestore.Open("database", pebblestore.Options{
			Apply: applyQueueCommand, OnFailure: func(err error) { failures <- err },
			Configure: func(options *pebble.Options) { options.FS, options.MemTableSize = fs, 1<<20 },
		})
		if err != nil {
			failures <- err
		}
		opened <- database
	}()
	select {
	case database = <-opened:
		return database, nil
	case failure = <-failures:
	case <-time.After(20 * time.Second):
		t.Error("Open has neither returned nor failed")
	}
	releaseOpen()
	<-opened
	return nil, failure
}

func TestDatabaseOpensOnAFullVolume(t *testing.T) {
	volume := newLimitedVolume()
	runSession(t, enableLog(volume), func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 10) })
	for range 2 { // the reserve is refilled
		volume.isFull.Store(true)
		database, failure := openInBackground(t, volume, func() { volume.isFull.Store(false) })
		if database == nil {
			t.Fatalf("Open has failed with %v", failure)
		}
		appendValues(t, database.NewStore(1), 3, 10)
		checkPrefix(t, database, 1)
		require.NoError(t, database.Close())
	}
}

func TestOpenFailsOnAFullVolumeWithoutAReserve(t *testing.T) {
	volume := newLimitedVolume()
	runSession(t, enableLog(volume), func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 10) })
	require.NoError(t, volume.RemoveAll("database/reserve"))
	volume.isFull.Store(true)
	if _, failure := openInBackground(t, volume, func() { volume.isFull.Store(false) }); !errors.Is(failure, syscall.ENOSPC) {
		t.Errorf("the failure is %v, expected ENOSPC", failure)
	}
}

var (
	replacedDirectory = flag.String("replaced-directory", "", "run as the subprocess whose database in this directory is replaced")
	failsLogCreation  = flag.Bool("fails-log-creation", false, "run as the subprocess that cannot create Pebble's next log file")
)

// runFailingWriter runs the current test in a subprocess with argument, and expects an exit with status 1 for cause.
func runFailingWriter(t *testing.T, argument, cause string) {
	command, err := subprocess.NewSelfCommand("-test.run=^"+t.Name()+"$", argument)
	require.NoError(t, err)
	output, err := command.CombinedOutput()
	if text := string(output); command.ProcessState.ExitCode() != 1 || !strings.Contains(text, "ERROR exiting") || !strings.Contains(text, cause) {
		t.Errorf("the writer ended with %v and the output %.300q, expected the exit for %q", err, output, cause)
	}
}

func TestFailedLogCreationEndsTheProcess(t *testing.T) {
	if !*failsLogCreation {
		runFailingWriter(t, "-fails-log-creation", errorfs.ErrInjected.Error())
		return
	}
	var isFailing atomic.Bool
	store := openDatabase(t, enableLog(errorfs.Wrap(newMemoryFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isFailing.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})))).NewStore(1)
	isFailing.Store(true)
	appendValues(t, store, 100, 8<<10)
}

func TestReplacedDirectoryIsLeftUntouched(t *testing.T) {
	if parent := *replacedDirectory; parent != "" {
		database, err := pebblestore.Open(parent+"/database", pebblestore.Options{Apply: applyQueueCommand})
		require.NoError(t, err, os.Rename(parent+"/database", parent+"/hidden"), os.Rename(parent+"/volume", parent+"/database"))
		appendValues(t, database.NewStore(2), 100, 8<<10)
		require.NoError(t, database.Close())
		return
	}
	parent := t.TempDir()
	path, volumePath := parent+"/database", parent+"/volume"
	volume, _, err := openWithFailures(pebblevfs.Default, volumePath)
	require.NoError(t, err)
	appendValues(t, volume.NewStore(1), 40, 8<<10)
	require.NoError(t, volume.Close())
	readFiles := func(directory string) (content []byte) {
		for _, path := range listPaths(t, pebblevfs.Default, directory, "0") {
			content = append(append(content, pebblevfs.Default.PathBase(path)...), readFile(t, pebblevfs.Default, path)...)
		}
		return content
	}
	expected := readFiles(volumePath)
	runFailingWriter(t, "-replaced-directory="+parent, "is no longer the directory that was opened")
	if !bytes.Equal(readFiles(path), expected) {
		t.Error("the files of the other database have changed")
	}
}

// smallVolume has unusedBytes free, less 4 MiB for each file of the reserve.
type smallVolume struct {
	pebblevfs.FS
	unusedBytes uint64
}

func (v *smallVolume) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	names, _ := v.List("database/reserve") // it may not exist yet
	return pebblevfs.DiskUsage{AvailBytes: v.unusedBytes - uint64(len(names))*(4<<20)}, nil
}

func TestReserveLeavesHalfOfTheUnusedSpace(t *testing.T) {
	volume := &smallVolume{FS: newMemoryFS()}
	for _, step := range []struct{ unusedMiB, expectedFreeMiB uint64 }{{72, 36}, {72, 36}, {200, 132}} {
		volume.unusedBytes = step.unusedMiB << 20
		database, err := pebblestore.Open("database", pebblestore.Options{
			Apply: applyQueueCommand, Configure: func(options *pebble.Options) { options.FS = volume },
		})
		require.NoError(t, err)
		usage, err := volume.GetDiskUsage("database")
		require.NoError(t, err, database.Close())
		if freeMiB := usage.AvailBytes >> 20; freeMiB != step.expectedFreeMiB {
			t.Errorf("%d of %d MiB are free, expected %d", freeMiB, step.unusedMiB, step.expectedFreeMiB)
		}
	}
}
