package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// FetchHandshakeInfo sends handshake info in a handshake to peer at address, and returns that of the reply. It calls none of the
// functions of Config that receive a handshake info or a failure, and closes the connection.
func (t *Transport) FetchHandshakeInfo(ctx context.Context, peer wire.HostID, address string, handshakeInfo []byte) ([]byte, error) {
	config := &t.config
	if err := CheckAddress(address, config.isLoopbackOnly()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	dialer := addressDialer{route: route{peer, wire.LaneBulk}, transport: t, address: address}
	conn, err := guard.CallForValue(func() (net.Conn, error) { return dialer.openConnection(ctx) })
	if err != nil {
		return nil, err
	}
	raw := &socket{Conn: conn}
	defer raw.abort()
	defer context.AfterFunc(ctx, raw.abort)()
	var stream io.ReadWriter = raw
	if config.TLS != nil {
		client := tls.Client(raw, makeClientTLSConfig(config.TLS, config.getCluster(), peer))
		if err := runTLSHandshake(ctx, client); err != nil {
			return nil, err
		}
		stream = client
	}
	request := hello{
		versions: config.GetVersions(), clusterID: config.ClusterID, from: config.HostID, to: peer, lane: dialer.lane,
		handshakeInfo: string(handshakeInfo),
	}
	if _, err := stream.Write(request.encode()); err != nil {
		return nil, err
	}
	response, err := readReply(stream)
	return []byte(response.handshakeInfo), cmp.Or(err, response.checkFields(request.versions))
}
