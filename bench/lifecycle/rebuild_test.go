package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	proposalsPerSecond = 3000
	rebuildTimeout     = 180 * time.Second
	// rebuildLogBytes makes each group compact its log within the warm-up.
	rebuildLogBytes = 16 << 10
)

var cloudVolume = volume.Config{
	SyncDuration: time.Millisecond, SyncJitter: time.Millisecond, OperationsPerSecond: 3000, BytesPerSecond: 125 << 20,
}

// BenchmarkRebuild replaces the disk of one of three hosts, while the other two take proposals. Each host has an emulated
// volume. Set TMPDIR to a directory in memory, so that the emulation alone decides the duration of a sync.
func BenchmarkRebuild(b *testing.B) {
	for _, stateMiB := range []int64{16, 128} {
		for name, wrapDatabase := range databaseKinds {
			b.Run(fmt.Sprintf("%s/%dMiB", name, stateMiB), func(b *testing.B) {
				// An emulated sync keeps its processor, so each of the three hosts gets as many as a process of its own would.
				defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3 * runtime.GOMAXPROCS(0)))
				result := runRebuild(b, rebuildCase{groupCount: 60, stateBytes: stateMiB << 20, volume: cloudVolume, wrapDatabase: wrapDatabase})
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(result.bytesPerSecond/(1<<20), "MiB/s")
				b.ReportMetric(float64(result.failureCount), "failures")
				b.ReportMetric(result.calmP99.Seconds()*1000, "calm-p99-ms")
				b.ReportMetric(result.p99.Seconds()*1000, "p99-ms")
				b.ReportMetric(result.maxLatency.Seconds()*1000, "max-ms")
				b.ReportMetric(result.receiverWrites, "receiver-writes/byte")
				b.ReportMetric(result.sourceWrites, "source-writes/byte")
			})
		}
	}
}

var databaseKinds = map[string]func(*database) termraft.StateMachine{
	"restore": func(d *database) termraft.StateMachine { return d },
	"stage":   func(d *database) termraft.StateMachine { return &stagingDatabase{database: d} },
}

// The clock is virtual, so the latencies are those of the emulated volumes alone.
func TestRebuildLeavesTheVolumesToTheLog(t *testing.T) {
	for name, wrapDatabase := range databaseKinds {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				result := runRebuild(t, rebuildCase{
					groupCount: 18, stateBytes: 12 << 20, volume: cloudVolume, wrapDatabase: wrapDatabase, isVirtual: true,
				})
				if t.Logf("%+v", result); result.failureCount > 0 || result.p99 > 3*result.calmP99 {
					t.Error("expected no failure, and a p99 of at most 3 times calmP99")
				}
				if result.sourceWrites > 0.5 || name == "stage" && result.receiverWrites > 1.5 {
					t.Error("expected no copy of the state on a source, and none beside a staged one")
				}
			})
		})
	}
}

type rebuildCase struct {
	groupCount   int
	stateBytes   int64
	volume       volume.Config
	wrapDatabase func(*database) termraft.StateMachine
	// isVirtual selects the clock of testing/synctest, and keeps the files and the network in memory.
	isVirtual bool
}

type rebuildResult struct {
	bytesPerSecond           float64
	failureCount             int64
	calmP99, p99, maxLatency time.Duration
	// receiverWrites and sourceWrites are the bytes that reached the volumes, the logs included, for each byte of state.
	receiverWrites, sourceWrites float64
}

type rebuildCluster struct {
	*testcluster.Cluster
	rebuildCase
	t         testing.TB
	network   *memnet.Network
	devices   map[termraft.HostID]*volume.Volume
	databases map[termraft.HostID][]*database
}

func formatAddress(id termraft.HostID) string { return fmt.Sprintf("127.0.0.%d:7000", id) }

func (c *rebuildCluster) configureHost(config *termraft.Config) {
	id := config.HostID
	c.devices[id], config.FS = volume.New(c.volume), vfs.OS()
	if c.isVirtual {
		c.devices[id], config.FS = volume.NewVirtual(c.volume), vfs.NewMemory()
		listener, err := c.network.Listen(formatAddress(id))
		require.NoError(c.t, errors.Join(err, config.Listener.Close()))
		config.Listener = listener
		config.Dial = func(ctx context.Context, peer termraft.HostID, _ string) (net.Conn, error) {
			return c.network.Dial(ctx, formatAddress(id), formatAddress(peer))
		}
	}
	config.FS, config.SnapshotLogBytes = diskfault.MountVolume(config.FS, c.devices[id]), rebuildLogBytes
}

