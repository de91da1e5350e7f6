package backup

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// unreadableCluster has no readable replica, and its catalog lists every id as destroyed.
type unreadableCluster struct{}

func (unreadableCluster) LocateGroup(context.Context, wire.GroupID) (Group, error) {
	return Group{}, ErrDestroyed
}

func (unreadableCluster) OpenAnswer(context.Context, wire.HostID, Request) io.ReadCloser {
	return io.NopCloser(iotest.ErrReader(errors.New("the replica is unreadable")))
}

func TestUnreadableForgottenGroupFailsTheBackup(t *testing.T) {
	for _, isForgotten := range []bool{true, false} {
		config := Config{Cluster: unreadableCluster{}, Header: storage.BackupHeader{Host: 1}, AllowStale: true}
		err := Gather(t.Context(), config, []Group{{ListedGroup: storage.ListedGroup{ID: 1}, IsForgotten: isForgotten}}, io.Discard)
		if (err != nil) != isForgotten || err != nil && !strings.Contains(err.Error(), "the replica is unreadable") {
			t.Errorf("Gather returned %v for IsForgotten %t", err, isForgotten)
		}
	}
}
