package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// flushInterval bounds the age of the batches that are only in memory. The host keeps their entries, and applies them
	// again after a crash.
	flushInterval = 5 * time.Second
	// flushCheckInterval is also the interval of the measurements of the volume.
	flushCheckInterval = 250 * time.Millisecond
	// minSublevelsForDelay and sublevelDelay slow down a series of small flushes, each of which adds a sublevel to level 0,
	// before Pebble stops all writes for that.
	minSublevelsForDelay, sublevelDelay = 8, 50 * time.Millisecond
	// calmSublevelCount is the number of sublevels at which Pebble starts a compaction.
	calmSublevelCount = 2
	urgentPieceBytes  = 4 << 20
	// minRestorePieceBytes is a piece of which two fill half of 250 MiB/s although each sync takes 8 ms.
	minRestorePieceBytes = 512 << 10
	// maxFailedJobs lets a flush or a compaction be repeated for about 20 s while a caller waits.
	maxFailedJobs = 200
	// scarceSpaceDivisor says below which fraction of the volume its free space is scarce.
	scarceSpaceDivisor = 10
	// spaceMarginBytes is for the memtables and the host's log, if the database is small.
	spaceMarginBytes = 1 << 30
)

// flusher makes batches durable by flushing the memtables. A position counts the bytes of all batches since Open.
type flusher struct {
	database *Database
	// semaphore is held during a flush, so that the callers that wait for it share the next one.
	semaphore chan struct{}

	// flushedPosition follows only the flushes that the flusher has requested.
	writtenPosition, flushedPosition atomic.Uint64
	// startedPosition is writtenPosition at the start of the last flush. estimatedPosition follows all flushes.
	startedPosition, estimatedPosition atomic.Uint64
	progress                           flushProgress
	// flushCount grows after reads see the tables of a flush, and before its callers return.
	flushCount atomic.Uint64
	// flushEnded is closed at the end of the flush in progress, and nil without one.
	flushEnded    atomic.Pointer[chan struct{}]
	sublevelCount atomic.Int32
	// tombstoneCount counts the range tombstones of commands since the last flush began.
	tombstoneCount atomic.Int64
	lastFlushTime  atomic.Pointer[time.Time]

	// blockedCount counts the callers that wait for a flush or a compaction, with all stalled writes as one.
	blockedCount, failedFlushCount, failedCompactionCount atomic.Int32
	isSpaceScarce, isSpaceAmple                           atomic.Bool
	// liveBytes is the size of the tables and blob files that are not obsolete.
	liveBytes atomic.Uint64

	// ctx ends with the database's failure or with Close.
	ctx    context.Context //nolint:containedctx // it is the lifetime of the flusher
	cancel context.CancelFunc
}

func newFlusher(database *Database) *flusher {
	f := &flusher{database: database, semaphore: make(chan struct{}, 1)}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.lastFlushTime.Store(new(time.Now()))
	return f
}

// commitBatch commits changes without a sync, closes them, and returns their position.
func (f *flusher) commitBatch(changes *pebble.Batch) (position uint64, err error) {
	encoded := changes.Repr() // a large batch gives that up in Commit
	err = changes.Commit(pebble.NoSync)
	seqNum := batchrepr.ReadSeqNum(encoded) // that of the first record; a batch is never split between memtables
	f.progress.mutex.Lock()
	position = f.writtenPosition.Add(uint64(len(encoded)))
	f.progress.addBatch(position-uint64(len(encoded)), position, seqNum)
	f.progress.mutex.Unlock()
	return position, errors.Join(err, changes.Close())
}

// estimateFlushedPosition may be too low, but never too high.
func (f *flusher) estimateFlushedPosition() uint64 {
	return max(f.estimatedPosition.Load(), f.flushedPosition.Load())
}

func (f *flusher) estimateUnflushedBytes() uint64 {
	flushed := f.estimateFlushedPosition()
	return f.writtenPosition.Load() - flushed
}

// waitForFlush returns once the batches up to position are in tables.
func (f *flusher) waitForFlush(position uint64) error {
	if f.flushedPosition.Load() >= position {
		return nil
	}
	f.blockedCount.Add(1)
	defer f.blockedCount.Add(-1)
	return f.flushUntil(position)
}

