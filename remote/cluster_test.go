package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	testGroup = termraft.GroupID(1)
	// clientAddress is the address of all clients on a testCluster's network.
	clientAddress       = "client"
	slowCommandDuration = time.Millisecond
	slowQueryDuration   = 100 * time.Millisecond
)

var testHostIDs = []termraft.HostID{1, 2, 3}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// commandList is a state machine that is not idempotent: it appends each command, and returns the new length.
type commandList struct {
	mutex    sync.Mutex
	commands []string
}

func (l *commandList) Apply(entry termraft.Entry) any {
	if string(entry.Data) == "slow" {
		time.Sleep(slowCommandDuration)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = append(l.commands, string(entry.Data))
	switch string(entry.Data) {
	case "error":
		return fmt.Errorf("the quota is used up: %w", termraft.ErrOverloaded)
	case "integer":
		return 1
	case "mebibyte":
		return make([]byte, 1<<20)
	}
	return strconv.Itoa(len(l.commands))
}

// Query returns the length, with the length of query as its code.
func (l *commandList) Query(query []byte) (Value, error) {
	if string(query) == "slow" {
		time.Sleep(slowQueryDuration)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch string(query) {
	case "error":
		return Value{}, errors.New("no such key")
	case "panic":
		panic("index out of range")
	case "oversize":
		return Value{Data: make([]byte, MaxValueBytes+1)}, nil
	}
	return Value{Code: uint8(len(query)), Data: []byte(strconv.Itoa(len(l.commands)))}, nil
}

func (l *commandList) getCommands() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.commands)
}

func (l *commandList) Snapshot() (io.WriterTo, error) {
	data, err := json.Marshal(l.getCommands())
	return bytes.NewReader(data), err
}

func (l *commandList) Restore(input io.Reader) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return json.NewDecoder(input).Decode(&l.commands)
}

// testCluster adds a Server to each host of an in-memory cluster.
type testCluster struct{ *servedCluster[*commandList] }

type servedCluster[M termraft.StateMachine] struct {
	*termrafttest.Cluster[M]
	t       *testing.T
	network *memnet.Network // between the clients and the servers
	options ServerOptions
	// serverStoppers holds, for each running server, the function that closes its connections and waits for it.
	serverStoppers map[termraft.HostID]func()
}

func getServerAddress(host termraft.HostID) string { return fmt.Sprintf("server-%d:7201", host) }

func startTestCluster(t *testing.T, config termrafttest.Config[*commandList]) *testCluster {
	config.NewStateMachine = func() *commandList { return &commandList{} }
	return &testCluster{startServedCluster(t, config)}
}

func startServedCluster[M termraft.StateMachine](t *testing.T, config termrafttest.Config[M]) *servedCluster[M] {
	configureHost := config.ConfigureHost
	config.ConfigureHost = func(config *termraft.Config) {
		config.Metadata = map[string]string{AddressKey: getServerAddress(config.HostID)}
		if configureHost != nil {
			configureHost(config)
		}
	}
	c := &servedCluster[M]{
		Cluster: termrafttest.NewCluster(t, config), t: t, network: memnet.New(),
		options:        ServerOptions{Authorize: access.AllowConnection, Logger: slog.New(slog.DiscardHandler)},
		serverStoppers: map[termraft.HostID]func(){},
	}
	for _, host := range c.GetHostIDs() {
		c.startServer(host)
	}
	c.WaitForLeader(testGroup)
	return c
}

func (c *servedCluster[M]) startServer(host termraft.HostID) {
	listener, err := c.network.Listen(getServerAddress(host))
	require.NoError(c.t, err)
	server := NewServer(c.GetHost(host), c.options)
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	c.serverStoppers[host] = sync.OnceFunc(func() {
		c.network.Reset(getServerAddress(host))
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = server.Shutdown(ctx)
		require.NoError(c.t, <-result)
	})
	c.t.Cleanup(c.serverStoppers[host])
}

// restartServer applies a change of c.options to host.
func (c *servedCluster[M]) restartServer(host termraft.HostID) {
	c.serverStoppers[host]()
	c.startServer(host)
}

func (c *servedCluster[M]) crashProcess(host termraft.HostID) {
	c.serverStoppers[host]()
	c.CrashHost(host)
}

func (c *servedCluster[M]) startProcess(host termraft.HostID) {
	c.StartHost(host)
	c.startServer(host)
}

// newClient returns a client that knows only the addresses of seeds.
func (c *servedCluster[M]) newClient(config ClientConfig, seeds ...termraft.HostID) *Client {
	for _, seed := range seeds {
		config.Seeds = append(config.Seeds, getServerAddress(seed))
	}
	config.Dial = func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
		return c.network.Dial(ctx, clientAddress, address)
	}
	return newTestClient(c.t, config)
}

// createGroupAgain creates testGroup on voters, after it was destroyed.
func (c *testCluster) createGroupAgain(voters ...termraft.HostID) {
	require.NoError(c.t, c.GetHost(voters[0]).CreateGroup(c.t.Context(), testGroup, termraft.Placement{Voters: voters}))
	for _, voter := range voters {
		_, err := c.GetHost(voter).StartGroup(termraft.GroupConfig{ID: testGroup, StateMachine: &commandList{}})
		require.NoError(c.t, err)
	}
}

// getCommands returns the committed commands of testGroup.
func (c *testCluster) getCommands() []string {
	c.WaitForReplicas(testGroup)
	return c.GetStateMachine(c.WaitForLeader(testGroup), testGroup).getCommands()
}

// delayDisks makes every commit take virtual time, so that faults find requests in flight.
func (c *servedCluster[M]) delayDisks() {
	for _, host := range c.GetHostIDs() {
		c.SetDiskHook(host, func(vfs.Operation, string) error {
			time.Sleep(2 * time.Millisecond)
			return nil
		})
	}
}

func newTestClient(t testing.TB, config ClientConfig) *Client {
	client, err := NewClient(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

// proposeCommand ends the test unless command is applied in testGroup.
func proposeCommand(t *testing.T, client *Client, command string) Reply {
	t.Helper()
	reply, err := client.Propose(t.Context(), testGroup, []byte(command))
	require.NoError(t, err)
	return reply
}

// attemptLog collects the attempts that a client observes.
type attemptLog struct{ attempts sync.Map }

func (l *attemptLog) addAttempt(attempt Attempt) { l.attempts.Store(&attempt, nil) }

func (l *attemptLog) countAttempts(matches func(Attempt) bool) (count int) {
	for key := range l.attempts.Range {
		if attempt, _ := key.(*Attempt); matches(*attempt) {
			count++
		}
	}
	return count
}
