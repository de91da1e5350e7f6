package diagnosis

import (
	"net"
	"net/url"
)

// ResolveURL returns the URL that a host with peerAddress has published, or "" if a client cannot open it. A URL
// without a machine's name takes that of peerAddress.
func ResolveURL(published, peerAddress string) string {
	target, err := url.Parse(published)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Port() == "0" {
		return ""
	}
	if name := target.Hostname(); name == "" || net.ParseIP(name).IsUnspecified() {
		peerName, _, _ := net.SplitHostPort(peerAddress)
		target.Host = net.JoinHostPort(peerName, target.Port())
	}
	return target.String()
}
