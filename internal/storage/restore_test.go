package storage

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// encodeBackup returns a backup of group 1, whose lineage and term are those after recoveryCount recoveries.
func encodeBackup(t *testing.T, header BackupHeader, recoveryCount, random uint64) io.Reader {
	last := wire.Position{Index: 2, Term: 1 + recoveryCount*wire.RecoveryIncrement}
	group := BackupGroup{ID: 1, Last: last, Snapshot: wire.Snapshot{Position: last, Membership: &wire.Membership{
		Position: last, Lineage: wire.MakeLineage(recoveryCount, random), Voters: []wire.Member{{Host: 1, Replica: 1}},
	}}}
	header.Host, header.Groups = 1, []ListedGroup{{ID: 1}}
	var content bytes.Buffer
	writer := NewBackupWriter(&content, header)
	require.NoError(t, writer.writeGroup(group, strings.NewReader("")), writer.Finish())
	return &content
}

// checkRestoreOfAdjacentLineages restores two backups in both orders. That with the header later resembles a recovery of the other.
func checkRestoreOfAdjacentLineages(t *testing.T, earlier, later BackupHeader, laterRandom uint64, isRelated bool) {
	for _, backups := range [][]io.Reader{
		{encodeBackup(t, earlier, 0, 0), encodeBackup(t, later, 1, laterRandom)},
		{encodeBackup(t, later, 1, laterRandom), encodeBackup(t, earlier, 0, 0)},
	} {
		groups, err := Restore(newBackupOptions(vfs.NewMemory(), "restored"), RestoreSettings{}, backups)
		if isRelated && (err != nil || groups[0].Last.Term != 1+wire.RecoveryIncrement) {
			t.Errorf("Restore returned %v and the groups %+v, expected the later group", err, groups)
		}
		if !isRelated && (err == nil || !strings.Contains(err.Error(), "group 1 is unrelated")) {
			t.Errorf("Restore returned %v, expected a refusal of the unrelated group", err)
		}
	}
}

func TestInitializedClusterContinuesOnlyItsOwnGroups(t *testing.T) {
	for name, test := range map[string]struct {
		earlier   BackupHeader
		isRelated bool
	}{
		"same cluster":                  {BackupHeader{ClusterID: "first", Incarnation: 3}, true},
		"same id, unknown incarnation":  {BackupHeader{ClusterID: "first"}, true},
		"same id, other incarnation":    {BackupHeader{ClusterID: "first", Incarnation: 5}, false},
		"same id, upgraded":             {BackupHeader{ClusterID: "first", Incarnation: wire.InheritedIncarnation}, false},
		"other id, unknown incarnation": {BackupHeader{ClusterID: "second"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			checkRestoreOfAdjacentLineages(t, test.earlier, BackupHeader{ClusterID: "first", Incarnation: 3}, 0, test.isRelated)
		})
	}
}

func TestUpgradedClusterContinuesOnlyItsOwnGroups(t *testing.T) {
	first, upgraded := BackupHeader{ClusterID: "first", Incarnation: 3}, BackupHeader{ClusterID: "second", Incarnation: wire.InheritedIncarnation}
	checkRestoreOfAdjacentLineages(t, first, upgraded, 1<<63, false)
	checkRestoreOfAdjacentLineages(t, first, upgraded, 0, true)
}
