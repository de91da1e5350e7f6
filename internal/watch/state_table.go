package watch

import (
	"bytes"
	"sync"
)

// pointerBytes is what each listing needs for an entry that it shares.
const pointerBytes = 8

// stateEntry is the state of one key. key and data are immutable.
type stateEntry struct {
	key            string
	data           []byte
	referenceCount int // the mutex of the stateTable guards it
}

func (e *stateEntry) getSize() int { return eventOverheadBytes + len(e.key) + len(e.data) }

// stateTable lets the listings of a hub share their equal entries, and charges each entry once. A further watcher of a state
// then costs only a pointer for each key, and the keys that have changed meanwhile.
type stateTable struct {
	budget *Budget

	mutex sync.Mutex
	// latestEntries holds the last entry that was added for each key, while that has a reference.
	latestEntries map[string]*stateEntry
}

// acquireEntry returns the shared entry that equals entry, which may be entry itself, and the bytes that it has charged.
func (t *stateTable) acquireEntry(entry *stateEntry) (shared *stateEntry, addedBytes int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if shared = t.latestEntries[entry.key]; shared == nil || !bytes.Equal(shared.data, entry.data) {
		if t.latestEntries == nil {
			t.latestEntries = map[string]*stateEntry{}
		}
		shared, t.latestEntries[entry.key], addedBytes = entry, entry, entry.getSize()
		t.budget.stateBytes.Add(int64(addedBytes))
	}
	shared.referenceCount++
	return shared, addedBytes
}

// releaseEntries undoes acquireEntry for each of entries, and clears them.
func (t *stateTable) releaseEntries(entries []*stateEntry) {
	for _, entry := range entries {
		t.mutex.Lock()
		if entry.referenceCount--; entry.referenceCount == 0 {
			t.budget.stateBytes.Add(-int64(entry.getSize()))
			if t.latestEntries[entry.key] == entry {
				delete(t.latestEntries, entry.key)
			}
			if len(t.latestEntries) == 0 {
				t.latestEntries = nil // a map never shrinks
			}
		}
		t.mutex.Unlock()
	}
	clear(entries)
}
