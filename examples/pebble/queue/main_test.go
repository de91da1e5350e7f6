package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testmain"
)

func TestMain(m *testing.M) { testmain.RunTests(m, main) }

func TestTaskSurvivesAMoveToAFourthHost(t *testing.T) {
	port, release, err := loopback.ReservePorts([]int{1, 2, 3, 4, 11, 12, 13, 14, 21, 22, 23, 24})
	require.NoError(t, err)
	t.Cleanup(release)
	directory := t.TempDir()
	listArguments := func(text string) []string { return strings.Fields(fmt.Sprint("-port ", port, " ", text)) }
	retryChange := func(path string) {
		require.WaitUntil(t, time.Minute, path+" succeeds", func() bool {
			response, err := http.Post(fmt.Sprintf("http://127.0.0.1:%d/admin/api/%s", port+adminOffset+2, path), "", nil)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	killFirstHost := testmain.StartProcess(t, directory, listArguments("-id 1")...)
	testmain.StartProcess(t, directory, listArguments("-id 2")...)
	killThirdHost := testmain.StartProcess(t, directory, listArguments("-id 3")...)
	retryChange("init-cluster")
	retryChange("create-group?group=1&voter_count=3")
	id, err := testmain.NewCommand(t, directory, listArguments("push first")...).Output()
	require.NoError(t, err)

	killFirstHost()
	testmain.StartProcess(t, directory, listArguments("-id 4")...)
	retryChange("decommission-host?host=1")
	killThirdHost() // the group now needs host 4 for its majority
	require.WaitUntil(t, time.Minute, "the task is finished", func() bool {
		text, err := testmain.NewCommand(t, directory, listArguments("get "+string(id))...).Output()
		return err == nil && string(text) == "first\n"
	})
}
