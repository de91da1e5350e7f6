package netfault

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
)

func TestRelayAppliesEachCut(t *testing.T) {
	for cut, expected := range map[Cut]string{CutNone: "ab", CutDelay: "ab", CutDrop: "", CutReset: ""} {
		sender, source := net.Pipe()
		destination, receiver := net.Pipe()
		var pollCount atomic.Int32
		go relayBytes(destination, source, func() Cut {
			if pollCount.Add(1) == 1 {
				return cut
			}
			return CutNone
		})
		go func() {
			_, _ = sender.Write([]byte("a"))
			_, _ = sender.Write([]byte("b"))
			_ = sender.Close()
		}()
		if received, err := io.ReadAll(receiver); string(received) != expected {
			t.Errorf("cut %d: received %q, %v, expected %q", cut, received, err, expected)
		}
	}
}
