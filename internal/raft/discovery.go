package raft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Hint is what the catalog says about a group.
type Hint struct {
	// Hosts only chooses whom a leaderless replica asks; their logs decide.
	Hosts []wire.HostID
	// PreferredLeaders lists the voters in the zones that an operator has chosen for the leader.
	PreferredLeaders []wire.HostID
	// LeaderZones identifies the request that has chosen those zones.
	LeaderZones wire.CatalogStamp
	// Exists says that the group has been created, and IsDestroyed that it has been destroyed.
	Exists, IsDestroyed bool
	// IsSuperseded says that the id belongs to a group with another lineage.
	IsSuperseded bool
	// IsRecoveryConfirmed lets a replica lead that a recovery has promoted.
	IsRecoveryConfirmed bool
	// IsRestoreCompared lets a restored voter campaign. HasRestoreConflict says that another one had a different backup.
	IsRestoreCompared, HasRestoreConflict bool
	// IsHostLost says that this host was declared lost, so that the cluster may have created the group again.
	IsHostLost bool
}

// discovery is what a replica without a leader has found out about its group.
type discovery struct {
	hint Hint
	// leaderZones is the newest Hint.LeaderZones of this host, or of one that has requested or made a transfer.
	leaderZones wire.CatalogStamp
	emptyHosts  []wire.HostID // the hosts of hint whose last answer was that they have no entries
	foundGroup  bool          // a message has come from a replica that has a log
	wasMember   bool          // a message was addressed to an earlier replica of this host
}

var errSuperseded = errors.New("the catalog lists a different group with this id, which was recovered or created " +
	"again without this host, or this replica's group was destroyed; it may have the only copy of its entries, so run " +
	"backup --allow-stale (BackupOptions.AllowStale), which saves it unless its group was destroyed, before you delete it " +
	"(Host.DeleteGroup) to let it rejoin")

var errRestoreConflict = errors.New("another host was restored from a different backup; " +
	"stop all hosts, and restore each from the same backups")

var errHostLost = fmt.Errorf("this host was %w; it may have the only copy of its entries, so save them with "+
	"backup --allow-stale (BackupOptions.AllowStale) before you empty its data directory to let it rejoin", wire.ErrHostLost)

// SetHint replaces the hint of a running replica.
func (r *Replica) SetHint(hint Hint) {
	if r.recordLeaderZones(hint.LeaderZones) && r.leadership != nil {
		r.leadership.pinned = false // the later request wins
	}
	r.discovery.hint = hint
	r.discovery.emptyHosts = nil
	if hint.IsHostLost {
		r.halt(errHostLost)
	} else if hint.HasRestoreConflict {
		r.halt(errRestoreConflict)
	} else if hint.IsSuperseded {
		r.halt(errSuperseded)
	}
	if hint.IsDestroyed && r.log.last == 0 {
		r.markEmptyAsRemoved()
	}
	// An emptied host gets the hints of all its groups at once. If those are many, their timers ask, through a window.
	if r.GetLeader() == 0 && (r.log.last > 0 || !r.environment.hasManyGroups()) {
		r.queryHintedHosts()
	}
}

// GetRecoveredPosition returns the last entry from before the recovery or restore that has made the replica the only
// voter. It is zero for any other replica, and once this one has campaigned.
func (r *Replica) GetRecoveredPosition() wire.Position {
	// A leader begins its term with an empty entry, so only a recovery begins a later term with a membership.
	position := r.membership.Position
	isLast := len(r.membership.Voters) == 1 && position.Term == r.state.Term && position.Index == r.log.last && !r.IsRetained()
	if !isLast || position.Index <= 1 || r.group == wire.CatalogGroup || r.log.findTerm(position.Index-1) == position.Term {
		return wire.Position{}
	}
	return wire.FindRecoveredPosition(position.Index, r.log.findTerm)
}

// IsRestoreUncompared reports whether the replica is a voter that a restore has stored, and has no entry
// of a later leader.
func (r *Replica) IsRestoreUncompared() bool {
	return r.log.last > 0 && wire.HasTermJump(r.state.Term, r.log.findTerm(r.log.last)) && r.group != wire.CatalogGroup && r.IsVoter()
}

// isRecoveryUnconfirmed reports whether the replica must not lead yet, because the group may run on other hosts, of
// which this one never heard, or because another host may have been restored from a newer backup.
func (r *Replica) isRecoveryUnconfirmed() bool {
	hint := &r.discovery.hint
	return r.timer.leaderlessSince != 0 &&
		(!hint.IsRecoveryConfirmed && r.GetRecoveredPosition().Index != 0 || !hint.IsRestoreCompared && r.IsRestoreUncompared())
}

