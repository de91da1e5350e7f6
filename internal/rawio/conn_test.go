package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// openPair returns the two ends of a loopback connection, of which the first is wrapped.
func openPair(t *testing.T) (wrapped net.Conn, peer *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	dialed, dialErr := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if dialErr == nil {
		peer, err = listener.AcceptTCP()
	}
	if err := errors.Join(dialErr, err, listener.Close()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), peer.Close() })
	return Wrap(dialed), peer
}

func TestTransferLargerThanTheSocketBuffersEndsWithEOF(t *testing.T) {
	conn, peer := openPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.Read(expected)
	go func() {
		_, _ = io.CopyN(peer, peer, int64(len(expected)))
		_ = peer.Close()
	}()
	writeErrors := make(chan error, 1)
	go func() {
		_, err := conn.Write(expected)
		writeErrors <- err
	}()
	actual, err := io.ReadAll(conn)
	if err := errors.Join(err, <-writeErrors); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the echo has %d bytes and the error %v, expected the %d written bytes", len(actual), err, len(expected))
	}
}

func TestErrorsKeepTheirIdentity(t *testing.T) {
	for expected, cause := range map[error]func(conn net.Conn, peer *net.TCPConn) error{
		os.ErrDeadlineExceeded: func(conn net.Conn, _ *net.TCPConn) error { return conn.SetDeadline(time.Now()) },
		net.ErrClosed:          func(conn net.Conn, _ *net.TCPConn) error { return conn.Close() },
		syscall.ECONNRESET: func(_ net.Conn, peer *net.TCPConn) error {
			return errors.Join(peer.SetLinger(0), peer.Close())
		},
	} {
		conn, peer := openPair(t)
		if err := cause(conn, peer); err != nil {
			t.Fatal(err)
		}
		if size, err := conn.Read(make([]byte, 1)); size != 0 || !errors.Is(err, expected) {
			t.Errorf("Read returned %d and %v, expected 0 and %v", size, err, expected)
		}
		if size, err := conn.Write([]byte{1}); size != 0 || err == nil {
			t.Errorf("Write after %v returned %d and %v, expected 0 and an error", expected, size, err)
		}
	}
}

func TestEmptyReadIsNoEOF(t *testing.T) {
	conn, _ := openPair(t)
	if size, err := conn.Read(nil); size != 0 || err != nil {
		t.Errorf("Read returned %d and %v, expected 0 and nil", size, err)
	}
}
