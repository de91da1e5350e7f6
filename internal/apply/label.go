package apply

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// Labeler is a Database that also stores which log it follows.
type Labeler interface {
	LoadLabel() (string, error)
	StoreLabel(label string) error
}

// A label is the owner, lineageSeparator and the decimal lineage. Databases store it, so the format must not change.
const lineageSeparator = ", lineage "

func (m *Machine) formatOwner() string {
	return fmt.Sprintf("group %d of cluster %q", m.Group.ID, m.ClusterID)
}

// storeLabel halts the machine after an error.
func (m *Machine) storeLabel(lineage uint64) error {
	if m.Labeler == nil {
		return nil
	}
	label := m.formatOwner() + lineageSeparator + strconv.FormatUint(lineage, 10)
	if err := guard.Call(func() error { return m.Labeler.StoreLabel(label) }); err != nil {
		m.halt(fmt.Errorf("DatabaseLabeler.StoreLabel: %w", err))
		return m.haltErr
	}
	if _, err := m.syncDatabase(); err != nil {
		return err
	}
	storedLineage, err := m.loadLineage()
	if err == nil && storedLineage != lineage {
		err = fmt.Errorf("DatabaseLabeler.LoadLabel does not return the label %q that StoreLabel has stored", label)
	}
	if err != nil {
		m.halt(err)
	}
	return err
}

// loadLineage returns the lineage in the database's label, or zero if it has none. Another owner is an error, because a
// Restore could overwrite that owner's last copy.
func (m *Machine) loadLineage() (uint64, error) {
	if m.Labeler == nil {
		return 0, nil
	}
	label, err := guard.CallForValue(m.Labeler.LoadLabel)
	if err != nil {
		return 0, fmt.Errorf("DatabaseLabeler.LoadLabel: %w", err)
	}
	if label == "" {
		return 0, nil
	}
	lineage, isOwned := strings.CutPrefix(label, m.formatOwner()+lineageSeparator)
	if !isOwned {
		return 0, fmt.Errorf("the database belongs to %s, expected %s; restart with the right database or an empty one",
			label, m.formatOwner())
	}
	return strconv.ParseUint(lineage, 10, 64)
}
