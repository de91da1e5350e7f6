package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// maxLoadedBlocks bounds the records of the groups that are checked concurrently. A larger group is checked alone.
const maxLoadedBlocks = (256 << 20) / blockBytes

// AllHosts is the Host of an outage that affects every host.
const AllHosts = -1

// OutageKind says how a host was unavailable.
type OutageKind uint8

// The kinds of outage.
const (
	OutageDown     OutageKind = iota // killed, restarting or unreachable for clients
	OutagePause                      // stopped; the time does not count against P1
	OutageDiskLoss                   // down, and restarted with an empty or older disk
)

// Outage is a period in which a host could not answer clients.
type Outage struct {
	Host       int
	Start, End Time
	Kind       OutageKind
}

// Options describes the run that produced a history.
type Options struct {
	Directory       string // of the recorders
	ElectionTimeout time.Duration
	Start, End      Time // time 0 of the scenario, and when the clients stopped waiting
	LastFaultEnd    Time // 0 if there was no fault

	DrivenGroups  []uint64         // the groups whose clients run on this machine
	FinalReplicas map[uint64][]int // for each group, the hosts on this machine that run and are members at the end
	CrashedHosts  []int            // those in FinalReplicas that exited unexpectedly, and did not run again
	Outages       []Outage         // of the hosts on all machines
	Stalls        map[int][]Stall  // by host, for those on this machine that measure them
}

// Result is the outcome of checking one machine's history.
type Result struct {
	Findings Findings
	MaxCall  time.Duration // the longest proposal call, less the time its host was paused
	Recovery time.Duration // the longest commit gap after Options.LastFaultEnd
	// Groups must be passed to CompareMachines, also if there is only one machine.
	Groups []GroupSummary
}

// Check checks the history in options.Directory, after every recording process has ended. It passes the operations
// of each group that is driven or has a ProposalTrace to observe, one call at a time; they are valid only during the call.
func Check(ctx context.Context, options Options, observe func(*Operations)) (*Result, error) {
	if options.ElectionTimeout <= 0 {
		return nil, fmt.Errorf("history: ElectionTimeout is %v; it must be positive", options.ElectionTimeout)
	}
	if options.End < options.Start {
		return nil, fmt.Errorf("history: End (%d) is before Start (%d)", options.End, options.Start)
	}
	result := &Result{}
	records, err := openArchive(options.Directory, &result.Findings)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	outages := indexOutages(options.Outages)
	driven := make(map[uint64]bool)
	for _, group := range options.DrivenGroups {
		driven[group] = true
	}
	err = forEachGroup(ctx, records, &options, func(group uint64) error {
		g := &groupChecker{options: &options, outages: outages, driven: driven[group]}
		g.summary.Group = group
		if err := g.checkStreams(records.streams[group]); err != nil {
			return fmt.Errorf("read the history of group %d: %w", group, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		result.Findings.Merge(&g.findings)
		result.MaxCall, result.Recovery = max(result.MaxCall, g.maxCall), max(result.Recovery, g.recovery)
		result.Groups = append(result.Groups, g.summary)
		if g.operations.proposals = g.proposals; g.driven || len(g.proposals) > 0 {
			observe(&g.operations)
		}
		return nil
	})
	if err = errors.Join(err, records.close()); err != nil {
		return nil, err
	}
	slices.SortFunc(result.Groups, func(a, b GroupSummary) int { return cmp.Compare(a.Group, b.Group) })
	return result, nil
}

// forEachGroup calls checkGroup concurrently for every recorded or expected group, the largest first.
func forEachGroup(ctx context.Context, records *archive, options *Options, checkGroup func(uint64) error) error {
	groups := slices.AppendSeq(slices.Clone(options.DrivenGroups), maps.Keys(records.streams))
	groups = slices.AppendSeq(groups, maps.Keys(options.FinalReplicas))
	slices.SortFunc(groups, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(records.blockCount[b], records.blockCount[a]), cmp.Compare(a, b))
	})
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	memory := semaphore.NewWeighted(maxLoadedBlocks)
	for _, group := range slices.Compact(groups) {
		weight := min(records.blockCount[group], maxLoadedBlocks)
		if err := memory.Acquire(ctx, weight); err != nil {
			return cmp.Or(tasks.Wait(), err)
		}
		tasks.Go(func() error {
			defer memory.Release(weight)
			err := checkGroup(group)
			if weight > maxLoadedBlocks/4 {
				runtime.GC() // or the heap would grow to twice this group's size before the next collection
			}
			return err
		})
	}
	return tasks.Wait()
}

// outageIndex holds the outages by host.
type outageIndex map[int][]Outage

func indexOutages(outages []Outage) outageIndex {
	index := make(outageIndex)
	for _, outage := range outages {
		index[outage.Host] = append(index[outage.Host], outage)
	}
	return index
}

// findOutages returns the outages of host that intersect interval, in the order of their starts.
func (index outageIndex) findOutages(host int, interval Interval) []Outage {
	outages := slices.DeleteFunc(slices.Concat(index[host], index[AllHosts]), func(outage Outage) bool {
		return outage.End < interval.Start || outage.Start > interval.End
	})
	slices.SortFunc(outages, func(a, b Outage) int { return cmp.Compare(a.Start, b.Start) })
	return outages
}

// measurePause returns for how much of interval host was paused.
func (index outageIndex) measurePause(host int, interval Interval) time.Duration {
	var paused time.Duration
	for _, outage := range index.findOutages(host, interval) {
		if outage.Kind == OutagePause {
			paused += interval.MeasureOverlap(outage.Start, outage.End)
			interval.Start = max(interval.Start, outage.End) // overlapping pauses count once
		}
	}
	return paused
}

// hasLostDisk reports whether host lost its disk before t.
func (index outageIndex) hasLostDisk(host int, t Time) bool {
	isDiskLoss := func(outage Outage) bool { return outage.Kind == OutageDiskLoss && outage.Start <= t }
	return slices.ContainsFunc(index[host], isDiskLoss) || slices.ContainsFunc(index[AllHosts], isDiskLoss)
}
