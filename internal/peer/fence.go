package peer

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A fence is a watermark that a recovery stores for a lost host, and that takes the votes of that host. The recovery may
// be refused, so until it is checked this host stays an ordinary witness of the hosts that it names.

// HoldFences sets aside the stored fences of hosts. It must precede the first frame.
func (t *Table) HoldFences(hosts []wire.HostID) {
	for _, p := range t.peers {
		if p.state.Watermark.IsRevocation() && slices.Contains(hosts, p.Link.Host) {
			p.heldFence, p.state = p.state.Watermark, p.state.RemoveFence()
			p.directory = p.state.Directory
			t.heldPeers = append(t.heldPeers, p)
		}
	}
}

// GetDirectoryID returns the id under which the peers store this host's watermark.
func (t *Table) GetDirectoryID() wire.DirectoryID { return t.identity.directory }

// ExemptFromFence selects the one directory of host that its held fence does not cover.
func (t *Table) ExemptFromFence(host wire.HostID, directory wire.DirectoryID) {
	for _, p := range t.heldPeers {
		if p.Link.Host == host {
			p.exemptDirectory = directory
		}
	}
}

// ReleaseFences makes the held fences replace the watermarks of their hosts.
func (t *Table) ReleaseFences() {
	for _, p := range t.heldPeers {
		watermark := p.state.FindWatermark(p.exemptDirectory)
		p.state.SetWatermark(0, p.heldFence)
		if p.exemptDirectory != 0 && watermark.Boot != 0 {
			p.state.SetWatermark(p.exemptDirectory, watermark)
		}
		p.heldFence = wire.Watermark{}
		t.markStateDirty(p)
	}
	t.heldPeers = nil
}

func (p *Peer) buildStoredState() wire.PeerState {
	if p.heldFence.IsRevocation() {
		return p.state.AddFence(p.heldFence)
	}
	return p.state
}
