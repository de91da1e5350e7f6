//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

func newAuthority(clusterID string) certs.KeyPair {
	authority, err := certs.NewAuthority(clusterID, 0)
	if err != nil {
		panic(err) // the audit's cluster ids are valid
	}
	return authority.KeyPair()
}

// The kinds of foreign hosts. All but the first have the cluster's id.
const (
	otherCluster     = "of another cluster"
	otherIncarnation = "of another incarnation" // initialized separately, and with a valid certificate
	otherAuthority   = "of another authority"
	noTLS            = "without TLS"
)

// runForeignHosts runs, one after the other, each kind of host that the cluster must refuse.
func (c *cluster) runForeignHosts(h *host, settings node.Settings) {
	c.runForeignHost(otherCluster, h, settings)
	c.runForeignHost(otherIncarnation, h, settings)
	if settings.UsesTLS() {
		c.runForeignHost(otherAuthority, h, settings)
		c.runForeignHost(noTLS, h, settings)
	}
}

// runForeignHost runs a misconfigured host with the id of h and the address book of settings.
func (c *cluster) runForeignHost(kind string, h *host, settings node.Settings) {
	config := termraft.Config{
		ClusterID: settings.ClusterID, HostID: h.id, DataDir: h.dataDirectory + "-foreign", Peers: settings.Peers,
		ElectionTimeout: settings.ElectionTimeout,
	}
	if kind == otherCluster {
		config.ClusterID += "-foreign"
	}
	var err error
	if kind == otherIncarnation {
		config.TLS, err = node.NewTLSConfig(settings.Authority, h.id)
		c.reportFailure("init", initializeAlone(c.ctx, config))
	} else if settings.UsesTLS() && kind != noTLS {
		config.TLS, err = newForeignTLSConfig(config.ClusterID, h.id, settings.Authority)
	}
	c.abortOnError(err)
	c.recordFault("host "+kind, h)
	foreign, err := startForeignHost(config)
	if c.abortOnError(err); err != nil {
		return
	}
	startedAt := time.Now()
	// Hosts that are down or paused cannot refuse it, so the time begins at its first connection.
	c.retryUntilSuccess("foreign host", func() error {
		time.Sleep(c.ElectionTimeout / 10)
		if foreign.dialCount.Load() > 0 {
			return nil
		}
		// An initialized host that shares no group with its peers dials them only at its start.
		if kind == otherIncarnation && time.Since(startedAt) > 3*c.ElectionTimeout {
			c.abortOnError(foreign.Close())
			restarted, err := startForeignHost(config)
			if err != nil {
				return err
			}
			foreign = restarted
			startedAt = time.Now()
		}
		return errors.New("the foreign host has opened no connection")
	})
	for end := time.Now().Add(c.ElectionTimeout); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		c.reportFailure("foreign host", foreign.checkIsolation())
	}
	c.abortOnError(errors.Join(foreign.Close(), os.RemoveAll(config.DataDir)))
}

// initializeAlone makes the directory of config that of a cluster with one host.
func initializeAlone(ctx context.Context, config termraft.Config) error {
	config.Peers = map[termraft.HostID]string{config.HostID: config.Peers[config.HostID]}
	config.ListenAddr = "127.0.0.1:0" // which the audited hosts do not dial
	config.Logger = slog.New(slog.DiscardHandler)
	host, err := termraft.Open(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	return errors.Join(host.InitCluster(ctx), host.Close())
}

// newForeignTLSConfig presents a certificate of a new authority. It trusts the cluster's too, so that only the
// cluster's hosts can refuse the chain.
func newForeignTLSConfig(clusterID string, id termraft.HostID, trusted certs.KeyPair) (*tls.Config, error) {
	authority, err := certs.NewAuthority(clusterID, 0)
	if err != nil {
		return nil, err
	}
	hostKeys, issueErr := authority.IssueHost(uint64(id), certs.Options{})
	certificate, parseErr := tls.X509KeyPair(hostKeys.CertificatePEM, hostKeys.KeyPEM)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(slices.Concat(trusted.CertificatePEM, authority.KeyPair().CertificatePEM))
	return &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots, MinVersion: tls.VersionTLS13},
		errors.Join(issueErr, parseErr)
}

// foreignHost runs in the controller. It is the state machine of its fullGroup, which it tries to form with all hosts.
type foreignHost struct {
	*termraft.Host
	dialCount, callCount atomic.Int64
}

func startForeignHost(config termraft.Config) (f *foreignHost, err error) {
	f = new(foreignHost)
	config.Logger = slog.New(slog.DiscardHandler)
	config.Dial = func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			f.dialCount.Add(1)
		}
		return connection, err
	}
	if f.Host, err = termraft.Open(config); err != nil {
		return nil, err
	}
	voters := slices.Sorted(maps.Keys(config.Peers))
	if _, err := f.StartGroup(termraft.GroupConfig{ID: fullGroup, InitialVoters: voters, StateMachine: f}); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *foreignHost) checkIsolation() error {
	if stats := f.Stats(); stats.ConnectedPeers > 0 || stats.BytesReceived > 0 || f.callCount.Load() > 0 {
		return fmt.Errorf("the foreign host has %d peers, has received %d bytes, and has had %d calls of Apply or Restore",
			stats.ConnectedPeers, stats.BytesReceived, f.callCount.Load())
	}
	return nil
}

func (f *foreignHost) Apply(termraft.Entry) any { return f.callCount.Add(1) }

func (f *foreignHost) Snapshot() (io.WriterTo, error) { return strings.NewReader(""), nil }

func (f *foreignHost) Restore(io.Reader) error {
	f.callCount.Add(1)
	return nil
}
