package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
)

// The programs of hosts that this executable cannot run, relative to its directory. Both are builds of bench/fleet-host.
const (
	// PebbleHostExecutable has the store "pebble".
	PebbleHostExecutable = "fleet-host"
	// PreviousHostExecutable has the library of the previous release.
	PreviousHostExecutable = "previous/fleet-host"
)

// findHostExecutables finds the programs that the scenario needs besides this one.
func (m *machine) findHostExecutables() (err error) {
	if m.Scenario.State.Store == scenario.StorePebble {
		if m.hostExecutable, err = findExecutable(PebbleHostExecutable, `state.store is "pebble"`); err != nil {
			return err
		}
	}
	if _, hasUpgrade := m.Scenario.FindUpgrade(); hasUpgrade {
		m.previousExecutable, err = findExecutable(PreviousHostExecutable, "upgrade is true")
	}
	return err
}

func findExecutable(name, reason string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name))
	if err != nil {
		return "", fmt.Errorf("%s: run `scenarios/cell/build DIRECTORY`, and use DIRECTORY/termraft: %w", reason, err)
	}
	return path, nil
}
