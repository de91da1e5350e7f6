package remote

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestClientStaysInTheClusterOfItsFirstConnection(t *testing.T) {
	for name, config := range map[string]ClientConfig{
		"seed":               {Seeds: []string{getServerAddress(1)}},
		"configured address": {Addresses: map[termraft.HostID]string{1: getServerAddress(1)}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
				other := startTestCluster(t, termrafttest.Config[*commandList]{
					HostCount: 1, ConfigureHost: func(config *termraft.Config) { config.ClusterID = "other" },
				})
				client := c.newClient(config)
				proposeCommand(t, client, "first")
				c.serverStoppers[1]()
				other.serverStoppers[1]()
				other.network = c.network
				other.startServer(1)
				synctest.Wait()
				_, err := client.Propose(t.Context(), testGroup, []byte("misdirected"))
				if !errors.Is(err, termraft.ErrNotLeader) || !strings.Contains(err.Error(), `cluster "other"`) {
					t.Errorf("the error is %v, expected ErrNotLeader and the name of the other cluster", err)
				}
				if commands := other.getCommands(); len(commands) > 0 {
					t.Errorf("the other cluster has applied %q, expected nothing", commands)
				}
				other.serverStoppers[1]()
				c.startServer(1)
				proposeCommand(t, client, "second")
			})
		})
	}
}
