package deadline

import (
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// slotsPerChunk makes a chunk 512 bytes.
const slotsPerChunk = 63

// watchChunk holds calls in progress. A call clears its slot when it ends, so the watchdog neither keeps it in memory
// nor has to read it. A slot is used once.
type watchChunk struct {
	slots [slotsPerChunk]atomic.Pointer[request.Request]
	next  *watchChunk
}

// expireCalls ends the calls that started at or before expiredBefore, and reports whether any other is in progress.
func (c *watchChunk) expireCalls(expiredBefore time.Duration) (hasCalls bool) {
	for i := range c.slots {
		switch call := c.slots[i].Load(); {
		case call == nil:
		case call.StartedAt <= expiredBefore:
			call.Abort(request.ErrTimeout)
		default:
			hasCalls = true
		}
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

// expireAndTake empties source, ends its overdue calls, and adds the chunks that still have a call to l.
func (l *chunkList) expireAndTake(source *chunkList, expiredBefore time.Duration) {
	for source.first != nil {
		if chunk := source.popChunk(); chunk.expireCalls(expiredBefore) {
			l.pushChunk(chunk)
		}
	}
}
