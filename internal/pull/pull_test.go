package pull

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const testTimeout = 3 * time.Second

// testLink connects a reader on host 1 to a source on host 2.
type testLink struct {
	reader, source *Service
	sentBytes      atomic.Int64
}

// runLink delivers each direction's messages in order. deliver may delay a message, and reports whether it arrives.
func runLink(t *testing.T, content []byte, producerErr error, deliver func([]byte) bool, test func(*testLink)) {
	synctest.Test(t, func(*testing.T) {
		link := &testLink{}
		closed := make(chan struct{})
		defer close(closed)
		startService := func(self wire.HostID, other **Service) *Service {
			queue := make(chan []byte, 1<<12)
			go func() {
				for {
					select {
					case data := <-queue:
						if deliver(data) {
							(*other).HandleMessage(self, data)
						}
					case <-closed:
						return
					}
				}
			}()
			return NewService(Config{
				Timeout: testTimeout, Closed: closed,
				Send: func(_ wire.HostID, _ wire.Lane, data []byte) {
					link.sentBytes.Add(int64(len(data)))
					queue <- data
				},
				Produce: func(_ context.Context, _ []byte, writer io.Writer) error {
					_, err := writer.Write(content)
					return errors.Join(err, producerErr)
				},
			})
		}
		link.reader, link.source = startService(1, &link.source), startService(2, &link.reader)
		test(link)
		time.Sleep(2 * sourceTimeoutFactor * testTimeout)
		link.source.mutex.Lock()
		defer link.source.mutex.Unlock()
		if len(link.source.sources) > 0 {
			t.Errorf("the source keeps %d streams, expected 0", len(link.source.sources))
		}
	})
}

func (l *testLink) readStream(readDelay time.Duration) ([]byte, error) {
	stream := l.reader.Open(context.Background(), 2, []byte("request"))
	time.Sleep(readDelay)
	content, err := io.ReadAll(stream)
	return content, errors.Join(err, stream.Close())
}

func newContent() []byte {
	content := make([]byte, 3*windowChunks*chunkBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestStreamSurvivesLostMessages(t *testing.T) {
	var messageCount atomic.Int64
	expected := newContent()
	runLink(t, expected, nil, func([]byte) bool { return messageCount.Add(1)%7 != 1 }, func(link *testLink) {
		if content, err := link.readStream(0); err != nil || !bytes.Equal(content, expected) {
			t.Errorf("read %d bytes and the error %v, expected %d bytes", len(content), err, len(expected))
		}
	})
}

func TestSlowLinkAndBlockedReaderCauseNoRetransmission(t *testing.T) {
	expected := newContent()
	delayBySize := func(data []byte) bool {
		time.Sleep(testTimeout / 2 * time.Duration(len(data)) / chunkBytes)
		return true
	}
	runLink(t, expected, nil, delayBySize, func(link *testLink) {
		content, err := link.readStream(20 * testTimeout)
		if sentBytes := link.sentBytes.Load(); err != nil || sentBytes > int64(len(content)+chunkBytes) {
			t.Errorf("sent %d bytes for %d, with the error %v", sentBytes, len(content), err)
		}
	})
}

func TestReaderGetsTheProducersError(t *testing.T) {
	runLink(t, nil, errors.New("injected"), func([]byte) bool { return true }, func(link *testLink) {
		if _, err := link.readStream(0); err == nil || err.Error() != "injected" {
			t.Errorf("the error is %v, expected the producer's", err)
		}
	})
}

func TestBothEndsGiveUpOnACutLink(t *testing.T) {
	var messageCount atomic.Int64
	runLink(t, newContent(), nil, func([]byte) bool { return messageCount.Add(1) < 5 }, func(link *testLink) {
		if _, err := link.readStream(0); !errors.Is(err, ErrSourceTimeout) {
			t.Errorf("the error is %v, expected ErrSilent", err)
		}
	})
}
