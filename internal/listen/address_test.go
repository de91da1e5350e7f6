package listen

import (
	"net"
	"testing"
)

func TestOnlyTheMachineNameOnLoopbackSelectsAllInterfaces(t *testing.T) {
	for _, test := range []struct {
		name, ip, machineName string
		expected              bool
	}{
		{"alpha", "127.0.1.1", "alpha", true},
		{"Alpha.example.com", "127.0.0.1", "alpha", true},
		{"alpha", "::1", "alpha.example.com", true},
		{"alias", "127.0.1.1", "alpha", true},
		{"alpha", "192.0.2.1", "alpha", false},
		{"beta", "127.0.0.2", "alpha", false},
		{"127.0.1.1", "127.0.1.1", "alpha", false},
		{"localhost", "127.0.0.1", "localhost.localdomain", false},
	} {
		if actual := isMachineNameOnLoopback(test.name, net.ParseIP(test.ip), test.machineName); actual != test.expected {
			t.Errorf("%+v gave %v", test, actual)
		}
	}
}

func TestResolveAddressKeepsLiteralAddresses(t *testing.T) {
	for _, address := range []string{"127.0.1.1:7301", "[::1]:7301", ":7301", "0.0.0.0:0"} {
		if resolved, err := ResolveAddress(address); err != nil || resolved != address {
			t.Errorf("%s resolved to %q with the error %v, expected no change", address, resolved, err)
		}
	}
}