// waitForCompactions returns once another flush has covered position, or level 0 has room for a series of small flushes.
// During a long compaction, those would make Pebble stop the writes of all groups.
func (f *flusher) waitForCompactions(position uint64) error {
	d := f.database
	f.blockedCount.Add(1)
	defer f.blockedCount.Add(-1)
	for f.estimateFlushedPosition() < position && !d.settings.DisableAutomaticCompactions {
		var sublevelCount int32
		if err := d.runWrite(func() error { sublevelCount = f.measureSublevels(); return nil }); err != nil {
			return err
		} else if int(sublevelCount) < max(minSublevelsForDelay/2, d.settings.L0CompactionThreshold) { // else a compaction is due
			break
		}
		select {
		case <-time.After(sublevelDelay):
		case <-f.ctx.Done():
			return f.getStopCause()
		}
	}
	return nil
}

func (f *flusher) flushUntil(position uint64) error {
	select {
	case f.semaphore <- struct{}{}:
		defer func() { <-f.semaphore }()
	case <-f.ctx.Done():
		return f.getStopCause()
	}
	if f.flushedPosition.Load() >= position {
		return nil
	}
	// Another memtable in the queue could stall all writes until the flush in progress has ended.
	if ended := f.flushEnded.Load(); ended != nil {
		select {
		case <-*ended:
		case <-f.ctx.Done():
			return f.getStopCause()
		}
	}
	d := f.database
	var flushed <-chan struct{}
	if err := d.runWrite(func() (err error) {
		if !d.settings.DisableAutomaticCompactions {
			time.Sleep(time.Duration(f.measureSublevels()-minSublevelsForDelay) * sublevelDelay)
		}
		position = f.writtenPosition.Load()
		flushed, err = d.pebble.AsyncFlush()
		return err
	}); err != nil {
		return err
	}
	select {
	case <-flushed:
		f.flushedPosition.Store(position)
		f.failedFlushCount.Store(0)
		return nil
	case <-f.ctx.Done():
		return f.getStopCause()
	}
}

func (f *flusher) getStopCause() error {
	if failure := f.database.failure.Load(); failure != nil {
		return *failure
	}
	return pebble.ErrClosed
}

func (f *flusher) runTimer() {
	d := f.database
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-time.After(flushCheckInterval):
		}
		unflushedBytes := f.estimateUnflushedBytes()
		if f.writtenPosition.Load() == f.flushedPosition.Load() && d.drainer.bufferedBytes.Load() == 0 {
			continue
		}
		if f.measureSublevels(); f.flushEnded.Load() != nil {
			continue
		}
		freeBytes := f.measureFreeBytes()
		// The reserve holds the flush of two small memtables, so larger ones may fill only while the volume has the space.
		isDueEarly := unflushedBytes > minMemtableBytes && freeBytes < 2*uint64(d.settings.MemTableStopWritesThreshold)*d.settings.MemTableSize
		isDue := isDueEarly || time.Since(*f.lastFlushTime.Load()) >= flushInterval
		// Pebble would repeat a flush that does not fit without end, and fill the volume each time.
		if isDue && d.settings.DisableWAL && freeBytes >= f.countUncoveredBytes() && d.drainAllBuffers() == nil {
			_ = f.flushUntil(f.writtenPosition.Load()) // it fails only once ctx has ended
		}
	}
}

// readMetrics also sets liveBytes.
func (f *flusher) readMetrics() *pebble.Metrics {
	metrics := f.database.pebble.Metrics()
	f.liveBytes.Store(metrics.Table.Local.LiveSize + metrics.BlobFiles.LiveSize)
	return metrics
}

func (f *flusher) measureSublevels() int32 {
	f.sublevelCount.Store(f.readMetrics().Levels[0].Sublevels)
	return f.sublevelCount.Load()
}

// getMinPieceBytes overrides the host's budget for a flush or a compaction that falls behind. A stall of all writes would
// delay proposals more than larger pieces do.
func (f *flusher) getMinPieceBytes(category pebblevfs.DiskWriteCategory) int {
	var urgency float64
	switch category {
	case flushCategory:
		started := f.startedPosition.Load()
		urgency = 2 * float64(f.writtenPosition.Load()-started) / float64(f.database.settings.MemTableSize)
	case restoreCategory:
		return minRestorePieceBytes
	case compactionCategory:
		urgency = float64(f.sublevelCount.Load()-calmSublevelCount) / minSublevelsForDelay
	}
	return int(min(max(urgency, 0), 1) * urgentPieceBytes)
}

// measureFreeBytes also sets isSpaceScarce and isSpaceAmple. It returns a large number for a volume of unknown size.
func (f *flusher) measureFreeBytes() uint64 {
	d := f.database.directory
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil || usage.TotalBytes == 0 {
		return 1 << 62
	}
	// On a large volume that others have filled, the garbage of a small database is not worth ten times the writes.
	sufficientBytes := f.liveBytes.Load() + spaceMarginBytes
	f.isSpaceScarce.Store(usage.AvailBytes < min(usage.TotalBytes/scarceSpaceDivisor, sufficientBytes))
	f.isSpaceAmple.Store(usage.AvailBytes > min(usage.TotalBytes/2, 2*sufficientBytes))
	return usage.AvailBytes
}

