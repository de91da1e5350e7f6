// Package host wires the parts of one host together, starts and stops its replicas, and shuts it down.
// The root package is the public API over it.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/cpuload"
	"github.com/lorimer-scheduling/termraft/internal/engine"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/pull"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/survey"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Host connects the storage, engine, apply pool and catalog agent of one host. Its exported fields are set by Open.
type Host struct {
	Engine        *engine.Engine
	Registry      *identity.Registry
	Agent         *engine.AgentRunner
	Quota         admission.HostQuota
	JobCounters   job.Counters
	SessionValues session.ValueCache
	EventBudget   *watch.Budget
	Certificate   *transport.CertificateMonitor // nil without TLS

	config        Config
	pool          *apply.Pool
	surveys       atomic.Pointer[survey.Service] // nil until StartSurveys
	backupStreams atomic.Pointer[pull.Service]   // nil until Start
	// recovered is the content of the data directory, from Open until Start.
	recovered *wire.StoredHost

	isClosed       atomic.Bool
	close          func() error
	closed         chan struct{}
	unknownGroups  unknownGroups
	duplicateCheck duplicateCheck
	// quarantinedGroups is the result of wal.Log.ListQuarantinedGroups at the start.
	quarantinedGroups []wal.QuarantinedGroup

	mutex  sync.RWMutex
	groups groupTable
	// catalogRuns holds the runs of the catalog's replica that have not finished stopping. The last may be running.
	catalogRuns []*Replica
	// isStarted says that the host may call the functions in its Config that create replicas.
	isStarted bool
}

// Open recovers or creates the data directory, and starts the engine. The caller must then call Start.
func Open(config Config) (*Host, error) {
	if config.FS == vfs.OS() { // files are opened by name at run time, after any os.Chdir
		var err error
		if config.DataDir, err = filepath.Abs(config.DataDir); err != nil {
			return nil, fmt.Errorf("Config.DataDir: %w", err)
		}
	}
	options := NewLogOptions(guard.WrapFS(config.FS), config.DataDir)
	options.ClusterID = config.ClusterID
	options.HostID = config.HostID
	options.Logger = config.Logger
	startedAt := time.Now()
	store, stored, err := storage.Open(options, storage.DefaultInlineBytes)
	if err != nil {
		return nil, fmt.Errorf("open Config.DataDir %q: %w", config.DataDir, err)
	}
	stored.Migrate()
	h := newHost(&config, &stored)
	if h.quarantinedGroups, err = store.Log.ListQuarantinedGroups(); err != nil {
		return nil, errors.Join(fmt.Errorf("open Config.DataDir %q: %w", config.DataDir, err), store.Log.Close())
	}
	if err := h.startEngine(store, &stored); err != nil {
		return nil, errors.Join(err, store.Log.Close())
	}
	close(h.duplicateCheck.engineStarted)
	h.logStart(&stored, time.Since(startedAt))
	return h, nil
}

func newHost(config *Config, stored *wire.StoredHost) *Host {
	h := &Host{
		Agent: engine.NewAgentRunner(), Quota: admission.HostQuota{LimitBytes: config.MaxPendingBytes},
		SessionValues: session.ValueCache{LimitBytes: config.MaxSessionValueBytes}, EventBudget: watch.NewBudget(config.MaxEventBytes),
		config: *config, pool: apply.NewPool(getMailbox), recovered: stored, closed: make(chan struct{}),
		groups: newGroupTable(stored),
	}
	h.duplicateCheck.engineStarted = make(chan struct{})
	h.close = sync.OnceValue(h.shutDown)
	return h
}

