package loop

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recoverIdentity starts the check for a rollback, and replaces the replica ids that stored cannot vouch for.
func (l *Loop) recoverIdentity(stored *wire.StoredHost, boot wire.BootID) {
	isSoleVoter := false
	voterHosts := map[wire.HostID]bool{}
	for _, r := range l.replicas {
		voters := r.raft.GetMembership().Voters
		isSoleVoter = isSoleVoter || len(voters) == 1 && voters[0].Host == l.config.Host
		for _, voter := range voters {
			voterHosts[voter.Host] = true
		}
	}
	l.peers = peer.NewTable(&l.environment, boot, stored, l.config.Contacts, isSoleVoter)
	l.peers.SetConfiguredPeers(l.config.ConfiguredPeers)
	l.peers.HoldFences(l.config.HeldFences)
	l.peers.ExtendVerification(l.config.AdmissionDelay)
	if stored.State.IsRestoreUnchecked {
		l.peers.AwaitRestoreWitnesses(slices.Sorted(maps.Keys(voterHosts)), l.config.GetRestoredDirectory)
	}
	for _, r := range l.listReplicas() {
		if stored.State.Incarnation == 0 && r.id != wire.CatalogGroup {
			r.raft.ReplaceID(false) // the disk may have been rolled back to before the id was used
		} else if stored.IsMigrated || l.config.HasNewHistory {
			r.raft.MarkStateDirty()
		}
	}
	switch stored.Loss {
	case wire.LossCopied:
		l.forkDirectory("the data directory is a copy")
		if stored.IsIncompleteCopy {
			l.replaceIDs(false, 0, "the copy lacks its original's last writes, so an adoption cannot restore its votes")
		}
	case wire.LossDamaged:
		l.replaceIDs(false, 0, "the data directory is damaged; replicas rejoin as new members")
	}
	if l.config.IsRejoining && stored.Loss != wire.LossCopied {
		l.forkDirectory("the data directory has moved, and may be a copy")
	}
	if l.config.AdoptionErr != nil {
		l.peers.AwaitAdoption()
	}
}

// forkDirectory gives the directory and its replicas new ids, which an adoption can take back.
func (l *Loop) forkDirectory(reason string) {
	l.peers.ForkDirectory(slices.ContainsFunc(l.listReplicas(), func(r *replica) bool {
		return r.raft.IsRecovering() && r.raft.GetHardState().PreviousReplica != 0
	}))
	l.replaceIDs(true, 0, reason+"; replicas rejoin as new members, unless it is adopted")
}

func (l *Loop) replaceIDs(adoptable bool, witness wire.HostID, message string) {
	for _, r := range l.listReplicas() {
		r.raft.ReplaceID(adoptable)
		l.markDirty(r)
	}
	l.stats.IdentityResets.Add(1)
	l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: message, Peer: witness})
}

// finishInitialization makes the lineage of a new catalog the incarnation, once its first entry has committed.
func (l *Loop) finishInitialization() {
	if l.peers.GetIncarnation() != 0 || !l.environment.LeadsCatalog {
		return
	}
	if catalog := &l.replicas[wire.CatalogGroup].raft; catalog.GetCommit() > 0 {
		l.peers.BindIncarnation(catalog.GetMembership().Lineage)
	}
}

// AcceptInvitation says that a call or a recovery in the cluster with Incarnation has made this empty host a member.
type AcceptInvitation struct{ Incarnation uint64 }

func (event AcceptInvitation) handle(l *Loop) { l.peers.JoinUnlessDisputed(event.Incarnation) }

// RecordLostHosts passes on the answer of Peer that the cluster with Incarnation has declared Hosts lost.
type RecordLostHosts struct {
	Peer        wire.HostID
	Incarnation uint64
	Hosts       []wire.HostID
}

func (event RecordLostHosts) handle(l *Loop) {
	l.peers.RecordLostHosts(l.peers.GetPeer(l.environment.GetLink(event.Peer)), event.Incarnation, event.Hosts)
}

// admitUninitialized applies peer.Table.AdmitUninitialized to the current message.
func (l *Loop) admitUninitialized(p *peer.Peer) bool {
	var lineage uint64
	if r := l.replicas[l.envelope.Group]; r != nil {
		lineage = r.raft.GetMembership().Lineage
	}
	return l.peers.AdmitUninitialized(p, &l.envelope, lineage)
}
