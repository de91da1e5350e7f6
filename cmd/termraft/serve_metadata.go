package main

import "github.com/lorimer-scheduling/termraft/remote"

// buildMetadata publishes the pipelined port, so that clients follow groups to this host.
func (f *serveFlags) buildMetadata() map[string]string {
	return map[string]string{remote.AddressKey: f.clientAddress}
}
