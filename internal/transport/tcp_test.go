package transport

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// childEnvironmentVariable makes the test binary run host 2 until its standard input closes.
const childEnvironmentVariable = "TERMRAFT_TRANSPORT_TEST_CHILD"

func startTCPHost(id wire.HostID, options ...func(*Config)) *Transport {
	config := Config{
		ClusterID: testClusterID, HostID: id, Timeout: testTimeout, MaxFrameBytes: 8 << 20, MaxQueueBytes: 64 << 20,
		Listener: requireValue(net.Listen("tcp", "127.0.0.1:0")), Logger: slog.New(slog.DiscardHandler),
		Deliver: func(wire.HostID, wire.Lane, []byte) {},
	}
	for _, option := range options {
		option(&config)
	}
	return requireValue(New(config))
}

func runChildHost() {
	host := startTCPHost(2, func(c *Config) {
		c.Deliver = func(_ wire.HostID, _ wire.Lane, frame []byte) { fmt.Println(string(frame)) }
	})
	fmt.Println(host.config.Listener.Addr())
	requireValue(io.ReadAll(os.Stdin))
}

// measureKillDetection connects to a child process, kills it, and returns the time until PeerDown.
func measureKillDetection(t testing.TB) time.Duration {
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), childEnvironmentVariable+"=1")
	requireValue(child.StdinPipe())
	output := bufio.NewReader(requireValue(child.StdoutPipe()))
	expectEqual(t, "error", child.Start(), nil)
	peerDown := make(chan struct{}, 1)
	source := startTCPHost(1, withAddresses(strings.TrimSpace(requireValue(output.ReadString('\n')))), func(c *Config) {
		c.PeerDown = func(wire.HostID) { signal(peerDown) }
	})
	defer source.Close()
	source.Send(2, wire.LaneControl, []byte("frame"))
	expectEqual(t, "delivered frame", requireValue(output.ReadString('\n')), "frame\n")
	expectEqual(t, "PeerDown count before the kill", len(peerDown), 0)
	start := time.Now()
	expectEqual(t, "error", child.Process.Signal(syscall.SIGKILL), nil)
	select {
	case <-peerDown:
	case <-time.After(time.Minute):
		t.Fatal("PeerDown was not called")
	}
	elapsed := time.Since(start)
	expectEqual(t, "exit status", fmt.Sprint(child.Wait()), "signal: killed")
	return elapsed
}

func TestKilledProcessIsReportedDown(t *testing.T) {
	for range 5 {
		t.Logf("PeerDown after %v", measureKillDetection(t))
	}
}

func BenchmarkKillDetection(b *testing.B) {
	var times []time.Duration
	for b.Loop() {
		times = append(times, measureKillDetection(b))
	}
	slices.Sort(times)
	for unit, percentile := range map[string]int{"p50-µs": 50, "p99-µs": 99, "max-µs": 100} {
		b.ReportMetric(float64(times[(len(times)-1)*percentile/100].Microseconds()), unit)
	}
}

// runSecurityModes runs benchmark with the options of hosts 1 and 2, in plaintext and with TLS.
func runSecurityModes(b *testing.B, name string, benchmark func(b *testing.B, first, second func(*Config))) {
	authority := makeAuthority(testClusterID)
	b.Run(name+"/plaintext", func(b *testing.B) { benchmark(b, func(*Config) {}, func(*Config) {}) })
	b.Run(name+"/tls", func(b *testing.B) { benchmark(b, withTLS(authority, 1), withTLS(authority, 2)) })
}

// BenchmarkThroughput streams frames over loopback TCP, with four windows of about 256 KiB in flight.
func BenchmarkThroughput(b *testing.B) {
	for _, frameBytes := range []int{128, 4 << 10, 1 << 20} {
		runSecurityModes(b, fmt.Sprintf("%dB", frameBytes), func(b *testing.B, first, second func(*Config)) {
			windowFrames, deliveredCount := max(1, 256<<10/frameBytes), 0
			windows := make(chan struct{}, 4)
			target := startTCPHost(2, second, func(c *Config) {
				c.Deliver = func(wire.HostID, wire.Lane, []byte) {
					if deliveredCount++; deliveredCount%windowFrames == 0 {
						<-windows
					}
				}
			})
			defer target.Close()
			source := startTCPHost(1, first, withAddresses(target.config.Listener.Addr().String()))
			defer source.Close()
			frame := make([]byte, frameBytes)
			b.SetBytes(int64(frameBytes))
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if index%windowFrames == 0 {
					windows <- struct{}{}
				}
				source.Send(2, wire.LaneData, frame)
			}
			expectEqual(b, "FramesDropped", source.Stats().FramesDropped, 0)
		})
	}
}

// BenchmarkRoundTrip sends one frame over loopback TCP and waits for its echo.
func BenchmarkRoundTrip(b *testing.B) {
	runSecurityModes(b, "128B", func(b *testing.B, first, second func(*Config)) {
		echoes := make(chan struct{}, 1)
		var target *Transport
		source := startTCPHost(1, first, func(c *Config) {
			c.GetAddresses = func(wire.HostID) []string { return []string{target.config.Listener.Addr().String()} }
			c.Deliver = func(wire.HostID, wire.Lane, []byte) { signal(echoes) }
		})
		defer source.Close()
		target = startTCPHost(2, second, withAddresses(source.config.Listener.Addr().String()), func(c *Config) {
			c.Deliver = func(from wire.HostID, lane wire.Lane, frame []byte) { target.Send(from, lane, frame) }
		})
		defer target.Close()
		frame := make([]byte, 128)
		b.ReportAllocs()
		for b.Loop() {
			source.Send(2, wire.LaneData, frame)
			<-echoes
		}
	})
}

// BenchmarkHeartbeats reports the CPU time of a frame, for sender and receiver together, when one host sends 100 peers
// a frame every tenth of the timeout.
func BenchmarkHeartbeats(b *testing.B) {
	const peerCount = 100
	addresses := map[wire.HostID][]string{}
	source := startTCPHost(1, func(c *Config) {
		c.GetAddresses = func(peer wire.HostID) []string { return addresses[peer] }
	})
	defer source.Close()
	for id := wire.HostID(2); id < 2+peerCount; id++ {
		target := startTCPHost(id)
		defer target.Close()
		addresses[id] = []string{target.config.Listener.Addr().String()}
	}
	frame := make([]byte, 128)
	sendRound := func() {
		for id := wire.HostID(2); id < 2+peerCount; id++ {
			source.Send(id, wire.LaneControl, frame)
		}
		time.Sleep(testTimeout / 10)
	}
	getCPUNanoseconds := func() int64 {
		var usage syscall.Rusage
		expectEqual(b, "error", syscall.Getrusage(syscall.RUSAGE_SELF, &usage), nil)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	sendRound()
	start := getCPUNanoseconds()
	for b.Loop() {
		sendRound()
	}
	b.ReportMetric(float64(getCPUNanoseconds()-start)/float64(b.N*peerCount), "cpu-ns/frame")
}
