package loop

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestCatalogSnapshotsDoNotFollowTheApplicationsThreshold(t *testing.T) {
	var l Loop
	l.config.Limits.AppendBytes = 1 << 18
	l.config.Limits.SnapshotLogBytes = 1 << 30
	for group, expected := range map[wire.GroupID]uint64{wire.CatalogGroup: 1 << 18, 1: 1 << 30} {
		if actual := l.getSnapshotLogBytes(group, &wire.Snapshot{}); actual != expected {
			t.Errorf("group %d takes a snapshot after %d bytes, expected %d", group, actual, expected)
		}
	}
}
