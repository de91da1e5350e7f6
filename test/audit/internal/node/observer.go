//go:build linux

package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// Observers is what a replica's Watch, WaitApplied and job have been told.
type Observers struct {
	WatchedTerm   uint64
	WatchedLeader termraft.HostID
	// AwaitedIndex is the argument of the WaitApplied in progress, or zero.
	AwaitedIndex uint64
	// RunningCount is the number of the loops over Watch, WaitApplied, ReadEntries and WatchEvents that have not ended.
	RunningCount int32
	// LedTerm is the number of Group.CurrentTerm, or zero. MinAppVersion is that term's.
	LedTerm, MinAppVersion uint64
	// JobTerm is the term in which the job runs, and ReportedJobTerm the one in which Group.Jobs says so, or zero.
	JobTerm, ReportedJobTerm uint64
	// Count and Corruption are those of the state. StreamedCount is the count that the change stream has reached.
	Count, Corruption, StreamedCount uint64
	// NotifiedCount is the count that WatchEvents has reached.
	NotifiedCount uint64
}

type observerState struct {
	watched                              atomic.Pointer[termraft.Status]
	awaitedIndex, jobTerm, streamedCount atomic.Uint64
	events                               EventChecker
	runningCount                         atomic.Int32
}

func (r *replica) sampleObservers() Observers {
	current := r.getState()
	sample := Observers{
		Count: current.Count, Corruption: current.Corruption, StreamedCount: r.observers.streamedCount.Load(),
		AwaitedIndex: r.observers.awaitedIndex.Load(), RunningCount: r.observers.runningCount.Load(),
		JobTerm: r.observers.jobTerm.Load(), NotifiedCount: r.observers.events.Count.Load(),
	}
	if watched := r.observers.watched.Load(); watched != nil {
		sample.WatchedTerm, sample.WatchedLeader = watched.Term, watched.Leader
	}
	if term, isLeader := r.group.CurrentTerm(); isLeader {
		sample.LedTerm, sample.MinAppVersion = term.Number(), term.MinAppVersion()
	}
	if job := r.group.Jobs()[0]; job.State == termraft.JobRunning {
		sample.ReportedJobTerm = job.Term
	}
	return sample
}

func (r *replica) startObservers() {
	for _, observe := range []func(){r.watchStatus, r.awaitIndexes, r.readChangeStream, r.watchEvents} {
		r.observers.runningCount.Add(1)
		go func() {
			defer r.observers.runningCount.Add(-1)
			observe()
		}()
	}
}

// writeObservation records event with the local state after it.
func (r *replica) writeObservation(event record.Event) {
	r.writeEvent(r.addState(event))
}

// watchStatus is sometimes a slow consumer.
func (r *replica) watchStatus() {
	for status := range r.group.Watch(context.Background()) {
		voters := slices.DeleteFunc(slices.Clone(status.Members), func(m termraft.Member) bool { return !m.Voter })
		r.writeObservation(record.Event{
			Kind: record.Watched, Term: status.Term, Value: uint64(status.Leader), Index: status.AppliedIndex,
			VoterCount: len(voters), IsDiverged: errors.Is(status.Err, termraft.ErrDiverged),
		})
		r.observers.watched.Store(&status)
		if rand.IntN(8) == 0 {
			time.Sleep(rand.N(r.node.CallInterval))
		}
	}
}

// awaitIndexes waits, without a deadline, for entries near the commit index, until the group stops.
func (r *replica) awaitIndexes() {
	for {
		time.Sleep(rand.N(8 * r.node.CallInterval))
		index := r.group.Status().CommitIndex
		if !r.isPolling {
			index += rand.Uint64N(4)
		}
		r.observers.awaitedIndex.Store(index)
		err := r.group.WaitApplied(context.Background(), index)
		r.observers.awaitedIndex.Store(0)
		if err == nil {
			r.writeObservation(record.Event{Kind: record.Awaited, Index: index})
		}
		if r.isStopped() {
			return
		}
	}
}

func (r *replica) isStopped() bool {
	running, _ := r.node.host.Group(r.groupID)
	return running != r.group
}