func (h *Host) startEngine(store *storage.Storage, stored *wire.StoredHost) (err error) {
	config := &h.config
	// Listening only now keeps peers' connections refused during recovery, so that they know that the host is down.
	if config.Listener == nil {
		if config.Listener, err = listenForPeers(config, stored.State.Registry); err != nil {
			return err
		}
	}
	if err = h.loadRegistry(&stored.State); err != nil {
		return errors.Join(err, config.Listener.Close())
	}
	if h.Registry.PrepareMove(stored) {
		if err = store.StoreHostState(stored); err != nil {
			return errors.Join(fmt.Errorf("record the move of Config.DataDir %q: %w", config.DataDir, err), config.Listener.Close())
		}
	}
	hasNewHistory := h.Registry.BeginHistory(stored)
	limits := loop.GetDefaultLimits(config.MaxPendingBytes, config.SnapshotLogBytes)
	limits.StreamRetention, limits.StreamRetentionBytes = config.ChangeStreamRetention, config.ChangeStreamBytes
	var usageMeter cpuload.UsageMeter
	h.Engine, err = engine.Start(engine.Config{
		Loop: loop.Config{
			Host: config.HostID, Contacts: h.Registry.ListContacts(), ElectionTimeout: config.ElectionTimeout,
			AppVersion: config.AppVersion, DisableBalancing: config.DisableLeaderBalancing, Random: newRandom(),
			Limits: limits, ConfiguredPeers: h.Registry.ListConfiguredContacts(), TakeApplyTimes: h.pool.TakeApplyTimes,
			AdmissionDelay: h.getAdmissionDelay(), HeldFences: h.Registry.ListHeldFences(),
			IsRejoining: h.Registry.IsRejoining(), HasNewHistory: hasNewHistory, SealsEveryWrite: config.SealEveryWrite,
			AdoptionErr: h.Registry.GetAdoptionError(), ReplacedLineages: h.Registry.RetainReplacedLineages(stored),
			TakeCPUUsage: func() health.CPUUsage {
				return health.CPUUsage{Share: usageMeter.TakeShare(), HasJobs: h.JobCounters.Running.Load() > 0}
			},
			GetRestoredDirectory: func(host wire.HostID) wire.DirectoryID {
				return storage.DeriveRestoredDirectory(config.ClusterID, host)
			},
		},
		Transport: h.newTransportConfig(), Storage: store, Stored: stored, Logger: config.Logger, Quota: &h.Quota,
		SnapshotBytesPerSecond: config.SnapshotBytesPerSecond, EnqueueApplies: h.pool.Enqueue, Observe: h.routeObservations,
	})
	return err
}

// Start starts the catalog agent and the certificate checks. Only from then on does the host call the functions in its
// Config that create replicas.
func (h *Host) Start() {
	h.startAgent(h.recovered)
	h.recovered = nil
	h.reportRecoveredDeletions()
	h.startBackupService()
	h.startCertificateChecks()
	go h.releaseQuarantine(h.quarantinedGroups)
	if h.Registry.IsAddressUnconfirmed() {
		go h.probeStoredAddresses()
	}
	address := h.config.Listener.Addr().String()
	h.Engine.Log(loop.LogRecord{Level: slog.LevelInfo, Message: "listening for peers on " + address})
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// NewLogOptions returns the default options of a log in directory.
func NewLogOptions(fs vfs.FS, directory string) wal.Options {
	return wal.Options{FS: fs, Directory: directory, Random: newRandom(), RunConcurrently: wal.RunOnTwoGoroutines}
}

// pollDelayPerGroup bounds the delay that the cost of a poll adds, since a poll may also have waited.
const pollDelayPerGroup = 20 * time.Microsecond

func (h *Host) countGroups() int {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return len(h.groups)
}

// WaitUntil polls isDone until it returns true, ctx is done, or the host has closed.
func (h *Host) WaitUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	for startedAt, polledAt := time.Now(), time.Now(); !isDone(); polledAt = time.Now() {
		// A short wait ends promptly, and a poll that visits every group takes at most a tenth of the time.
		delay := min(interval, time.Millisecond+time.Since(startedAt)/8)
		select {
		case <-time.After(max(delay, min(9*time.Since(polledAt), time.Duration(h.countGroups())*pollDelayPerGroup))):
		case <-ctx.Done():
			return ctx.Err()
		case <-h.closed:
			return request.ErrClosed
		}
	}
	return nil
}
