package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// reclaimDelay lets Pebble first drop the tables that a deletion covers, which needs no space.
const reclaimDelay = time.Second

// deleteKeys lets a later group with this id start empty. Options.OnFailure gets its error.
func (s *Store) deleteKeys() {
	s.setPartial(true) // a read may have passed its barrier
	if err := s.removeKeys(); err != nil {
		_ = s.database.recordFailure(fmt.Errorf("delete group %d: %w", s.id, err))
	}
}

// removeKeys also removes the group's staged snapshots.
func (g *groupState) removeKeys() error {
	err := errors.Join(g.database.staging.removeGroup(g.id), g.deleteStoredKeys())
	g.chain = chain{}
	g.database.reclaimer.addGroup(g)
	return err
}

// deleteStoredKeys prefers a tombstone. An excision needs no flush, but leaves whole each table that another group shares,
// and Pebble has no call that rewrites one in its last level.
func (g *groupState) deleteStoredKeys() error {
	if err := g.drainBuffer(); err != nil {
		return err
	}
	d := g.database
	if g.mustAvoidFlush() {
		return g.runExcision(func(span pebble.KeyRange) error { return d.pebble.Excise(context.Background(), span) })
	}
	if err := g.runChange(func() error {
		g.invalidateCache()
		changes := d.pebble.NewBatch()
		return errors.Join(changes.DeleteRange(g.keys.index, g.keys.end, nil), g.commitUnsynced(changes))
	}); err != nil {
		return err
	}
	return d.flusher.waitForFlush(g.writtenPosition) // that flush omits the group's values
}

// reclaimer frees the space of deleted values in the background. Pebble compacts the tables that they share with others
// only after further writes, and a full or emptied host has none.
type reclaimer struct {
	// isDue has a capacity of 1.
	isDue chan struct{}

	mutex   sync.Mutex
	pending map[*groupState]struct{}
}

func (r *reclaimer) addGroup(group *groupState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending[group] = struct{}{}
	select {
	case r.isDue <- struct{}{}:
	default:
	}
}

func (r *reclaimer) takeGroups() []*groupState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer clear(r.pending)
	return slices.Collect(maps.Keys(r.pending))
}

func (r *reclaimer) runWorker(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.isDue:
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(reclaimDelay):
		}
		for _, group := range r.takeGroups() {
			if err := group.reclaimSpace(ctx); ctx.Err() != nil {
				return
			} else if err != nil {
				guard.GetDefaultLogger().Warn("compacting a deleted group failed, so a part of its space is freed later", "group", group.id, "error", err)
			}
		}
	}
}

// reclaimSpace does not fail the database if the compaction fails.
func (g *groupState) reclaimSpace(ctx context.Context) (compactionErr error) {
	d := g.database
	defer d.reserve.refillFiles()
	if g.isSmall() { // a compaction would rewrite more than it frees
		return nil
	}
	d.flusher.measureFreeBytes() // for getValueSeparation
	failure := d.runWrite(func() error {
		compactionErr = d.pebble.Compact(ctx, g.keys.index, g.keys.end, false)
		return nil
	})
	return errors.Join(failure, compactionErr)
}
