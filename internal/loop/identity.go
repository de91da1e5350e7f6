package loop

import (
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recoverIdentity starts the check for a rollback, and replaces the replica ids that stored cannot vouch for.
func (l *Loop) recoverIdentity(stored *wire.StoredHost, boot wire.BootID) {
	isSoleVoter := false
	for _, r := range l.replicas {
		voters := r.raft.GetMembership().Voters
		isSoleVoter = isSoleVoter || len(voters) == 1 && voters[0].Host == l.config.Host
	}
	l.peers = peer.NewTable(&l.environment, boot, stored, l.config.Contacts, isSoleVoter)
	l.peers.HoldFences(l.config.HoldsFences)
	l.peers.ExtendVerification(l.config.AdmissionDelay)
	for _, r := range l.listReplicas() {
		if stored.State.Incarnation == 0 && r.id != wire.CatalogGroup {
			r.raft.ReplaceID(false) // the disk may have been rolled back to before the id was used
		} else if stored.IsMigrated {
			r.raft.MarkStateDirty()
		}
	}
	switch stored.Loss {
	case wire.LossCopied:
		l.replaceIDs(true, 0, "the data directory is a copy; replicas rejoin as new members, unless it is adopted")
	case wire.LossDamaged:
		l.replaceIDs(false, 0, "the data directory is damaged; replicas rejoin as new members")
	}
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

// admitUninitialized applies peer.Table.AdmitUninitialized to the current message.
func (l *Loop) admitUninitialized(p *peer.Peer) bool {
	var lineage uint64
	if r := l.replicas[l.envelope.Group]; r != nil {
		lineage = r.raft.GetMembership().Lineage
	}
	return l.peers.AdmitUninitialized(p, &l.envelope, lineage)
}
