package inject

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/rawio"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

const connectTimeout, acceptRetryInterval = 10 * time.Second, 20 * time.Millisecond

// ServeRelay forwards the connections of Dialers, and delays both directions by distance, until listener is closed. It runs
// in a process of its own, so that the hosts have plain sockets, and data in flight does not wait for their processors.
//
// A dialer sends the target's address as one line. The relay answers with one byte once it is connected, and else closes.
func ServeRelay(listener net.Listener, distance *netfault.Distance) {
	for {
		switch source, err := listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryInterval)
		default:
			go relayConnection(source, distance)
		}
	}
}

func relayConnection(source net.Conn, distance *netfault.Distance) {
	target, err := connectTarget(source)
	if err != nil {
		_ = source.Close()
		return
	}
	source, target = distance.DelayWrites(rawio.Wrap(source)), distance.DelayWrites(rawio.Wrap(target))
	forwardData := func(to, from net.Conn) {
		_, _ = io.CopyBuffer(to, from, make([]byte, 256<<10))
		_ = to.Close()
	}
	go forwardData(source, target)
	forwardData(target, source)
}

func connectTarget(source net.Conn) (net.Conn, error) {
	// The dialer sends nothing more before the answer, so the reader buffers no other data.
	line, err := bufio.NewReader(source).ReadString('\n')
	if err != nil {
		return nil, err
	}
	target, err := net.DialTimeout("tcp", strings.TrimSuffix(line, "\n"), connectTimeout)
	if err == nil {
		_, _ = source.Write([]byte{0}) // a failure ends the forwarding
	}
	return target, err
}

// dialThroughRelay fails with ECONNREFUSED if the relay cannot connect to address.
func dialThroughRelay(ctx context.Context, relayAddress, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", relayAddress)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if _, err = io.WriteString(socket, address+"\n"); err == nil {
		_, err = io.ReadFull(socket, make([]byte, 1))
	}
	if !stopClosing() {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	if err != nil {
		_ = socket.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	return socket, nil
}
