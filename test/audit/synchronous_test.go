//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lorimer-scheduling/termraft"
)

// statelessMachine ignores its entries.
type statelessMachine struct{}

func (statelessMachine) Apply(termraft.Entry) any       { return nil }
func (statelessMachine) Snapshot() (io.WriterTo, error) { return new(bytes.Buffer), nil }
func (statelessMachine) Restore(io.Reader) error        { return nil }

// checkSynchronousWriters returns nil if this process can write to a file in directory that contains payload, and only
// through descriptors that have O_DSYNC.
func checkSynchronousWriters(directory string, payload []byte) error {
	descriptors, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	result := errors.New("no writable descriptor refers to a file with the payload")
	for _, entry := range descriptors {
		// A descriptor that was closed meanwhile has no path.
		path, _ := os.Readlink(filepath.Join("/proc/self/fd", entry.Name()))
		if isInside, _ := filepath.Match(filepath.Join(directory, "*"), path); !isInside {
			continue
		}
		descriptor, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(descriptor), syscall.F_GETFL, 0)
		content, _ := os.ReadFile(path)
		if err != nil || flags&syscall.O_ACCMODE == syscall.O_RDONLY || !bytes.Contains(content, payload) {
			continue
		}
		if flags&syscall.O_DSYNC == 0 {
			return fmt.Errorf("%s is open with flags %#o, without O_DSYNC", path, flags)
		}
		result = nil
	}
	return result
}

// TestDefaultFilesystemWritesLogWithDSync covers the one path that the fault model cannot: with any Config.FS, the
// library replaces O_DSYNC by a write and a sync.
func TestDefaultFilesystemWritesLogWithDSync(t *testing.T) {
	directory, payload := t.TempDir(), []byte("a committed payload")
	host, err := termraft.Open(termraft.Config{
		ClusterID: "audit", HostID: 1, DataDir: directory, ListenAddr: "127.0.0.1:0",
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = host.Close() }()
	group, err := host.StartGroup(termraft.GroupConfig{
		ID: 1, InitialVoters: []termraft.HostID{1}, StateMachine: statelessMachine{},
	})
	requireNoError(t, err, host.InitCluster(t.Context()))
	for deadline := time.Now().Add(retryTimeout); ; {
		if _, err = group.Propose(t.Context(), payload); err == nil || time.Now().After(deadline) {
			break
		}
	}
	if err := errors.Join(err, checkSynchronousWriters(directory, payload)); err != nil {
		t.Error(err)
	}
}

func TestCheckSynchronousWritersReportsBufferedFile(t *testing.T) {
	for flags, isAccepted := range map[int]bool{
		os.O_RDWR | syscall.O_DSYNC: true, os.O_RDWR: false, os.O_RDONLY | syscall.O_DSYNC: false,
	} {
		path, payload := filepath.Join(t.TempDir(), "segment"), []byte("payload")
		writeErr := os.WriteFile(path, payload, 0o600)
		file, err := os.OpenFile(path, flags, 0)
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		if err := checkSynchronousWriters(filepath.Dir(path), payload); (err == nil) != isAccepted {
			t.Errorf("flags %#o: the error is %v, expected acceptance: %t", flags, err, isAccepted)
		}
		_ = file.Close()
	}
}
