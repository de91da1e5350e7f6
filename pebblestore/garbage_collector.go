package pebblestore

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

const (
	garbageCheckInterval = time.Second
	// garbagePauseFactor leaves the collector's compactions a fifth of the time.
	garbagePauseFactor = 4
	// maxInputBytes is about the size of a table and of those that it overlaps in the next level, which is ten times as large.
	maxInputBytes = 16 * targetFileBytes
)

// garbageCollector starts the compactions that Pebble would start only after further writes. A deleted or overwritten value
// keeps its space until one has merged it with its successor, and an excised one until one has replaced its table.
type garbageCollector struct {
	database *Database
	// garbageRatio is that of the previous check.
	garbageRatio float64
}

func (c *garbageCollector) runWorker(ctx context.Context) {
	var pause, retryDelay time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(garbageCheckInterval, pause, retryDelay)):
		}
		startedAt := time.Now()
		var err error
		if c.database.runWrite(func() error { err = c.collectGarbage(ctx); return nil }) != nil || ctx.Err() != nil {
			return
		}
		if pause = garbagePauseFactor * time.Since(startedAt); err == nil {
			retryDelay = 0
		} else {
			retryDelay = increaseRetryDelay(retryDelay)
			guard.GetDefaultLogger().Warn("a compaction has failed, so the space of deleted values is freed later", "error", err)
		}
	}
}

// garbageCriteria says which tables need a compaction.
type garbageCriteria struct{ isSpaceScarce, hasManyDeletions, blocksRewrites bool }

// rateTable returns zero if table needs no compaction, and otherwise a priority.
func (c garbageCriteria) rateTable(table *pebble.SSTableInfo, isInLastLevel bool) uint64 {
	deletedBytes := table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
	switch {
	case c.blocksRewrites && isVirtualWithBlobFiles(*table):
		return 1 << 62
	case !isInLastLevel && (c.isSpaceScarce || c.hasManyDeletions && deletedBytes > 0):
		return deletedBytes + 1
	case table.Virtual && c.isSpaceScarce:
		return 1
	}
	return 0
}

func isVirtualWithBlobFiles(table pebble.SSTableInfo) bool {
	return table.Virtual && len(table.GetBlobReferenceFiles()) > 0
}

// hasManyDeletions corrects Pebble's estimates. That of point tombstones counts them as empty values, which halves the
// average value if all are deleted, and that of range tombstones leaves out the blob files.
func hasManyDeletions(metrics *pebble.Metrics) bool {
	tableBytes := float64(max(metrics.Total().TablesSize, 1))
	storedBytes, garbage := tableBytes+float64(metrics.BlobFiles.LiveSize), metrics.Table.Garbage
	deletedBytes := 2*float64(garbage.PointDeletionsBytesEstimate) + float64(garbage.RangeDeletionsBytesEstimate)*storedBytes/tableBytes
	return deletedBytes > max(storedBytes*targetGarbageRatio, targetFileBytes)
}

// collectGarbage compacts at most one table.
func (c *garbageCollector) collectGarbage(ctx context.Context) (err error) {
	d := c.database
	if err := c.deleteObsoleteTables(ctx); err != nil {
		return err
	}
	metrics := d.flusher.readMetrics()
	freeBytes, failure := d.flusher.measureFreeBytes(), d.rewrites.failure.Load()
	criteria := garbageCriteria{
		isSpaceScarce: d.flusher.isSpaceScarce.Load(), hasManyDeletions: hasManyDeletions(metrics),
		blocksRewrites: failure != nil && errors.Is(failure.err, errNothingFreed),
	}
	if criteria.isSpaceScarce {
		d.expireOldestIterator(d.flusher.liveBytes.Load(), freeBytes)
	}
	var levels [][]pebble.SSTableInfo
	if criteria != (garbageCriteria{}) {
		if levels, err = d.pebble.SSTables(); err != nil {
			return err
		}
	}
	isBlocked := criteria.blocksRewrites && slices.ContainsFunc(slices.Concat(levels...), isVirtualWithBlobFiles)
	isResumed := failure != nil && !isBlocked && failure.isRetryDue(metrics, freeBytes) && d.rewrites.failure.CompareAndSwap(failure, nil)
	garbageRatio := d.getGarbageRatio()
	if isResumed || garbageRatio != c.garbageRatio {
		// The end of a snapshot makes Pebble look for a compaction, and so read the new garbage ratio, without a write.
		err = d.pebble.NewSnapshot().Close()
	}
	c.garbageRatio = garbageRatio
	if table := c.selectTable(levels, criteria, freeBytes+d.flusher.countSpareReserveBytes()); table != nil && d.flusher.hasSpaceForFlush() {
		return errors.Join(err, c.compactTable(ctx, table))
	}
	return err
}