func (c *rebuildCluster) startHost(id termraft.HostID) {
	host := c.OpenHost(id)
	c.databases[id] = nil
	for group := range c.groupCount {
		d := &database{device: c.devices[id], stateBytes: c.stateBytes}
		c.databases[id] = append(c.databases[id], d)
		startGroup(c.t, host, group+1, c.wrapDatabase(d), 1, 2, 3)
	}
}

func (c *rebuildCluster) countSourceBytes() int64 {
	return c.devices[1].GetStatistics().WrittenBytes + c.devices[2].GetStatistics().WrittenBytes
}

func runRebuild(t testing.TB, settings rebuildCase) rebuildResult {
	c := &rebuildCluster{
		rebuildCase: settings, t: t, network: memnet.New(),
		devices: map[termraft.HostID]*volume.Volume{}, databases: map[termraft.HostID][]*database{},
	}
	c.Cluster = testcluster.New(t, c.configureHost)
	for id := range termraft.HostID(3) {
		c.startHost(id + 1)
	}
	initializeCluster(t, c.Hosts[1])
	for _, host := range c.Hosts {
		callUntilSuccess(t, host.WaitReady)
	}
	groups := append(c.Hosts[1].Groups(), c.Hosts[2].Groups()...)
	c.measureLoad(groups, func() { time.Sleep(7 * time.Second) })
	calm := c.measureLoad(groups, func() { time.Sleep(3 * time.Second) })
	c.CloseHost(3)
	require.NoError(t, os.RemoveAll(c.GetDataDir(3)))
	startedAt, initialSourceBytes := time.Now(), c.countSourceBytes()
	var readyErr error
	load := c.measureLoad(groups, func() {
		c.startHost(3)
		ctx, cancel := context.WithTimeout(t.Context(), rebuildTimeout)
		defer cancel()
		readyErr = c.Hosts[3].WaitReady(ctx)
	})
	if readyErr != nil {
		t.Fatalf("host 3 is not ready after %v, and %d of %d proposals have failed",
			rebuildTimeout, load.Failures, load.Failures+load.CountSuccesses())
	}
	totalBytes := float64(int64(c.groupCount) * c.stateBytes)
	defer c.compareDatabases()
	return rebuildResult{
		bytesPerSecond: totalBytes / time.Since(startedAt).Seconds(), failureCount: load.Failures,
		calmP99: calm.ComputeQuantile(0.99, calm.Max), p99: load.ComputeQuantile(0.99, load.Max), maxLatency: load.Max,
		receiverWrites: float64(c.devices[3].GetStatistics().WrittenBytes) / totalBytes,
		sourceWrites:   float64(c.countSourceBytes()-initialSourceBytes) / totalBytes,
	}
}

func (c *rebuildCluster) compareDatabases() {
	for i := range c.groupCount {
		for _, host := range c.Hosts {
			group, _ := host.Group(termraft.GroupID(i + 1))
			callUntilSuccess(c.t, group.ReadBarrier)
		}
		if count, expected := c.databases[3][i].entryCount.Load(), c.databases[1][i].entryCount.Load(); count != expected {
			c.t.Errorf("group %d has %d entries on host 3, expected %d", i+1, count, expected)
		}
	}
}

// measureLoad proposes to random groups at a fixed rate until runPhase returns. A latency begins at the intended time.
func (c *rebuildCluster) measureLoad(groups []*termraft.Group, runPhase func()) (latencies histogram.Histogram) {
	sleepUntil := func(deadline time.Time) error { time.Sleep(time.Until(deadline)); return nil }
	if !c.isVirtual {
		timer, err := arrival.NewTimer()
		require.NoError(c.t, err)
		defer timer.Close()
		sleepUntil = timer.SleepUntil
	}
	var isDone atomic.Bool
	var calls sync.WaitGroup
	var mutex sync.Mutex
	command := make([]byte, 128)
	calls.Go(func() {
		for at := time.Now(); !isDone.Load() && sleepUntil(at) == nil; at = at.Add(time.Second / proposalsPerSecond) {
			intendedAt := at
			calls.Go(func() {
				_, err := groups[rand.IntN(len(groups))].Propose(c.t.Context(), command)
				mutex.Lock()
				defer mutex.Unlock()
				latencies.AddRequest(time.Since(intendedAt), err == nil)
			})
		}
	})
	runPhase()
	isDone.Store(true)
	calls.Wait()
	return latencies
}
