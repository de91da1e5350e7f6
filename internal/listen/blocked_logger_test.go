package listen

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// Accept calls logRefusal. If that blocks, synctest reports a deadlock.
func TestBlockedLogHandlerDoesNotBlockARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer func() { _ = reader.Close() }()
		listener, err := memnet.New().Listen("127.0.0.1:1")
		require.NoError(t, err)
		defer func() { _ = listener.Close() }()
		limited := Limit(listener, TierHTTP, slog.New(slog.NewTextHandler(writer, nil)), nil)
		limited.(*limitedListener).logRefusal(io.EOF)
	})
}
