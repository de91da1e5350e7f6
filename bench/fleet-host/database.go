package main

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/objects"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// A key is one of these prefixes and a number of 4 bytes.
const (
	objectPrefix   = 'o' // the number is the object's key
	positionPrefix = 'p' // the number is 0; the value is replica.commandCount and the history's state
	slotPrefix     = 's' // the number is a slot of the scheduler's state; see replica
	keyBytes       = 5
)

// positionBytes is the length of the value of positionKey.
const positionBytes = 8 + history.StateSize

var positionKey = encodeKey(positionPrefix, 0)

func encodeKey(prefix byte, number uint32) []byte {
	return appendKey(make([]byte, 0, keyBytes), prefix, number)
}

func appendKey(buffer []byte, prefix byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, prefix), number)
}

type database struct{ *pebblestore.Database }

func openDatabase(options node.DatabaseOptions) (node.Database, error) {
	opened, err := pebblestore.Open(options.Directory, pebblestore.Options{
		Apply:     applyChange,
		Configure: func(settings *pebble.Options) { settings.FS = newVolumeFS(settings.FS, options) },
	})
	if err != nil {
		return nil, err
	}
	return database{opened}, nil
}

// NewReplica implements node.Database.
func (d database) NewReplica(group termraft.GroupID, machine *workload.RecordingMachine) node.StoredReplica {
	return &replica{Store: d.NewStore(group), group: group, machine: machine}
}

// MeasureCaches implements node.Database.
func (d database) MeasureCaches() report.CacheUsage {
	metrics := d.GetMetrics()
	usage := report.CacheUsage{Descriptors: metrics.Total().TablesCount + int64(metrics.BlobFiles.LiveCount) +
		metrics.FileCache.TableCount + metrics.FileCache.BlobFileCount}
	if !hasCgo {
		usage.HeapBytes = metrics.BlockCache.Size + int64(metrics.MemTable.Size+metrics.MemTable.ZombieSize)
	}
	return usage
}

// applyChange applies one of the changes that a replica derives from its entries. That is a key and its new value; or
// objectPrefix, the group and a command of package objects. The new value of positionKey follows in both cases.
func applyChange(batch *pebblestore.Batch, change termraft.Entry) (any, error) {
	positionOffset := len(change.Data) - positionBytes
	if err := batch.Set(positionKey, change.Data[positionOffset:]); err != nil {
		return nil, err
	}
	key := change.Data[:keyBytes]
	change.Data = change.Data[keyBytes:positionOffset]
	if key[0] != objectPrefix {
		return nil, batch.Set(key, change.Data)
	}
	return objects.ApplyCommand(objectBatch{batch}, termraft.GroupID(binary.BigEndian.Uint32(key[1:])), change)
}

// objectBatch implements objects.Store.
type objectBatch struct{ *pebblestore.Batch }

func (b objectBatch) CopyObject(key uint32) ([]byte, error) {
	return ignoreNotFound(b.Get(encodeKey(objectPrefix, key)))
}

func (b objectBatch) SetObject(key uint32, object []byte) error {
	return b.Set(encodeKey(objectPrefix, key), object)
}

func ignoreNotFound(value []byte, err error) ([]byte, error) {
	if errors.Is(err, pebblestore.ErrNotFound) {
		return nil, nil
	}
	return value, err
}
