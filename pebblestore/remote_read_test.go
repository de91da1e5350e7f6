package pebblestore_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// storeQuerier reads a key of store, after it has called beforeRead.
type storeQuerier struct {
	store      *pebblestore.Store
	beforeRead func()
}

func (q storeQuerier) Query(key []byte) (remote.Value, error) {
	q.beforeRead()
	value, err := q.store.Get(key)
	return remote.Value{Data: value}, err
}

// See journal/bugs/remote-read-of-an-unavailable-store.md.
func TestRemoteReadFailsOverFromAReplicaThatIsDeletedAfterItsBarrier(t *testing.T) {
	runInBubble(t, checkReadDuringDeletion)
}

func checkReadDuringDeletion(t *testing.T) {
	cluster := termrafttest.NewCluster(t, termrafttest.Config[*pebblestore.Store]{
		NewDatabaseDisk: func() termrafttest.DatabaseDisk[*pebblestore.Store] {
			return pebbleDisk{pebblevfs.NewCrashableMem()}
		},
	})
	key := fmt.Appendf(nil, "%09d", cluster.Propose(1, []byte("value")).Index)
	network, addresses := memnet.New(), map[termraft.HostID]string{}
	var deletion sync.Once
	var deletedHost termraft.HostID
	for _, id := range cluster.GetHostIDs() {
		store := cluster.GetStateMachine(id, 1)
		deleteReplica := func() { // termrafttest does not set OnDeleted
			require.NoError(t, cluster.GetHost(id).DeleteGroup(t.Context(), 1))
			store.NewGroupConfig().OnDeleted()
			deletedHost = id
		}
		replica := remote.Replica{Group: cluster.GetGroup(id, 1), Querier: storeQuerier{store, func() { deletion.Do(deleteReplica) }}}
		server := remote.NewServer(cluster.GetHost(id), remote.ServerOptions{
			Authorize:   func(context.Context, net.Conn) error { return nil },
			FindReplica: func(termraft.GroupID) (remote.Replica, bool) { return replica, true },
		})
		addresses[id] = fmt.Sprintf("host%d:1", id)
		listener, err := network.Listen(addresses[id])
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { require.NoError(t, server.Shutdown(context.WithoutCancel(t.Context()))) })
	}
	client, err := remote.NewClient(remote.ClientConfig{
		Addresses: addresses,
		Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			return network.Dial(ctx, "client:1", address)
		},
	})
	require.NoError(t, err)
	response := client.Do(t.Context(), remote.Request{Group: 1, Operation: remote.OperationRead, Data: key})
	require.NoError(t, client.Close(), response.Err)
	if string(response.Value.Data) != "value" {
		t.Errorf("the value is %q, expected \"value\"", response.Value.Data)
	}
	// The cluster's final check also compares the erased store.
	view, err := cluster.GetStateMachine(deletedHost%3+1, 1).Snapshot()
	require.NoError(t, err)
	var snapshot bytes.Buffer
	_, err = view.WriteTo(&snapshot)
	require.NoError(t, err, view.(io.Closer).Close(), cluster.GetStateMachine(deletedHost, 1).Restore(&snapshot))
}
