package remote

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestProposalWithTheContextOfATermIsRefusedOnlyForItsOwnGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := startTestCluster(t, termrafttest.Config[*commandList]{GroupCount: 2})
		other := startTestCluster(t, termrafttest.Config[*commandList]{
			ConfigureHost: func(config *termraft.Config) { config.ClusterID = "other" },
		})
		term, _ := own.GetGroup(own.WaitForLeader(testGroup), testGroup).CurrentTerm()
		client := own.newClient(ClientConfig{}, testHostIDs...)

		for _, state := range []string{"not connected", "connected"} {
			reply, err := client.Propose(term.Context(), testGroup, []byte(state))
			if !errors.Is(err, ErrInvalidRequest) || reply.Outcome != termraft.NotLeader {
				t.Errorf("%s: got %v and %v, expected NotLeader and ErrInvalidRequest", state, reply.Outcome, err)
			}
		}
		_, err := client.Read(term.Context(), testGroup, nil)
		require.NoError(t, err)
		_, err = client.Propose(term.Context(), testGroup+1, []byte("other group"))
		require.NoError(t, err)
		_, err = other.newClient(ClientConfig{}, testHostIDs...).Propose(term.Context(), testGroup, []byte("other cluster"))
		require.NoError(t, err)
		if commands := append(own.getCommands(), other.getCommands()...); !slices.Equal(commands, []string{"other cluster"}) {
			t.Errorf("the groups applied %q, expected only the command for the other cluster", commands)
		}
	})
}
