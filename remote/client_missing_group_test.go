package remote

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestRequestsForADestroyedGroupEndWithErrGroupNotFound(t *testing.T) {
	for _, cause := range []error{termraft.ErrRemoved, ErrGroupNotFound} {
		synctest.Test(t, func(t *testing.T) {
			host := func(conn net.Conn, reply wireReply) {
				if reply.opcode == opcodeLocateGroup {
					failRequest(termraft.NotLeader, ErrGroupNotFound)(conn, reply)
				} else {
					failRequest(termraft.NotLeader, cause)(conn, reply)
				}
			}
			client, _, _ := newMockClient(t, ClientConfig{}, host, host, host)
			client.mutex.Lock()
			client.contacts = []*endpoint{client.endpoints[1], client.endpoints[2], client.endpoints[3]}
			client.mutex.Unlock()
			const requestCount = 10
			startedAt, responses := time.Now(), sendRequests(client, requestCount)
			for range requestCount {
				err := (<-responses).Err
				if elapsed := time.Since(startedAt); !errors.Is(err, ErrGroupNotFound) || elapsed > 4*time.Second {
					t.Fatalf("%v: the error is %v after %v, expected ErrGroupNotFound within 4s", cause, err, elapsed)
				}
			}
		})
	}
}

func TestOneHostWithoutAReplicaOrTheCatalogShowsNoGroupToBeMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 4, VoterCount: 3})
		require.NoError(t, c.GetGroup(4, testGroup).Stop(t.Context()))
		c.IsolateHost(4)
		time.Sleep(5 * time.Second)
		client := c.newClient(ClientConfig{Addresses: map[termraft.HostID]string{4: getServerAddress(4)}})
		_, proposalErr := client.Propose(t.Context(), testGroup, []byte("a"))
		_, readErr := client.Read(t.Context(), testGroup, nil)
		for _, err := range []error{proposalErr, readErr} {
			if errors.Is(err, ErrGroupNotFound) || !errors.Is(err, termraft.ErrTimeout) {
				t.Errorf("the error is %v, expected only ErrTimeout", err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, err := range client.WatchEvents(ctx, testGroup, termraft.KeySet{IsPrefix: true}, termraft.Cursor{}) {
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the watch has ended with %v, expected it to wait for its context", err)
			}
		}
		c.HealNetwork()
	})
}