// countPendingBytes returns the size of the batches in the memtables and the write buffers.
func (f *flusher) countPendingBytes() uint64 {
	return f.estimateUnflushedBytes() + uint64(max(f.database.drainer.bufferedBytes.Load(), 0))
}

// countUncoveredBytes returns the free space that a flush needs beside the reserve.
func (f *flusher) countUncoveredBytes() uint64 {
	unflushedBytes := f.countPendingBytes()
	return unflushedBytes - min(unflushedBytes, f.database.reserve.measureHeldBytes())
}

// countSpareReserveBytes returns the part of the reserve that a compaction may borrow.
func (f *flusher) countSpareReserveBytes() uint64 {
	heldBytes := f.database.reserve.measureHeldBytes()
	return heldBytes - min(heldBytes, f.countPendingBytes()+reserveFileBytes)
}

func (f *flusher) hasSpaceForFlush() bool { return f.measureFreeBytes() >= f.countUncoveredBytes() }

// stopAfterFlush flushes the last batches, unless Pebble's log has them or they do not fit. The host's log has them too.
func (f *flusher) stopAfterFlush() (err error) {
	if f.database.settings.DisableWAL && f.hasSpaceForFlush() {
		if err = f.database.drainAllBuffers(); err == nil {
			err = f.waitForFlush(f.writtenPosition.Load())
		}
	}
	f.cancel()
	return err
}

// addHandlers makes listener report to f too.
func (f *flusher) addHandlers(listener *pebble.EventListener) {
	original := *listener
	listener.FlushBegin = func(info pebble.FlushInfo) {
		original.FlushBegin(info)
		f.startedPosition.Store(f.writtenPosition.Load())
		f.tombstoneCount.Store(0)
		f.progress.closeSegment()
		f.flushEnded.CompareAndSwap(nil, new(make(chan struct{})))
	}
	listener.FlushEnd = func(info pebble.FlushInfo) {
		original.FlushEnd(info)
		f.handleFlushEnd(info.Output, info.Err)
	}
	listener.CompactionEnd = func(info pebble.CompactionInfo) {
		original.CompactionEnd(info)
		f.handleCompactionEnd(info.Err)
	}
	listener.WriteStallBegin = func(info pebble.WriteStallBeginInfo) {
		original.WriteStallBegin(info)
		f.blockedCount.Add(1)
	}
	listener.WriteStallEnd = func() {
		original.WriteStallEnd()
		f.blockedCount.Add(-1)
	}
}

// handleFlushEnd also gets an error for a flush without output, after which flushUntil resets failedFlushCount.
func (f *flusher) handleFlushEnd(tables []pebble.TableInfo, err error) {
	f.flushCount.Add(1)
	if ended := f.flushEnded.Swap(nil); ended != nil {
		close(*ended)
	}
	switch d := f.database; {
	case err == nil:
		f.estimatedPosition.Store(max(f.estimatedPosition.Load(), f.progress.recordFlush(tables)))
		f.lastFlushTime.Store(new(time.Now()))
		f.failedFlushCount.Store(0)
	case !d.isOpen.Load() && errors.As(err, new(syscall.Errno)): // Open waits for the flush of a log
		_ = d.recordFailure(fmt.Errorf("flush during Open: %w", err))
	case f.blockedCount.Load() > 0 && f.failedFlushCount.Add(1) >= maxFailedJobs:
		_ = d.recordFailure(fmt.Errorf("%d consecutive flushes have failed: %w", maxFailedJobs, err))
	}
}

// handleCompactionEnd lets writes wait for space, since a restart would not free any.
func (f *flusher) handleCompactionEnd(err error) {
	switch d := f.database; {
	case err == nil:
		f.failedCompactionCount.Store(0)
	case errors.Is(err, pebble.ErrCancelledCompaction) || isVolumeFull(err):
	case f.blockedCount.Load() > 0 && f.failedCompactionCount.Add(1) == maxFailedJobs:
		if errors.Is(err, errUnreadableTable) && isDamage(err) { // otherwise every run would end here
			d.markDamaged()
		}
		_ = d.recordFailure(fmt.Errorf("%d consecutive compactions have failed: %w", maxFailedJobs, err))
	}
}
