package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxFormationProbes bounds the hosts outside the initial voters that are asked whether the group exists.
const maxFormationProbes = 8

// formation is the state of a replica whose log is empty. A group forms when all initial voters vote with empty logs.
type formation struct {
	voters []wire.Member // without replica ids
	hash   uint64

	// unanswered lists the probed hosts that have not answered. Formation waits for them until probeDeadline.
	unanswered    []*Link
	probeDeadline time.Duration

	foundGroup bool // a message has come from a replica that has a log
	mismatch   bool // a candidate named other initial voters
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
	if !r.canForm() || e.DiskFaulty {
		r.timer.deadline = e.Now + e.ElectionTimeout
		return
	}
	if f.foundGroup {
		// InitialVoters may be outdated, and no leader contacts a host that is not a member.
		r.sendProbes(r.listOtherInitialVoters())
	}
	if f.probeDeadline == 0 {
		f.unanswered, f.probeDeadline = r.sampleOtherHosts(), e.Now+e.ElectionTimeout
	}
	if len(f.unanswered) > 0 && e.Now < f.probeDeadline {
		r.sendProbes(f.unanswered)
		r.timer.deadline = e.Now + e.GetHeartbeatInterval()
		return
	}
	// A campaign that fails asks again: the hosts that were silent may be reachable by then.
	f.unanswered, f.probeDeadline = nil, 0
	r.startPreVote()
}

func (r *Replica) listOtherInitialVoters() (links []*Link) {
	for _, voter := range r.formation.voters {
		if voter.Host != r.environment.Host {
			links = append(links, r.environment.GetLink(voter.Host))
		}
	}
	return links
}

// sampleOtherHosts returns the hosts that follow this one in the address book. All groups of a host draw nearly the
// same sample, which bounds its connections in a large fleet.
func (r *Replica) sampleOtherHosts() []*Link {
	book := r.environment.AddressBook
	start, _ := slices.BinarySearch(book, r.environment.Host)
	var links []*Link
	for i := 0; i < len(book) && len(links) < maxFormationProbes; i++ {
		if host := book[(start+i)%len(book)]; !r.formation.includes(host) {
			links = append(links, r.environment.GetLink(host))
		}
	}
	return links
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
	if !committed.HasHost(from.Host) && !r.membership.HasHost(from.Host) {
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
	f := &r.formation
	i := slices.Index(f.unanswered, from)
	if i < 0 {
		return
	}
	f.unanswered = slices.Delete(f.unanswered, i, i+1)
	if m.HoldsGroup {
		r.state.Tombstone, r.stateDirty, r.campaign = true, true, nil
	} else if len(f.unanswered) == 0 && r.following.leader == nil && r.timer.awaited == nil {
		r.timer.deadline = r.environment.Now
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
