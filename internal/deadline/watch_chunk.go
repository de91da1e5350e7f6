package deadline

import (
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// slotsPerChunk makes a chunk 512 bytes.
const slotsPerChunk = 62

// watchChunk holds calls in progress. A call clears its slot when it ends, so the watchdog neither keeps it in memory
// nor has to read it.
type watchChunk struct {
	slots [slotsPerChunk]atomic.Pointer[request.Request]
	// earliestStart is the least StartedAt of the calls that have had a slot.
	earliestStart time.Duration
	next          *watchChunk
}

// addCall puts call in the unused slot at index.
func (c *watchChunk) addCall(index int, call *request.Request) {
	if index == 0 || call.StartedAt < c.earliestStart {
		c.earliestStart = call.StartedAt
	}
	call.PublishUntilDone(&c.slots[index])
}

// expireCalls ends the calls that started at or before expiredBefore, and reports whether any other is in progress.
func (c *watchChunk) expireCalls(expiredBefore time.Duration) (hasCalls bool) {
	for i := range c.slots {
		slot := &c.slots[i]
		if call := slot.Load(); call != nil && c.earliestStart <= expiredBefore && call.RetainIfPublished(slot) {
			if call.StartedAt <= expiredBefore {
				call.Abandon(request.ErrTimeout)
			}
			call.Release()
		}
		hasCalls = hasCalls || slot.Load() != nil
	}
	return hasCalls
}

// chunkList is a queue of chunks that allocates nothing. Its order makes the first call of a batch end before the others.
type chunkList struct {
	first, last *watchChunk
}

func (l *chunkList) pushChunk(chunk *watchChunk) {
	if l.first == nil {
		l.first = chunk
	} else {
		l.last.next = chunk
	}
	l.last = chunk
}

// popChunk removes the first chunk of a list that is not empty.
func (l *chunkList) popChunk() *watchChunk {
	chunk := l.first
	l.first, chunk.next = chunk.next, nil
	return chunk
}

// expireAndTake empties source, ends its overdue calls, and adds the chunks that still have a call to l, and the others
// to emptied.
func (l *chunkList) expireAndTake(source, emptied *chunkList, expiredBefore time.Duration) {
	for source.first != nil {
		if chunk := source.popChunk(); chunk.expireCalls(expiredBefore) {
			l.pushChunk(chunk)
		} else {
			emptied.pushChunk(chunk)
		}
	}
}
