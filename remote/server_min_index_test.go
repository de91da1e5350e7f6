package remote

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// newClientOfHost returns a client that sends every request to host first.
func (c *testCluster) newClientOfHost(host termraft.HostID) *Client {
	return c.newClient(ClientConfig{Placement: func(termraft.GroupID) []termraft.HostID { return []termraft.HostID{host} }}, host)
}

// expectNoOlderState reads on host with the position of earlier, and fails if the read succeeds with another value than expected.
func (c *testCluster) expectNoOlderState(host termraft.HostID, earlier Reply, expected string) {
	c.t.Helper()
	for _, minTerm := range []uint64{0, earlier.Term} {
		request := Request{Group: testGroup, Operation: OperationRead, MinIndex: earlier.Index, MinTerm: minTerm}
		if response := c.newClientOfHost(host).Do(c.t.Context(), request); response.Err == nil && string(response.Value.Data) != expected {
			c.t.Errorf("the read with MinIndex %d and MinTerm %d has returned %q, expected %q", earlier.Index, minTerm, response.Value.Data, expected)
		}
	}
}

func TestReadAtTheIndexOfAnEarlierReadSeesWhatItsQuerySaw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.SetLeader(testGroup, 1)
		c.Propose(testGroup, []byte("a"))
		c.WaitForReplicas(testGroup)
		c.IsolateHost(3)
		responses := make(chan Response, 1)
		c.newClientOfHost(1).Send(Request{Group: testGroup, Operation: OperationRead, Data: []byte("slow")}, func(r Response) { responses <- r })
		time.Sleep(slowQueryDuration / 2)
		c.Propose(testGroup, []byte("b")) // between the barrier and the end of the query
		first := <-responses
		if first.Err != nil || string(first.Value.Data) != "2" {
			t.Fatalf("the first read has the response %+v, expected the value 2", first)
		}
		c.expectNoOlderState(3, first.Reply, "2")
		c.HealNetwork()
	})
}

func TestReadAtAnIndexOfARecreatedGroupSeesNoDestroyedState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{ConfigureHost: publishHTTPAddress})
		c.SetLeader(testGroup, 1)
		for range 20 {
			c.Propose(testGroup, []byte("destroyed"))
		}
		c.WaitForReplicas(testGroup)
		c.IsolateHost(3)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.GetHost(1).DestroyGroup(t.Context(), testGroup))
		time.Sleep(5 * time.Second)
		c.createGroupAgain(1, 2)
		write := proposeCommand(t, c.newClientOfHost(1), "a")
		c.expectNoOlderState(3, write, "1")
		h := c.startHTTPServers()
		for _, minTerm := range []uint64{0, write.Term} {
			h.expectResponse(3, fmt.Sprintf("POST 1/read?min_index=%d&min_term=%d", write.Index, minTerm), "", 503, "unavailable")
		}
		c.HealNetwork()
		time.Sleep(10 * time.Second)
	})
}

func TestHTTPReadAtThePositionOfAProposalNeedsNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{ConfigureHost: publishHTTPAddress})
		h := c.startHTTPServers()
		response, err := h.client.Post("http://"+getHTTPAddress(1)+"/v1/groups/1/propose", "text/plain", nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		c.WaitForReplicas(testGroup)
		c.IsolateHost(3)
		query := "min_index=" + response.Header.Get("Termraft-Index") + "&min_term=" + response.Header.Get("Termraft-Term")
		h.expectResponse(3, "POST 1/read?"+query, "", 200, "1")
		c.HealNetwork()
	})
}
