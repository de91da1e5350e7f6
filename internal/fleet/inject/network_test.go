package inject

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// newDialer returns the dialer of host 0, whose time 0 is now, in a scenario with one fault.
func newDialer(t *testing.T, fault string) *Dialer {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"hosts": 3, "replicas": 3, "groups": 1, "phases": [{"duration_s": 60}],
		"faults": [{` + fault + `}]}`))
	if err != nil {
		t.Fatal(err)
	}
	origin := time.Now()
	return &Dialer{Scenario: s, Clock: func() time.Duration { return time.Since(origin) }}
}

// connectPipe returns the two ends of a connection from host 0 to host 1.
func connectPipe(dialer *Dialer) (local, remote net.Conn) {
	socket, remote := net.Pipe()
	return dialer.addDelays(socket, dialer.newLink(0, 1), dialer.newLink(1, 0)), remote
}

// writeSequence writes the bytes from 0 to count-1, one every 100 ms, and closes the connection.
func writeSequence(t *testing.T, conn net.Conn, count int) {
	for value := range count {
		if _, err := conn.Write([]byte{byte(value)}); err != nil {
			t.Error(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	_ = conn.Close()
}

// readSequence checks the bytes of writeSequence, and returns the time of each and of the end of the stream.
func readSequence(t *testing.T, conn net.Conn, clock Clock, count int) (times []time.Duration) {
	for buffer := make([]byte, 1); ; {
		_, err := conn.Read(buffer)
		times = append(times, clock())
		if errors.Is(err, io.EOF) && len(times) == count+1 {
			return times
		}
		if err != nil || int(buffer[0]) != len(times)-1 {
			t.Fatalf("read %d returned %d, %v", len(times)-1, buffer[0], err)
		}
	}
}

func TestCutStallsTheStreamAndItsClose(t *testing.T) {
	for _, test := range []struct {
		fault                 string
		isInbound, isAffected bool
	}{
		{`"kind": "isolate", "hosts": [1]`, false, true},
		{`"kind": "isolate", "hosts": [1]`, true, true},
		{`"kind": "one_way", "hosts": [0]`, false, true},
		{`"kind": "one_way", "hosts": [0]`, true, false},
		{`"kind": "bridge", "hosts": [0, 2]`, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			dialer := newDialer(t, test.fault+`, "at_s": 1, "duration_s": 5`)
			writer, reader := connectPipe(dialer)
			if test.isInbound {
				writer, reader = reader, writer
			}
			go writeSequence(t, writer, 20)
			times := readSequence(t, reader, dialer.Clock, 20)
			// The byte sent at 1 s is retransmitted after 0.2, 0.6, 1.4, 3 and 6.2 s.
			expected := time.Second
			if test.isAffected {
				expected += 6200 * time.Millisecond
			}
			if times[9] != 900*time.Millisecond || times[10] != expected {
				t.Errorf("%+v: bytes 9 and 10 arrived at %v, expected 900ms and %v", test, times[9:11], expected)
			}
		})
	}
}

func TestFlakyLinkDelaysAndRetransmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := newDialer(t, `"kind": "flaky", "hosts": [0], "duration_s": 60, "delay_ms": 30, "loss": 0.1`)
		local, remote := connectPipe(dialer)
		go writeSequence(t, local, 200)
		stalledCount := 0
		for value, arrival := range readSequence(t, remote, dialer.Clock, 200) {
			delay := arrival - time.Duration(value)*100*time.Millisecond
			if delay < 30*time.Millisecond {
				t.Fatalf("byte %d took %v, expected at least 30ms", value, delay)
			}
			if delay >= 230*time.Millisecond {
				stalledCount++
			}
		}
		if stalledCount < 10 || stalledCount > 60 {
			t.Errorf("%d of 200 bytes waited for a retransmission, expected 10 to 60", stalledCount)
		}
	})
}

func TestDeadlinesAndCloseEndCallsDuringACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := newDialer(t, `"kind": "isolate", "hosts": [0], "duration_s": 10`)
		local, remote := connectPipe(dialer)
		go func() { _, _ = remote.Write([]byte("reply")) }()
		payload := bytes.Repeat([]byte{7}, netfault.SendBufferBytes)
		_ = local.SetDeadline(time.Now().Add(time.Second))
		if _, err := local.Write(payload); err != nil {
			t.Fatal(err)
		}
		_, readError := local.Read(make([]byte, 8))
		_, writeError := local.Write([]byte{1})
		if !errors.Is(readError, os.ErrDeadlineExceeded) || !errors.Is(writeError, os.ErrDeadlineExceeded) {
			t.Errorf("Read returned %v and Write %v, expected timeouts", readError, writeError)
		}
		_ = local.SetDeadline(time.Time{})
		time.AfterFunc(time.Second, func() { _ = local.Close() })
		if _, err := local.Read(make([]byte, 8)); !errors.Is(err, net.ErrClosed) || dialer.Clock() != 2*time.Second {
			t.Errorf("Read returned %v at %v, expected net.ErrClosed at 2s", err, dialer.Clock())
		}
		if received, err := io.ReadAll(remote); err != nil || !bytes.Equal(received, payload) {
			t.Errorf("the peer received %d bytes and %v, expected %d bytes", len(received), err, len(payload))
		}
	})
}

func TestDialIsSilentDuringACutAndPlainWithoutFaults(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dialer := newDialer(t, `"kind": "one_way", "hosts": [1], "duration_s": 3600`)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := dialer.DialPeer(ctx, 1, listener.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the dial over a cut returned %v, expected a timeout", err)
	}
	conn, err := dialer.DialPeer(t.Context(), 2, listener.Addr().String())
	if _, isPlain := conn.(*net.TCPConn); err != nil || !isPlain {
		t.Fatalf("the dial of an unaffected host returned %T, %v; expected a *net.TCPConn", conn, err)
	}
	_ = conn.Close()
}
