package host

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/listen"
)

func TestHostThatAcceptsOtherMachinesResolvesItsListenAddress(t *testing.T) {
	machineName, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	for _, address := range []string{machineName + ":0", "localhost:0"} {
		expected, expectedErr := listen.ResolveAddress(address)
		listener, err := listenForPeers(&Config{ListenAddr: address, InsecurePlaintext: true}, nil)
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("listening on %s gave the error %v, expected %v", address, err, expectedErr)
		} else if err != nil {
			continue
		}
		ip, _, _ := net.SplitHostPort(listener.Addr().String())
		if net.ParseIP(ip).IsUnspecified() != strings.HasPrefix(expected, ":") {
			t.Errorf("the listener of %s has the address %v, expected %s", address, listener.Addr(), expected)
		}
		if err := listener.Close(); err != nil {
			t.Error(err)
		}
	}
}
