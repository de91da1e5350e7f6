package peer

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A repeated restore brings back the replica ids of the first one, without the entries that those have acknowledged.
// Only a voter that has met the first one knows that, and it may be the one that is silent. So a restored directory
// takes part in no group until every voter has answered once from its restored directory. On any other one, the voter
// may only lack its volume. The answers are stored in the directory that they concern, so a repeated restore has none.
// See journal/clones-and-copies.md.

// AwaitRestoreWitnesses makes the verification of a restored directory wait for voters, without a timeout.
// getDirectory returns the id that a restore gives to the directory of a host.
func (t *Table) AwaitRestoreWitnesses(voters []wire.HostID, getDirectory func(wire.HostID) wire.DirectoryID) {
	own := &t.identity
	own.getRestoredDirectory = getDirectory
	for _, host := range voters {
		if host != t.environment.Host && !slices.Contains(own.state.AnsweredVoters, host) {
			own.restoreWitnesses = append(own.restoreWitnesses, t.GetPeer(t.environment.GetLink(host)))
		}
	}
	if len(own.restoreWitnesses) == 0 {
		t.finishRestoreCheck()
	}
}

// ListRestoreWitnesses returns the hosts for which a restored directory still waits.
func (t *Table) ListRestoreWitnesses() (hosts []wire.HostID) {
	for _, p := range t.identity.restoreWitnesses {
		hosts = append(hosts, p.Link.Host)
	}
	return hosts
}

func (t *Table) recordRestoreWitness(p *Peer) {
	own := &t.identity
	if !slices.Contains(own.restoreWitnesses, p) || p.directory != own.getRestoredDirectory(p.Link.Host) {
		return
	}
	own.restoreWitnesses = slices.DeleteFunc(own.restoreWitnesses, func(other *Peer) bool { return other == p })
	own.state.AnsweredVoters = append(slices.Clip(own.state.AnsweredVoters), p.Link.Host)
	own.isDirty = true
	if len(own.restoreWitnesses) == 0 {
		t.finishRestoreCheck()
	}
}

func (t *Table) finishRestoreCheck() {
	if own := &t.identity; own.state.IsRestoreUnchecked {
		own.state.IsRestoreUnchecked = false
		own.restoreWitnesses = nil
		own.isDirty = true
	}
}
