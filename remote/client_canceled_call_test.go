package remote

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// expectProposalBesideUpload checks that a small proposal does not wait for an upload of 4 s, after a canceled
// proposal of canceledData unless that is nil.
func expectProposalBesideUpload(t *testing.T, canceledData []byte) {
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
		if canceledData != nil {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			client.Do(ctx, Request{Group: testGroup, Data: canceledData})
		}
		startedAt := time.Now()
		require.NoError(t, client.Do(t.Context(), smallRequest).Err)
		if elapsed := time.Since(startedAt); elapsed > 2*time.Second {
			t.Errorf("the proposal took %v, expected at most 2s", elapsed)
		}
	})
}

func TestProposalDoesNotWaitForAnUpload(t *testing.T) { expectProposalBesideUpload(t, nil) }

func TestProposalAfterACanceledCallDoesNotWaitForAnUpload(t *testing.T) {
	expectProposalBesideUpload(t, []byte("small"))
}

// See journal/bugs/canceled-call-beside-an-upload.md.
func TestProposalAfterACanceledUploadDoesNotWaitForAnotherUpload(t *testing.T) {
	knownissue.ExpectFailure(t, "expected at most 2s", func(t *testing.T) { expectProposalBesideUpload(t, make([]byte, chunkBytes+1)) })
}

func TestUnknownCommandIsNotAppliedAfterALaterOneOfAnySize(t *testing.T) {
	padding := strings.Repeat(" ", chunkBytes)
	for _, unknown := range []string{"unknown", "unknown" + padding} {
		for _, later := range []string{"later", "later" + padding} {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, termrafttest.Config[*commandList]{})
				c.SetLeader(testGroup, 1)
				client := c.newClient(ClientConfig{}, 1)
				proposeCommand(t, client, "first")
				proposeCommand(t, client, "first"+padding)
				c.network.Cut(clientAddress, getServerAddress(1))
				// This request fails over later than the others, so it keeps the session of uploads busy.
				responses := make(chan Response, 1)
				client.Send(Request{Group: testGroup, Data: bytes.Repeat([]byte{' '}, MaxRequestBytes/4)}, func(r Response) { responses <- r })
				proposeUntilUnknown(t, client, unknown, time.Millisecond)
				proposeCommand(t, client, later)
				c.network.HealAll()
				require.NoError(t, (<-responses).Err)
				time.Sleep(time.Second)
				if commands := c.getCommands(); slices.Index(commands, unknown) > slices.Index(commands, later) {
					t.Errorf("a command of %d bytes that ended as Unknown was applied after a later one of %d", len(unknown), len(later))
				}
			})
		}
	}
}
