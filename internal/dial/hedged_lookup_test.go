package dial

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
)

// startNameServer returns the address of a mock that, unless it is silent, answers every query with 127.0.0.1.
func startNameServer(t *testing.T, isSilent bool) string {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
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
	lookup := hedgedLookup{
		systemResolver: &net.Resolver{PreferGo: true, Dial: dialNameServer},
		newResolver: func(dial dialFunc) *net.Resolver { // as if resolv.conf listed nameServers
			return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
				if conn, err := dial(ctx, network, nameServers[0]); err == nil {
					return conn, nil
				}
				return dial(ctx, network, nameServers[1])
			}}
		},
		reportSlowLookup: func(string) { slowLookupCount++ },
	}
	ips, err := lookup.lookUpHost(t.Context(), "peer.test.")
	if err != nil || ips[0].Unmap() != workingIP || slowLookupCount != 1 {
		t.Fatalf("lookup returned %v, %v after %d reports, expected %v after one", ips, err, slowLookupCount, workingIP)
	}
}
