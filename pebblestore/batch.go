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
type keySpace struct{ index, prefix, limit, label, end []byte }

func newKeySpace(group termraft.GroupID) keySpace {
	makeKey := func(suffix ...byte) []byte {
		return append(binary.BigEndian.AppendUint64(nil, uint64(group)), suffix...)
	}
	return keySpace{index: makeKey(), prefix: makeKey(0), limit: makeKey(1), label: makeKey(2), end: makeKey(3)}
}

func (k *keySpace) makeRange(start, end []byte) (lower, upper []byte) {
	if end == nil {
		return slices.Concat(k.prefix, start), k.limit
	}
	return slices.Concat(k.prefix, start), slices.Concat(k.prefix, end)
}

// Reader reads the keys of one group. It is valid only during the call that it was passed to.
type Reader struct {
	keys *keySpace
	// getSource lets a Batch build its index only once it is read.
	getSource  func() (pebble.Reader, error)
	checkError func(error) error
}

// Get returns a copy of key's value, which is never nil, or [ErrNotFound].
func (r *Reader) Get(key []byte) ([]byte, error) {
	source, err := r.getSource()
	if err != nil {
		return nil, err
	}
	value, err := readValue(source, slices.Concat(r.keys.prefix, key))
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
	source, err := r.getSource()
	if err != nil {
		return err
	}
	var bounds pebble.IterOptions
	bounds.LowerBound, bounds.UpperBound = r.keys.makeRange(start, end)
	iterator, err := source.NewIter(&bounds)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(r.checkError(err), r.checkError(iterator.Close())) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key()[len(r.keys.prefix):], normalizeValue(value)) {
			return err
		}
	}
	return nil
}

// Batch collects changes of one group, which are stored atomically with its applied index. Its reads see them. It is
// valid only during [Options].Apply, and copies the keys and the values that it gets.
type Batch struct {
	Reader
	database  *pebble.DB
	changes   *pebble.Batch
	keyBuffer []byte
}

func (b *Batch) makeKey(key []byte) []byte {
	b.keyBuffer = append(append(b.keyBuffer[:0], b.keys.prefix...), key...)
	return b.keyBuffer
}

// Set stores value under key.
func (b *Batch) Set(key, value []byte) error { return b.changes.Set(b.makeKey(key), value, nil) }

// Merge combines value with that of key. Pebble's default operator appends it.
func (b *Batch) Merge(key, value []byte) error { return b.changes.Merge(b.makeKey(key), value, nil) }

// Delete removes key, if it exists.
func (b *Batch) Delete(key []byte) error { return b.changes.Delete(b.makeKey(key), nil) }

// DeleteRange removes the keys from start to before end. A nil end is no bound.
func (b *Batch) DeleteRange(start, end []byte) error {
	lower, upper := b.keys.makeRange(start, end)
	return b.changes.DeleteRange(lower, upper, nil)
}

// ensureIndexed spares a batch that is only written the cost of an index.
func (b *Batch) ensureIndexed() (pebble.Reader, error) {
	if b.changes.Indexed() {
		return b.changes, nil
	}
	unindexed := b.changes
	b.changes = b.database.NewIndexedBatch()
	return b.changes, errors.Join(b.changes.Apply(unindexed, nil), unindexed.Close())
}
