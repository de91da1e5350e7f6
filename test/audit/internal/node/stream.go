//go:build linux

package node

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// streamReader rebuilds a replica's state from its change stream, so that the state proves what the stream has yielded.
type streamReader struct {
	*replica
	position, savedPosition streamPosition
}

type streamPosition struct {
	state state
	after termraft.Position
}

// readChangeStream follows docs/change-stream.md until the group stops. Some calls return to an earlier position.
func (r *replica) readChangeStream() {
	for s := (streamReader{replica: r}); !r.isStopped(); time.Sleep(rand.N(r.node.ElectionTimeout / 4)) {
		switch err := s.readEntries(); {
		case errors.Is(err, termraft.ErrCompacted):
			s.copyState()
		case errors.Is(err, termraft.ErrUnknownPosition):
			s.writeEvent(record.Event{Kind: record.Defect, Rule: "change stream", Text: err.Error()})
			return
		case err == nil && rand.IntN(8) == 0:
			s.position = s.savedPosition
		case rand.IntN(2) == 0:
			s.savedPosition = s.position
		}
	}
}

func (s *streamReader) copyState() {
	appliedIndex := s.group.Status().AppliedIndex
	s.mutex.Lock()
	copied, isUnverified := s.state, s.isUnverified
	s.mutex.Unlock()
	if isUnverified {
		return
	}
	if position, err := s.group.GetPosition(context.Background(), max(appliedIndex, copied.Index)); err == nil {
		s.position = streamPosition{copied, position}
	}
}

// maxPausingLag is the number of unread entries above which a reader stays in its loop. With a pause of up to ET/4 after
// every 200 entries, it would read at most 1,600 a second, and so take over 40 s for a log that it replays from the start.
const maxPausingLag = 5000

// readEntries is sometimes a slow reader, and sometimes leaves the loop with nil.
func (s *streamReader) readEntries() error {
	lastIndex := uint64(math.MaxUint64)
	if s.isPolling {
		lastIndex = s.getState().Index
	}
	if s.position.after.Index >= lastIndex {
		return nil
	}
	for entry, err := range s.group.ReadEntries(context.Background(), s.position.after) {
		if err != nil {
			return err
		}
		next, appliedCount := s.position.state.addEntry(entry), s.getState().Count
		s.position = streamPosition{next, entry.Position()}
		s.observers.streamedCount.Store(next.Count)
		clear(entry.Data) // the caller owns it
		if next.Count > appliedCount || rand.IntN(8) == 0 {
			s.writeEvent(record.Event{
				Kind: record.Streamed, Index: entry.Index, Count: next.Count, Digest: next.Digest, Value: appliedCount,
			})
		}
		switch draw := rand.IntN(200); {
		case draw == 0 && appliedCount <= next.Count+maxPausingLag || entry.Index >= lastIndex:
			return nil
		case draw == 1:
			time.Sleep(rand.N(s.node.CallInterval))
		}
	}
	s.writeEvent(record.Event{Kind: record.Defect, Rule: "change stream", Text: "the sequence ended without an error"})
	return nil
}
