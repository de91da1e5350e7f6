package remote

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// replaceMember moves the replica of testGroup on host old to host old+3.
func (c *testCluster) replaceMember(old termraft.HostID) {
	require.NoError(c.t, c.GetGroup(c.WaitForLeader(testGroup), testGroup).ReplaceMember(c.t.Context(), old, old+3))
	c.WaitUntil("the old member is removed", func() bool { return c.GetGroup(old, testGroup).Status().Removed })
}

func TestClientFindsAGroupThroughAHostOutsideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 6, VoterCount: 3})
		time.Sleep(5 * time.Second)
		c.crashProcess(4)
		c.network.Cut(clientAddress, getServerAddress(5))
		startedAt := time.Now()
		reply := proposeCommand(t, c.newClient(ClientConfig{}, 4, 5, 6), "a")
		if elapsed := time.Since(startedAt); string(reply.Value.Data) != "1" || elapsed > time.Second {
			t.Fatalf("the reply is %+v after %v, expected the value 1 within 1s", reply, elapsed)
		}
	})
}

func TestClientFollowsAGroupToOtherHostsUnderLoad(t *testing.T) {
	checkClientFollowsMoves(t, 15*time.Millisecond)
}

func TestClientFollowsAGroupThatMovesOnAfterItsLoadHasEnded(t *testing.T) {
	checkClientFollowsMoves(t, 5*time.Millisecond)
}

func checkClientFollowsMoves(t *testing.T, commandInterval time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const commandCount = 2400 // 12 s, which outlast the three replacements
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 6, VoterCount: 3})
		c.delayDisks()
		client := c.newClient(ClientConfig{Addresses: map[termraft.HostID]string{1: getServerAddress(1)}})
		var pending sync.WaitGroup
		for index := range commandCount {
			pending.Go(func() {
				time.Sleep(time.Duration(index) * commandInterval)
				if _, err := client.Propose(t.Context(), testGroup, fmt.Append(nil, index)); err != nil {
					t.Error(err)
				}
			})
		}
		for _, old := range testHostIDs {
			time.Sleep(500 * time.Millisecond)
			c.replaceMember(old)
			time.Sleep(500 * time.Millisecond)
			c.serverStoppers[old]()
		}
		pending.Wait()
		proposeCommand(t, client, "last")
		if count := len(c.getCommands()); count != commandCount+1 {
			t.Fatalf("the group has applied %d commands, expected %d", count, commandCount+1)
		}
	})
}

func TestClientLearnsOfNewFollowersWithoutAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 6, VoterCount: 3})
		c.SetLeader(testGroup, 1)
		client := c.newClient(ClientConfig{}, 1)
		proposeCommand(t, client, "first")
		c.replaceMember(2)
		c.replaceMember(3)
		for range refreshElectionTimeouts + 2 {
			proposeCommand(t, client, "next")
			time.Sleep(time.Second)
		}
		for _, old := range testHostIDs {
			c.serverStoppers[old]()
		}
		proposeCommand(t, client, "last")
	})
}

func TestIdleClientFindsAMovedGroupThroughASeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 7, VoterCount: 3})
		client := c.newClient(ClientConfig{}, 7)
		proposeCommand(t, client, "first")
		for _, old := range testHostIDs {
			c.replaceMember(old)
			c.serverStoppers[old]()
		}
		proposeCommand(t, client, "last")
	})
}

func TestClientFollowsAHostToANewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publishedAddress := "previous:7201"
		c := startTestCluster(t, termrafttest.Config[*commandList]{
			VoterCount: 1,
			ConfigureHost: func(config *termraft.Config) {
				if config.HostID == 1 {
					config.Metadata[AddressKey] = publishedAddress
				}
			},
		})
		responses := sendRequests(c.newClient(ClientConfig{}, 2), 1)
		time.Sleep(2 * time.Second)
		publishedAddress = getServerAddress(1)
		c.crashProcess(1)
		c.startProcess(1)
		require.NoError(t, (<-responses).Err)
	})
}

func TestHostsThatPublishNoAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{
			HostCount: 4, VoterCount: 3, ConfigureHost: func(config *termraft.Config) { config.Metadata = nil },
		})
		c.SetLeader(testGroup, 1)
		proposeCommand(t, c.newClient(ClientConfig{}, 2), "a seed that is a member forwards the command")
		_, err := c.newClient(ClientConfig{}, 4).Propose(t.Context(), testGroup, nil)
		if !errors.Is(err, termraft.ErrNotLeader) || !strings.Contains(err.Error(), "remote.AddressKey") {
			t.Fatalf("the error is %v, expected ErrNotLeader and the name of the missing setting", err)
		}
	})
}

func TestUnreachablePublishedAddressDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.SetLeader(testGroup, 1)
		c.network.Cut(clientAddress, getServerAddress(1))
		client := c.newClient(ClientConfig{Addresses: map[termraft.HostID]string{2: getServerAddress(2)}})
		for range 100 {
			if response := client.Do(t.Context(), mockRequest); response.Err != nil || response.AttemptCount != 1 {
				t.Fatalf("%+v, expected the success of the first attempt", response)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestPublishedAddressOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 2, VoterCount: 1})
		other := startTestCluster(t, termrafttest.Config[*commandList]{
			HostCount: 1, ConfigureHost: func(config *termraft.Config) { config.ClusterID = "other" },
		})
		c.serverStoppers[1]()
		other.serverStoppers[1]()
		other.network = c.network
		other.startServer(1)
		_, err := c.newClient(ClientConfig{}, 2).Propose(t.Context(), testGroup, []byte("a"))
		if !errors.Is(err, termraft.ErrNotLeader) || !strings.Contains(err.Error(), `cluster "other"`) {
			t.Fatalf("the error is %v, expected ErrNotLeader and the name of the other cluster", err)
		}
	})
}

func TestPublishedAddressDefaultsToThePeerHost(t *testing.T) {
	for published, expected := range map[string]string{
		":7201": "peer:7201", "0.0.0.0:7201": "peer:7201", "[::]:7201": "peer:7201", "[::1]:7201": "[::1]:7201",
		"front:7201": "front:7201",
	} {
		record := termraft.ClusterHost{Address: "peer:7301", Metadata: map[string]string{AddressKey: published}}
		if address, err := getPublishedAddress(&record, AddressKey); address != expected || err != nil {
			t.Errorf("%q gives %q and error %v, expected %q", published, address, err, expected)
		}
	}
}
