package watch

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
)

const (
	// segmentBytes is the least size of the events that a Hub charges at once, and so what it may hold beyond the limit.
	segmentBytes = 4 << 10
	// coresPerListingSlot leaves most cores to proposals while many watches begin.
	coresPerListingSlot = 4
	// maxSlotTime is the time after which a listing no longer counts against the slots. It is then blocked, not busy.
	maxSlotTime = 20 * time.Millisecond
	// eventRetention is the age at which an event is dropped below the limit too, unless an open watcher has yet to read it.
	eventRetention = 10 * time.Minute
	expiryInterval = time.Minute
)

// Budget holds the limits that the hubs of one host share. The host's oldest events are evicted first, so all groups
// retain the same time span, whatever their rates.
type Budget struct {
	limitBytes   int
	listingSlots chan struct{}

	mutex      sync.Mutex
	segments   fifo.Queue[segment]
	eventBytes int
	// expiryCount counts the calls of expireEvents, of which one is scheduled while isExpiring.
	expiryCount int
	isExpiring  bool

	watcherCount, stateBytes               atomic.Int64
	eventCount, listingCount, overrunCount atomic.Uint64
}

// segment stands for the events of hub between the previous segment and endSequence.
type segment struct {
	hub         *Hub
	endSequence uint64
	size        int
	expiryCount int // of the Budget, when the segment was added
}

// NewBudget returns a budget of limitBytes for events, and as much for listed states that watchers have not read.
func NewBudget(limitBytes int) *Budget {
	return &Budget{limitBytes: limitBytes, listingSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerListingSlot))}
}

// addSegment charges added, and evicts the oldest events beyond the limit. The caller holds no hub's mutex.
func (b *Budget) addSegment(added segment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added.expiryCount = b.expiryCount
	b.segments.Push(added)
	for b.eventBytes += added.size; b.eventBytes > b.limitBytes; {
		b.evictOldestSegment()
	}
	if !b.isExpiring {
		b.isExpiring = true
		time.AfterFunc(expiryInterval, b.expireEvents)
	}
}

func (b *Budget) evictOldestSegment() {
	oldest := b.segments.GetItems()[0]
	oldest.hub.evictEvents(oldest.endSequence)
	b.eventBytes -= oldest.size
	b.segments.Drop(1)
}

// expireEvents evicts the segments that are older than eventRetention, up to the first that a watcher needs. It releases the mutex
// after each, because Apply waits for that.
func (b *Budget) expireEvents() {
	firstUnread := map[*Hub]uint64{}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.expiryCount++; b.segments.GetLength() > 0; b.mutex.Lock() {
		oldest := b.segments.GetItems()[0]
		if b.expiryCount-oldest.expiryCount <= int(eventRetention/expiryInterval) {
			break
		}
		if _, isKnown := firstUnread[oldest.hub]; !isKnown {
			firstUnread[oldest.hub] = oldest.hub.findFirstUnreadSequence()
		}
		if firstUnread[oldest.hub] < oldest.endSequence {
			break
		}
		b.evictOldestSegment()
		b.mutex.Unlock()
	}
	b.segments.ShrinkNow()
	if b.isExpiring = b.segments.GetLength() > 0; b.isExpiring {
		time.AfterFunc(expiryInterval, b.expireEvents)
	}
}

// hasSpaceForState reports whether a listed state of size bytes, which has been charged, may stay. One of any size may while the
// rest takes at most half the limit.
func (b *Budget) hasSpaceForState(size int) bool {
	total := b.stateBytes.Load()
	return total <= int64(b.limitBytes) || total-int64(size) <= int64(b.limitBytes/2)
}

// runInSlot runs list once few other listings of the host are running.
func (b *Budget) runInSlot(list func()) {
	b.listingSlots <- struct{}{}
	release := func() { <-b.listingSlots }
	timer := time.AfterFunc(maxSlotTime, release)
	defer func() {
		if timer.Stop() {
			release()
		}
	}()
	list()
}

// Usage holds the gauges and the counters of a Budget.
type Usage struct {
	WatcherCount, EventBytes, StateBytes   int64
	EventCount, ListingCount, OverrunCount uint64
}

// GetUsage returns the current values.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return Usage{
		WatcherCount: b.watcherCount.Load(), EventBytes: int64(b.eventBytes), StateBytes: b.stateBytes.Load(),
		EventCount: b.eventCount.Load(), ListingCount: b.listingCount.Load(), OverrunCount: b.overrunCount.Load(),
	}
}
