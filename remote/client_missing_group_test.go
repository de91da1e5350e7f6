package remote

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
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
