package host

import (
	"cmp"
	"fmt"
	"net"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// listenForPeers prefers the announced port of the last run to a new ephemeral one, which would need an adoption.
func listenForPeers(config *Config, storedRegistry []byte) (listener net.Listener, err error) {
	address := cmp.Or(config.ListenAddr, config.Peers[config.HostID])
	announcedPort := identity.FindAnnouncedPort(storedRegistry, address)
	if !config.IsLoopbackOnly {
		if address, err = listen.ResolveAddress(address); err != nil {
			return nil, fmt.Errorf("resolve the listen address: %w", err)
		}
	}
	if host, port, _ := net.SplitHostPort(address); port == "0" && announcedPort != "" {
		if listener, err = net.Listen("tcp", net.JoinHostPort(host, announcedPort)); err == nil {
			return listener, nil
		}
	}
	return net.Listen("tcp", address)
}

func (h *Host) newTransportConfig() transport.Config {
	config := &h.config
	return transport.Config{
		ClusterID: config.ClusterID, HostID: config.HostID, GetAddresses: h.Registry.GetAddresses,
		GetHandshakeInfo: h.Registry.GetHandshakeInfo, CheckHandshakeInfo: h.checkHandshakeInfo,
		PeerUnreachable: h.Agent.ReportUnreachable, GetVersions: h.GetProtocolVersions,
		Dial: config.Dial, Codecs: transport.GetCodecs(config.Listener),
		Listener: config.Listener, TLS: config.TLS, InsecurePlaintext: config.InsecurePlaintext,
		IdentifyCertificate: config.IdentifyCertificate,
		Timeout:             config.ElectionTimeout, Logger: config.Logger, EnableRelays: !config.DisableRelays,
		MaxFrameBytes: config.MaxFrameBytes,
		// The queue has room for everything that admission and the replication windows allow.
		MaxQueueBytes: config.MaxPendingBytes + 32<<20,
	}
}

// getAdvertisedAddress returns the address at which other hosts can reach this one, or "". Listener must be set.
func (c *Config) getAdvertisedAddress() string {
	for _, address := range []string{c.AdvertiseAddr, c.Peers[c.HostID], c.Listener.Addr().String()} {
		if IsDialable(address) {
			return address
		}
	}
	return ""
}

// getUnresolvedAddress returns ListenAddr if the host announces the IP address and port that it has resolved to, or else "".
func (c *Config) getUnresolvedAddress() string {
	if IsDialable(c.AdvertiseAddr) || IsDialable(c.Peers[c.HostID]) || c.getAdvertisedAddress() == "" {
		return ""
	}
	return cmp.Or(c.ListenAddr, c.Peers[c.HostID])
}

// IsDialable reports whether address names one host and one port.
func IsDialable(address string) bool {
	host, port, _ := net.SplitHostPort(address)
	return host != "" && port != "0" && !net.ParseIP(host).IsUnspecified()
}

// GetTrustedCluster returns how certificates name the hosts and the clients of the host's cluster.
func (h *Host) GetTrustedCluster() trust.Cluster {
	return trust.Cluster{ID: h.config.ClusterID, Identify: h.config.IdentifyCertificate}
}

// startCertificateChecks monitors the host's own certificate.
func (h *Host) startCertificateChecks() {
	if h.config.TLS == nil {
		return
	}
	h.Certificate = &transport.CertificateMonitor{
		TLS: h.config.TLS.Clone(), Cluster: h.GetTrustedCluster(), HostID: h.config.HostID,
		Logger: h.config.Logger,
	}
	h.Certificate.Start(h.closed)
}
