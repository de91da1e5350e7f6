package transport

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	testTimeout   = time.Second
	testClusterID = "test"
)

func TestMain(m *testing.M) {
	if os.Getenv(childEnvironmentVariable) != "" {
		runChildHost()
		return
	}
	goleak.VerifyTestMain(m)
}

// testHost is a Transport with a record of its callbacks and log.
type testHost struct {
	*Transport

	mutex         sync.Mutex
	frames        []string
	log           bytes.Buffer
	refusals      []string // one for each call of PeerUnreachable
	peerDownCount int
	dialCount     int
}

func (h *testHost) Write(line []byte) (int, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.log.Write(line)
}

func readLocked[T any](h *testHost, field *T) T {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return *field
}

func (h *testHost) getFrames() []string   { return readLocked(h, &h.frames) }
func (h *testHost) getPeerDownCount() int { return readLocked(h, &h.peerDownCount) }
func (h *testHost) getDialCount() int     { return readLocked(h, &h.dialCount) }

func (h *testHost) getLog() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.log.String()
}

func (h *testHost) sendText(peer wire.HostID, text string) { h.Send(peer, wire.LaneData, []byte(text)) }

func (h *testHost) expectFrames(t *testing.T, expected ...string) {
	t.Helper()
	synctest.Wait()
	if frames := h.getFrames(); !slices.Equal(frames, expected) {
		t.Fatalf("received %.40q, expected %.40q; log:\n%s", frames, expected, h.getLog())
	}
}

func (h *testHost) expectRefusals(t *testing.T, expected ...string) {
	t.Helper()
	synctest.Wait()
	if refusals := readLocked(h, &h.refusals); !slices.Equal(refusals, expected) {
		t.Fatalf("PeerUnreachable received %q, expected %q", refusals, expected)
	}
}

func (h *testHost) expectOneWarning(t *testing.T, text string) {
	t.Helper()
	synctest.Wait()
	if log := h.getLog(); strings.Count(log, text) != 1 || !strings.Contains(log, "level=WARN") {
		t.Fatalf("expected one warning that contains %q, log:\n%s", text, log)
	}
}

func expectEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func formatAddress(id wire.HostID) string { return fmt.Sprintf("127.0.0.1:%d", id) }

func runWithNetwork(t *testing.T, test func(*testing.T, *memnet.Network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		t.Cleanup(func() { expectEqual(t, "open endpoint count", network.CountEndpoints(), 0) })
		test(t, network)
	})
}

// makeConfig returns a valid configuration that reports to host.
func makeConfig(host *testHost, network *memnet.Network, id wire.HostID) Config {
	return Config{
		ClusterID: testClusterID, HostID: id, Timeout: testTimeout, MaxFrameBytes: 4 << 20, MaxQueueBytes: 1 << 20,
		GetAddresses: func(peer wire.HostID) []string { return []string{formatAddress(peer)} },
		Listener:     requireValue(network.Listen(formatAddress(id))),
		Logger:       slog.New(slog.NewTextHandler(host, nil)),
		Dial: func(ctx context.Context, _ wire.HostID, address string) (net.Conn, error) {
			host.mutex.Lock()
			host.dialCount++
			host.mutex.Unlock()
			return network.Dial(ctx, formatAddress(id), address)
		},
		Deliver: func(_ wire.HostID, _ wire.Lane, frame []byte) {
			host.mutex.Lock()
			defer host.mutex.Unlock()
			host.frames = append(host.frames, string(frame))
		},
		PeerUnreachable: func(_ wire.HostID, refusal wire.RefusalError) {
			host.mutex.Lock()
			defer host.mutex.Unlock()
			host.refusals = append(host.refusals, refusal.Text)
		},
		PeerDown: func(wire.HostID) {
			host.mutex.Lock()
			defer host.mutex.Unlock()
			host.peerDownCount++
		},
	}
}

func startHost(t testing.TB, network *memnet.Network, id wire.HostID, options ...func(*Config)) *testHost {
	t.Helper()
	host := &testHost{}
	config := makeConfig(host, network, id)
	for _, option := range options {
		option(&config)
	}
	host.Transport = requireValue(New(config))
	t.Cleanup(host.Close)
	return host
}

func withWriteHook(write netfault.WriteFunc) func(*Config) {
	return withConnectionHook(func(conn net.Conn) net.Conn { return netfault.HookWrites(conn, write) })
}

// withDeliverGate blocks Deliver until gate is closed.
func withDeliverGate(gate <-chan struct{}) func(*Config) {
	return func(config *Config) {
		deliver := config.Deliver
		config.Deliver = func(from wire.HostID, lane wire.Lane, frame []byte) {
			<-gate
			deliver(from, lane, frame)
		}
	}
}

func withTimeout(timeout time.Duration) func(*Config) {
	return func(config *Config) { config.Timeout = timeout }
}

// sendHeartbeats sends host 2 a frame every tenth of the timeout, for duration.
func (h *testHost) sendHeartbeats(duration time.Duration, text string) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(h.config.Timeout / 10) {
		h.sendText(2, text)
	}
	synctest.Wait()
}

// shareGroup tells each of hosts that they are the members of one group.
func shareGroup(hosts ...*testHost) {
	for _, host := range hosts {
		var members []wire.HostID
		for _, other := range hosts {
			if other != host {
				members = append(members, other.config.HostID)
			}
		}
		for _, member := range members {
			host.SetSharedGroup(member, members)
		}
		synctest.Wait() // so that the host with the lower id dials
	}
}

// getSender returns the connection on which h sends the frames of lane to peer, or nil.
func (h *testHost) getSender(peer wire.HostID, lane wire.Lane) *connection {
	synctest.Wait()
	h.Transport.mutex.Lock()
	defer h.Transport.mutex.Unlock()
	return h.getPeer(peer).lanes[lane].sender
}

func (h *testHost) isRelayed(peer wire.HostID) bool {
	sender := h.getSender(peer, wire.LaneData)
	return sender != nil && sender.relay != 0
}
