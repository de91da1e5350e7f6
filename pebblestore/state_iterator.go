package pebblestore

import (
	"cmp"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// IterateKeys returns a point-in-time view of the stored keys and values. A store is not watchable by itself, because that would
// show its keys to remote clients. Embed it in a type whose OpenStateIterator calls this; see [termraft.StateIteratorOpener].
func (s *Store) IterateKeys(keys termraft.KeySet) (termraft.StateIterator, error) {
	if err := s.drainBuffer(); err != nil {
		return nil, err
	}
	s.readMutex.RLock()
	defer s.readMutex.RUnlock()
	if s.isPartial {
		return nil, ErrUnavailable
	}
	var bounds pebble.IterOptions
	bounds.LowerBound, bounds.UpperBound = s.keys.makeRange([]byte(keys.Key), findEndKey(keys))
	iterator, err := s.database.pebble.NewIter(&bounds)
	if err != nil {
		return nil, err
	}
	return &stateIterator{iterator: iterator, database: s.database, prefixLength: len(s.keys.prefix)}, nil
}

// findEndKey returns the least key that follows all of keys, or nil if there is none.
func findEndKey(keys termraft.KeySet) []byte {
	end := []byte(keys.Key)
	if !keys.IsPrefix {
		return append(end, 0)
	}
	for i := len(end) - 1; i >= 0; i-- {
		if end[i]++; end[i] != 0 {
			return end[:i+1]
		}
	}
	return nil
}

type stateIterator struct {
	iterator     *pebble.Iterator
	database     *Database
	isStarted    bool
	prefixLength int
}

// ReadNext implements termraft.StateIterator.
func (i *stateIterator) ReadNext() (key string, data []byte, err error) {
	var isValid bool
	if i.isStarted {
		isValid = i.iterator.Next()
	} else {
		isValid, i.isStarted = i.iterator.First(), true
	}
	if !isValid {
		return "", nil, cmp.Or(i.iterator.Error(), io.EOF)
	}
	data, err = i.iterator.ValueAndErr()
	return string(i.iterator.Key()[i.prefixLength:]), data, i.database.checkReadError(err)
}

// Close implements termraft.StateIterator.
func (i *stateIterator) Close() error { return i.iterator.Close() }
