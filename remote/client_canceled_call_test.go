package remote

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// expectProposalBesideUpload checks that a small proposal does not wait for an upload of 4 s.
func expectProposalBesideUpload(t *testing.T, cancelsCall bool) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.SetLeader(testGroup, 1)
		client := c.newClient(ClientConfig{}, 1)
		link, dial := &slowLink{bytesPerSecond: 256 << 10}, client.config.Dial
		client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
			conn, err := dial(ctx, host, address)
			return slowConn{conn, link}, err
		}
		smallRequest := Request{Group: testGroup, Data: []byte("small")}
		require.NoError(t, client.Do(t.Context(), smallRequest).Err)
		var upload sync.WaitGroup
		defer upload.Wait()
		upload.Go(func() { client.Do(t.Context(), Request{Group: testGroup, Data: make([]byte, 1<<20)}) })
		time.Sleep(100 * time.Millisecond)
		if cancelsCall {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			client.Do(ctx, smallRequest)
		}
		startedAt := time.Now()
		require.NoError(t, client.Do(t.Context(), smallRequest).Err)
		if elapsed := time.Since(startedAt); elapsed > 2*time.Second {
			t.Errorf("the proposal took %v, expected at most 2s", elapsed)
		}
	})
}

func TestProposalDoesNotWaitForAnUpload(t *testing.T) { expectProposalBesideUpload(t, false) }

func TestProposalAfterACanceledCallDoesNotWaitForAnUpload(t *testing.T) {
	knownissue.ExpectFailure(t, "expected at most 2s", func(t *testing.T) { expectProposalBesideUpload(t, true) })
}
