package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// isDamage reports whether err says that stored data is lost or wrong.
func isDamage(err error) bool {
	causes := []error{errMissingBatch, errLostSequenceNumber, errDamagedBlobFile, pebble.ErrDBDoesNotExist, pebble.ErrDBNotPristine}
	return err != nil && (pebble.IsCorruptionError(err) || vfs.IsDataLoss(err) ||
		slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) ||
		strings.Contains(err.Error(), "object size mismatch")) // Pebble has no error value for a truncated table
}

// openReadOnly changes no file, and its reads return the errors of damaged tables.
func openReadOnly(directory string, settings *pebble.Options) (*pebble.DB, error) {
	settings = settings.Clone()
	settings.ReadOnly = true
	settings.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	settings.Experimental.CompactionScheduler = nil // it serves one database
	source, err := pebble.Open(directory, settings)
	if err != nil {
		return nil, err
	}
	if err := checkSequenceNumber(source); err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return source, nil
}

var errLostSequenceNumber = errors.New("the manifest has lost its last sequence number")

// checkSequenceNumber fails if a table of source has keys that reads do not see yet, and that would override later writes.
// The first record of a manifest lists the tables, but only the others have the last sequence number.
func checkSequenceNumber(source *pebble.DB) error {
	snapshot := source.NewSnapshot()
	defer func() { _ = snapshot.Close() }() // it only leaves a list
	nextNumber, version := source.Metrics().Snapshots.EarliestSeqNum, source.DebugCurrentVersion()
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			if table.LargestSeqNum >= nextNumber {
				return fmt.Errorf("%w: the next one is %d, but table %s has %d", errLostSequenceNumber, nextNumber, table.TableNum, table.LargestSeqNum)
			}
		}
	}
	return nil
}

// inventory is what verifyDatabase has found.
type inventory struct {
	serials map[termraft.GroupID]uint64
	// unchainedGroups lists the groups whose last batch has no marker.
	unchainedGroups []termraft.GroupID
	// unlistedTables has the names of the tables that the manifest lacks.
	unlistedTables []string
}

// verifyDatabase checks the chains of all groups. It must precede a writable open, which deletes the tables that a
// damaged or missing manifest does not list.
func verifyDatabase(path string, settings *pebble.Options) (found inventory, err error) {
	found.serials = map[termraft.GroupID]uint64{}
	names, err := settings.FS.List(path)
	hasData := func(name string) bool { return isTableFile(name) || strings.HasSuffix(name, ".log") }
	if err != nil || !slices.ContainsFunc(names, hasData) && !hasManifestMarker(names) {
		return found, err
	}
	source, err := openReadOnly(path, settings)
	if err != nil {
		return found, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	if err := (directory{fs: settings.FS, path: path}).verifyBlobFiles(source); err != nil {
		return found, err
	}
	found.unlistedTables = findUnlistedTables(source, names)
	for next := termraft.GroupID(0); ; next++ {
		group, isFound, err := findGroup(source, next)
		if !isFound {
			return found, err
		}
		if err := found.addGroup(source, group); err != nil {
			return found, fmt.Errorf("group %d: %w", group, err)
		}
		if next = group; next == math.MaxUint64 {
			return found, nil
		}
	}
}

func hasManifestMarker(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })
}

func (i *inventory) addGroup(source pebble.Reader, group termraft.GroupID) error {
	keys := newKeySpace(group)
	last, err := verifyChain(source, &keys)
	if err != nil {
		return err
	}
	if last.value != nil {
		i.serials[group] = last.serial
	}
	index, err := readAppliedIndex(source, &keys)
	if index != 0 && !last.hasIndex(index) {
		i.unchainedGroups = append(i.unchainedGroups, group)
	}
	return err
}

// findGroup returns the lowest id, from first on, of a group that has a key.
func findGroup(source pebble.Reader, first termraft.GroupID) (group termraft.GroupID, isFound bool, err error) {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: newKeySpace(first).index})
	if err != nil {
		return 0, false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	switch {
	case !iterator.First():
		return 0, false, nil
	case len(iterator.Key()) < 8:
		return 0, false, fmt.Errorf("the key %q has no group id; the database is not one of pebblestore", iterator.Key())
	}
	return termraft.GroupID(binary.BigEndian.Uint64(iterator.Key())), true, nil
}
