package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// resolveListenAddresses applies [listen.ResolveAddress] to each port that the flags open to other machines.
func (f *serveFlags) resolveListenAddresses(logOutput io.Writer) error {
	peers, err := f.parsePeers()
	if err != nil {
		return err
	}
	if peers[termraft.HostID(f.hostID)] == "" && !strings.HasSuffix(f.listenAddress, ":0") {
		f.advertiseAddress = cmp.Or(f.advertiseAddress, f.listenAddress)
	}
	f.listenAddress = cmp.Or(f.listenAddress, peers[termraft.HostID(f.hostID)])
	hasTLS := f.tlsFiles != certs.Files{}
	for _, port := range []struct {
		name         string
		address      *string
		allowsRemote bool
	}{
		{"peer", &f.listenAddress, hasTLS || f.insecurePlaintext},
		{"HTTP", &f.httpAddress, hasTLS || f.insecureRemoteClients},
		{"client", &f.clientAddress, hasTLS || f.insecureRemoteClients},
		{"probe", &f.probeAddress, f.probeAddress != ""},
	} {
		if !port.allowsRemote {
			continue
		}
		resolved, err := listen.ResolveAddress(*port.address)
		if err != nil {
			return fmt.Errorf("the %s address is %q: %w", port.name, *port.address, err)
		}
		if resolved != *port.address && strings.HasPrefix(resolved, ":") {
			_, _ = fmt.Fprintf(logOutput, "the %s port listens on all interfaces, because %s names this machine and "+
				"resolves to loopback\n", port.name, *port.address)
		}
		*port.address = resolved
	}
	return nil
}
