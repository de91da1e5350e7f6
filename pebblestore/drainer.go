package pebblestore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A write buffer is drained in the background once it is maxBufferAge old or has the fraction earlyDrainDivisor of its
	// limit, and by its own store at that limit.
	maxBufferAge, earlyDrainDivisor = 2 * time.Second, 4
	maxBufferBytes                  = 2 << 20
	// maxBufferedBatchBytes is the size above which a batch gains nothing from a buffer.
	maxBufferedBatchBytes = 64 << 10
	// All write buffers together take totalDivisor of a memtable. One takes at most groupDivisor, since Pebble gives a batch
	// of half a memtable a memtable of its own, and may stall for that.
	totalDivisor, groupDivisor = 2, 8
)

// drainer bounds the size and the age of the write buffers.
type drainer struct {
	// totalLimitBytes and groupLimitBytes are zero if no batch is buffered.
	totalLimitBytes int64
	groupLimitBytes int
	bufferedBytes   atomic.Int64
	// isDue has a capacity of 1.
	isDue chan struct{}

	mutex sync.Mutex
	// dueTimes has every group whose active buffer is not empty, unless a drain of it has yet to begin or to end.
	dueTimes map[*groupState]time.Time
}

func (r *drainer) setLimits(memtableBytes uint64) {
	r.totalLimitBytes, r.groupLimitBytes = int64(memtableBytes/totalDivisor), int(min(memtableBytes/groupDivisor, maxBufferBytes))
}

// recordGrowth must follow each addition to the buffer of group, and reports whether the caller must drain that.
func (r *drainer) recordGrowth(group *groupState, isFirst bool, oldBytes, newBytes int) (isFull bool) {
	addedBytes := int64(newBytes - oldBytes)
	totalBytes := r.bufferedBytes.Add(addedBytes)
	thresholdBytes := r.groupLimitBytes / earlyDrainDivisor
	isLarge := oldBytes < thresholdBytes && newBytes >= thresholdBytes
	if isFirst || isLarge {
		dueTime := time.Now()
		if !isLarge {
			dueTime = dueTime.Add(maxBufferAge)
		}
		r.mutex.Lock()
		r.dueTimes[group] = dueTime
		r.mutex.Unlock()
	}
	if isLarge || r.isUnderPressure(totalBytes) && !r.isUnderPressure(totalBytes-addedBytes) {
		select {
		case r.isDue <- struct{}{}:
		default:
		}
	}
	return newBytes >= r.groupLimitBytes || totalBytes > r.totalLimitBytes
}

func (r *drainer) isUnderPressure(totalBytes int64) bool { return totalBytes > r.totalLimitBytes*3/4 }

// takeDueGroups removes the groups whose drain is due at deadline, and returns them in the order of their keys.
func (r *drainer) takeDueGroups(deadline time.Time) (groups []*groupState) {
	r.mutex.Lock()
	maps.DeleteFunc(r.dueTimes, func(group *groupState, dueTime time.Time) bool {
		if dueTime.After(deadline) {
			return false
		}
		groups = append(groups, group)
		return true
	})
	r.mutex.Unlock()
	slices.SortFunc(groups, func(a, b *groupState) int { return cmp.Compare(a.id, b.id) })
	return groups
}

func (r *drainer) runWorker(ctx context.Context) {
	ticker := time.NewTicker(flushCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.isDue:
		case <-ticker.C:
		}
		deadline := time.Now()
		if r.isUnderPressure(r.bufferedBytes.Load()) {
			deadline = deadline.Add(maxBufferAge)
		}
		_ = drainGroups(r.takeDueGroups(deadline)) // an error has failed the database
	}
}

func drainGroups(groups []*groupState) error {
	for _, group := range groups {
		if err := group.drainBuffer(); err != nil {
			return err
		}
	}
	return nil
}

// drainAllBuffers returns once all batches that were applied before the call are in Pebble.
func (d *Database) drainAllBuffers() error {
	d.groupMutex.Lock()
	groups := slices.Collect(maps.Values(d.groups))
	d.groupMutex.Unlock()
	return drainGroups(groups)
}
