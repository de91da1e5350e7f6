// Package pebblestore keeps the state of a host's groups in one Pebble database.
//
// The program supplies one function, which says how a command changes a [Batch]. A [Store] is the state machine of one
// group: it stores the applied index and the label, writes and restores snapshots, and deletes the group's keys with its
// replica. The groups share the database's syncs and its cache.
package pebblestore

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// Options configures [Open]. Only Apply is required.
type Options struct {
	// Apply makes the changes of one command, and returns the Value of its proposal. It must be deterministic. An error
	// halts the replica, so return a command's refusal as its value. entry.Data is valid only during the call, and must
	// not be modified. Different groups call it concurrently.
	Apply func(batch *Batch, entry termraft.Entry) (value any, err error)
	// CacheBytes is divided 3 to 1 between a cache of values and Pebble's block cache. The default is an eighth of the
	// memory that the machine, the cgroup and GOMEMLIMIT allow, and at least [DefaultCacheBytes].
	CacheBytes int64
	// Configure, if set, may change Pebble's options, such as the filesystem or the merge operator.
	Configure func(*pebble.Options)
	// OnFailure is called once if a write to the database fails, also during [Open], or a read finds damage. Pebble cannot
	// continue then, and may keep its locks, so the function must end the process. The next start repairs the state from
	// the log or from another replica. The default logs err and exits with status 1.
	OnFailure func(err error)
}

// Database is safe for concurrent use.
type Database struct {
	pebble    *pebble.DB
	options   Options
	settings  *pebble.Options
	directory directory
	reserve   reserve
	flusher   *flusher
	drainer   drainer
	reclaimer reclaimer
	remover   obsoleteDataRemover
	rewrites  blobRewrites
	workers   sync.WaitGroup
	staging   staging
	// disk is nil until a group has started.
	disk atomic.Pointer[termraft.Disk]

	groupMutex sync.Mutex
	groups     map[termraft.GroupID]*groupState

	// stateIterators has a key for each *stateIterator that holds a snapshot.
	stateIterators sync.Map
	// hasClosedSnapshot says that one, or a view, has ended since the garbageCollector's last check.
	hasClosedSnapshot atomic.Bool

	values         *valueCache
	lastCacheEpoch atomic.Uint64
	// hasCustomComparer says that different bytes may be one key, which rules out a lookup by hash.
	hasCustomComparer bool

	appendedFiles appendedFiles
	tableFiles    tableFiles

	isOpen      atomic.Bool
	failureOnce sync.Once
	failure     atomic.Pointer[error]
}

// Open opens or creates the database in directory, which must be outside the host's data directory. It moves a
// damaged database into a subdirectory, and continues with a copy of its undamaged groups.
func Open(directory string, options Options) (*Database, error) {
	if options.Apply == nil {
		return nil, errors.New("pebblestore: Options.Apply is nil")
	}
	d := &Database{options: options, groups: map[termraft.GroupID]*groupState{}}
	d.flusher, d.rewrites.database, d.remover.database = newFlusher(d), d, d
	d.reclaimer = reclaimer{isDue: make(chan struct{}, 1), pending: map[*groupState]struct{}{}}
	d.drainer = drainer{isDue: make(chan struct{}, 1), dueTimes: map[*groupState]time.Time{}}
	settings, cacheBytes := d.newSettings()
	d.settings = settings
	if d.hasCustomComparer = settings.Comparer.Name != pebble.DefaultComparer.Name; d.hasCustomComparer {
		cacheBytes = 0
	} else if settings.DisableWAL && !settings.ReadOnly { // whoever enables Pebble's log expects each batch there
		d.drainer.setLimits(settings.MemTableSize)
	}
	var err error
	if d.values, err = newValueCache(cacheBytes); err != nil {
		return nil, fmt.Errorf("pebblestore: %w", err)
	}
	unflushedBytes := int64(settings.MemTableStopWritesThreshold) * int64(settings.MemTableSize)
	if settings.DisableWAL {
		unflushedBytes = min(unflushedBytes, 2*minMemtableBytes) // see flusher.runTimer
	}
	// One more file is for the manifest and the start of a new log.
	d.reserve = reserve{targetFileCount: int(unflushedBytes/reserveFileBytes) + 1, semaphore: make(chan struct{}, 1)}
	if err := d.openPebble(directory, settings); err != nil {
		d.tableFiles.stopTracking()
		return nil, fmt.Errorf("pebblestore: open %q: %w", directory, errors.Join(err, d.values.releaseMemory()))
	}
	d.isOpen.Store(true)
	d.workers.Go(d.flusher.runTimer)
	d.workers.Go(func() { d.drainer.runWorker(d.flusher.ctx) })
	d.workers.Go(func() { d.reclaimer.runWorker(d.flusher.ctx) })
	d.workers.Go(func() { d.remover.runWorker(d.flusher.ctx) })
	if !settings.ReadOnly && !settings.DisableAutomaticCompactions {
		d.workers.Go(func() { (&garbageCollector{database: d}).runWorker(d.flusher.ctx) })
	}
	return d, nil
}

