package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// selfHandshakeTimeout bounds the program's certificate hooks.
const selfHandshakeTimeout = 30 * time.Second

// CertificateStatus is the result of a check of a host's own certificates.
type CertificateStatus struct {
	// Leaf is the host's certificate, and Authority the issuer in its chain that expires first. Nil means unknown.
	Leaf, Authority *x509.Certificate
	// Err is the reason for which a peer with the same roots refuses the host.
	Err error
}

// checkOwnCertificate runs a handshake of the host with itself in memory. Only a real handshake gives the program's
// hooks valid arguments, and proves that the key matches.
func checkOwnCertificate(base *tls.Config, cluster trust.Cluster, hostID wire.HostID) CertificateStatus {
	checkLeaf := func(leaf *x509.Certificate) error { return cluster.CheckHostIdentity(leaf, uint64(hostID)) }
	// Both sides accept any chain here, because net.Pipe has no buffer for an alert that crosses other data.
	statuses := make(chan CertificateStatus, 2)
	recordStatus := func(_ *tls.Config, state tls.ConnectionState, err error) error {
		leaf := state.PeerCertificates[0]
		statuses <- CertificateStatus{
			Leaf: leaf, Authority: findExpiringIssuer(state.VerifiedChains),
			Err: cmp.Or(checkLeaf(leaf), err),
		}
		return nil
	}
	ctx := trust.MarkSelfHandshake(context.Background(), checkLeaf)
	if err := runHandshake(ctx, makeDialerConfig(base, recordStatus), makeAcceptorConfig(base, recordStatus)); err != nil {
		return CertificateStatus{Err: err}
	}
	accepting := <-statuses
	dialing := <-statuses
	status := CertificateStatus{
		Leaf: slices.MinFunc([]*x509.Certificate{accepting.Leaf, dialing.Leaf}, compareExpiry),
		Err:  cmp.Or(accepting.Err, dialing.Err),
	}
	if status.Err == nil {
		status.Authority = slices.MinFunc([]*x509.Certificate{accepting.Authority, dialing.Authority}, compareExpiry)
	}
	return status
}

func runHandshake(ctx context.Context, clientConfig, serverConfig *tls.Config) error {
	// The cancellation closes the pipe under a handshake that has not finished.
	ctx, cancel := context.WithTimeout(ctx, selfHandshakeTimeout)
	defer cancel()
	clientEnd, serverEnd := net.Pipe()
	conns := []*tls.Conn{tls.Client(clientEnd, clientConfig), tls.Server(serverEnd, serverConfig)}
	results := make(chan error, len(conns))
	for _, conn := range conns {
		go func() {
			err := runTLSHandshake(ctx, conn)
			_ = conn.NetConn().Close() // cannot fail; ends the other side's write of an alert
			results <- err
		}()
	}
	var joinedErr error
	for range conns {
		select {
		case err := <-results:
			joinedErr = errors.Join(joinedErr, err)
		case <-ctx.Done():
			return fmt.Errorf("a handshake with the host's own certificate and key has not finished in %v",
				selfHandshakeTimeout)
		}
	}
	return joinedErr
}

// findExpiringIssuer returns the issuer at whose expiry no chain remains valid, or nil if there is no chain.
func findExpiringIssuer(chains [][]*x509.Certificate) (result *x509.Certificate) {
	for _, chain := range chains {
		issuers := chain[min(1, len(chain)-1):] // a leaf that is itself a root is its own issuer
		if issuer := slices.MinFunc(issuers, compareExpiry); result == nil || compareExpiry(issuer, result) > 0 {
			result = issuer
		}
	}
	return result
}

func compareExpiry(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }
