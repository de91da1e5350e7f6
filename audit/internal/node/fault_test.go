//go:build linux

package node

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/audit/internal/record"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossKeepsExactlyWhatWasSynced(t *testing.T) {
	d, directory := newDisk(t.TempDir()), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	writeText := func(f vfs.File, text string, offset int64) {
		_, err := f.WriteAt([]byte(text), offset)
		requireNoError(t, err)
	}
	createFile := func(name string) vfs.File {
		f, err := d.Create(getPath(name))
		requireNoError(t, err)
		t.Cleanup(func() { _ = f.Close() })
		writeText(f, name, 0)
		requireNoError(t, f.Sync())
		return f
	}
	overwritten, failed := createFile("overwritten"), createFile("failed")
	createFile("removed")
	createFile("replaced")
	requireNoError(t, d.SyncDirectory(directory))
	writeText(overwritten, "unsynced, and longer", 2)
	writeText(failed, "lost", 0)
	d.failures.Store(&failureRates{sync: 1})
	if failed.Sync() == nil {
		t.Fatal("Sync succeeded at a failure rate of 1")
	}
	d.setFailing(false)
	createFile("temporary")
	requireNoError(t, failed.Sync(), d.Remove(getPath("removed")), d.Rename(getPath("temporary"), getPath("replaced")))
	requireNoError(t, d.discardUnsynced(1))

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
	d, path := newDisk(t.TempDir()), filepath.Join(t.TempDir(), "segment")
	requireNoError(t, os.WriteFile(path, make([]byte, 3*pageBytes), 0o600))
	buffered, bufferedErr := d.Open(path)
	synchronous, err := vfs.OpenSynchronous(d, path)
	requireNoError(t, bufferedErr, err)
	_, bufferedErr = buffered.WriteAt([]byte{1}, 0)
	_, err = synchronous.WriteAt([]byte{2}, pageBytes)
	requireNoError(t, bufferedErr, err)
	d.failures.Store(&failureRates{sync: 1})
	if _, err := synchronous.WriteAt([]byte{3}, 2*pageBytes); err == nil {
		t.Error("WriteAt succeeded at a sync failure rate of 1")
	}
	requireNoError(t, buffered.Close(), synchronous.Close(), d.discardUnsynced(1))
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	if durable := [...]byte{content[0], content[pageBytes], content[2*pageBytes]}; durable != [...]byte{0, 2, 0} {
		t.Errorf("the pages begin with %v, expected [0 2 0]", durable)
	}
}

func TestRelayAppliesEachCut(t *testing.T) {
	for cut, expected := range map[Cut]string{CutNone: "ab", CutDelay: "ab", CutDrop: "", CutReset: ""} {
		sender, source := net.Pipe()
		destination, receiver := net.Pipe()
		var pollCount atomic.Int32
		go relayBytes(destination, source, func() Cut {
			if pollCount.Add(1) == 1 {
				return cut
			}
			return CutNone
		})
		go func() {
			_, _ = sender.Write([]byte("a"))
			_, _ = sender.Write([]byte("b"))
			_ = sender.Close()
		}()
		if received, err := io.ReadAll(receiver); string(received) != expected {
			t.Errorf("cut %d: received %q, %v, expected %q", cut, received, err, expected)
		}
	}
}

func TestMachineReportsDefects(t *testing.T) {
	for name, misuse := range map[string]func(m *machine){
		"corrupt entry": func(m *machine) { m.Apply(termraft.Entry{Data: make([]byte, 20)}) },
		"modified entry": func(m *machine) {
			payload := newPayload(1, 20)
			m.Apply(termraft.Entry{Data: payload})
			payload[15]++
			for range m.retained {
				m.Apply(termraft.Entry{Data: newPayload(2, 20)})
			}
		},
		"corrupt snapshot": func(m *machine) { _ = m.Restore(bytes.NewReader(append(m.encodeSnapshot(state{}), 0))) },
		"concurrent calls": func(m *machine) { m.enterMethod(); _, _ = m.Snapshot() },
	} {
		path := filepath.Join(t.TempDir(), "record")
		writer, err := record.NewWriter(path)
		requireNoError(t, err)
		misuse(&machine{node: &node{writer: writer}})
		events, err := record.ReadFile(path)
		requireNoError(t, err, writer.Close())
		defectCount := 0
		for _, event := range events {
			if event.Kind == record.Defect {
				defectCount++
			}
		}
		if defectCount != 1 {
			t.Errorf("%s: %d defects, expected 1", name, defectCount)
		}
	}
}

func TestThreadReportsAddedRunDelay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schedstat")
	requireNoError(t, os.WriteFile(path, []byte("900 5000 7\n"), 0o600))
	schedstat, err := os.Open(path)
	requireNoError(t, err)
	measured := thread{schedstat: schedstat, runDelay: 2000}
	if added := measured.readAddedRunDelay(); added != 3*time.Microsecond {
		t.Errorf("added run delay is %v, expected 3µs", added)
	}
	requireNoError(t, schedstat.Close())
}
