package pebblestore

import (
	"errors"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

var errIncompleteManifest = errors.New("its manifest is incomplete, so its tables may have later states than it lists")

// listQuarantinedStates returns the states in each quarantined database, by its name. It omits those whose content is unknown.
func (d directory) listQuarantinedStates(settings *pebble.Options) map[string][]labeledState {
	quarantines := map[string][]labeledState{}
	names, _ := d.fs.List(d.path) // without a name, nothing is deleted
	for _, name := range names {
		if !strings.HasPrefix(name, quarantinedPrefix) {
			continue
		}
		if states, err := d.getChild(name).listStates(settings); err == nil {
			quarantines[name] = states
		} else {
			guard.GetDefaultLogger().Warn("the groups of a quarantined database cannot be identified; delete it once all groups serve",
				"directory", d.joinPath(name), "error", err)
		}
	}
	return quarantines
}

func (d directory) listStates(settings *pebble.Options) (states []labeledState, err error) {
	if manifest, err := d.checkManifest(); err != nil {
		return nil, err
	} else if manifest.hasLostRecords {
		return nil, errIncompleteManifest
	}
	settings = settings.Clone()
	settings.Lock = nil
	source, err := openReadOnly(d.path, settings)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	defer recoverMissingBlobFile(&err)
	for next := termraft.GroupID(0); ; next++ {
		group, isFound, err := findGroup(source, next)
		if !isFound {
			return states, err
		}
		state, err := readLabeledState(source, group)
		if states, next = append(states, state), group; err != nil || next == math.MaxUint64 {
			return states, err
		}
	}
}

// removeQuarantine first moves the subdirectory among the unfinished snapshots, so that the next Open completes its deletion.
func (d *Database) removeQuarantine(name string) error {
	staged := d.staging.directory
	if err := staged.ensureExists(); err != nil {
		return err
	}
	if err := d.directory.renameEntry(name, staged.fs.PathJoin(stagingDirectory, name)); err != nil {
		return err
	}
	return staged.fs.RemoveAll(staged.joinPath(name))
}
