package termraft

import (
	"context"
	"fmt"
	"iter"

	"github.com/lorimer-scheduling/termraft/internal/feed"
)

// ErrCompacted says that a snapshot has replaced an entry that [Group.ReadEntries] needs. Another replica may still
// have it.
var ErrCompacted = feed.ErrCompacted

// ReadEntries yields the entries after afterIndex that this replica has applied, in order, and then waits for new ones.
// They are exactly those that [StateMachine].Apply gets: it leaves out the library's own entries, and the duplicates of
// [Group.ProposeOnce]. Indexes are the same on all replicas, so a reader can continue on another one. The caller owns
// each Data.
//
// The sequence ends only with one error: that of ctx, [ErrClosed], [ErrHalted], [ErrRemoved], a disk error or
// [ErrCompacted]. After ErrCompacted, note [Status].AppliedIndex, then copy the state with the index of its last entry,
// and continue after the higher of the two indexes.
//
// A slow reader delays no proposal and no Apply. It delays the compaction of the log, but only until that has grown by
// 64 MiB and by eight times the size of the snapshot, or the disk is nearly full. The log is not kept between two calls.
func (g *Group) ReadEntries(ctx context.Context, afterIndex uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		reader := g.replica.OpenEntryReader(max(afterIndex, afterIndex+1)) // the sum can overflow
		defer reader.Close()
		for {
			entry, err := reader.ReadCommand(ctx)
			if err != nil {
				yield(Entry{}, fmt.Errorf("termraft: read entry %d of group %d: %w", reader.GetNextIndex(), g.ID(), err))
				return
			}
			if !yield(Entry{Index: entry.Index, Term: entry.Term, Data: entry.Data}, nil) {
				return
			}
		}
	}
}
