package pebblestore

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

const (
	// reclaimDelay lets a burst of deletions share one flush.
	reclaimDelay = time.Second
	// minReclaimedBytes is half of Pebble's smallest table. A compaction for less would rewrite more than it frees.
	minReclaimedBytes = 1 << 20
)

// reclaimer frees the space of deleted groups in the background. Pebble acts on a deletion only after further writes
// have filled its memtable, and a full or emptied host has none.
type reclaimer struct {
	database *Database
	worker   sync.WaitGroup

	mutex   sync.Mutex
	pending []keySpace
	// cancelWorker is nil unless the worker runs.
	cancelWorker context.CancelFunc
}

func (r *reclaimer) addDeletedKeys(keys keySpace) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = append(r.pending, keys)
	if r.cancelWorker == nil {
		var ctx context.Context
		ctx, r.cancelWorker = context.WithCancel(context.Background())
		r.worker.Go(func() { r.runWorker(ctx) })
	}
}

func (r *reclaimer) stopWorker() {
	r.mutex.Lock()
	if r.cancelWorker != nil {
		r.cancelWorker()
	}
	r.mutex.Unlock()
	r.worker.Wait()
}

func (r *reclaimer) runWorker(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reclaimDelay):
		}
		if r.database.failure.Load() != nil {
			return
		}
		if !r.database.hasSpaceForFlush() {
			continue
		}
		deleted := r.takePendingKeys()
		if len(deleted) == 0 {
			return
		}
		if err := r.database.reclaimSpace(ctx, deleted); err != nil && ctx.Err() == nil {
			slog.Warn("compacting deleted groups failed, so a part of their space is freed later", "error", err)
		}
	}
}

// takePendingKeys records the end of the worker if it returns none.
func (r *reclaimer) takePendingKeys() (deleted []keySpace) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if deleted, r.pending = r.pending, nil; len(deleted) == 0 {
		r.cancelWorker()
		r.cancelWorker = nil
	}
	return deleted
}

// hasSpaceForFlush includes the reserve. Pebble repeats a flush that does not fit until a write of its log fails.
func (d *Database) hasSpaceForFlush() bool {
	usage, err := d.directory.fs.GetDiskUsage(d.directory.path)
	return err != nil || usage.TotalBytes == 0 ||
		usage.AvailBytes+d.reserve.countHeldBytes(d.reserve.listMissingPaths()) >= d.GetMetrics().WAL.Size+reserveFileBytes
}

// reclaimSpace flushes the deletions, after which Pebble drops the tables below level 0 that they cover. The other tables
// need a compaction, which may not fit.
func (d *Database) reclaimSpace(ctx context.Context, deleted []keySpace) error {
	var flushed <-chan struct{}
	if err := d.runWrite(func() (err error) {
		flushed, err = d.pebble.AsyncFlush()
		return err
	}); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-flushed:
	}
	var compactionErr error
	for _, keys := range deleted {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		byteCount, err := d.pebble.EstimateDiskUsage(keys.index, keys.end)
		if err == nil && byteCount >= minReclaimedBytes {
			err = d.compactRange(ctx, keys.index, keys.end)
		}
		compactionErr = errors.Join(compactionErr, err)
	}
	d.reserve.refillFiles()
	return compactionErr
}

// compactRange does not fail the database if the compaction fails.
func (d *Database) compactRange(ctx context.Context, start, end []byte) error {
	var compactionErr error
	err := d.runWrite(func() error {
		compactionErr = d.pebble.Compact(ctx, start, end, false)
		return nil
	})
	return errors.Join(err, compactionErr)
}
