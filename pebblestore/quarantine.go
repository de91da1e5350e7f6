package pebblestore

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// A damaged database may be the last copy of a group, so its files move into a subdirectory, and its undamaged groups
// are copied to a new database. The subdirectory's name is the step that Open continues with.
const (
	quarantineMoving  = "quarantine-moving"
	quarantineCopying = "quarantine-copying"
	quarantinedPrefix = "quarantined-"
)

// markDamaged makes the next Open quarantine the database.
func (d directory) markDamaged() error {
	if err := d.fs.MkdirAll(d.joinPath(quarantineMoving), 0o755); err != nil {
		return err
	}
	return d.syncEntries()
}

// moveFiles empties a directory that is marked as damaged. The caller holds its lock.
func (d directory) moveFiles() error {
	names, err := d.fs.List(d.path)
	if err != nil || !slices.Contains(names, quarantineMoving) {
		return err
	}
	for _, name := range names {
		info, err := d.fs.Stat(d.joinPath(name))
		if err == nil && !info.IsDir() && name != "LOCK" {
			err = d.fs.Rename(d.joinPath(name), d.joinPath(quarantineMoving, name))
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(d.syncEntries(quarantineMoving), d.syncEntries()); err != nil {
		return err
	}
	if slices.Contains(names, quarantineCopying) { // the damaged database is itself an unfinished copy
		return d.renameEntry(quarantineMoving, makeQuarantinedName())
	}
	return d.renameEntry(quarantineMoving, quarantineCopying)
}

func makeQuarantinedName() string {
	return quarantinedPrefix + time.Now().UTC().Format("20060102T150405.000000000Z")
}

// verifyOrQuarantine leaves a database whose chains are intact, which may be an empty one.
func (d directory) verifyOrQuarantine(settings *pebble.Options) (found inventory, err error) {
	if settings.Lock == nil {
		settings = settings.Clone()
		if settings.Lock, err = pebble.LockDirectory(d.path, d.fs); err != nil {
			return found, err
		}
		defer func() { err = errors.Join(err, settings.Lock.Close()) }()
	}
	isMarked, err := d.hasEntry(quarantineMoving)
	if err == nil && !settings.ReadOnly {
		err = errors.Join(d.removeLinks(), d.removeDamagedOptions())
	}
	if err != nil {
		return found, err
	}
	damage := errors.New("an earlier run has found damage")
	if !isMarked {
		if found, damage = verifyDatabase(d.path, settings); damage == nil && !settings.ReadOnly {
			return found, d.prepareManifest(found.unlistedTables)
		} else if !isDamage(damage) {
			return found, damage
		}
	}
	if settings.ReadOnly || settings.WALDir != "" || settings.WALFailover != nil {
		return found, fmt.Errorf("the database is damaged; move its directories away, so that the other replicas restore it: %w", damage)
	}
	guard.GetDefaultLogger().Error("the database is damaged, and is being quarantined", "directory", d.path, "error", damage)
	if err := d.markDamaged(); err != nil {
		return found, err
	}
	if err := d.moveFiles(); err != nil {
		return found, err
	}
	return verifyDatabase(d.path, settings)
}

// salvageGroups finishes a quarantine, if one is in progress. A damaged group is left empty, so its host replays the
// log or asks for a snapshot.
func (d *Database) salvageGroups(settings *pebble.Options) error {
	if isCopying, err := d.directory.hasEntry(quarantineCopying); !isCopying {
		return err
	}
	path := d.directory.joinPath(quarantineCopying)
	guard.GetDefaultLogger().Warn("copying the undamaged groups of a quarantined database; if the volume lacks the space, move it away",
		"directory", path)
	settings = settings.Clone()
	settings.Lock = nil
	source, err := openReadOnly(path, settings)
	switch {
	case isDamage(err):
		guard.GetDefaultLogger().Error("no group of the quarantined database can be read", "error", err)
	case err != nil:
		return err
	default:
		if err := errors.Join(d.copyGroups(source), source.Close()); err != nil {
			return err
		}
	}
	if err := d.Flush(); err != nil {
		return err
	}
	return d.directory.renameEntry(quarantineCopying, makeQuarantinedName())
}

func (d *Database) copyGroups(source *pebble.DB) error {
	for next := termraft.GroupID(0); ; next++ {
		group, isFound, err := findGroup(source, next)
		switch {
		case isDamage(err):
			group = findLastUnreadableID(source, next)
			guard.GetDefaultLogger().Error("groups of the quarantined database are damaged", "first", next, "last", group, "error", err)
		case err != nil || !isFound:
			return err
		default:
			if err := d.NewStore(group).copyGroup(source); err != nil {
				return fmt.Errorf("copy group %d: %w", group, err)
			}
		}
		if next = group; next == math.MaxUint64 {
			return nil
		}
	}
}

// findLastUnreadableID returns the end of the ids, from first on, at which findGroup meets damage. Ids may be sparse, so
// it uses an exponential search.
func findLastUnreadableID(source pebble.Reader, first termraft.GroupID) termraft.GroupID {
	last := first
	for step := termraft.GroupID(1); step != 0; {
		if step <= math.MaxUint64-last {
			if _, _, err := findGroup(source, last+step); isDamage(err) {
				last, step = last+step, max(step, 2*step)
				continue
			}
		}
		step /= 2
	}
	return last
}

// copyGroup keeps the label of a damaged group too, so that another cluster's database stays recognizable.
func (s *Store) copyGroup(source *pebble.DB) error {
	err := s.copyState(source)
	if isDamage(err) {
		guard.GetDefaultLogger().Error("a group of the quarantined database is damaged", "group", s.id, "error", err)
		s.deleteKeys()
	} else if err != nil {
		return err
	}
	label, err := readValue(source, s.keys.label)
	switch {
	case err == nil:
		return s.StoreLabel(string(label))
	case isDamage(err):
		s.deleteKeys() // a state without a label would fit any log
	case !errors.Is(err, ErrNotFound):
		return err
	}
	return nil
}

func (s *Store) copyState(source *pebble.DB) error {
	last, err := verifyChain(source, &s.keys)
	if err != nil {
		return err
	}
	state, err := s.openView(source)
	if err != nil {
		return err
	}
	s.SetHistoryTag(last.getTag(state.appliedIndex))
	reader, writer := io.Pipe()
	readResult := make(chan error)
	go func() {
		var err error
		defer func() { readResult <- errors.Join(err, writer.CloseWithError(err)) }()
		defer recoverMissingBlobFile(&err)
		_, err = state.WriteTo(writer)
	}()
	restoreErr := errors.Join(s.Restore(reader), reader.Close())
	return errors.Join(<-readResult, restoreErr, state.Close())
}
