package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lorimer-scheduling/termraft"
)

// spaceCheckIntervalBytes is how much a restore writes between two measurements of the volume.
const spaceCheckIntervalBytes = 1 << 20

// tableSet is a directory of tables for one ingestion. Their names are their numbers.
type tableSet struct {
	directory  directory
	tableCount int
	// cacheEpoch, if not zero, is the one in which the cache has large values of the tables.
	cacheEpoch uint64
}

func (t tableSet) listPaths() (paths []string) {
	for number := range t.tableCount {
		paths = append(paths, t.directory.joinPath(strconv.Itoa(number)))
	}
	return paths
}

// tableSetWriter takes keys in ascending order. It fails with ENOSPC rather than take the space that a flush needs.
type tableSetWriter struct {
	tableSet
	database *Database
	// table is nil between two tables.
	table *sstable.Writer
	// reservation is nil if there is none.
	reservation *termraft.SpaceReservation
	// uncheckedBytes have been added since the last measurement, and recordedBytes is the size of table at that time.
	uncheckedBytes int
	recordedBytes  uint64
	// maxKeptBytes bounds the space that is left to a flush. It is zero before the first measurement.
	maxKeptBytes uint64
}

func (w *tableSetWriter) addRecord(key, value []byte) error {
	if w.table == nil {
		if err := w.startTable(); err != nil {
			return err
		}
	}
	if w.uncheckedBytes += len(key) + len(value); w.uncheckedBytes >= spaceCheckIntervalBytes {
		if err := w.checkSpace(); err != nil {
			return err
		}
	}
	if err := w.table.Set(key, value); err != nil {
		return err
	}
	if w.recordedBytes >= uint64(w.database.settings.TargetFileSizes[0]) {
		return w.finishTable()
	}
	return nil
}

func (w *tableSetWriter) startTable() error {
	d := w.database
	file, err := w.directory.fs.Create(w.directory.joinPath(strconv.Itoa(w.tableCount)), restoreCategory)
	if err != nil {
		return err
	}
	w.tableCount, w.recordedBytes = w.tableCount+1, 0
	options := d.settings.MakeWriterOptions(len(d.settings.Levels)-1, d.pebble.TableFormat())
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

func (w *tableSetWriter) checkSpace() error {
	tableBytes := max(w.table.Raw().EstimatedSize(), w.recordedBytes)
	if w.reservation != nil {
		w.reservation.RecordWritten(int64(tableBytes - w.recordedBytes))
	}
	freeBytes, flushBytes := w.database.flusher.measureFreeBytes(), w.database.flusher.countUncoveredBytes()
	if w.maxKeptBytes == 0 {
		// A flush that does not fit in any case gains nothing from a refusal, which would keep a small group from serving.
		if w.maxKeptBytes = math.MaxUint64; flushBytes > freeBytes+uint64(w.uncheckedBytes) {
			w.maxKeptBytes = freeBytes/2 + 1
		}
	}
	requiredBytes := min(flushBytes, w.maxKeptBytes) + uint64(w.uncheckedBytes+spaceCheckIntervalBytes)
	w.uncheckedBytes, w.recordedBytes = 0, tableBytes
	if freeBytes < requiredBytes {
		return fmt.Errorf("the database's volume has %d bytes free, and the restore needs at least %d: %w", freeBytes, requiredBytes, syscall.ENOSPC)
	}
	return nil
}

// finishTable syncs and closes the current table, if there is one.
func (w *tableSetWriter) finishTable() error {
	table := w.table
	if w.table = nil; table == nil {
		return nil
	}
	return table.Close()
}

func (w *tableSetWriter) removeFiles() error {
	_ = w.finishTable() // it repeats the error of a write
	return w.directory.fs.RemoveAll(w.directory.path)
}

// readTable verifies the checksums of all keys and values in the table at path, and passes them to visit.
func (d *Database) readTable(path string, visit func(key, value []byte) error) (err error) {
	file, err := d.directory.fs.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	source, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return err
	}
	table, err := sstable.NewReader(context.Background(), source, d.settings.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for record := iterator.First(); record != nil; record = iterator.Next() {
		value, _, err := record.Value(nil)
		if err = errors.Join(err, visit(record.K.UserKey, value)); err != nil {
			return err
		}
	}
	return iterator.Error()
}
