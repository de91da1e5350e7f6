// Package listen chooses the address on which a server listens, and keeps the descriptors that a host needs from its
// clients.
package listen

import (
	"net"
	"os"
	"strconv"
	"strings"
)

// debianHostIP is the address to which Debian's and Ubuntu's /etc/hosts maps the machine's names.
var debianHostIP = net.IPv4(127, 0, 1, 1)

// ResolveAddress resolves address as [net.Listen] does, with one exception. If the machine's own name resolves to
// loopback here, other machines resolve it to an address that this one cannot know, so the result is ":PORT", which
// means all interfaces. Call it only for a server that is configured to accept other machines.
func ResolveAddress(address string) (string, error) {
	name, _, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", err
	}
	machineName, err := os.Hostname()
	if err != nil {
		return "", err
	}
	if isMachineNameOnLoopback(name, resolved.IP, machineName) {
		return ":" + strconv.Itoa(resolved.Port), nil
	}
	return resolved.String(), nil
}

func isMachineNameOnLoopback(name string, ip net.IP, machineName string) bool {
	label := getFirstLabel(name)
	if !ip.IsLoopback() || net.ParseIP(name) != nil || label == "localhost" {
		return false
	}
	return label == getFirstLabel(machineName) || ip.Equal(debianHostIP)
}

func getFirstLabel(name string) string {
	label, _, _ := strings.Cut(name, ".")
	return strings.ToLower(label)
}
