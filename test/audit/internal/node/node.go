//go:build linux

package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// storageTimeout bounds Backup, Stop, DeleteGroup and RebuildCatalog, which have no bound of their own.
const storageTimeout = 20 * time.Second

type node struct {
	Config
	writer  *record.Writer
	host    *termraft.Host
	disk    *diskfault.Disk
	network *network

	replicaMutex sync.Mutex
	replicas     map[termraft.GroupID]*replica
	// joiningReplicas holds what joinGroup has returned. It is nil until the stored groups have started.
	joiningReplicas map[termraft.GroupID]*replica
	joinCalls       atomic.Int32
	// quietMutex is shared by the calls of clients and jobs, and held exclusively while isQuiet is set.
	quietMutex sync.RWMutex
	isQuiet    atomic.Bool

	applyGate, jobGate gate
	lastID             atomic.Uint64
	payloadLimit       atomic.Int64
}

// Run serves the controller's commands until input ends.
func Run(input io.Reader, output io.Writer) error {
	n := &node{replicas: map[termraft.GroupID]*replica{}}
	decoder := json.NewDecoder(input)
	if err := decoder.Decode(&n.Config); err != nil {
		return fmt.Errorf("read Config: %w", err)
	}
	var err error
	if n.disk, err = diskfault.NewDisk(n.LinkDirectory); err != nil {
		return err
	}
	if n.Offline != nil {
		return n.Offline.runUntilCrash(n.disk)
	}
	if err := n.openHost(); err != nil {
		return err
	}
	var outputMutex sync.Mutex
	for encoder := json.NewEncoder(output); decoder.More(); {
		var command Command
		if err := decoder.Decode(&command); err != nil {
			return fmt.Errorf("read Command: %w", err)
		}
		go func() {
			reply := Reply{ID: command.ID}
			if err := n.executeCommand(command, &reply); err != nil {
				reply.Error, reply.Causes = err.Error(), ListCauses(err)
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			_ = encoder.Encode(reply) // fails only if the controller has exited, which also ends input
		}()
	}
	return nil
}

func (n *node) openHost() (err error) {
	if n.writer, err = record.NewWriter(n.RecordPath); err != nil {
		return err
	}
	startTime := record.GetTime()
	go n.monitorStalls()
	n.lastID.Store(n.Boot << 32)
	n.payloadLimit.Store(int64(n.MaxPayloadBytes))
	n.setQuiet(n.IsQuiet)
	n.network = &network{host: n.Host, hasLatencies: n.HasLatencies, links: n.Links}
	if n.LosePowerAtOpen {
		n.schedulePowerLoss(rand.Int64N(16), time.Millisecond)
	}
	tlsConfig, err := NewTLSConfig(n.Authority, n.Host)
	if err != nil {
		return err
	}
	var onUnknownGroup func(termraft.GroupID) (termraft.GroupConfig, bool)
	if n.JoinsOnDemand {
		onUnknownGroup = n.joinGroup
	}
	appVersion := n.Boot
	if n.IsDowngraded {
		appVersion = 0
		n.writeEvent(record.Event{Kind: record.Downgraded})
	}
	if err := os.MkdirAll(n.DatabaseDirectory, 0o700); err != nil {
		return err
	}
	config := termraft.Config{
		TLS: tlsConfig, AppVersion: appVersion, OnUnknownGroup: onUnknownGroup,
		Zone: n.Zone, DeadHostTimeout: n.getDeadHostTimeout(), RejoinAtNewAddress: n.RejoinsAtNewAddress,
		Metadata:  map[string]string{remote.AddressKey: n.RemoteAddress},
		ClusterID: n.ClusterID, HostID: n.Host, DataDir: n.DataDirectory, Peers: n.Peers,
		ElectionTimeout: n.ElectionTimeout, MaxPendingBytes: n.MaxPendingBytes, MaxEventBytes: maxEventBytes,
		MaxEntryBytes:    cmp.Or(n.MaxEntryBytes, record.MaxEntryBytes),
		SnapshotLogBytes: n.SnapshotLogBytes, DisableLeaderBalancing: n.DisableLeaderBalancing,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	if !n.UsesDefaultIO {
		config.FS, config.Dial = n.disk, n.network.dialPeer
	}
	if n.host, err = termraft.Open(config); err != nil {
		return err
	}
	for id, voters := range n.InitialVoters {
		if err := n.startReplica(id, voters); err != nil {
			return err
		}
	}
	if err := n.startStoredReplicas(); err != nil {
		return err
	}
	go func() {
		for n.host.Stats().IdentityResets == 0 {
			time.Sleep(20 * time.Millisecond)
		}
		n.writeEvent(record.Event{Kind: record.IdentityReset, Start: startTime})
	}()
	return n.startRemoteServer()
}

// schedulePowerLoss lets syncCount more syncs complete and blocks the rest. The process runs on for delay, in which it
// could wrongly acknowledge unsynced data. Then it loses that data and kills itself.
func (n *node) schedulePowerLoss(syncCount int64, delay time.Duration) {
	waitUntilBlocked := n.disk.LimitSyncs(syncCount)
	go func() {
		waitUntilBlocked(300 * time.Millisecond)
		time.Sleep(delay)
		lossRate := []float64{1, 1, 0.5, 0.05}[rand.IntN(4)]
		n.disk.CrashProcess(lossRate)
	}()
}

func (n *node) writeEvent(event record.Event) {
	event.Host, event.Boot = uint64(n.Host), n.Boot
	if event.Time == 0 {
		event.Time = record.GetTime()
	}
	n.writer.Write(event)
}

func (n *node) setQuiet(isQuiet bool) {
	switch {
	case n.isQuiet.Swap(isQuiet) == isQuiet:
	case isQuiet:
		n.quietMutex.Lock()
	default:
		n.quietMutex.Unlock()
	}
}

func (n *node) runUnlessQuiet(makeCalls func()) {
	if n.quietMutex.TryRLock() {
		defer n.quietMutex.RUnlock()
		makeCalls()
	}
}

func (n *node) executeCommand(command Command, reply *Reply) (err error) {
	if isHandled, err := n.executeOperatorAction(command, reply); isHandled {
		return err
	}
	n.replicaMutex.Lock()
	r := n.replicas[command.Group]
	n.replicaMutex.Unlock()
	if r == nil && command.Group != 0 && n.JoinsOnDemand {
		return fmt.Errorf("group %d does not run here", command.Group)
	}
	ctx, cancel := context.WithTimeout(context.Background(), n.ElectionTimeout)
	defer cancel()
	switch command.Action {
	case GetStatus:
		reply.Status, reply.Observers = r.group.Status(), r.sampleObservers()
		if reply.Status.Err != nil {
			reply.StatusCauses = ListCauses(reply.Status.Err)
			reply.StatusError, reply.Status.Err = reply.Status.Err.Error(), nil
		}
		if err := n.host.Stats().DiskErr; err != nil {
			reply.DiskError = err.Error()
		}
	case SetPeerAddress:
		err = n.host.SetPeerAddress(command.Target, command.Address)
	case InitCluster:
		ctx, cancel := context.WithTimeout(context.Background(), 4*n.ElectionTimeout)
		defer cancel()
		err = n.host.InitCluster(ctx)
	case RebuildCatalog:
		ctx, cancel := context.WithTimeout(context.Background(), storageTimeout)
		defer cancel()
		err = n.host.RebuildCatalog(ctx, command.LostHosts...)
	case StopGroup:
		err = r.stopGroup()
	case PanicInApply:
		r.shouldPanic.Store(true)
	case CorruptState:
		r.shouldDiverge.Store(true)
	case RequireAppVersion:
		err = r.requireAppVersion(ctx)
	case SetQuiet:
		n.setQuiet(command.IsEnabled)
	case StartGroup:
		if err := n.startReplica(command.Group, command.InitialVoters); !errors.Is(err, termraft.ErrClosed) {
			return err
		}
	case GetResources:
		reply.Resources = measureResources()
	case SetLinks:
		n.network.setLinks(command.Links)
	case SetMaxPayload:
		n.payloadLimit.Store(int64(command.Bytes))
	case StallDisk:
		n.disk.SetStalled(command.IsEnabled)
	case FailDisk:
		n.disk.SetFailing(command.IsEnabled)
	case BlockApply:
		n.applyGate.setBlocked(command.IsEnabled)
	case SlowDisk:
		var delay time.Duration
		if command.IsEnabled {
			delay = n.ElectionTimeout / 6
		}
		n.disk.SetSyncDelay(delay)
	case BlockGroup:
		r.applyGate.setBlocked(command.IsEnabled)
	case Flood:
		r.setFlood(command.Bytes)
	case WriteBackup:
		reply.Backup, err = r.writeBackup(command.Path)
	case DeleteGroup:
		ctx, cancel := context.WithTimeout(context.Background(), storageTimeout)
		defer cancel()
		err = n.host.DeleteGroup(ctx, command.Group)
	case BlockJobs:
		n.jobGate.setBlocked(command.IsEnabled)
	case LosePower:
		n.schedulePowerLoss(rand.Int64N(3), rand.N(n.ElectionTimeout/4))
	case Drain:
		if command.IsEnabled {
			return n.host.Drain(ctx)
		}
		n.host.Undrain()
	case TakeSnapshot:
		_, err = r.group.Snapshot(ctx)
	default:
		err = r.executeOperation(command, reply)
	}
	return err
}

// measureResources returns the minimum of several samples, which excludes short-lived goroutines and buffers.
func measureResources() (minimum record.Resources) {
	for i := range 5 {
		time.Sleep(40 * time.Millisecond)
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		goroutines, heapBytes := runtime.NumGoroutine(), int(memory.HeapAlloc)
		if i > 0 {
			goroutines, heapBytes = min(goroutines, minimum.Goroutines), min(heapBytes, minimum.HeapBytes)
		}
		minimum = record.Resources{Goroutines: goroutines, HeapBytes: heapBytes}
	}
	minimum.Threads = pprof.Lookup("threadcreate").Count()
	return minimum
}

// gate blocks its callers while a fault lasts.
type gate struct{ isBlocked atomic.Bool }

func (g *gate) setBlocked(isBlocked bool) { g.isBlocked.Store(isBlocked) }

func (g *gate) waitUntilOpen() {
	for g.isBlocked.Load() {
		time.Sleep(2 * time.Millisecond)
	}
}
