package engine

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startEngine starts a host without groups, and calls beforeStart once its directory is open.
func startEngine(t *testing.T, fs vfs.FS, handler slog.Handler, beforeStart func()) *Engine {
	random := rand.New(rand.NewPCG(1, 1))
	options := wal.Options{FS: fs, Directory: "/data", ClusterID: "test", HostID: 1, Random: random}
	store, stored, err := storage.Open(options, storage.DefaultInlineBytes)
	requireNoError(t, err)
	listener, err := memnet.New().Listen("host1")
	requireNoError(t, err)
	beforeStart()
	e, err := Start(Config{
		Observe:        func(*loop.Observations) {},
		EnqueueApplies: func([]task.ApplyBatch) {},
		Loop: loop.Config{
			Host: 1, ElectionTimeout: time.Second, Random: rand.New(rand.NewPCG(2, 2)),
			Limits: loop.GetDefaultLimits(1<<20, 1<<10),
		},
		Transport: transport.Config{
			ClusterID: "test", HostID: 1, Listener: listener, InsecurePlaintext: true, Timeout: time.Second,
			MaxFrameBytes: 1 << 20, MaxQueueBytes: 1 << 20,
		},
		Storage: store, Stored: &stored, Logger: slog.New(handler), SnapshotBytesPerSecond: 1000,
	})
	requireNoError(t, err)
	return e
}

func closeEngine(t *testing.T, e *Engine) { requireNoError(t, e.Close(time.Second, func() {})) }

func TestFailedWriteIsRetriedUntilTheDiskRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		e := startEngine(t, vfs.WithFaults(vfs.NewMemory(), func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationWrite && isFailing.Load() {
				return syscall.EIO
			}
			return nil
		}), slog.DiscardHandler, func() { isFailing.Store(true) })
		defer closeEngine(t, e)
		time.Sleep(time.Minute)
		if err := e.Stats.DiskErr.Load(); err == nil || *err == nil || e.Stats.Syncs.Load() != 0 {
			t.Fatalf("a failing disk has no error, or %d syncs", e.Stats.Syncs.Load())
		}
		isFailing.Store(false)
		time.Sleep(time.Second)
		if err := *e.Stats.DiskErr.Load(); err != nil || e.Stats.Syncs.Load() != 1 {
			t.Errorf("a repaired disk has error %v and %d syncs", err, e.Stats.Syncs.Load())
		}
	})
}

func TestClosedEngineRefusesCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startEngine(t, vfs.NewMemory(), slog.DiscardHandler, func() {})
		closeEngine(t, e)
		if e.PostCommand(loop.SetDraining{}) {
			t.Error("a closed engine accepts a command")
		}
	})
}

func TestLoggerLimitsEachMessageAndCountsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		e := startEngine(t, vfs.NewMemory(), slog.NewTextHandler(&output, nil), func() {})
		for range 100 {
			e.Log(loop.LogRecord{Message: "storm", Group: 4, Peer: 5, Err: syscall.EIO})
		}
		e.Log(loop.LogRecord{Message: "rare"})
		time.Sleep(noticeWindow)
		e.Log(loop.LogRecord{Message: "storm"})
		closeEngine(t, e)
		for text, expected := range map[string]int{
			`msg=storm group=4 peer=5 error="input/output error"`: 5,
			"msg=rare":                       1,
			"msg=storm suppressed_before=95": 1,
		} {
			if count := strings.Count(output.String(), text); count != expected {
				t.Errorf("%q occurs %d times, expected %d, in:\n%s", text, count, expected, &output)
			}
		}
	})
}

func TestThrottleSavesNoBandwidthWhileIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startEngine(t, vfs.NewMemory(), slog.DiscardHandler, func() {})
		defer closeEngine(t, e)
		time.Sleep(time.Minute)
		startedAt := time.Now()
		for range 11 {
			e.Storage.Throttle(500)
		}
		if elapsed := time.Since(startedAt); elapsed < 4900*time.Millisecond || elapsed > 5*time.Second {
			t.Errorf("5,000 bytes took %v at 1,000 bytes a second", elapsed)
		}
	})
}

func TestStepInputIsBoundedAndOrderedByUrgency(t *testing.T) {
	remaining := loop.Input{
		Events: []loop.Event{loop.PeerDown{}}, Applied: make([]*task.Group, 2),
		Submissions: make([]loop.Submission, 2*maxStepSubmissions+1),
	}
	for _, size := range []int{10 * maxStepFrameBytes, maxStepFrameBytes - 1, 1, 1} {
		remaining.Frames = append(remaining.Frames, loop.Frame{Data: make([]byte, size)})
	}
	for i := range remaining.Submissions {
		remaining.Submissions[i].Group = &task.Group{}
	}
	expectedSubmissions := slices.Clone(remaining.Submissions)
	var submissions []loop.Submission
	type counts struct{ events, applied, frames, submissions int }
	for step, expected := range []counts{
		{events: 1, applied: 2, frames: 1}, {frames: 2}, {frames: 1, submissions: maxStepSubmissions},
		{submissions: maxStepSubmissions}, {submissions: 1}, {},
	} {
		part := takeStepInput(&remaining)
		submissions = append(submissions, part.Submissions...)
		actual := counts{len(part.Events), len(part.Applied), len(part.Frames), len(part.Submissions)}
		if actual != expected {
			t.Errorf("step %d has the input %+v, expected %+v", step, actual, expected)
		}
	}
	if !slices.Equal(submissions, expectedSubmissions) {
		t.Error("the steps have reordered the submissions")
	}
}
