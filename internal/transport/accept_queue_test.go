package transport

import (
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// slowListener takes acceptTime for each connection, also for one that its dialer has abandoned.
type slowListener struct {
	net.Listener
	acceptTime time.Duration
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		time.Sleep(l.acceptTime)
	}
	return conn, err
}

// See journal/bugs/seed-accepts-only-abandoned-connections.md.
func TestDialersOutlastALongAcceptQueue(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		const dialerCount, acceptTime = 30, 300 * time.Millisecond
		seed := startHost(t, network, 1, func(c *Config) { c.Listener = slowListener{c.Listener, acceptTime} })
		var dialers []*testHost
		for id := range wire.HostID(dialerCount) {
			dialers = append(dialers, startHost(t, network, id+2))
		}
		for endAt := time.Now().Add(2 * time.Minute); time.Now().Before(endAt); time.Sleep(testTimeout / 2) {
			for _, dialer := range dialers {
				dialer.sendText(1, "survey")
			}
		}
		count := len(seed.getFrames())
		for _, dialer := range dialers {
			dialer.sendText(1, "last")
		}
		time.Sleep(testTimeout / 2)
		expectEqual(t, "number of connected dialers", len(seed.getFrames())-count, dialerCount)
	})
}
