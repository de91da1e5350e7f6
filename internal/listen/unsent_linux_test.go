package listen

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestLimitedSocketHoldsFewUnsentBytes(t *testing.T) {
	const bufferBytes, maxAcceptedBytes = 4 << 20, 320 << 10
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	address, _ := listener.Addr().(*net.TCPAddr)
	client, err := net.DialTCP("tcp", nil, address)
	require.NoError(t, err)
	server, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close(), server.Close(), listener.Close()) }()
	require.NoError(t, client.SetReadBuffer(32<<10), server.SetWriteBuffer(bufferBytes))

	LimitUnsentBytes(wrappedTLSConn{Conn: tls.Server(server, nil)})
	require.NoError(t, server.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if count, err := server.Write(make([]byte, 4*bufferBytes)); count > maxAcceptedBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the socket has accepted %d bytes with error %v, expected at most %d and a timeout", count, err, maxAcceptedBytes)
	}
}
