package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testmain"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestMain(m *testing.M) { testmain.RunTests(m, main) }

// incrementCounter returns the new value, or 0 after a failure.
func incrementCounter(address string) int {
	response, err := http.Post("http://"+address+"/increment", "", nil)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	value, _ := strconv.Atoi(strings.TrimSpace(string(body)))
	return value
}

func TestHostsJoinThroughAnyMemberAndOutliveTheFirst(t *testing.T) {
	port, release, err := loopback.ReservePorts([]int{1, 2, 3, 11, 12, 13})
	require.NoError(t, err)
	t.Cleanup(release)
	directory := t.TempDir()
	getHTTPAddress := func(id int) string { return loopback.FormatAddress(port + 10 + id) }
	killHost := map[int]func(){}
	startHost := func(id int, arguments ...string) {
		killHost[id] = testmain.StartProcess(t, directory, append(arguments,
			"-id", fmt.Sprint(id), "-peer", loopback.FormatAddress(port+id), "-http", getHTTPAddress(id))...)
	}
	value := 0
	expectIncrement := func(id int) {
		t.Helper()
		previous := value
		require.WaitUntil(t, time.Minute, fmt.Sprintf("host %d increments the counter", id), func() bool {
			value = incrementCounter(getHTTPAddress(id))
			return value != 0
		})
		if value <= previous {
			t.Fatalf("host %d gave the value %d, expected more than %d", id, value, previous)
		}
	}
	startHost(1, "-init")
	expectIncrement(1)
	for id := 2; id <= 3; id++ {
		startHost(id, "-join", getHTTPAddress(id-1))
		expectIncrement(id)
	}
	killHost[1]()
	expectIncrement(3)
	killHost[2]()
	killHost[3]()
	startHost(1)
	startHost(3)
	expectIncrement(1)
}

func TestOnlyTheLeaderActsOnAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*counter]{
			NewStateMachine: func() *counter { return &counter{} },
		})
		cluster.SetLeader(1, 1)
		if err := handleHostFailure(t.Context(), cluster.GetGroup(2, 1), 1); !errors.Is(err, termraft.ErrNotLeader) {
			t.Errorf("a follower's removal of the leader gave %v, expected ErrNotLeader", err)
		}
		cluster.CrashHost(3)
		require.NoError(t, handleHostFailure(t.Context(), cluster.GetGroup(1, 1), 3))
		if members := cluster.GetGroup(1, 1).Status().Members; len(members) != 2 || members[0].HostID != 1 {
			t.Errorf("the members are %+v, expected hosts 1 and 2", members)
		}
	})
}