// deleteObsoleteTables deletes those that the snapshot of a stateIterator has kept. Pebble does that only after its next change,
// of which the cheapest is the excision of a range that follows all keys.
func (c *garbageCollector) deleteObsoleteTables(ctx context.Context) error {
	d := c.database
	if !d.hasClosedSnapshot.Swap(false) {
		return nil
	}
	if metrics := d.pebble.Metrics(); metrics.Table.ObsoleteCount == 0 && metrics.BlobFiles.ObsoleteCount == 0 {
		return nil
	}
	start := newKeySpace(math.MaxUint64).end
	return d.pebble.Excise(ctx, pebble.KeyRange{Start: start, End: append(slices.Clip(start), 0)})
}

// selectTable returns the table with the highest priority whose compaction is likely to fit into half of freeBytes, or nil.
func (c *garbageCollector) selectTable(levels [][]pebble.SSTableInfo, criteria garbageCriteria, freeBytes uint64) (selected *pebble.SSTableInfo) {
	var maxPriority uint64
	for level, tables := range slices.Backward(levels) {
		for i := range tables {
			if priority := criteria.rateTable(&tables[i], level == len(levels)-1); priority > maxPriority && c.countInputBytes(levels, &tables[i]) <= freeBytes/2 {
				selected, maxPriority = &tables[i], priority
			}
		}
	}
	return selected
}

// countInputBytes returns the size of the tables that overlap table, up to maxInputBytes. A compaction does not copy their blob files.
func (c *garbageCollector) countInputBytes(levels [][]pebble.SSTableInfo, table *pebble.SSTableInfo) (byteCount uint64) {
	compare := c.database.settings.Comparer.Compare
	for _, tables := range levels {
		for i := range tables {
			if other := &tables[i]; compare(other.Smallest.UserKey, table.Largest.UserKey) <= 0 && compare(table.Smallest.UserKey, other.Largest.UserKey) <= 0 {
				if byteCount += other.Size; byteCount >= maxInputBytes {
					return maxInputBytes
				}
			}
		}
	}
	return byteCount
}

// compactTable names only the table's first key, so that Pebble takes one table of each level, as in its own compactions. The
// whole range of a table in level 0 could be that of the database, whose compaction would hold up those of later flushes.
func (c *garbageCollector) compactTable(ctx context.Context, table *pebble.SSTableInfo) error {
	d, start := c.database, table.Smallest.UserKey
	end := append(slices.Clip(start), 0)
	if table.Virtual {
		// Pebble only moves a table that no other one overlaps. The database has no range keys, so this record changes no read.
		changes := d.pebble.NewBatch()
		if err := changes.RangeKeyDelete(start, end, nil); err != nil {
			return err
		}
		position, err := d.flusher.commitBatch(changes)
		if err = errors.Join(err, d.flusher.flushUntil(position)); err != nil {
			return err
		}
	}
	defer d.reserve.refillFiles()
	return d.pebble.Compact(ctx, start, end, false)
}
