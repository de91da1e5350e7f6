//go:build linux

package node

import (
	"crypto/tls"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
)

// UsesTLS reports whether the hosts use mutual TLS.
func (s *Settings) UsesTLS() bool { return len(s.Authority.KeyPEM) > 0 }

// NewTLSConfig issues a certificate for the host id. It returns nil if authorityKeys is empty.
func NewTLSConfig(authorityKeys certs.KeyPair, id termraft.HostID) (*tls.Config, error) {
	if len(authorityKeys.KeyPEM) == 0 {
		return nil, nil
	}
	authority, err := certs.ParseAuthority(authorityKeys)
	if err != nil {
		return nil, err
	}
	hostKeys, err := authority.IssueHost(uint64(id), certs.Options{})
	if err != nil {
		return nil, err
	}
	return authority.NewTLSConfig(hostKeys)
}
