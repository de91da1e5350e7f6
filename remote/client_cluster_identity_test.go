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
	checkClientRefusesOtherCluster(t, func(config *termraft.Config) { config.ClusterID = "other" }, `cluster "other"`)
}

func TestClientRefusesASecondClusterWithTheSameID(t *testing.T) {
	checkClientRefusesOtherCluster(t, nil, "its incarnation is")
}

// checkClientRefusesOtherCluster lets a cluster with configureHost take the address of the client's only host.
func checkClientRefusesOtherCluster(t *testing.T, configureHost func(*termraft.Config), expectedText string) {
	for name, config := range map[string]ClientConfig{
		"seed":               {Seeds: []string{getServerAddress(1)}},
		"configured address": {Addresses: map[termraft.HostID]string{1: getServerAddress(1)}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
				other := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1, ConfigureHost: configureHost})
				client := c.newClient(config)
				proposeCommand(t, client, "first")
				c.serverStoppers[1]()
				other.serverStoppers[1]()
				other.network = c.network
				other.startServer(1)
				synctest.Wait()
				_, err := client.Propose(t.Context(), testGroup, []byte("misdirected"))
				if !errors.Is(err, termraft.ErrNotLeader) || !strings.Contains(err.Error(), expectedText) {
					t.Errorf("the error is %v, expected ErrNotLeader and %q", err, expectedText)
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

func TestClusterIdentityAdmitsOnlyHostsOfOneIncarnation(t *testing.T) {
	var cluster clusterIdentity
	for _, step := range []struct {
		host              string
		term, incarnation uint64
		isAdmitted        bool
	}{
		{"an empty host", reportsIncarnation, 0, false},
		{"an earlier release", 0, 0, true},
		{"the first incarnation", reportsIncarnation, 7, true},
		{"a host that was rolled back to an earlier release", 0, 0, true},
		{"an emptied host", reportsIncarnation, 0, false},
		{"a second incarnation", reportsIncarnation, 9, false},
		{"the first incarnation again", reportsIncarnation, 7, true},
	} {
		var reply wireReply
		reply.Value.Data, reply.Term, reply.Index = []byte("cluster"), step.term, step.incarnation
		if err := cluster.admitHost(&reply); (err == nil) != step.isAdmitted {
			t.Errorf("admitHost returned %v for %s, expected isAdmitted = %t", err, step.host, step.isAdmitted)
		}
	}
}
