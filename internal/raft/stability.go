package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// stability measures for how long a replica has followed leaders and applied their entries. The replica measures that
// itself, because each new leader would start from zero, and short terms would never promote it.
type stability struct {
	duration time.Duration
	tickAt   time.Duration
	// leaderTerm is the term of the last leader that the replica has followed, and contactAt its last contact.
	leaderTerm uint64
	contactAt  time.Duration
	// isInterrupted says that no leader has been heard for a while. Unless an election explains that, duration restarts.
	isInterrupted bool
}

// refreshStability measures the stability only while the host is no voter.
func (r *Replica) refreshStability() {
	if findVoterID(r.membership, r.environment.Host) != 0 {
		r.stability = nil
	} else if r.stability == nil {
		r.stability = &stability{}
	}
}

func (r *Replica) isStable() bool {
	s := r.stability
	return s != nil && s.duration >= minStableDuration.ToDuration(r.environment.ElectionTimeout) && !s.isInterrupted
}

func (r *Replica) tickStability() {
	e := r.environment
	s := r.stability
	if s == nil {
		return
	}
	elapsed := e.Now - s.tickAt
	s.tickAt = e.Now
	s.contactAt = max(s.contactAt, r.following.contactAt)
	switch maxSilence := responseTimeout.ToDuration(e.ElectionTimeout); {
	case elapsed >= maxSilence || r.log.last == 0 || !r.canApply():
		s.duration = 0
	case e.Now-s.contactAt >= maxSilence:
		s.isInterrupted = true
	case s.isInterrupted:
		s.isInterrupted = false
		s.duration = 0
	default:
		s.duration += elapsed
	}
}

// recordLeader excuses the silence before the leader of term, if the replica has missed no term.
func (s *stability) recordLeader(term uint64) {
	if s == nil {
		return
	}
	if term == s.leaderTerm+1 {
		s.isInterrupted = false
	}
	s.leaderTerm = term
}

// learnerRecord is what a leader knows about the stability of a learner.
type learnerRecord struct {
	isStable bool // as its latest response says
	// unstableUntil follows a silence. A replica whose responses are lost cannot notice that itself.
	unstableUntil time.Duration
}

func (l *leadership) ensureLearnerRecord(host wire.HostID) *learnerRecord {
	if l.learners == nil {
		l.learners = map[wire.HostID]*learnerRecord{}
	}
	if l.learners[host] == nil {
		l.learners[host] = &learnerRecord{}
	}
	return l.learners[host]
}

// recordStability notes the flag Stable of a response of f.
func (l *leadership) recordStability(f *follower, isStable bool) {
	if isStable || l.learners != nil {
		l.ensureLearnerRecord(f.link.Host).isStable = isStable
	}
}

// tickLearners notes the learners that have stopped answering.
func (r *Replica) tickLearners() {
	e := r.environment
	l := r.leadership
	if len(r.membership.Learners)+len(r.membership.NonVoters) == 0 {
		l.learners = nil
	}
	for _, learner := range r.membership.Learners {
		f := l.findFollower(learner.Host)
		if f != nil && e.Now-max(f.getContactTime(), f.progressAt) >= responseTimeout.ToDuration(e.ElectionTimeout) {
			l.ensureLearnerRecord(learner.Host).unstableUntil = e.Now + minStableDuration.ToDuration(e.ElectionTimeout)
		}
	}
}

func (r *Replica) hasProvedStable(host wire.HostID) bool {
	record := r.leadership.learners[host]
	return host == r.environment.Host || record != nil && record.isStable && r.environment.Now >= record.unstableUntil
}

// selectSafePromotions returns the candidates that have proved stable, and those of the others whose failure would
// leave the group as tolerant of further failures as it is without them.
//
// The catalog is exempt. It follows the voters of the other groups, one at a time, and must have left a retired host
// before that is switched off. So is a group that has only one copy after a recovery, and gets its former members back.
func (r *Replica) selectSafePromotions(candidates []wire.Member) (selected []wire.Member) {
	if r.group == wire.CatalogGroup || r.hasRecoveredMembership() {
		return candidates
	}
	var unproven []wire.Member
	for _, member := range candidates {
		if r.hasProvedStable(member.Host) {
			selected = append(selected, member)
		} else {
			unproven = append(unproven, member)
		}
	}
	for _, member := range unproven {
		extended := append(slices.Clip(selected), member)
		if r.countSpareVoters(extended, unproven) >= r.countSpareVoters(selected, unproven) {
			selected = extended
		}
	}
	return selected
}

// hasRecoveredMembership reports whether a recovery wrote the latest membership. An elected leader begins its term with
// another entry.
func (r *Replica) hasRecoveredMembership() bool {
	position := r.membership.Position
	return position.Index > r.log.base.Index && r.log.getTerm(position.Index-1) < position.Term
}

// countSpareVoters returns by how many the dependable voters would exceed a majority after the promotions.
func (r *Replica) countSpareVoters(promotions, unproven []wire.Member) int {
	next := r.cloneMembership()
	for _, member := range promotions {
		promote(&next, member)
	}
	majority := len(next.Voters)/2 + 1
	return len(slices.DeleteFunc(next.Voters, func(voter wire.Member) bool {
		return slices.Contains(unproven, voter) || r.hasFailed(voter)
	})) - majority
}

// hasFailed reports whether voter is known to be down or to have lost its data. One that a new leader has yet to hear
// from has not failed.
func (r *Replica) hasFailed(voter wire.Member) bool {
	e := r.environment
	f := r.leadership.findVoter(voter)
	return voter != r.getSelf() &&
		(f == nil || f.link.Down || e.Now-max(f.getContactTime(), r.leadership.startedAt) >= e.ElectionTimeout)
}
