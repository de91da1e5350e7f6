package remote

import (
	"bytes"
	"crypto/tls"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// A resumed TLS session saves both sides their signatures. Package tls checks its certificates' expiry and roots again, but calls
// no VerifyPeerCertificate, and keeps the client's earlier certificate. So a session is resumed only if neither side has that
// hook, and the client's certificate is unchanged. See journal/herds.md.

// tlsSession is the tls.ClientSessionCache of one connection. Only the goroutine that reads that uses it.
type tlsSession struct {
	address     string
	certificate []byte // the client's leaf
	state       *tls.ClientSessionState
}

// Get implements tls.ClientSessionCache.
func (s *tlsSession) Get(string) (*tls.ClientSessionState, bool) { return s.state, s.state != nil }

// Put implements tls.ClientSessionCache.
func (s *tlsSession) Put(_ string, state *tls.ClientSessionState) { s.state = state }

// takeTLSSession returns the cache for a connection to address, or nil if the client must not resume sessions.
func (c *Client) takeTLSSession(address string) *tlsSession {
	config := c.config.TLS
	if config == nil || config.ClientSessionCache != nil || config.VerifyPeerCertificate != nil {
		return nil
	}
	session := &tlsSession{address: address}
	if config.GetClientCertificate != nil {
		if !trust.IsRegisteredCertificateHook(config.GetClientCertificate) { // the hook is not that of package certs, and may depend on its argument
			return nil
		}
		certificate, err := config.GetClientCertificate(new(tls.CertificateRequestInfo))
		if err != nil || certificate == nil || len(certificate.Certificate) == 0 {
			return nil
		}
		session.certificate = certificate.Certificate[0]
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stored := c.tlsSessions[address]; stored != nil && bytes.Equal(stored.certificate, session.certificate) {
		session.state = stored.state
	}
	delete(c.tlsSessions, address)
	return session
}

// storeTLSSession follows a handshake with a host that has featureResumption. The caller holds c.mutex.
func (c *Client) storeTLSSession(session *tlsSession) {
	if len(c.tlsSessions) > len(c.contacts) { // hosts have moved
		clear(c.tlsSessions)
	}
	c.tlsSessions[session.address] = new(*session)
}
