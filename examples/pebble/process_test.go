package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

var (
	isHostProcess = flag.Bool("host-process", false, "run one host with a load generator, instead of the tests")
	firstCore     = flag.Int("first-core", -1, "pin the hosts to pairs of cores from this one")
)

func TestMain(m *testing.M) {
	if flag.Parse(); !*isHostProcess {
		m.Run()
	} else if err := runHost(addLoadHandlers); err != nil {
		log.Fatal(err)
	}
}

// processCluster runs the command on loopback. Its slices are indexed by the host id minus one.
type processCluster struct {
	testing.TB
	directory        string
	peers, addresses []string
	processes        []*subprocess.Process
}

func startProcesses(t testing.TB, count int) *processCluster {
	c := &processCluster{TB: t, directory: t.TempDir(), processes: make([]*subprocess.Process, count)}
	reserveAddress := func() string {
		address, release, err := loopback.ReserveAddress()
		require.NoError(t, err)
		t.Cleanup(release)
		return address
	}
	for range count {
		c.peers = append(c.peers, reserveAddress())
		c.addresses = append(c.addresses, reserveAddress())
	}
	for index := range count {
		c.startProcess(index, index == 0)
	}
	for index := range count {
		c.waitForResponse(index, "/admin/api/ready")
	}
	return c
}

func (c *processCluster) startProcess(index int, isNew bool) {
	command, err := subprocess.NewSelfCommand("-host-process", fmt.Sprint("-id=", index+1), fmt.Sprint("-init=", isNew),
		"-peers", strings.Join(c.peers, ","), "-http", c.addresses[index], "-data", c.directory)
	require.NoError(c, err)
	var options subprocess.Options
	if *firstCore >= 0 {
		options.Cores = []int{*firstCore + 2*index, *firstCore + 2*index + 1}
	}
	if testing.Verbose() {
		command.Stderr = os.Stderr
	}
	c.processes[index], err = subprocess.Start(command, options)
	require.NoError(c, err)
	c.Cleanup(c.processes[index].Kill)
}

func (c *processCluster) sendRequest(index int, method, path, body string) ([]byte, error) {
	request, err := http.NewRequest(method, "http://"+c.addresses[index]+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, content)
	}
	return content, err
}

func (c *processCluster) waitForResponse(index int, path string) (content []byte) {
	require.WaitUntil(c, time.Minute, "a host answers "+path, func() bool {
		var err error
		content, err = c.sendRequest(index, http.MethodGet, path, "")
		return err == nil
	})
	return content
}

func TestKilledProcessKeepsItsValues(t *testing.T) {
	c := startProcesses(t, 1)
	require.WaitUntil(t, time.Minute, "the value is set", func() bool {
		_, err := c.sendRequest(0, http.MethodPut, "/keys/color", "green")
		return err == nil
	})
	c.processes[0].Kill()
	c.startProcess(0, false)
	if value := c.waitForResponse(0, "/keys/color"); string(value) != "green" {
		t.Errorf("the value is %q, expected green", value)
	}
}
