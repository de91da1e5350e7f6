// Package watchcheck holds a watchable state machine whose events reveal any gap, duplicate or reordering, and the check of
// one watcher's events.
package watchcheck

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"strconv"
	"strings"
	"sync"

	"github.com/lorimer-scheduling/termraft"
)

// Machine holds counters. A command is a list of keys, separated by spaces. It increments each, and emits its new value.
type Machine struct {
	mutex    sync.Mutex
	counters map[string]int
}

// NewMachine returns a machine without counters.
func NewMachine() *Machine { return &Machine{counters: map[string]int{}} }

// Apply implements termraft.StateMachine.
func (m *Machine) Apply(entry termraft.Entry) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key := range strings.FieldsSeq(string(entry.Data)) {
		m.counters[key]++
		entry.EmitEvent(key, strconv.AppendInt(nil, int64(m.counters[key]), 10))
	}
	return nil
}

// GetCounters returns a copy of the counters of keys.
func (m *Machine) GetCounters(keys termraft.KeySet) map[string]int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	counters := map[string]int{}
	if count, exists := m.counters[keys.Key]; exists {
		counters[keys.Key] = count
	}
	if keys.IsPrefix {
		maps.Copy(counters, m.counters)
		maps.DeleteFunc(counters, func(key string, _ int) bool { return !keys.Contains(key) })
	}
	return counters
}

// ListState implements termraft.StateLister.
func (m *Machine) ListState(keys termraft.KeySet, add func(string, []byte)) error {
	for key, count := range m.GetCounters(keys) {
		add(key, strconv.AppendInt(nil, int64(count), 10))
	}
	return nil
}

// Snapshot implements termraft.StateMachine.
func (m *Machine) Snapshot() (io.WriterTo, error) {
	content, err := json.Marshal(m.GetCounters(termraft.KeySet{IsPrefix: true}))
	return bytes.NewReader(content), err
}

// Restore implements termraft.StateMachine.
func (m *Machine) Restore(reader io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.counters)
	return json.NewDecoder(reader).Decode(&m.counters)
}
