package termraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/engine"
	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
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
	ledger      request.Ledger
	jobCounters job.Counters
	certificate *transport.CertificateMonitor // nil without TLS

	isClosed      atomic.Bool
	close         func() error
	closed        chan struct{}
	unknownGroups chan GroupID

	mutex       sync.RWMutex
	addressBook []wire.HostID // ascending, and never modified in place
	groups      map[GroupID]*Group
	// stored holds the groups that have data here. The value says that Group.Stop was the last call on the group.
	stored map[GroupID]bool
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
	options := newLogOptions(config.FS, config.DataDir)
	options.ClusterID, options.HostID, options.Logger = config.ClusterID, wire.HostID(config.HostID), config.Logger
	store, stored, err := storage.Open(options, storage.DefaultInlineBytes)
	if err != nil {
		return nil, fmt.Errorf("open Config.DataDir %q: %w", config.DataDir, err)
	}
	// Listening only now keeps peers' connections refused during recovery, so that they know that the host is down.
	if config.Listener == nil {
		config.Listener, err = net.Listen("tcp", cmp.Or(config.ListenAddr, config.Peers[config.HostID]))
		if err != nil {
			return nil, errors.Join(err, store.Log.Close())
		}
	}
	h := newHost(config, &stored)
	h.engine, err = engine.Start(engine.Config{
		Loop: loop.Config{
			Host: wire.HostID(config.HostID), AddressBook: h.addressBook, ElectionTimeout: config.ElectionTimeout,
			AppVersion: config.AppVersion, DisableBalancing: config.DisableLeaderBalancing, Random: newRandom(),
			Limits: loop.GetDefaultLimits(config.MaxPendingBytes, config.SnapshotLogBytes), Ledger: &h.ledger,
		},
		Transport: newTransportConfig(config), Storage: store, Stored: &stored, Logger: config.Logger,
		SnapshotBytesPerSecond: config.SnapshotBytesPerSecond,
		EnqueueApplies:         h.pool.Enqueue, HandleUnknownGroup: h.queueUnknownGroup,
	})
	if err != nil {
		return nil, errors.Join(err, store.Log.Close())
	}
	h.startCertificateChecks()
	if config.OnUnknownGroup != nil {
		go h.startUnknownGroups()
	}
	return h, nil
}

func newHost(config *Config, stored *wire.StoredHost) *Host {
	h := &Host{
		config: *config, pool: apply.NewPool(getMailbox), ledger: request.Ledger{LimitBytes: config.MaxPendingBytes},
		closed: make(chan struct{}), groups: make(map[GroupID]*Group), stored: make(map[GroupID]bool),
	}
	h.close = sync.OnceValue(h.shutDown)
	if config.OnUnknownGroup != nil {
		h.unknownGroups = make(chan GroupID, maxQueuedUnknownGroups)
	}
	for _, id := range slices.Sorted(maps.Keys(config.Peers)) {
		h.addressBook = append(h.addressBook, wire.HostID(id))
	}
	for i := range stored.Groups {
		if group := &stored.Groups[i]; group.LastIndex > 0 || !group.HardState.Tombstone {
			h.stored[GroupID(group.ID)] = false
		}
	}
	return h
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func newLogOptions(fs vfs.FS, directory string) wal.Options {
	return wal.Options{FS: fs, Directory: directory, Random: newRandom()}
}

func newTransportConfig(config *Config) transport.Config {
	result := transport.Config{
		ClusterID: config.ClusterID, HostID: wire.HostID(config.HostID), Peers: make(map[wire.HostID]string),
		Listener: config.Listener, TLS: config.TLS, InsecurePlaintext: config.InsecurePlaintext,
		Timeout: config.ElectionTimeout, Logger: config.Logger,
		// The frame limit is the same on all hosts, so that MaxEntryBytes can be changed one host at a time. The queue
		// has room for everything that admission and the replication windows allow.
		MaxFrameBytes: maxMaxEntryBytes + 4<<20, MaxQueueBytes: config.MaxPendingBytes + 32<<20,
	}
	for id, address := range config.Peers {
		result.Peers[wire.HostID(id)] = address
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
	if err := storage.Adopt(newLogOptions(vfs.OS(), path)); err != nil {
		return fmt.Errorf("termraft: adopt %q: %w", path, err)
	}
	return nil
}

// ID returns the host's id.
func (h *Host) ID() HostID { return h.config.HostID }

// SetPeerAddress adds a host to the address book or changes its address. Addresses are not stored or replicated.
func (h *Host) SetPeerAddress(id HostID, address string) error {
	if id == 0 {
		return errors.New("termraft: host id is 0; it must be positive")
	}
	if err := h.engine.Transport.SetPeerAddress(wire.HostID(id), address); err != nil {
		return fmt.Errorf("termraft: address of host %d: %w", id, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if i, isKnown := slices.BinarySearch(h.addressBook, wire.HostID(id)); !isKnown {
		h.addressBook = slices.Insert(slices.Clone(h.addressBook), i, wire.HostID(id))
		h.engine.PostEvent(loop.SetAddressBook{Hosts: h.addressBook})
	}
	return nil
}

// RemovePeerAddress removes a host that is gone for good from the address book, so that new groups no longer wait for
// its answer before they form. It fails if the host is a member of a group that runs here.
func (h *Host) RemovePeerAddress(id HostID) error {
	for _, group := range h.Groups() {
		if group.handle.GetView().Membership.HasHost(wire.HostID(id)) {
			return fmt.Errorf("termraft: remove the address of host %d: it is a member of group %d", id, group.ID())
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if i, isKnown := slices.BinarySearch(h.addressBook, wire.HostID(id)); isKnown {
		h.addressBook = slices.Concat(h.addressBook[:i], h.addressBook[i+1:])
		h.engine.PostEvent(loop.SetAddressBook{Hosts: h.addressBook})
	}
	return nil
}

func (h *Host) hasAddress(id HostID) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	_, isKnown := slices.BinarySearch(h.addressBook, wire.HostID(id))
	return isKnown || id == h.config.HostID
}
