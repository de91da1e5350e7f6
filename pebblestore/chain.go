package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
)

// Pebble opens without an error if one of its log files or the last record of its manifest is lost. It then has later
// batches without earlier ones, so the applied index proves nothing. A group's batches therefore form a chain: the
// first one stores a start key, and each one replaces the marker key of its predecessor by its own. Unless the stored
// batches are a prefix of the written ones, the start key is missing or two markers exist.
//
// A marker's key is the start key and a serial number. Its value is the applied index and the history tag of its batch.

var errMissingBatch = errors.New("a batch is missing, although a later one is stored")

// chain holds the serial number of a group's last marker, if it has one.
type chain struct {
	serial    uint64
	hasMarker bool
}

func (k *keySpace) makeMarker(serial uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(k.limit), serial)
}

func encodeMarker(appliedIndex uint64, historyTag string) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(historyTag)), appliedIndex), historyTag...)
}

// appendBatch makes changes the next batch of the chain.
func (c *chain) appendBatch(changes *pebble.Batch, keys *keySpace, value []byte) (err error) {
	if c.hasMarker {
		err = changes.SingleDelete(keys.makeMarker(c.serial), nil) // a flush drops it together with the marker
	} else {
		*c = startChain()
		err = changes.Set(keys.limit, nil, nil)
	}
	c.serial++
	return errors.Join(err, changes.Set(keys.makeMarker(c.serial), value, nil))
}

// startChain draws the serial number: if the deletion of an earlier chain is lost, its marker must stay beside the new one.
func startChain() chain { return chain{serial: rand.Uint64(), hasMarker: true} }

// marker is the last marker of a chain. Its value is nil if the group has no chain.
type marker struct {
	serial uint64
	value  []byte
}

func (m marker) hasIndex(index uint64) bool {
	return len(m.value) >= 8 && binary.BigEndian.Uint64(m.value) == index
}

// getTag returns "" unless the marker is that of the batch with index.
func (m marker) getTag(index uint64) string {
	if !m.hasIndex(index) {
		return ""
	}
	return string(m.value[8:])
}

// verifyChain returns the group's marker, or errMissingBatch.
func verifyChain(source pebble.Reader, keys *keySpace) (last marker, err error) {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: keys.limit, UpperBound: keys.label})
	if err != nil {
		return last, err
	}
	var startCount, markerCount int
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if serial := iterator.Key()[len(keys.limit):]; len(serial) == 8 {
			markerCount++
			last = marker{serial: binary.BigEndian.Uint64(serial), value: bytes.Clone(iterator.Value())}
		} else {
			startCount++
		}
	}
	if err = iterator.Close(); err == nil && markerCount != startCount {
		err = fmt.Errorf("%w: %d start keys and %d markers", errMissingBatch, startCount, markerCount)
	}
	return last, err
}

// adoptGroups extends the chains of groups, whose last batches are from a release that has no chains. It flushes, so
// that a manifest which loses the tables with those batches also loses the new ones.
func (d *Database) adoptGroups(groups []termraft.GroupID) error {
	if len(groups) == 0 {
		return nil
	}
	for _, group := range groups {
		store := d.NewStore(group)
		index, err := store.LoadAppliedIndex()
		if err != nil {
			return err
		}
		store.batch.resetChanges()
		if err := store.commitBatch(index); err != nil {
			return err
		}
	}
	return d.Flush()
}
