package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const hostCount = 3

// runInBubble first empties the sync.Pools, in which Pebble keeps channels that belong to the previous bubble.
func runInBubble(t *testing.T, test func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	synctest.Test(t, test)
}

type disk struct {
	log      *vfs.Memory
	database *pebblevfs.MemFS
}

func newDisks() (disks [hostCount]disk) {
	for i := range disks {
		disks[i] = disk{log: vfs.NewMemory(), database: pebblevfs.NewCrashableMem()}
	}
	return disks
}

var readOperations = []vfs.Operation{
	vfs.OperationOpen, vfs.OperationStat, vfs.OperationListDirectory, vfs.OperationRead,
}

// startCluster starts one group on disks. It calls beforeStep before each disk operation.
func startCluster(
	t *testing.T, clusterID string, disks [hostCount]disk, beforeStep func(isLastHostWrite bool),
) []*node {
	var nodes []*node
	network := memnet.New()
	peers := map[termraft.HostID]string{1: "host1.invalid:1", 2: "host2.invalid:1", 3: "host3.invalid:1"}
	for i, d := range disks {
		id := termraft.HostID(i + 1)
		reportStep := func(isRead bool) error {
			beforeStep(id == hostCount && !isRead)
			return nil
		}
		logFS := vfs.WithFaults(d.log, func(operation vfs.Operation, _ string) error {
			return reportStep(slices.Contains(readOperations, operation))
		})
		databaseFS := errorfs.Wrap(d.database, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			return reportStep(operation.Kind.ReadOrWrite() == errorfs.OpIsRead)
		}))
		listener, err := network.Listen(peers[id])
		require.NoError(t, err)
		n, err := startNode(termraft.Config{
			ClusterID: clusterID, HostID: id, DataDir: "/data", FS: logFS, Peers: peers, SnapshotLogBytes: 1,
			Listener: listener, InsecurePlaintext: true, Logger: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				return network.Dial(ctx, peers[id], address)
			},
		}, databaseFS, 1)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, n.Close()) })
		nodes = append(nodes, n)
	}
	return nodes
}

// progress is what the client knows. Its command with sequence number s appends s to one value.
type progress struct {
	client            termraft.ClientID
	acknowledgedCount uint64
}

func (p *progress) appendNext(t *testing.T, n *node) {
	sequence := p.acknowledgedCount + 1
	command := encodeCommand(operationAppend, "sequence", fmt.Appendln(nil, sequence))
	require.WaitUntil(t, time.Minute, "a command commits", func() bool {
		result, _ := n.shards[0].group.ProposeOnce(t.Context(), p.client, sequence, command)
		return result.Outcome == termraft.Committed
	})
	p.acknowledgedCount++
}

// largeValue makes a restore take two batches.
var largeValue = bytes.Repeat([]byte("x"), 8<<10)

// checkState repeats the command that may have been in progress, and checks that every replica has each command once.
func (p progress) checkState(t *testing.T, nodes []*node) {
	p.appendNext(t, nodes[hostCount-1])
	var sequences []byte
	for index := range p.acknowledgedCount {
		sequences = fmt.Appendln(sequences, index+1)
	}
	for _, n := range nodes {
		for key, expected := range map[string][]byte{"sequence": sequences, "large": largeValue} {
			require.WaitUntil(t, time.Minute, "the replica serves", func() bool {
				return n.shards[0].group.ReadBarrier(t.Context()) == nil
			})
			if value, err := n.shards[0].store.Get([]byte(key)); !bytes.Equal(value, expected) {
				t.Errorf("host %d has %s=%.60q with error %v, expected %.60q", n.host.ID(), key, value, err, expected)
			}
		}
	}
}

func initializeCluster(t *testing.T, n *node) progress {
	require.NoError(t, n.host.InitCluster(t.Context()), n.host.WaitReady(t.Context()))
	_, err := n.shards[0].group.Propose(t.Context(), encodeCommand(operationSet, "large", largeValue))
	client, registerErr := n.shards[0].group.RegisterClient(t.Context(), 1)
	require.NoError(t, err, registerErr)
	return progress{client: client}
}

// image is what a power loss of the whole cluster leaves.
type image struct {
	progress
	disks [hostCount]disk
}

// recordImages runs commands, checkpoints, compactions and a restore, and returns an image for each write of host 3.
func recordImages(t *testing.T) (images []image) {
	disks := newDisks()
	random := rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var published atomic.Pointer[progress]
	nodes := startCluster(t, "test", disks, func(isLastHostWrite bool) {
		mutex.Lock() // on every host, so that no image has an operation without one that preceded it
		defer mutex.Unlock()
		known := published.Load()
		if known == nil || !isLastHostWrite {
			return
		}
		captured := image{progress: *known}
		for i, d := range disks {
			loss := pebblevfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			captured.disks[i] = disk{log: d.log.Clone(), database: d.database.CrashClone(loss)}
			captured.disks[i].log.Crash(random)
		}
		images = append(images, captured)
	})
	current := initializeCluster(t, nodes[0])
	published.Store(new(current))
	for round := range 4 {
		for range 2 {
			current.appendNext(t, nodes[0])
			published.Store(new(current))
		}
		if round == 1 {
			require.NoError(t, nodes[hostCount-1].host.RebuildReplica(t.Context(), 1))
		} else {
			time.Sleep(4 * termraft.DefaultElectionTimeout)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	published.Store(nil)
	return images
}

func TestPowerLossAtEveryStepKeepsEachCommandOnce(t *testing.T) {
	var images []image
	runInBubble(t, func(t *testing.T) { images = recordImages(t) })
	if len(images) < 30 {
		t.Fatalf("the run has %d steps, expected at least 30", len(images))
	}
	for step, captured := range images {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				captured.checkState(t, startCluster(t, "test", captured.disks, func(bool) {}))
			})
		})
		images[step] = image{}
	}
}

func TestBackupRestoresIntoEmptyDatabases(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		nodes := startCluster(t, "test", newDisks(), func(bool) {})
		current := initializeCluster(t, nodes[0])
		current.appendNext(t, nodes[0])
		time.Sleep(6 * termraft.DefaultElectionTimeout) // for a checkpoint
		var backup bytes.Buffer
		_, err := nodes[1].host.Backup(t.Context(), &backup, termraft.BackupOptions{})
		require.NoError(t, err)
		disks := newDisks()
		for i, d := range disks {
			options := termraft.RestoreOptions{
				DataDir: "/data", ClusterID: "restored", HostID: termraft.HostID(i + 1), FS: d.log, TrustClock: true,
			}
			_, err = termraft.RestoreDataDir(options, bytes.NewReader(backup.Bytes()))
			require.NoError(t, err)
		}
		current.acknowledgedCount-- // a duplicate, which the restored sessions must refuse
		current.checkState(t, startCluster(t, "restored", disks, func(bool) {}))
	})
}
