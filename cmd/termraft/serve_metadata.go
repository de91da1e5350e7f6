package main

import (
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/remote"
)

// buildMetadata publishes the pipelined port, so that clients follow groups to this host, and the status page, so that
// the other hosts' pages link to it.
func (f *serveFlags) buildMetadata() map[string]string {
	scheme := "http://"
	if f.tlsFiles != (certs.Files{}) {
		scheme = "https://"
	}
	return map[string]string{
		remote.AddressKey: f.clientAddress, admin.URLMetadataKey: scheme + f.httpAddress + adminPath + "/",
	}
}
