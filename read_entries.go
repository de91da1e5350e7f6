package termraft

import (
	"context"
	"fmt"
	"iter"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrCompacted says that a snapshot has replaced an entry that [Group.ReadEntries] needs. Another replica may still
// have it.
var ErrCompacted = feed.ErrCompacted

// ErrUnknownPosition says that the group's log has another entry at a position. The position is from a history that a
// recovery or a restore has ended, or from an earlier group with the same id.
var ErrUnknownPosition = feed.ErrUnknownPosition

// Position returns the position of the entry, which names it for good.
func (e Entry) Position() Position { return Position{Index: e.Index, Term: e.Term} }

// GetPosition returns the position of the entry at index, once this replica has applied it. Use it only for an index
// that this replica's state or status has just given: an index alone names another entry after a recovery or a restore.
// It fails like [Group.ReadEntries].
func (g *Group) GetPosition(ctx context.Context, index uint64) (Position, error) {
	position, err := g.replica.GetPosition(ctx, index)
	return Position(position), wrapError(err, "get a position of group %d", g.ID())
}

// ReadEntries yields the entries that follow the position after and that this replica has applied, in order, and then
// waits for new ones. The zero Position precedes the first entry. The entries are exactly those that [StateMachine].Apply
// gets: it leaves out the library's own entries, and the duplicates of [Group.ProposeOnce]. Positions are the same on
// all replicas, so a reader can continue on another one. The caller owns each Data.
//
// The sequence ends only with one error: that of ctx, [ErrClosed], [ErrHalted], [ErrRemoved], a disk error,
// [ErrCompacted] or [ErrUnknownPosition]. After the last two, note [Status].AppliedIndex, then copy the state with the
// index of its last entry, and continue after the [Group.GetPosition] of the higher of the two indexes.
//
// A slow reader delays no proposal and no Apply. It delays the compaction of the log, but only until that has grown by
// 64 MiB and by eight times the size of the snapshot, or the disk is nearly full. Between two calls,
// every replica keeps the log within [Config].ChangeStreamRetention and ChangeStreamBytes.
func (g *Group) ReadEntries(ctx context.Context, after Position) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		reader := g.replica.OpenEntryReader(wire.Position(after))
		defer reader.Close()
		for {
			entry, err := reader.ReadCommand(ctx)
			if err != nil {
				yield(Entry{}, fmt.Errorf("termraft: read group %d after entry %d of term %d: %w",
					g.ID(), reader.GetPosition().Index, reader.GetPosition().Term, err))
				return
			}
			if !yield(Entry{Index: entry.Index, Term: entry.Term, Data: entry.Data}, nil) {
				return
			}
		}
	}
}
