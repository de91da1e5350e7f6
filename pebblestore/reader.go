package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// ErrNotFound is the error of a Get for a key that has no value.
var ErrNotFound = pebble.ErrNotFound

// keySpace holds the database keys of one group. Its id is the key of its applied index. One more byte makes the prefix
// of its values, the limit of those, which is also the start key of its chain, or the key of its label.
// stagedID follows the label, and holds the id of the staged snapshot that was committed last.
type keySpace struct{ index, prefix, limit, label, stagedID, end []byte }

func newKeySpace(group termraft.GroupID) keySpace {
	makeKey := func(suffix ...byte) []byte {
		return append(binary.BigEndian.AppendUint64(nil, uint64(group)), suffix...)
	}
	return keySpace{index: makeKey(), prefix: makeKey(0), limit: makeKey(1), label: makeKey(2), stagedID: makeKey(2, 0), end: makeKey(3)}
}

func (k *keySpace) makeRange(start, end []byte) (lower, upper []byte) {
	if end == nil {
		return slices.Concat(k.prefix, start), k.limit
	}
	return slices.Concat(k.prefix, start), slices.Concat(k.prefix, end)
}

// Reader reads the keys of one group. It is valid only during the call that it was passed to.
type Reader struct {
	group  *groupState
	source readSource
}

type readSource interface {
	getValue(key []byte) ([]byte, error)
	newIterator(bounds *pebble.IterOptions) (*pebble.Iterator, error)
}

func (r *Reader) checkError(err error) error { return r.group.database.checkReadError(err) }

// Get returns a copy of key's value, which is never nil, or [ErrNotFound].
func (r *Reader) Get(key []byte) ([]byte, error) {
	value, err := r.source.getValue(key)
	return value, r.checkError(err)
}

func readValue(source pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := source.Get(key)
	if err != nil {
		return nil, err
	}
	return bytes.Clone(normalizeValue(value)), closer.Close()
}

// normalizeValue replaces nil. Whether Pebble returns that for an empty value depends on how and where it is stored,
// which differs between replicas.
func normalizeValue(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

// Scan calls visit for the keys from start to before end, in ascending order, until it returns false. A nil end is no
// bound. The key and the value are valid only during that call.
func (r *Reader) Scan(start, end []byte, visit func(key, value []byte) bool) (err error) {
	var bounds pebble.IterOptions
	bounds.LowerBound, bounds.UpperBound = r.group.keys.makeRange(start, end)
	iterator, err := r.source.newIterator(&bounds)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(r.checkError(err), r.checkError(iterator.Close())) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key()[len(r.group.keys.prefix):], normalizeValue(value)) {
			return err
		}
	}
	return nil
}

// pinnedState is a point-in-time state of one group. Unlike a pebble.Snapshot, it keeps the keys that are excised later,
// and makes no compaction keep others.
type pinnedState struct {
	// origin is only cloned.
	origin *pebble.Iterator
	keys   *keySpace
}

// getValue implements readSource.
func (p pinnedState) getValue(key []byte) (value []byte, err error) {
	iterator, err := p.newIterator(nil)
	if err != nil {
		return nil, err
	}
	if iterator.SeekPrefixGE(slices.Concat(p.keys.prefix, key)) && bytes.Equal(iterator.Key()[len(p.keys.prefix):], key) {
		value = bytes.Clone(normalizeValue(iterator.Value()))
	}
	if err := iterator.Close(); err != nil {
		return nil, err
	}
	if value == nil {
		return nil, ErrNotFound
	}
	return value, nil
}

// newIterator implements readSource.
func (p pinnedState) newIterator(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	return p.origin.Clone(pebble.CloneOptions{IterOptions: bounds})
}

// pinState returns a reader of the group's current state, and the function that ends it.
func (g *groupState) pinState() (reader *Reader, release func() error, err error) {
	origin, err := g.database.pebble.NewIter(&pebble.IterOptions{LowerBound: g.keys.prefix, UpperBound: g.keys.limit})
	if err != nil {
		return nil, nil, err
	}
	return &Reader{group: g, source: pinnedState{origin, &g.keys}}, origin.Close, nil
}
