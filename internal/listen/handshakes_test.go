package listen

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestQueuedClientsGetNoticesAndAreAdmittedInOrder(t *testing.T) {
	const clientCount = 2 * maxHandshakeBurst
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	admitted := make(chan net.Conn)
	queue := &HandshakeQueue{NoticeInterval: time.Hour, Length: new(atomic.Int64), Admit: func(conn net.Conn) { admitted <- conn }}
	defer queue.Close()
	var clients, servers []net.Conn
	for range clientCount {
		client, dialErr := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		conn, acceptErr := listener.Accept()
		require.NoError(t, dialErr, acceptErr)
		t.Cleanup(func() { _, _ = client.Close(), conn.Close() })
		clients, servers = append(clients, client), append(servers, tls.Server(conn, nil))
		queue.AddConnection(servers[len(servers)-1])
	}
	notice, last := make([]byte, len(queueNotice)), clients[clientCount-1]
	require.NoError(t, last.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadFull(last, notice); err != nil || !bytes.Equal(notice, queueNotice) {
		t.Errorf("the last client has read %v with error %v, expected a notice", notice, err)
	}
	for index, expected := range servers {
		if <-admitted != expected {
			t.Errorf("connection %d was not admitted in its turn", index)
		}
	}
	if length := queue.Length.Load(); length != 0 {
		t.Errorf("Length is %d, expected 0", length)
	}
}
