package remote

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// invalidatedQuerier answers the cluster's first query from an empty state, after it has called invalidateState.
type invalidatedQuerier struct {
	Querier
	once            *sync.Once
	invalidateState func()
}

func (q invalidatedQuerier) Query(query []byte) (Value, error) {
	querier := q.Querier
	q.once.Do(func() { querier = &commandList{} })
	if querier != q.Querier {
		q.invalidateState()
	}
	return querier.Query(query)
}

func TestReadFailsOverIfTheStateIsReplacedAfterItsBarrier(t *testing.T) {
	for name, invalidateState := range map[string]func(*testing.T, *termraft.Host) error{
		"deletion": func(t *testing.T, host *termraft.Host) error { return host.DeleteGroup(t.Context(), testGroup) },
		"restore":  func(t *testing.T, host *termraft.Host) error { return host.RebuildReplica(t.Context(), testGroup) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, once := startTestCluster(t, termrafttest.Config[*commandList]{}), new(sync.Once)
				c.Propose(testGroup, []byte("a"))
				for _, id := range testHostIDs {
					host := c.GetHost(id)
					c.options.FindReplica = func(group termraft.GroupID) (Replica, bool) {
						replica, exists := findRunningReplica(host, group)
						replica.Querier = invalidatedQuerier{replica.Querier, once, func() {
							if err := invalidateState(t, host); err != nil {
								t.Error(err)
							}
						}}
						return replica, exists
					}
					c.restartServer(id)
				}
				// The long election timeout keeps the client from sending a second copy of the slow read.
				client := c.newClient(ClientConfig{ElectionTimeout: time.Hour, RetryTimeout: time.Hour}, testHostIDs...)
				reply, err := client.Read(t.Context(), testGroup, nil)
				if require.NoError(t, err); string(reply.Value.Data) != "1" {
					t.Errorf("the value is %q, expected 1", reply.Value.Data)
				}
			})
		})
	}
}
