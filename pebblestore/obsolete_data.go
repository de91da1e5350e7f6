package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// labeledState identifies the stored state of one group to the host.
type labeledState struct {
	group        termraft.GroupID
	label        string
	appliedIndex uint64
}

func readLabeledState(source pebble.Reader, group termraft.GroupID) (labeledState, error) {
	keys := newKeySpace(group)
	label, labelErr := readValue(source, keys.label)
	index, indexErr := readAppliedIndex(source, &keys)
	if index == partialIndex {
		index = 0
	}
	return labeledState{group: group, label: string(label), appliedIndex: index}, errors.Join(labelErr, indexErr)
}

// obsoleteDataRemover deletes what Open has found, once the host has evidence that it is not the last copy: quarantined
// databases, and the keys of groups whose deletion no data directory will report.
type obsoleteDataRemover struct {
	database *Database
	// quarantines maps the name of a subdirectory to its states that still lack that evidence.
	quarantines     map[string][]labeledState
	unclaimedGroups []*groupState
	// semaphore is held during the deletion of a group; see reserve.semaphore.
	semaphore chan struct{}
}

// findCandidates must be the last step of Open.
func (r *obsoleteDataRemover) findCandidates() {
	d := r.database
	r.quarantines, r.semaphore = d.directory.listQuarantinedStates(d.settings), make(chan struct{}, 1)
	r.unclaimedGroups = slices.Collect(maps.Values(d.groups))
	for _, group := range r.unclaimedGroups {
		group.isUnclaimed.Store(true)
	}
}

// claimKeys keeps the obsoleteDataRemover from deleting the group, or waits for that deletion. A run's first call does it.
func (g *groupState) claimKeys() {
	if semaphore := g.database.remover.semaphore; g.isUnclaimed.Load() {
		semaphore <- struct{}{}
		g.isUnclaimed.Store(false)
		<-semaphore
	}
}

func (r *obsoleteDataRemover) runWorker(ctx context.Context) {
	for delay := garbageCheckInterval; len(r.quarantines)+len(r.unclaimedGroups) > 0; delay = increaseRetryDelay(delay) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if disk := r.database.disk.Load(); disk != nil {
			r.removeQuarantines(ctx, disk)
			r.removeUnclaimedGroups(ctx, disk)
		}
	}
}

func (r *obsoleteDataRemover) removeQuarantines(ctx context.Context, disk *termraft.Disk) {
	var lookupErr error // after which the catalog is not asked again in this round
	for name, states := range r.quarantines {
		r.quarantines[name] = slices.DeleteFunc(states, func(state labeledState) bool {
			isObsolete := disk.IsStateSuperseded(state.group, state.label, state.appliedIndex)
			if !isObsolete && lookupErr == nil {
				isObsolete, lookupErr = disk.IsStateAbandoned(ctx, state.group, state.label)
			}
			return isObsolete
		})
		if len(r.quarantines[name]) > 0 {
			continue
		}
		delete(r.quarantines, name)
		logger := guard.GetDefaultLogger().With("directory", r.database.directory.joinPath(name))
		if err := r.database.removeQuarantine(name); err != nil {
			logger.Warn("deleting a quarantined database that no group needs has failed", "error", err)
		} else {
			logger.Info("a quarantined database has been deleted, since no group needs it")
		}
	}
}

func (r *obsoleteDataRemover) removeUnclaimedGroups(ctx context.Context, disk *termraft.Disk) {
	var err error // it ends this round
	r.unclaimedGroups = slices.DeleteFunc(r.unclaimedGroups, func(group *groupState) bool {
		if err == nil && group.isUnclaimed.Load() {
			err = r.removeIfAbandoned(ctx, disk, group)
		}
		return !group.isUnclaimed.Load()
	})
}

func (r *obsoleteDataRemover) removeIfAbandoned(ctx context.Context, disk *termraft.Disk, group *groupState) error {
	state, err := readLabeledState(r.database.pebble, group.id)
	if errors.Is(err, ErrNotFound) { // nothing shows whose keys these are
		group.claimKeys()
		return nil
	} else if err != nil {
		return err
	}
	if isAbandoned, err := disk.IsStateAbandoned(ctx, state.group, state.label); !isAbandoned {
		return err
	}
	r.semaphore <- struct{}{}
	defer func() { <-r.semaphore }()
	if !group.isUnclaimed.Load() {
		return nil
	}
	defer group.isUnclaimed.Store(false)
	guard.GetDefaultLogger().Info("deleting the keys of a group that has been destroyed", "group", group.id)
	if err = group.removeKeys(); err != nil && ctx.Err() == nil { // Close interrupts its flush
		return r.database.recordFailure(fmt.Errorf("delete group %d: %w", group.id, err))
	}
	return err
}
