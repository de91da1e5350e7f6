package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// boundListener is a listener that only has an address.
type boundListener struct {
	net.Listener
	address net.TCPAddr
}

func (l *boundListener) Addr() net.Addr { return &l.address }

func TestOnlyAnAddressOfTheListenerIsOwn(t *testing.T) {
	const port = 7301 // no socket is opened
	for _, test := range []struct {
		listenIP, address string
		hasDial, expected bool
	}{
		{listenIP: "127.0.0.1", address: "localhost:7301", expected: true},
		{listenIP: "127.0.0.1", address: "[::ffff:127.0.0.1]:7301", expected: true},
		{listenIP: "127.0.0.1", address: "localhost:7301", hasDial: true},
		{listenIP: "127.0.0.1", address: "127.0.0.1:7302"},
		{listenIP: "127.0.0.1", address: "127.0.0.2:7301"},
		{listenIP: "::", address: "127.0.0.1:7301"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			config := Config{
				Listener: &boundListener{address: net.TCPAddr{IP: net.ParseIP(test.listenIP), Port: port}}, ElectionTimeout: time.Minute,
			}
			if test.hasDial {
				config.Dial = func(context.Context, wire.HostID, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
			}
			if actual := config.isOwnAddress(test.address); actual != test.expected {
				t.Errorf("isOwnAddress is %t, expected %t", actual, test.expected)
			}
		})
	}
}
