package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/internal/yield"
)

const (
	// maxProbedGroups bounds the groups whose source is being chosen.
	maxProbedGroups = 64
	// maxOpenCopies bounds the groups that store their snapshots ahead of their turn, each with one window of memory.
	maxOpenCopies = 8
	// maxCopyAttempts gives a group of five a chance on each voter. The attempts are one election timeout apart.
	maxCopyAttempts = 5
	// maxNamedGroups bounds the ids in an error.
	maxNamedGroups = 100
)

// Gatherer writes one backup.
type Gatherer struct {
	config Config
	// silentHosts holds the hosts that a probe has waited for in vain, so that each further group does not wait again.
	silentHosts sync.Map
	// failedBatchHosts holds the hosts that get no further batch.
	failedBatchHosts sync.Map
	// pendingGroups has the capacity maxPendingGroups.
	pendingGroups *semaphore.Weighted
	// decodeMutex lets one batch be decoded at a time. Each further one would keep the loop from a processor for a time slice.
	decodeMutex sync.Mutex
}

// plannedGroup is a group on its way into the backup.
type plannedGroup struct {
	Group
	source source
	answer io.ReadCloser // nil unless it has been opened
	err    error
	// isSmall says that a batch should fetch the copy, and isFetched that answer holds all of it.
	isSmall, isFetched bool
}

func newGatherer(config Config) *Gatherer {
	return &Gatherer{config: config, pendingGroups: semaphore.NewWeighted(maxPendingGroups)}
}

// Gather writes a backup of groups, which ascend by id. It writes nothing unless each of them has a source.
func Gather(ctx context.Context, config Config, groups []Group, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // it ends the open answers
	g := newGatherer(config)
	plan, destroyedIDs, err := g.planGroups(ctx, groups)
	if err != nil {
		return err
	}
	header := config.Header
	header.Groups = make([]storage.ListedGroup, 0, len(groups))
	for i := range groups {
		header.Groups = append(header.Groups, groups[i].ListedGroup)
	}
	writer := storage.NewBackupWriter(output, header)
	for _, id := range destroyedIDs { // they stay listed, or a restored cluster would take their ids for unused
		err = writer.RecordDestruction(id)
	}
	getPart := func(start int) []plannedGroup {
		return plan[min(start, len(plan)):min(start+maxBatchGroups, len(plan))]
	}
	fetch := g.fetchSmallGroups(ctx, getPart(0))
	for start := 0; start < len(plan) && err == nil; start += maxBatchGroups {
		fetch.Wait()
		fetch = g.fetchSmallGroups(ctx, getPart(start+maxBatchGroups))
		err = g.copyGroups(ctx, getPart(start), writer)
	}
	if err == nil && config.CheckHeader != nil {
		err = config.CheckHeader(ctx, &header)
	}
	cancel()
	if fetch.Wait(); err != nil {
		writer.RecordFailure(err)
		return err
	}
	return writer.Finish()
}

func (g *Gatherer) copyGroups(ctx context.Context, groups []plannedGroup, writer *storage.BackupWriter) error {
	var pacer yield.Pacer
	for i := range groups {
		pacer.YieldIfDue()
		for j := i; j < min(i+maxOpenCopies, len(groups)); j++ {
			g.openCopy(ctx, &groups[j])
		}
		if err := g.copyGroup(ctx, &groups[i], writer); err != nil {
			return fmt.Errorf("group %d: %w", groups[i].ID, err)
		}
	}
	return nil
}

