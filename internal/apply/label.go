package apply

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Labeler is a Database that also stores which log it follows.
type Labeler interface {
	LoadLabel() (string, error)
	StoreLabel(label string) error
}

// Histories tells apart the copies of a cluster, whose logs have the same lineages.
type Histories interface {
	// GetHistoryID returns the id for a new label.
	GetHistoryID() uint64
	// CompareHistory classifies a database of group that has appliedIndex, and historyID in its label.
	CompareHistory(historyID uint64, group wire.GroupID, appliedIndex uint64) task.HistoryMatch
	// ListFormerClusterIDs returns the ids of the clusters from which the data directory was copied.
	ListFormerClusterIDs() []string
}

// label is stored as the owner, lineageSeparator and the decimal lineage, and then, unless historyID is zero,
// historySeparator and the decimal historyID. Unless taggedIndex is zero, tagSeparator and tagFormat follow. Databases
// store it, so the format must not change.
type label struct {
	lineage, historyID uint64
	// tag is that of the entry at taggedIndex. It stands for the missing tag of a database up to that index.
	taggedIndex uint64
	tag         string
}

const (
	lineageSeparator = ", lineage "
	historySeparator = ", history "
	tagSeparator     = ", tag "
	tagFormat        = "%x at index %d"
)

func (m *Machine) formatOwner() string { return formatOwner(m.Group.ID, m.ClusterID) }

func formatOwner(group wire.GroupID, clusterID string) string {
	return fmt.Sprintf("group %d of cluster %q", group, clusterID)
}

// ParseLabelLineage returns the lineage in text, if that is a label of group in the cluster with clusterID.
func ParseLabelLineage(text string, group wire.GroupID, clusterID string) (lineage uint64, isOwned bool) {
	numbers, isOwned := strings.CutPrefix(text, formatOwner(group, clusterID)+lineageSeparator)
	_, err := fmt.Sscanf(numbers, "%d", &lineage)
	return lineage, isOwned && err == nil
}

// cutOwner returns the rest of a label that names this group, in this cluster or in one from which it was copied.
func (m *Machine) cutOwner(text string) (numbers string, isOwned bool) {
	clusterIDs := []string{m.ClusterID}
	if m.Histories != nil {
		clusterIDs = append(clusterIDs, m.Histories.ListFormerClusterIDs()...)
	}
	for _, clusterID := range clusterIDs {
		if numbers, isOwned = strings.CutPrefix(text, formatOwner(m.Group.ID, clusterID)+lineageSeparator); isOwned {
			break
		}
	}
	return numbers, isOwned
}

// storeLabel halts the machine after an error.
func (m *Machine) storeLabel(lineage uint64) error {
	if m.Labeler == nil {
		return nil
	}
	expected := label{lineage: lineage}
	if m.Histories != nil {
		expected.historyID = m.Histories.GetHistoryID()
	}
	if m.resumeIndex > 1 { // the database has kept its state, to which a tag in the label still belongs
		stored, err := m.loadLabel()
		if err != nil {
			m.halt(err)
			return err
		}
		expected.tag, expected.taggedIndex = stored.tag, stored.taggedIndex
	}
	return m.writeLabel(expected)
}

func (m *Machine) writeLabel(expected label) error {
	text := m.formatOwner() + lineageSeparator + strconv.FormatUint(expected.lineage, 10)
	if expected.historyID != 0 {
		text += historySeparator + strconv.FormatUint(expected.historyID, 10)
	}
	if expected.taggedIndex != 0 {
		text += tagSeparator + fmt.Sprintf(tagFormat, expected.tag, expected.taggedIndex)
	}
	if err := guard.Call(func() error { return m.Labeler.StoreLabel(text) }); err != nil {
		m.halt(fmt.Errorf("DatabaseLabeler.StoreLabel: %w", err))
		return m.haltErr
	}
	if _, err := m.syncDatabase(); err != nil {
		return err
	}
	stored, err := m.loadLabel()
	if err == nil && stored != expected {
		err = fmt.Errorf("DatabaseLabeler.LoadLabel does not return the label %q that StoreLabel has stored", text)
	}
	if err != nil {
		m.halt(err)
	}
	return err
}

// CheckOwner returns an error if the database of a run that has ended is known to belong to another group or cluster.
func (m *Machine) CheckOwner() error {
	if !m.hasReadDatabase { // the run was only started to report a deletion
		_, _, _ = m.readDatabase()
	}
	return m.ownerErr
}

// loadLabel returns the database's label, or zero if it has none. Another owner is an error, because a Restore could
// overwrite that owner's last copy.
func (m *Machine) loadLabel() (stored label, err error) {
	if m.Labeler == nil {
		return label{}, nil
	}
	text, err := guard.CallForValue(m.Labeler.LoadLabel)
	if err != nil {
		return label{}, fmt.Errorf("DatabaseLabeler.LoadLabel: %w", err)
	}
	m.ownerErr = nil
	if text == "" {
		return label{}, nil
	}
	numbers, isOwned := m.cutOwner(text)
	if !isOwned {
		m.ownerErr = fmt.Errorf("the database belongs to %s, expected %s", text, m.formatOwner())
		return label{}, fmt.Errorf("%w; restart with the right database or an empty one", m.ownerErr)
	}
	numbers, tag, hasTag := strings.Cut(numbers, tagSeparator)
	lineage, historyID, hasHistory := strings.Cut(numbers, historySeparator)
	if stored.lineage, err = strconv.ParseUint(lineage, 10, 64); err == nil && hasHistory {
		stored.historyID, err = strconv.ParseUint(historyID, 10, 64)
	}
	if err == nil && hasTag {
		_, err = fmt.Sscanf(tag, tagFormat, &stored.tag, &stored.taggedIndex)
	}
	return stored, err
}
