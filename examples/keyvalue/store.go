package main

import (
	"bytes"
	"encoding/gob"
	"io"
	"maps"
	"strings"
	"sync"

	"github.com/lorimer-scheduling/termraft"
)

// store is the state machine. The mutex is for HTTP handlers, which read while Apply runs.
type store struct {
	mutex  sync.RWMutex
	values map[string]string
}

func newStore() *store { return &store{values: map[string]string{}} }

// Apply runs the command KEY=VALUE.
func (s *store) Apply(entry termraft.Entry) any {
	key, value, _ := strings.Cut(string(entry.Data), "=")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values[key] = value
	return nil
}

// Snapshot copies the map, and leaves the encoding to WriteTo, which does not delay Apply.
func (s *store) Snapshot() (io.WriterTo, error) { return storeView(maps.Clone(s.values)), nil }

func (s *store) Restore(reader io.Reader) error {
	values := map[string]string{}
	err := gob.NewDecoder(reader).Decode(&values)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values = values
	return err
}

func (s *store) getValue(key string) (value string, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	value, found = s.values[key]
	return value, found
}

type storeView map[string]string

func (v storeView) WriteTo(writer io.Writer) (int64, error) {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(map[string]string(v)); err != nil {
		return 0, err
	}
	return buffer.WriteTo(writer)
}
