package remote

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestConcurrentRequestsShareWritesAndALoneOneNeverWaits(t *testing.T) {
	const roundTrip, requestCount, requestInterval = 12 * time.Millisecond, 10000, 100 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, func(conn net.Conn, reply wireReply) {
			time.AfterFunc(roundTrip+time.Duration(reply.id), func() { commitRequest(conn, reply) })
		})
		var writeCount atomic.Int64
		dial := client.config.Dial
		client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
			conn, err := dial(ctx, host, address)
			return netfault.DropWrites(conn, func([]byte) bool { return writeCount.Add(1) < 0 }), err
		}
		responses := make(chan Response, requestCount)
		for range requestCount {
			client.Send(mockRequest, func(response Response) { responses <- response })
			time.Sleep(requestInterval)
		}
		for range requestCount {
			require.NoError(t, (<-responses).Err)
		}
		if limit := 5 * int64(requestCount*requestInterval/hold.MaxWriteInterval) / 4; writeCount.Load() > limit {
			t.Errorf("%d requests took %d writes, expected at most %d", requestCount, writeCount.Load(), limit)
		}
		for range 10 {
			startedAt := time.Now()
			require.NoError(t, client.Do(t.Context(), mockRequest).Err)
			if elapsed := time.Since(startedAt).Round(requestInterval); elapsed != roundTrip {
				t.Fatalf("a lone request took %v, expected %v", elapsed, roundTrip)
			}
		}
	})
}
