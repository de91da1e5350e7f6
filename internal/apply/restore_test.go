package apply

import (
	"bytes"
	"io"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// unsyncedDatabase records whether a Restore has yet to be synced.
type unsyncedDatabase struct {
	StateMachine
	Database
	restoreCount, syncedRestoreCount int
}

func (d *unsyncedDatabase) Restore(io.Reader) error {
	d.restoreCount++
	return nil
}

func (d *unsyncedDatabase) SyncState() (uint64, error) {
	d.syncedRestoreCount = d.restoreCount
	return 0, nil
}

func TestDatabaseIsSyncedBeforeItsRestoreIsReported(t *testing.T) {
	database := &unsyncedDatabase{}
	m := &Machine{Group: &task.Group{}, StateMachine: database, Extensions: Extensions{Database: database}}
	err := m.readSnapshot(&task.Restore{Snapshot: wire.Snapshot{Membership: &wire.Membership{}}}, bytes.NewReader(m.sessions.EncodeHeader()))
	if err != nil || database.syncedRestoreCount != 1 {
		t.Errorf("readSnapshot returned %v after %d synced restores, expected nil and 1", err, database.syncedRestoreCount)
	}
}
