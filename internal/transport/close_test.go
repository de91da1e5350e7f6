package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// callBlocker makes one method of the listener, of Dial or of the connections block before it returns.
type callBlocker struct {
	method    string
	isEnabled atomic.Bool
	release   chan struct{}
}

func (b *callBlocker) blockCall(method string) {
	if method == b.method && b.isEnabled.Load() {
		<-b.release
	}
}

func (b *callBlocker) configureHost(c *Config) {
	c.Listener = blockingListener{c.Listener, b}
	dial := c.Dial
	c.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
		defer b.blockCall("Dial")
		conn, err := dial(ctx, peer, address)
		return blockingConn{conn, b}, err
	}
}

type blockingListener struct {
	net.Listener
	*callBlocker
}

func (l blockingListener) Accept() (net.Conn, error) {
	defer l.blockCall("Listener.Accept")
	conn, err := l.Listener.Accept()
	return blockingConn{conn, l.callBlocker}, err
}

func (l blockingListener) Close() error {
	l.blockCall("Listener.Close")
	return l.Listener.Close()
}

type blockingConn struct {
	net.Conn
	*callBlocker
}

func (c blockingConn) Read(output []byte) (int, error) {
	defer c.blockCall("Conn.Read")
	return c.Conn.Read(output)
}

func (c blockingConn) Write(data []byte) (int, error) {
	defer c.blockCall("Conn.Write")
	return c.Conn.Write(data)
}

func (c blockingConn) Close() error {
	c.blockCall("Conn.Close")
	return c.Conn.Close()
}

func TestCloseReturnsWhileUserCodeBlocks(t *testing.T) {
	methods := []string{"Listener.Accept", "Listener.Close", "Dial", "Conn.Read", "Conn.Write", "Conn.Close"}
	for _, method := range methods {
		t.Run(method, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
				blocker := &callBlocker{method: method, release: make(chan struct{})}
				host := startHost(t, network, 1, blocker.configureHost)
				peer := startHost(t, network, 2)
				host.sendText(2, "frame")
				peer.sendText(1, "frame")
				synctest.Wait()
				blocker.isEnabled.Store(true)
				for lane := range wire.LaneCount { // one lane is established, and the others need a handshake
					host.Send(2, lane, nil)
					if method == "Dial" {
						synctest.Wait() // or the peer's connection could make the host's dial unnecessary
					}
					peer.Send(1, lane, nil)
				}
				synctest.Wait()
				var isClosed atomic.Bool
				go func() {
					host.Close()
					isClosed.Store(true)
				}()
				time.Sleep(time.Second)
				if !isClosed.Load() {
					t.Error("Close did not return within one second")
				}
				framesAtClose := host.getFrames()
				close(blocker.release)
				host.expectFrames(t, framesAtClose...)
				host.expectOneWarning(t, "still blocked")
			})
		})
	}
}