// IsLost reports whether the group exists, and none of the hosts that the catalog lists has any of its entries.
func (r *Replica) IsLost() bool {
	d := &r.discovery
	return r.log.last == 0 && d.hint.Exists && r.IsLeaderOverdue() &&
		!slices.ContainsFunc(d.hint.Hosts, func(host wire.HostID) bool {
			return host != r.environment.Host && !slices.Contains(d.emptyHosts, host)
		})
}

// HasFoundGroup reports whether a message has come from a replica that has a log.
func (r *Replica) HasFoundGroup() bool { return r.discovery.foundGroup }

// sendMemberQueries asks the members, and the hosts of the hint, whether this host was removed.
func (r *Replica) sendMemberQueries() {
	for _, link := range r.links {
		SendTo(r, link, 0, wire.LaneControl, wire.MemberQuery{})
	}
	r.queryHintedHosts()
}

// listQueriedHosts returns the recipients of sendMemberQueries.
func (r *Replica) listQueriedHosts() []wire.HostID {
	hosts := append(r.membership.ListHosts(), r.discovery.hint.Hosts...)
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host wire.HostID) bool { return host == r.environment.Host })
}

func (r *Replica) queryHintedHosts() {
	for _, host := range r.discovery.hint.Hosts {
		if host != r.environment.Host && !r.membership.HasHost(host) {
			SendTo(r, r.environment.GetLink(host), 0, wire.LaneControl, wire.MemberQuery{})
		}
	}
}

// HandleMemberQuery answers a MemberQuery. A stopped replica answers too.
func (r *Replica) HandleMemberQuery(from *Link, envelope *wire.Envelope) {
	r.AwaitLeader() // the sender cannot reach a leader
	response := wire.MemberQueryResponse{HoldsGroup: r.log.last > 0}
	committed := r.GetCommittedMembership()
	// An empty replica has no membership to compare the answer with, so it gets none that may be outdated.
	isComparable := envelope.Lineage != 0 || r.leadership != nil || r.CanForward()
	if isComparable && !committed.HasHost(from.Host) && !r.membership.HasHost(from.Host) {
		// The position of committed would not supersede a later membership that the sender has, and that was overwritten.
		response.RemovedAt = wire.Position{Index: r.commit, Term: r.log.findTerm(r.commit)}
	}
	SendTo(r, from, envelope.From, wire.LaneControl, response)
}

func (r *Replica) handleMemberQueryResponse(from *Link, sender wire.ReplicaID, m wire.MemberQueryResponse) {
	if f := &r.following; m.RemovedAt.Index != 0 && sender == f.leaderID {
		f.removalSequence = max(f.removalSequence, r.environment.FrameSequence)
	}
	if r.log.last > 0 {
		r.handleRemoval(m.RemovedAt)
		return
	}
	if m.RemovedAt.Index != 0 && r.following.leader == nil {
		r.markEmptyAsRemoved()
	}
	d := &r.discovery
	d.emptyHosts = slices.DeleteFunc(d.emptyHosts, func(host wire.HostID) bool { return host == from.Host })
	if !m.HoldsGroup {
		d.emptyHosts = append(d.emptyHosts, from.Host)
	}
}

// handleRemoval marks the replica as removed, unless it knows a later membership. It keeps its data and still votes,
// so a stale notice does no harm.
func (r *Replica) handleRemoval(removedAt wire.Position) {
	if removedAt.Index == 0 || r.leadership != nil || r.membership.Position.IsNewerThan(removedAt) {
		return
	}
	r.setRemoved(true)
	r.timer.mustCampaign = false
	r.campaign = nil
	r.following.leader = nil
}

// MayHaveRejoined reports whether the group may have added this host again after the committed position removedAt.
func (r *Replica) MayHaveRejoined(removedAt wire.Position) bool {
	// A leader's message clears state.Removed before it appends, so the notice that set it supersedes every uncommitted
	// membership of the log. A committed one may have come in a snapshot since.
	isSuperseded := r.state.Removed && r.membership.Position.Index > r.commit
	return r.membership.Position.IsNewerThan(removedAt) && !isSuperseded
}

func (r *Replica) markEmptyAsRemoved() {
	r.stateDirty = r.stateDirty || !r.state.Tombstone
	r.state.Tombstone = true
	r.setRemoved(true)
	r.following.leader = nil // so that its next message clears state.Removed
}

func (r *Replica) setRemoved(isRemoved bool) {
	r.stateDirty = r.stateDirty || r.state.Removed != isRemoved
	r.state.Removed = isRemoved
}
