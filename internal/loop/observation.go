package loop

import (
	"bytes"
	"cmp"
	"log/slog"

	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Observations is what the catalog agent learns from the loop.
type Observations struct {
	// Replicas lists the summaries that have changed. The first step lists every stored replica.
	Replicas []ReplicaSummary
	// Host is set if it has changed.
	Host     *HostSummary
	Messages []CatalogMessage
	// NewerPeer is a host that knows more of the catalog than this one, or zero.
	NewerPeer wire.HostID
	// Contacts lists the messages for groups that are not running here.
	Contacts []Contact
}

// ContactKind is the role of a peer that has sent a message for a group.
type ContactKind uint8

// The kinds of a Contact.
const (
	NoContact ContactKind = iota
	CandidateContact
	LeaderContact
)

// Contact is a message for a group that is not running here.
type Contact struct {
	Group wire.GroupID
	Kind  ContactKind
	Term  uint64
}

// IsEmpty reports whether o holds nothing.
func (o *Observations) IsEmpty() bool {
	return len(o.Replicas) == 0 && o.Host == nil && len(o.Messages) == 0 && o.NewerPeer == 0 &&
		len(o.Contacts) == 0
}

// Merge adds the later observations to o.
func (o *Observations) Merge(later *Observations) {
	o.Replicas = append(o.Replicas, later.Replicas...)
	o.Host = cmp.Or(later.Host, o.Host)
	o.Messages = append(o.Messages, later.Messages...)
	o.NewerPeer = cmp.Or(later.NewerPeer, o.NewerPeer)
	o.Contacts = append(o.Contacts, later.Contacts...)
}

// CatalogMessage is a message from the agent of Peer, which has Incarnation.
type CatalogMessage struct {
	Peer        wire.HostID
	Incarnation uint64
	Data        []byte
}

// HostSummary is the state of the host that the catalog agent acts on.
type HostSummary struct {
	Incarnation uint64
	// IsVerified says that the check for a rollback at the start has finished.
	IsVerified     bool
	IdentityResets uint64
	// HasHadLeader says that some replica has led or followed a leader in this run.
	HasHadLeader bool
	// DurableRevision is the Revision of the last StoreRegistry that is on disk.
	DurableRevision uint64
	// IsProtocol6Finalized is raft.Environment.IsProtocol6Finalized.
	IsProtocol6Finalized bool
	// Directory is the id of the data directory.
	Directory wire.DirectoryID
	// HasDiskFault says that writes fail or stall.
	HasDiskFault bool
	// Condition is nil until the first tick.
	Condition *placement.Condition
}

// ReplicaSummary is the state of a stored replica that the catalog agent acts on. Only the catalog's shows elections.
type ReplicaSummary struct {
	ID    wire.GroupID
	Group *task.Group // nil while the replica is stopped
	// Latest is nil if the log is empty, and Committed if no entry is known to be committed.
	Latest, Committed *wire.Membership
	// EmptyID is the replica's id if that is durable and the log is empty, and zero otherwise.
	EmptyID                                         wire.ReplicaID
	IsTombstone, IsRemoved, IsLeaderOverdue, IsLost bool
	// EmptyTerm is the replica's term, which outlasts a deleted log. HasFoundGroup says that it has heard from a
	// replica that has a log. Both are set only while the log is empty.
	EmptyTerm     uint64
	HasFoundGroup bool
	// ServesCatalog wakes the agent of a new leader of the catalog, which maintains its voters.
	ServesCatalog bool
	// IsDeletionUnreported says that the program must be told of a deletion; see ConfirmDeletion.
	IsDeletionUnreported bool
	// IsDestroyed is wire.HardState.Destroyed.
	IsDestroyed bool
	// IsLatestVoter says that Latest names this replica's id as a voter.
	IsLatestVoter bool
	// Retention is wire.HardState.Retention.
	Retention wire.Retention
	// CatalogReplica is the id of the catalog's replica, and zero for any other.
	CatalogReplica wire.ReplicaID
	// RecoveredAfter is raft.Replica.GetRecoveredPosition.
	RecoveredAfter wire.Position
	// IsRestoreUncompared is raft.Replica.IsRestoreUncompared.
	IsRestoreUncompared bool
	// IsCommittedVoter says that Committed names this replica's id as a voter.
	IsCommittedVoter bool
}

// summarizeReplica outputs the summary of r if it has changed.
func (l *Loop) summarizeReplica(r *replica) {
	p := &r.raft
	summary := ReplicaSummary{
		ID: r.id, Group: r.group, IsRemoved: p.IsRemoved(), IsDeletionUnreported: p.GetHardState().DeletionUnreported,
		IsDestroyed: p.GetHardState().Destroyed, Retention: p.GetHardState().Retention,
	}
	if p.GetLastIndex() == 0 {
		summary.EmptyID = p.GetDurableID()
		summary.IsTombstone = p.GetHardState().Tombstone
	} else {
		summary.Latest = p.GetMembership()
		summary.IsLatestVoter = p.IsVoter()
		summary.RecoveredAfter = p.GetRecoveredPosition()
		summary.IsRestoreUncompared = p.IsRestoreUncompared()
	}
	if r.id == wire.CatalogGroup {
		summary.CatalogReplica = p.GetHardState().Replica
	}
	if p.GetCommit() > 0 {
		summary.Committed = p.GetCommittedMembership()
		self := wire.Member{Host: l.environment.Host, Replica: p.GetHardState().Replica}
		summary.IsCommittedVoter = summary.Committed.HasVoter(self)
	}
	if p.GetLastIndex() == 0 {
		summary.EmptyTerm = p.GetTerm()
		summary.HasFoundGroup = p.HasFoundGroup()
	}
	if r.group != nil {
		l.cluster.hasHadLeader = l.cluster.hasHadLeader || p.GetLeader() != 0
		summary.IsLeaderOverdue = p.IsLeaderOverdue()
		summary.IsLost = p.IsLost()
		summary.ServesCatalog = r.id == wire.CatalogGroup && p.IsServingLeader()
	}
	if summary != r.summary {
		r.summary = summary
		l.output.Observations.Replicas = append(l.output.Observations.Replicas, summary)
	}
}

// summarizeHost outputs the summary of the host if it has changed.
func (l *Loop) summarizeHost() {
	summary := HostSummary{
		Directory:   l.peers.GetDirectoryID(),
		Incarnation: l.peers.GetIncarnation(), IsVerified: !l.peers.IsVerifying(),
		IdentityResets: l.stats.IdentityResets.Load(), DurableRevision: l.peers.GetDurableRevision(),
		HasDiskFault: l.environment.DiskFaulty, Condition: l.condition.latest, HasHadLeader: l.cluster.hasHadLeader,
		IsProtocol6Finalized: l.environment.IsProtocol6Finalized,
	}
	if summary.Incarnation != 0 && !l.cluster.hasJoined {
		l.cluster.hasJoined = true
		l.addLogRecord(LogRecord{Level: slog.LevelInfo, Message: "this host has joined its cluster"})
	}
	if summary != l.cluster.summary {
		l.cluster.summary = summary
		l.output.Observations.Host = new(summary)
	}
}

func (l *Loop) handleCatalogMessage(p *peer.Peer, m wire.CatalogMessage) {
	if m.IsConfirmed {
		l.peers.ConsiderIncarnation(p, true)
	}
	message := CatalogMessage{Peer: p.Link.Host, Incarnation: p.GetIncarnation(), Data: bytes.Clone(m.Data)}
	l.output.Observations.Messages = append(l.output.Observations.Messages, message)
}

// compareStamp reports a peer that knows more of the catalog, at most twice in an election timeout.
func (l *Loop) compareStamp(p *peer.Peer, stamp wire.CatalogStamp) {
	c := &l.cluster
	e := &l.environment
	if stamp.IsNewerThan(c.stamp) && e.Now >= c.nextComparisonAt {
		c.nextComparisonAt = e.Now + stampComparisonInterval.ToDuration(e.ElectionTimeout)
		l.output.Observations.NewerPeer = p.Link.Host
	}
}
