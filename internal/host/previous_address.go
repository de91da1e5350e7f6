package host

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// isOwnAddress implements catalog.RegistryConfig.IsOwnAddress. Any doubt, such as a name that does not resolve, counts
// as a move.
func (c *Config) isOwnAddress(address string) bool {
	listenAddress, isTCP := c.Listener.Addr().(*net.TCPAddr)
	name, service, err := net.SplitHostPort(address)
	if err != nil || !isTCP || c.Dial != nil { // only the program knows where its Dial leads
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.getDuplicateCheckTimeout())
	defer cancel()
	if port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service); err != nil || port != listenAddress.Port {
		return false
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	if err != nil {
		return false
	}
	listenIPs := listListenIPs(listenAddress.AddrPort().Addr().Unmap())
	return slices.ContainsFunc(ips, func(ip netip.Addr) bool { return slices.Contains(listenIPs, ip.Unmap()) })
}

// listListenIPs returns the addresses at which peers reach a listener that is bound to ip. Those of a wildcard exclude
// loopback addresses, to which the image of a machine may still resolve that machine's name.
func listListenIPs(ip netip.Addr) (ips []netip.Addr) {
	if !ip.IsUnspecified() {
		return []netip.Addr{ip}
	}
	addresses, _ := net.InterfaceAddrs() // none after an error
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			ips = append(ips, prefix.Addr())
		}
	}
	return ips
}
