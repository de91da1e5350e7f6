package netfault

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"
)

func newDelayedPipe(t testing.TB, delay time.Duration) (distance *Distance, sender, receiver net.Conn) {
	t.Helper()
	distance, err := NewDistance(delay)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(distance.Close)
	sender, receiver = net.Pipe()
	return distance, distance.DelayWrites(sender), receiver
}

func TestDistanceDeliversDataInOrderAndNeverEarly(t *testing.T) {
	const delay = 20 * time.Millisecond
	distance, sender, receiver := newDelayedPipe(t, delay)
	start, sent := time.Now(), []byte("one segment for each byte")
	for index := range sent {
		if _, err := sender.Write(sent[index : index+1]); err != nil {
			t.Fatal(err)
		}
	}
	_ = sender.Close()
	if _, err := receiver.Read(make([]byte, 1)); err != nil || time.Since(start) < delay {
		t.Fatalf("the first read returned %v after %v, expected a byte after %v", err, time.Since(start), delay)
	}
	if received, err := io.ReadAll(receiver); err != nil || !bytes.Equal(received, sent[1:]) {
		t.Errorf("received %q with the error %v, expected %q", received, err, sent[1:])
	}
	if lateness := distance.TakeLateness(); lateness.CountSuccesses() != int64(len(sent)+1) {
		t.Errorf("%d segments were measured, expected %d and the close", lateness.CountSuccesses(), len(sent))
	}
}

// BenchmarkDelay reports the real duration of a delay of 500 µs, with the timer of a Distance and with the runtime's.
func BenchmarkDelay(b *testing.B) {
	const delay = 500 * time.Microsecond
	measureDelay := func(b *testing.B, sender, receiver net.Conn) {
		for buffer := make([]byte, 1); b.Loop(); {
			_, _ = sender.Write(buffer)
			_, _ = receiver.Read(buffer)
		}
	}
	b.Run("Distance", func(b *testing.B) {
		_, sender, receiver := newDelayedPipe(b, delay)
		measureDelay(b, sender, receiver)
	})
	b.Run("AddDelays", func(b *testing.B) {
		sender, receiver := net.Pipe()
		measureDelay(b, AddDelays(sender, func() time.Duration { return delay }, func() time.Duration { return 0 }), receiver)
	})
}
