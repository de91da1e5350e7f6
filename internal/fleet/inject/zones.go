package inject

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// The first byte of a connection between two hosts of a scenario with a delay between zones.
const sameZonePreamble, otherZonePreamble = 0, 1

const preambleTimeout, acceptRetryInterval = 10 * time.Second, 20 * time.Millisecond

// sendPreamble tells the peer's listener whether socket crosses zones, and delays the outbound data if it does.
func (d *Dialer) sendPreamble(socket net.Conn, isOtherZone bool) (net.Conn, error) {
	preamble, conn := []byte{sameZonePreamble}, socket
	if isOtherZone {
		preamble[0], conn = otherZonePreamble, d.ZoneDistance.DelayWrites(socket)
	}
	if _, err := socket.Write(preamble); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

type zoneListener struct {
	net.Listener
	distance *netfault.Distance
	accepted chan net.Conn
	// failed is closed once err is set.
	failed chan struct{}
	err    error
}

// NewZoneListener returns the listener for Dialers with a ZoneDistance. It delays what is sent to other zones by distance.
func NewZoneListener(inner net.Listener, distance *netfault.Distance) net.Listener {
	l := &zoneListener{Listener: inner, distance: distance, accepted: make(chan net.Conn), failed: make(chan struct{})}
	go func() {
		defer close(l.failed)
		for {
			var socket net.Conn
			if socket, l.err = inner.Accept(); errors.Is(l.err, net.ErrClosed) {
				return
			} else if l.err != nil {
				time.Sleep(acceptRetryInterval)
				continue
			}
			go l.readPreamble(socket)
		}
	}()
	return l
}

func (l *zoneListener) readPreamble(socket net.Conn) {
	var preamble [1]byte
	_ = socket.SetReadDeadline(time.Now().Add(preambleTimeout))
	if _, err := io.ReadFull(socket, preamble[:]); err != nil || socket.SetReadDeadline(time.Time{}) != nil {
		_ = socket.Close()
		return
	}
	if preamble[0] == otherZonePreamble {
		socket = l.distance.DelayWrites(socket)
	}
	select {
	case l.accepted <- socket:
	case <-l.failed:
		_ = socket.Close()
	}
}

func (l *zoneListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.failed:
		return nil, l.err
	}
}
