package pebblestore

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// minExpiredIteratorAge spares the short listings if a View or a snapshot keeps the obsolete tables.
const minExpiredIteratorAge = 2 * flushInterval

var errIteratorExpired = errors.New("pebblestore: the listing has ended, because it kept obsolete tables on a volume that is almost full")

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
	iterator := &stateIterator{group: s.groupState, openedAt: time.Now(), semaphore: make(chan struct{}, 1)}
	iterator.unread.Start, iterator.unread.End = s.keys.makeRange([]byte(keys.Key), findEndKey(keys))
	iterator.snapshot = s.database.pebble.NewEventuallyFileOnlySnapshot([]pebble.KeyRange{iterator.unread})
	s.database.stateIterators.Store(iterator, nil)
	return iterator, nil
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

// stateIterator opens an iterator of Pebble only while it reads a chunk, since that keeps the memtables of all groups for
// as long as a watcher takes. Its snapshot keeps only their tables.
type stateIterator struct {
	group    *groupState
	openedAt time.Time
	// chunk holds the next keys, without their prefix, and their values. Its arrays are those of buffer.
	chunk  []stateRecord
	buffer []byte
	unread pebble.KeyRange

	// semaphore guards snapshot and endErr. The latter follows the last chunk, and is set when the former is closed.
	semaphore chan struct{}
	snapshot  *pebble.EventuallyFileOnlySnapshot
	endErr    error
}

type stateRecord struct{ key, value []byte }

// ReadNext implements termraft.StateIterator.
func (i *stateIterator) ReadNext() (key string, data []byte, err error) {
	if len(i.chunk) == 0 {
		if err := i.readChunk(); len(i.chunk) == 0 {
			return "", nil, err
		}
	}
	record := i.chunk[0]
	i.chunk = i.chunk[1:]
	return string(record.key), record.value, nil
}

// readChunk returns endErr.
func (i *stateIterator) readChunk() error {
	i.semaphore <- struct{}{}
	defer func() { <-i.semaphore }()
	if i.endErr != nil {
		return i.endErr
	}
	iterator, err := i.snapshot.NewIter(&pebble.IterOptions{LowerBound: i.unread.Start, UpperBound: i.unread.End})
	if err != nil {
		return err
	}
	i.buffer = i.buffer[:0]
	for iterator.First(); iterator.Valid() && len(i.buffer) < chunkBytes; iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil {
			break
		}
		key, start := iterator.Key()[len(i.group.keys.prefix):], len(i.buffer)
		i.buffer = append(append(i.buffer, key...), value...)
		i.chunk = append(i.chunk, stateRecord{key: i.buffer[start:][:len(key)], value: slices.Clip(i.buffer[start+len(key):])})
	}
	hasMore := iterator.Valid()
	if hasMore {
		i.unread.Start = bytes.Clone(iterator.Key())
	}
	if err = i.group.database.checkReadError(cmp.Or(err, iterator.Close())); err != nil || !hasMore {
		i.closeSnapshot(cmp.Or(err, io.EOF))
	}
	return i.endErr
}

func (i *stateIterator) closeSnapshot(endErr error) {
	if i.endErr == nil {
		i.endErr = cmp.Or(i.snapshot.Close(), endErr)
		i.group.database.stateIterators.Delete(i)
		i.group.database.hasClosedSnapshot.Store(true)
	}
}

func (i *stateIterator) endIteration(endErr error) {
	i.semaphore <- struct{}{}
	defer func() { <-i.semaphore }()
	i.closeSnapshot(endErr)
}

// Close implements termraft.StateIterator.
func (i *stateIterator) Close() error {
	i.endIteration(fs.ErrClosed)
	return nil
}

// expireOldestIterator frees the obsolete tables that only a slow watcher keeps, if those exceed freeBytes. liveBytes is
// the size of the other tables. Pebble's metrics omit the obsolete blob files.
func (d *Database) expireOldestIterator(liveBytes, freeBytes uint64) {
	var oldest *stateIterator
	for key := range d.stateIterators.Range {
		if iterator, _ := key.(*stateIterator); oldest == nil || iterator.openedAt.Before(oldest.openedAt) {
			oldest = iterator
		}
	}
	if oldest != nil && time.Since(oldest.openedAt) >= minExpiredIteratorAge && d.tableFiles.measureBytes() > liveBytes+freeBytes {
		oldest.endIteration(errIteratorExpired)
	}
}
