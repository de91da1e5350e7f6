package transport

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
)

// blockedWriter blocks until it is closed, like a pipe that nobody reads.
type blockedWriter chan struct{}

func (w blockedWriter) Write(line []byte) (int, error) {
	<-w
	return len(line), nil
}

func TestBlockedLoggerDelaysNeitherRedialNorClose(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		output := make(blockedWriter)
		defer close(output)
		logger := slog.New(slog.NewTextHandler(output, nil))
		sender := startHost(t, network, 1, func(config *Config) { config.Logger = logger })
		sender.sendHeartbeats(4*testTimeout, "dropped") // long enough for the warning that the peer is down
		time.Sleep(testTimeout)
		receiver := startHost(t, network, 2)
		sender.sendText(2, "delivered")
		time.Sleep(testTimeout)
		receiver.expectFrames(t, "delivered")

		isClosed := false
		go func() {
			sender.Close()
			isClosed = true
		}()
		time.Sleep(testTimeout)
		synctest.Wait()
		expectEqual(t, "return from Close", isClosed, true)
	})
}
