package raft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// formation is the state of a replica whose log is empty. A group forms when all initial voters vote with empty logs.
type formation struct {
	voters []wire.Member // without replica ids
	hash   uint64
	query  query

	foundGroup bool // a message has come from a replica that has a log
	mismatch   bool // a candidate named other initial voters

	// isUnclaimed says that the replica started as a tombstone, and that no leader has contacted it. It was deleted, or
	// is a member that has lost its entries. Only the group can tell which.
	isUnclaimed bool
}

func newFormation(initialVoters []wire.HostID) formation {
	var f formation
	for _, host := range initialVoters {
		f.voters = append(f.voters, wire.Member{Host: host})
		f.hash = mixBits(f.hash+uint64(host)) | 1
	}
	return f
}

func (f *formation) includes(host wire.HostID) bool { return findHost(f.voters, host) >= 0 }

func (r *Replica) canForm() bool {
	return !r.state.Tombstone && r.formation.includes(r.environment.Host)
}

// IsAwaitingFormation reports whether the replica is an empty initial voter that nobody has vetoed.
func (r *Replica) IsAwaitingFormation() bool { return r.log.last == 0 && r.canForm() }

// computeFormationRank rotates the order of the initial voters by group, so that leaders start evenly spread.
func (r *Replica) computeFormationRank(host wire.HostID) int {
	count := len(r.formation.voters)
	return (findHost(r.formation.voters, host) + count - int(uint64(r.group)%uint64(count))) % count
}

func (r *Replica) computeFormationStagger() time.Duration {
	if !r.canForm() {
		return r.environment.ElectionTimeout
	}
	if rank := r.computeFormationRank(r.environment.Host); rank > 0 {
		return r.environment.ElectionTimeout * time.Duration(4+rank) / 2
	}
	return 0
}

// attemptFormation first asks other hosts for a veto, then campaigns.
func (r *Replica) attemptFormation() {
	e, f := r.environment, &r.formation
	r.campaign = nil
	if r.state.Tombstone && !r.removed {
		// The members say whether this host is one of them.
		others, _ := r.selectQueriedHosts()
		r.sendProbes(append(others, r.listOtherInitialVoters()...))
	}
	if !r.canForm() || e.DiskFaulty {
		r.timer.deadline = e.Now + e.ElectionTimeout
		return
	}
	if f.foundGroup || r.mayHaveLostGroup() {
		// InitialVoters may be outdated, and no leader contacts a host that is not a member.
		r.sendProbes(r.listOtherInitialVoters())
	}
	switch {
	case !r.advanceQuery():
	case r.mayHaveLostGroup():
		r.timer.deadline = e.Now + e.ElectionTimeout
	default:
		r.startPreVote()
	}
}

// mayHaveLostGroup reports whether the empty log is no evidence that the group is new. Such a replica still votes for
// an initial voter that has lost nothing. Among several voters only a recent wipe counts, because replacing every disk
// in turn is routine, and loses no group. See journal/formation.md.
func (r *Replica) mayHaveLostGroup() bool {
	losses := r.environment.Losses
	if len(r.formation.voters) > 1 {
		losses &^= wire.LostByWipe
	}
	return losses != 0
}

func (r *Replica) listOtherInitialVoters() (links []*Link) {
	for _, voter := range r.formation.voters {
		if voter.Host != r.environment.Host {
			links = append(links, r.environment.GetLink(voter.Host))
		}
	}
	return links
}

// recordGroupHolder notes that the host of link has entries of the group, or its tombstone. If that is no initial
// voter, the group has formed before, and this replica never takes part in forming it. An initial voter needs no such
// veto, because it refuses its vote, and its entry may be that of an abandoned formation.
func (r *Replica) recordGroupHolder(link *Link) {
	if r.IsAwaitingFormation() && !r.formation.includes(link.Host) {
		r.state.Tombstone, r.stateDirty, r.campaign = true, true, nil
	}
}

// acceptFormation reports whether an empty replica may consider a candidate that is empty too.
func (r *Replica) acceptFormation(hash uint64) bool {
	if r.state.Tombstone {
		return false
	}
	r.formation.mismatch = hash != r.formation.hash
	return !r.formation.mismatch && r.canForm()
}

func (r *Replica) yieldFormation(candidate *Link) {
	isVoting := r.campaign != nil && !r.campaign.request.PreVote
	if !isVoting && r.computeFormationRank(candidate.Host) < r.computeFormationRank(r.environment.Host) {
		r.campaign, r.timer.deadline = nil, r.environment.Now+r.computeFormationStagger()
		r.formation.query = query{}
	}
}

func (r *Replica) sendProbes(links []*Link) {
	for _, link := range links {
		SendTo(r, link, 0, wire.LaneControl, wire.Probe{})
	}
}

// HandleProbe answers a Probe. A stopped replica answers too.
func (r *Replica) HandleProbe(from *Link, envelope *wire.Envelope) {
	response := wire.ProbeResponse{HoldsGroup: r.log.last > 0 || r.state.Tombstone}
	committed := r.log.getMembershipAt(r.commit)
	// An empty replica has no membership to compare the answer with, so it gets none that may be outdated.
	isComparable := envelope.Lineage != 0 || r.leadership != nil || r.CanForward()
	if isComparable && !committed.HasHost(from.Host) && !r.membership.HasHost(from.Host) {
		response.RemovedAt = committed.Position
	}
	SendTo(r, from, envelope.From, wire.LaneControl, response)
}

func (r *Replica) handleProbeResponse(from *Link, m wire.ProbeResponse) {
	if r.log.last > 0 {
		r.handleRemoval(m.RemovedAt)
		return
	}
	if m.RemovedAt.Index != 0 && r.following.leader == nil {
		r.state.Tombstone, r.stateDirty = true, true
		r.handleRemoval(m.RemovedAt)
	}
	if m.HoldsGroup {
		r.recordGroupHolder(from)
	} else {
		r.recordQueryAnswer(from)
	}
}

// handleRemoval marks the replica as removed, unless it knows a later membership. It keeps its data and still votes,
// so a stale notice does no harm.
func (r *Replica) handleRemoval(removedAt wire.Position) {
	if removedAt.Index == 0 || r.leadership != nil || r.membership.Position.IsNewerThan(removedAt) {
		return
	}
	r.removed, r.timer.obliged = true, false
	r.campaign, r.following.leader = nil, nil
}
