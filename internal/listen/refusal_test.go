package listen

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestPanicDuringARefusalClosesOnlyItsConnection(t *testing.T) {
	listener, _ := Limit(nil, TierPipelined, slog.New(slog.DiscardHandler), func(net.Conn, error) {
		panic("index out of range")
	}).(*limitedListener)
	defer listener.markClosed()
	clientEnd, serverEnd := net.Pipe()
	require.NoError(t, listener.refusalSlots.Acquire(t.Context(), 1))
	listener.refuseConnection(serverEnd, errors.New("too many connections"))
	if _, err := clientEnd.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the client's read has error %v, expected EOF", err)
	}
}
