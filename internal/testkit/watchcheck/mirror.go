package watchcheck

import (
	"fmt"
	"maps"
	"strconv"
	"sync"

	"github.com/lorimer-scheduling/termraft"
)

// Mirror rebuilds the counters of Keys from one watch, and checks each event. It is safe for concurrent use.
type Mirror struct {
	Keys termraft.KeySet

	mutex                   sync.Mutex
	counters                map[string]int
	cursor                  termraft.Cursor
	isSynced                bool
	resetCount, changeCount int
}

// AddEvent returns an error if event cannot follow the earlier ones.
func (m *Mirror) AddEvent(event termraft.Event) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, _ := strconv.Atoi(string(event.Data))
	previous, isKnown := m.counters[event.Key]
	hasCursor, isValid := event.Cursor != termraft.Cursor{}, false
	switch event.Kind {
	case termraft.EventReset:
		isValid = !hasCursor
		m.counters, m.isSynced = map[string]int{}, false
		m.resetCount++
	case termraft.EventState:
		if isValid = m.counters != nil && !m.isSynced && !isKnown && !hasCursor && m.Keys.Contains(event.Key); isValid {
			m.counters[event.Key] = value
		}
	case termraft.EventSynced:
		isValid = m.counters != nil && !m.isSynced && hasCursor
		m.isSynced = true
	case termraft.EventChange:
		isLater := event.Cursor.Index > m.cursor.Index || event.Cursor.Index == m.cursor.Index && event.Cursor.Ordinal > m.cursor.Ordinal
		if isValid = m.isSynced && value == previous+1 && isLater && m.Keys.Contains(event.Key); isValid {
			m.counters[event.Key] = value
			m.changeCount++
		}
	}
	if !isValid {
		return fmt.Errorf("the watch of %+v has a %v event of key %.64q with value %q and cursor %v, after value %d and cursor %v",
			m.Keys, event.Kind, event.Key, event.Data, event.Cursor, previous, m.cursor)
	}
	m.cursor = event.Cursor
	return nil
}

// GetCursor returns that of the last event.
func (m *Mirror) GetCursor() termraft.Cursor {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.cursor
}

// CountEvents returns the numbers of resets, including the first, and of changes.
func (m *Mirror) CountEvents() (resetCount, changeCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.resetCount, m.changeCount
}

// HasCounters reports whether the mirror is synced and holds expected.
func (m *Mirror) HasCounters(expected map[string]int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isSynced && maps.Equal(m.counters, expected)
}
