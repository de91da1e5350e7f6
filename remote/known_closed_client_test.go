package remote

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/values-of-closed-clients.md.
func TestClosedClientFreesItsSession(t *testing.T) {
	knownissue.ExpectFailure(t, "expected ErrClientEvicted", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
			client := c.newClient(ClientConfig{}, 1)
			proposeCommand(t, client, "first")
			require.NoError(t, client.Close())
			time.Sleep(time.Minute)
			closed := client.routes[testGroup].sequencer.current
			_, err := c.GetGroup(1, testGroup).ProposeOnce(t.Context(), closed.client, closed.nextSequence, nil)
			if !errors.Is(err, termraft.ErrClientEvicted) {
				t.Errorf("a proposal in the session of a closed client has error %v, expected ErrClientEvicted", err)
			}
		})
	})
}
