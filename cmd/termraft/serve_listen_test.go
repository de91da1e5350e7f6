package main

import (
	"io"
	"net"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestOnlyPortsThatAcceptOtherMachinesAreResolved(t *testing.T) {
	flags := serveFlags{
		hostID: 1, peers: []string{"1=localhost:7301"}, insecurePlaintext: true,
		httpAddress: "localhost:7101", clientAddress: "localhost:7201",
	}
	require.NoError(t, flags.resolveListenAddresses(io.Discard))
	ip, port, err := net.SplitHostPort(flags.listenAddress)
	require.NoError(t, err)
	if !net.ParseIP(ip).IsLoopback() || port != "7301" || flags.httpAddress != "localhost:7101" {
		t.Fatalf("the peer address is %s and the HTTP address %s, expected a loopback IP and localhost:7101",
			flags.listenAddress, flags.httpAddress)
	}
}
