package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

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