// planGroups chooses a source for each of groups, except for those that have been destroyed meanwhile.
func (g *Gatherer) planGroups(ctx context.Context, groups []Group) (plan []plannedGroup, destroyedIDs []wire.GroupID, err error) {
	plan = make([]plannedGroup, len(groups))
	for i := range groups {
		plan[i].Group = groups[i]
	}
	if g.usesBatches(len(plan)) {
		g.probeInBatches(ctx, plan)
	}
	var probes errgroup.Group
	probes.SetLimit(maxProbedGroups)
	for i := range plan {
		group := &plan[i]
		if group.source.host != 0 {
			continue
		}
		probes.Go(func() error {
			if group.source, group.err = g.findSource(ctx, &group.Group, nil); group.err != nil {
				if hasChanged, err := g.relocateGroup(ctx, group); err != nil {
					group.err = err
				} else if hasChanged {
					group.source, group.err = g.findSource(ctx, &group.Group, nil)
				}
			}
			return ctx.Err()
		})
	}
	if err := probes.Wait(); err != nil {
		return nil, nil, err
	}
	isDestroyed := func(group plannedGroup) bool { return errors.Is(group.err, ErrDestroyed) }
	for i := range plan {
		if isDestroyed(plan[i]) {
			destroyedIDs = append(destroyedIDs, plan[i].ID)
		}
	}
	plan = slices.DeleteFunc(plan, isDestroyed)
	return plan, destroyedIDs, g.describeMissingGroups(plan)
}

func (g *Gatherer) describeMissingGroups(plan []plannedGroup) error {
	var missing []*plannedGroup
	for i := range plan {
		if plan[i].err != nil {
			missing = append(missing, &plan[i])
		}
	}
	if len(missing) == 0 {
		return nil
	}
	var ids []wire.GroupID
	for i := range min(len(missing), maxNamedGroups) {
		ids = append(ids, missing[i].ID)
	}
	problem, remedy := "no replica that is known to hold every committed entry", ", or set AllowStale (--allow-stale)"
	if g.config.AllowStale {
		problem, remedy = "no readable replica", ""
	}
	return fmt.Errorf("%d of %d groups have %s: %v; start their hosts, destroy them, or list them in BackupOptions.ExcludedGroups "+
		"(--exclude-group)%s. Group %d: %w", len(missing), len(plan), problem, ids, remedy, ids[0], missing[0].err)
}

// relocateGroup reads the group's hosts again. It fails only with ErrDestroyed, since the earlier hosts may still do.
func (g *Gatherer) relocateGroup(ctx context.Context, group *plannedGroup) (hasChanged bool, err error) {
	if group.IsForgotten {
		return false, nil
	}
	located, err := g.config.Cluster.LocateGroup(ctx, group.ID)
	if errors.Is(err, ErrDestroyed) {
		return false, err
	}
	if err == nil {
		hasChanged = !slices.Equal(located.Hosts, group.Hosts)
		group.Hosts, group.Predecessors = located.Hosts, located.Predecessors
	}
	return hasChanged, nil
}

func (g *Gatherer) openCopy(ctx context.Context, group *plannedGroup) {
	if group.answer == nil {
		request := Request{Group: group.ID, Scope: group.source.scope}
		group.answer = g.config.Cluster.OpenAnswer(ctx, group.source.host, request)
	}
}

// copyGroup turns to another replica if its source fails, as when that has moved or its host has stopped.
func (g *Gatherer) copyGroup(ctx context.Context, group *plannedGroup, writer *storage.BackupWriter) error {
	var failedHosts []wire.HostID
	for attempt := 1; ; attempt++ {
		if group.err == nil {
			g.openCopy(ctx, group)
			g.waitForFirstCopy(ctx, group)
			copied, err := writer.CopyGroup(group.answer, group.ID, group.source.last, group.PinnedAt, group.LeaderZones)
			_ = group.answer.Close() // it only ends the stream
			if group.answer, group.isFetched = nil, false; err == nil {
				copied.SetVoterCount(group.VoterCount)
				g.config.HandleGroup(&copied)
				return nil
			}
			group.err = fmt.Errorf("host %d: %w", group.source.host, err)
			failedHosts = append(failedHosts, group.source.host)
		}
		if err := writer.GetError(); err != nil || attempt == maxCopyAttempts {
			return errors.Join(err, group.err)
		}
		// The first retry needs no delay: it goes to another replica.
		select {
		case <-time.After(time.Duration(min(attempt-1, 1)) * g.config.ElectionTimeout):
		case <-ctx.Done():
			return ctx.Err()
		}
		if _, err := g.relocateGroup(ctx, group); err != nil {
			return writer.RecordDestruction(group.ID)
		}
		g.silentHosts.Clear()
		group.source, group.err = g.findSource(ctx, &group.Group, failedHosts)
	}
}
