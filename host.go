package termraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/engine"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Host is one process's share of a cluster: one data directory, one listening address, and one replica of each of any
// number of groups.
type Host struct {
	config      Config
	engine      *engine.Engine
	pool        *apply.Pool
	quota       admission.HostQuota
	jobCounters job.Counters
	certificate *transport.CertificateMonitor // nil without TLS

	registry *catalog.Registry
	agent    *engine.AgentRunner

	isClosed      atomic.Bool
	close         func() error
	closed        chan struct{}
	unknownGroups unknownGroups

	mutex  sync.RWMutex
	groups map[GroupID]*Group
	// catalogRuns holds the runs of the catalog's replica that have not finished stopping. The last may be running.
	catalogRuns []*Group
	// stored holds the groups that have data here. The value says that Group.Stop was the last call on the group.
	stored       map[GroupID]bool
	usedMachines map[GroupID]usedMachine

	unregisterDecommissionCheck func()
}

// Open recovers or creates the data directory, and starts listening. No group runs until [Host.StartGroup].
func Open(config Config) (*Host, error) {
	config.applyDefaults()
	host, err := openHost(&config)
	if err != nil {
		if config.Listener != nil {
			_ = config.Listener.Close() // the transport may have closed it already
		}
		return nil, fmt.Errorf("termraft: %w", err)
	}
	return host, nil
}

func openHost(config *Config) (*Host, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.FS == vfs.OS() { // files are opened by name at run time, after any os.Chdir
		var err error
		if config.DataDir, err = filepath.Abs(config.DataDir); err != nil {
			return nil, fmt.Errorf("Config.DataDir: %w", err)
		}
	}
	options := newLogOptions(guard.WrapFS(config.FS), config.DataDir)
	options.ClusterID, options.HostID, options.Logger = config.ClusterID, wire.HostID(config.HostID), config.Logger
	store, stored, err := storage.Open(options, storage.DefaultInlineBytes)
	if err != nil {
		return nil, fmt.Errorf("open Config.DataDir %q: %w", config.DataDir, err)
	}
	stored.Migrate()
	h := newHost(config, &stored)
	if err := h.start(store, &stored); err != nil {
		return nil, errors.Join(err, store.Log.Close())
	}
	return h, nil
}

func newHost(config *Config, stored *wire.StoredHost) *Host {
	h := &Host{
		config: *config, pool: apply.NewPool(getMailbox), quota: admission.HostQuota{LimitBytes: config.MaxPendingBytes},
		agent: engine.NewAgentRunner(), closed: make(chan struct{}), groups: make(map[GroupID]*Group),
		stored: make(map[GroupID]bool), usedMachines: make(map[GroupID]usedMachine),
	}
	h.close = sync.OnceValue(h.shutDown)
	for i := range stored.Groups {
		group := &stored.Groups[i]
		if group.ID != wire.CatalogGroup && (group.LastIndex > 0 || !group.HardState.Tombstone) {
			h.stored[GroupID(group.ID)] = false
		}
	}
	return h
}

// start starts the engine and the catalog agent.
func (h *Host) start(store *storage.Storage, stored *wire.StoredHost) (err error) {
	config := &h.config
	// Listening only now keeps peers' connections refused during recovery, so that they know that the host is down.
	if config.Listener == nil {
		if config.Listener, err = listenForPeers(config); err != nil {
			return err
		}
	}
	if err = h.loadRegistry(&stored.State); err != nil {
		return errors.Join(err, config.Listener.Close())
	}
	h.engine, err = engine.Start(engine.Config{
		Loop: loop.Config{
			Host: wire.HostID(config.HostID), Contacts: h.registry.ListContacts(), ElectionTimeout: config.ElectionTimeout,
			AppVersion: config.AppVersion, DisableBalancing: config.DisableLeaderBalancing, Random: newRandom(),
			Limits: loop.GetDefaultLimits(config.MaxPendingBytes, config.SnapshotLogBytes),
		},
		Transport: h.newTransportConfig(), Storage: store, Stored: stored, Logger: config.Logger,
		SnapshotBytesPerSecond: config.SnapshotBytesPerSecond, EnqueueApplies: h.pool.Enqueue, Observe: h.agent.Observe,
	})
	if err != nil {
		return err
	}
	h.startAgent(stored)
	h.startCertificateChecks()
	h.engine.Log(loop.LogRecord{Level: slog.LevelInfo, Message: "listening for peers on " + config.Listener.Addr().String()})
	return nil
}

func listenForPeers(config *Config) (listener net.Listener, err error) {
	address := cmp.Or(config.ListenAddr, config.Peers[config.HostID])
	if !config.isLoopbackOnly() {
		if address, err = listen.ResolveAddress(address); err != nil {
			return nil, fmt.Errorf("resolve the listen address: %w", err)
		}
	}
	return net.Listen("tcp", address)
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func newLogOptions(fs vfs.FS, directory string) wal.Options {
	return wal.Options{FS: fs, Directory: directory, Random: newRandom()}
}

func (h *Host) newTransportConfig() transport.Config {
	config := &h.config
	result := transport.Config{
		ClusterID: config.ClusterID, HostID: wire.HostID(config.HostID), GetAddresses: h.registry.GetAddresses,
		GetGreeting: h.registry.GetGreeting, CheckGreeting: h.registry.CheckGreeting,
		PeerUnreachable: h.agent.ReportUnreachable, GetVersions: h.getProtocolVersions,
		Codecs:   transport.GetCodecs(config.Listener),
		Listener: config.Listener, TLS: config.TLS, InsecurePlaintext: config.InsecurePlaintext,
		Timeout: config.ElectionTimeout, Logger: config.Logger, EnableRelays: !config.DisableRelays,
		// The frame limit is the same on all hosts, so that MaxEntryBytes can be changed one host at a time. The queue
		// has room for everything that admission and the replication windows allow.
		MaxFrameBytes: maxMaxEntryBytes + 4<<20, MaxQueueBytes: config.MaxPendingBytes + 32<<20,
	}
	if dial := config.Dial; dial != nil {
		result.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
			return dial(ctx, HostID(peer), address)
		}
	}
	return result
}

// AdoptDataDir declares that the directory at path, which was moved or copied, is the host's current and only one.
// Without it, a host that finds its files replaced assumes an outdated backup, and rejoins its groups as a new member.
//
// The host must not be running. Adopting a directory that lacks anything the host ever wrote can lose committed data.
func AdoptDataDir(path string) error {
	return AdoptDataDirFS(vfs.OS(), path)
}

// ID returns the host's id.
func (h *Host) ID() HostID { return h.config.HostID }