func (d *Database) openPebble(path string, settings *pebble.Options) error {
	if !settings.ReadOnly {
		if err := (directory{fs: settings.FS, path: path}).ensureExists(); err != nil {
			return err
		}
	}
	identity, err := readIdentity(settings.FS, path)
	if err != nil {
		return err
	}
	scaleFileSizes(settings, path)
	d.reserve.directory = directory{fs: mountFS{FS: settings.FS, database: d, path: path, identity: identity}, path: path}
	d.directory = directory{fs: failureFS{FS: d.reserve.directory.fs, database: d, readerOptions: new(settings.MakeReaderOptions())}, path: path}
	settings.FS = &blobCheckingFS{d.directory.fs, &d.rewrites} // Pebble compares it, which a value of the program's filesystem may not allow
	d.tableFiles.directory, d.tableFiles.listingSemaphore = d.directory, make(chan struct{}, 1)
	d.staging = staging{directory: d.directory.getChild(stagingDirectory), snapshots: map[stagedKey]stagedSnapshot{}}
	found, err := d.directory.verifyOrQuarantine(settings)
	if err != nil {
		return err
	}
	for group, serial := range found.serials {
		d.getGroup(group).chain = chain{serial: serial, hasMarker: true}
	}
	if !settings.ReadOnly {
		if err := errors.Join(d.tableFiles.startTracking(), d.staging.loadSnapshots()); err != nil {
			return err
		}
	}
	if d.pebble, err = pebble.Open(path, settings); err != nil || settings.ReadOnly {
		return err
	}
	if err := d.directory.storeOptionsChecksum(); err != nil {
		guard.GetDefaultLogger().Warn("the options file has no checksum until the next start", "directory", path, "error", err)
	}
	if err := errors.Join(d.salvageGroups(settings), d.adoptGroups(found.unchainedGroups)); err != nil {
		return errors.Join(err, d.closePebble())
	}
	d.reserve.refillFiles()
	d.remover.findCandidates()
	return nil
}

// Close must follow a successful [termraft.Host.Close].
func (d *Database) Close() error { return errors.Join(d.closePebble(), d.values.releaseMemory()) }

func (d *Database) closePebble() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure // Pebble's Close would wait for the lock that the failed write has kept
	}
	if err := d.flusher.stopAfterFlush(); err != nil {
		return err
	}
	d.workers.Wait()
	defer d.tableFiles.stopTracking()
	return errors.Join(d.tableFiles.repairTables(d.tableFiles.repairTable), d.checkAppendedFiles(), d.pebble.Close())
}

// GetMetrics returns Pebble's metrics.
func (d *Database) GetMetrics() *pebble.Metrics {
	metrics := d.pebble.Metrics()
	// Pebble v2.1 starts these at zero in each run, so they wrap around when it deletes a blob file of an earlier one.
	blobs := &metrics.BlobFiles
	blobs.Local.LiveSize, blobs.Local.LiveCount = blobs.LiveSize, blobs.LiveCount
	return metrics
}

// runWrite fails the database if write does. Pebble panics on some write errors while it holds its commit lock. The host
// would recover that panic and halt one replica, and every other group would then block for good.
func (d *Database) runWrite(write func() error) (err error) {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%v", value)
		}
		if err != nil {
			err = d.recordFailure(err)
		}
	}()
	return write()
}

// Flush makes all batches durable that were applied before the call. A host does not need it.
func (d *Database) Flush() error {
	if err := d.drainAllBuffers(); err != nil {
		return err
	}
	if err := d.flusher.waitForFlush(d.flusher.writtenPosition.Load()); err != nil {
		return err
	}
	return d.checkFiles()
}

// syncLog syncs Pebble's own log, and with it every earlier batch.
func (d *Database) syncLog() error {
	return d.runWrite(func() error { return d.pebble.LogData(nil, pebble.Sync) })
}

// checkFiles repairs what another program has deleted, or fails the database.
func (d *Database) checkFiles() error {
	return d.runWrite(func() error {
		return errors.Join(d.tableFiles.repairTablesIfChanged(d.tableFiles.repairTable), d.checkAppendedFiles())
	})
}

// recordFailure returns the database's first failure.
func (d *Database) recordFailure(cause error) error {
	d.failureOnce.Do(func() {
		err := fmt.Errorf("pebblestore: the database has failed: %w", cause)
		d.failure.Store(&err)
		defer d.flusher.cancel() // its callers get the error only if the process has not ended
		if d.options.OnFailure == nil {
			guard.GetDefaultLogger().Error("exiting", "error", err)
			guard.FlushLogger(guard.GetDefaultLogger())
			os.Exit(1)
		}
		d.options.OnFailure(err)
	})
	return *d.failure.Load()
}

// failureLogger implements pebble.Logger.
type failureLogger struct{ database *Database }

func (failureLogger) Infof(string, ...any) {}

func (failureLogger) Errorf(format string, arguments ...any) {
	guard.GetDefaultLogger().Error("Pebble reports an error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return.
func (l failureLogger) Fatalf(format string, arguments ...any) {
	panic(l.database.recordFailure(fmt.Errorf(format, arguments...)))
}
