package transport

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/dial"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// After a peer has moved, DNS may name its previous IP address for a long time. The peer still dials this host, but
// tunnels to and through it need new connections. Those use the IP address at which it has last passed a handshake.

// workingAddress is guarded by Transport.mutex.
type workingAddress struct {
	// name is the candidate address for which verified, an IP address and a port, stands.
	name, verified string
	// observed is the latest address that recordSourceAddress has checked.
	observed string
}

// getTunnelAddress returns the address to dial in place of name for a tunnel to or through host id.
func (t *Transport) getTunnelAddress(id wire.HostID, name string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[id]; p != nil && p.working.name == name {
		return p.working.verified
	}
	return name
}

// recordDialedAddress notes the address of a direct connection that this host has dialed. It needs Transport.mutex.
func (p *peer) recordDialedAddress(c *connection) {
	p.dialedAddress = c.address
	if p.transport.dialer != nil { // only Config.Dial knows what its addresses mean
		address := c.socket.RemoteAddr().String()
		p.working = workingAddress{name: c.address, verified: address, observed: address}
	}
}

// recordSourceAddress checks whether the peer listens at the IP address from which it has dialed c. It need not, behind
// a proxy or address translation.
func (p *peer) recordSourceAddress(c *connection) {
	t := p.transport
	t.mutex.Lock()
	dialedAddress := p.dialedAddress
	t.mutex.Unlock()
	name := t.selectCandidate(p.id, dialedAddress)
	host, port, err := net.SplitHostPort(name)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil || t.config.isLoopbackOnly() {
		return
	}
	ip, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	observed := net.JoinHostPort(ip, port)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.working.verified == observed {
		return
	}
	p.working = workingAddress{observed: observed}
	var result dialResult
	t.runUnlocked(func() {
		dialer := addressDialer{route: route{p.id, wire.LaneControl}, transport: t, address: observed}
		result = dialer.dialWithProbes(c.ctx)
		result.connection.discardConnection()
	})
	if result.err == nil && p.working.observed == observed {
		p.working.name, p.working.verified = name, observed
	}
}

// mayBeStaleAddress reports whether a dial has failed with err in a way that need not affect a relay.
func mayBeStaleAddress(err error) bool {
	return dial.IsLookupError(err) || errors.Is(err, errWrongPeer) || errors.Is(err, syscall.EHOSTUNREACH)
}
