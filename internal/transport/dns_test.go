package transport

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// startNameServer returns the address of a mock that, unless it is silent, answers every query with 127.0.0.1.
func startNameServer(t *testing.T, isSilent bool) string {
	server := requireValue(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = server.Close() })
	go func() {
		const headerBytes = 12
		query := make([]byte, 1500)
		for !isSilent {
			_, client, err := server.ReadFrom(query)
			if err != nil {
				return
			}
			question := query[headerBytes:][:bytes.IndexByte(query[headerBytes:], 0)+5] // name, type and class
			flagsAndCounts := []byte{0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0}
			answer := []byte{0xc0, headerBytes, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1}
			_, _ = server.WriteTo(slices.Concat(query[:2], flagsAndCounts, question, answer), client)
		}
	}()
	return server.LocalAddr().String()
}

func TestSilentFirstNameServerIsNotAwaited(t *testing.T) {
	nameServers := []string{startNameServer(t, true), startNameServer(t, false)}
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	dialNameServer := func(ctx context.Context, _, address string) (net.Conn, error) {
		if !slices.Contains(nameServers, address) { // the system's resolver never gets beyond the silent name server
			address = nameServers[0]
		}
		conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
		if err == nil {
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
		}
		return conn, err
	}
	slowLookupCount := 0
	dialer := hedgedDialer{
		systemResolver: &net.Resolver{PreferGo: true, Dial: dialNameServer},
		newResolver: func(dial dialFunc) *net.Resolver { // as if resolv.conf listed nameServers
			var queryCount atomic.Int64
			return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
				return dial(ctx, network, nameServers[(queryCount.Add(1)-1)%2])
			}}
		},
		reportSlowLookup: func() { slowLookupCount++ },
	}
	start := time.Now()
	conn, err := dialer.dialAddress(t.Context(), "tcp4", "peer.test.:"+port)
	t.Logf("dial took %v", time.Since(start))
	expectEqual(t, "error", err, nil)
	expectEqual(t, "remote address", conn.RemoteAddr().String(), listener.Addr().String())
	expectEqual(t, "error", conn.Close(), nil)
	expectEqual(t, "slow lookup count", slowLookupCount, 1)
}

func TestLookupTimeoutIsLoggedAsDNSFailure(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1, func(c *Config) {
			c.Dial = func(ctx context.Context, _ wire.HostID, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, &net.DNSError{Name: "peer.test", Err: "i/o timeout", UnwrapErr: ctx.Err()}
			}
		})
		source.sendText(2, "frame")
		time.Sleep(5 * testTimeout)
		source.expectOneWarning(t, "DNS lookup failed")
		source.expectOneWarning(t, "lookup peer.test")
	})
}
