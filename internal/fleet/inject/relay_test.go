package inject

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startRelay(t testing.TB, delay time.Duration) (address string) {
	t.Helper()
	distance, err := netfault.NewDistance(delay)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(distance.Close)
	listener := listenOnLoopback(t)
	go ServeRelay(listener, distance)
	return listener.Addr().String()
}

// dialEchoServer returns a connection through a relay to a server that returns byteCount bytes, and then closes.
func dialEchoServer(t testing.TB, delay time.Duration, byteCount int64) net.Conn {
	t.Helper()
	listener := listenOnLoopback(t)
	go func() {
		if peer, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(struct{ io.Writer }{peer}, peer, byteCount)
			_ = peer.Close()
		}
	}()
	conn, err := dialThroughRelay(t.Context(), startRelay(t, delay), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestRelayDelaysBothDirectionsOfAPlainSocket(t *testing.T) {
	const delay, sent = 20 * time.Millisecond, "data"
	conn := dialEchoServer(t, delay, int64(len(sent)))
	if _, isPlain := conn.(*net.TCPConn); !isPlain {
		t.Errorf("the connection has the type %T, expected *net.TCPConn", conn)
	}
	start := time.Now()
	if _, err := io.WriteString(conn, sent); err != nil {
		t.Fatal(err)
	}
	if received, err := io.ReadAll(conn); err != nil || string(received) != sent || time.Since(start) < 2*delay {
		t.Errorf("received %q and the error %v after %v, expected %q after at least %v", received, err, time.Since(start), sent, 2*delay)
	}
}

func TestRelayReportsARefusedConnection(t *testing.T) {
	address, release, err := loopback.ReserveAddress()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	if _, err := dialThroughRelay(t.Context(), startRelay(t, time.Millisecond), address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("the error is %v, expected ECONNREFUSED", err)
	}
}

// BenchmarkRelay reports the real duration of a round trip of 2 ms.
func BenchmarkRelay(b *testing.B) {
	conn := dialEchoServer(b, time.Millisecond, 1<<40)
	for buffer := make([]byte, 1); b.Loop(); {
		_, _ = conn.Write(buffer)
		_, _ = conn.Read(buffer)
	}
}
