package remote

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lookupRefreshesPerElectionTimeout bounds a host's catalog reads for one group or host, however many clients ask.
	lookupRefreshesPerElectionTimeout = 2
	// maxCachedLookups bounds the memory that clients can take by asking for arbitrary ids.
	maxCachedLookups = 1 << 16
)

// lookupCache holds the catalog's latest answers to one kind of question. An answer only chooses whom a client asks, and
// the client repeats a lookup that has not helped. So an old answer is returned at once, while a new one is fetched.
type lookupCache[ID comparable] struct {
	server *Server
	fetch  func(context.Context, ID) ([]byte, error)

	mutex   sync.Mutex
	entries map[ID]*lookupEntry
	// fetchCount counts the fetches that have begun.
	fetchCount atomic.Uint64
}

type lookupEntry struct {
	data []byte
	err  error
	// fetchNumber is the cache's fetchCount at the start of the last fetch that has ended.
	fetchNumber uint64
	// isFetched is nil, or closed at the end of the fetch in progress.
	isFetched chan struct{}
	refreshAt time.Time
}

// getAnswer is a controlRequest. It must wait only if the cache has no answer, or an outdated error.
func (c *lookupCache[ID]) getAnswer(id ID, mayWait bool) ([]byte, error) {
	entry := c.getEntry(id, mayWait)
	return entry.data, entry.err
}

// confirmError replaces an error of getAnswer by data, or by the error of a fetch that has begun after fetchCount had the value
// earlierCount. It waits for the next refresh, and so causes no additional fetch.
func (c *lookupCache[ID]) confirmError(ctx context.Context, id ID, earlierCount uint64) ([]byte, error) {
	for ctx.Err() == nil {
		entry := c.getEntry(id, true)
		if entry.err == nil || entry.fetchNumber > earlierCount || isCatalogSilent(entry.err) {
			return entry.data, entry.err
		}
		sleepFor(ctx, time.Until(entry.refreshAt))
	}
	return nil, errAbandoned
}

func (c *lookupCache[ID]) getEntry(id ID, mayWait bool) lookupEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[id]
	if entry == nil {
		if c.entries == nil || len(c.entries) == maxCachedLookups {
			c.entries = map[ID]*lookupEntry{}
		}
		entry = &lookupEntry{}
		c.entries[id] = entry
	}
	if entry.isFetched == nil && !time.Now().Before(entry.refreshAt) {
		// A fetch outlives the request, and so needs a slot of its own.
		if !c.server.controlSlots.TryAcquire(1) {
			return lookupEntry{err: errControlOverloaded}
		}
		entry.isFetched = make(chan struct{})
		go c.refreshEntry(entry, id)
	}
	if isFetched := entry.isFetched; isFetched != nil && entry.data == nil {
		if !mayWait {
			return lookupEntry{err: errMustWait}
		}
		c.mutex.Unlock()
		<-isFetched
		c.mutex.Lock()
	}
	return *entry
}

func (c *lookupCache[ID]) refreshEntry(entry *lookupEntry, id ID) {
	defer c.server.controlSlots.Release(1)
	fetchNumber := c.fetchCount.Add(1)
	data, err := c.fetch(c.server.closed, id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.data == nil || !isCatalogSilent(err) {
		entry.data, entry.err = data, err
	}
	entry.fetchNumber = fetchNumber
	close(entry.isFetched)
	entry.isFetched = nil
	entry.refreshAt = time.Now().Add(c.server.electionTimeout / lookupRefreshesPerElectionTimeout)
}
