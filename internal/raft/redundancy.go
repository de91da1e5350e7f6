package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// redundancyCheck waits until a healthy quorum without its requester has answered a round that began after it arrived.
type redundancyCheck struct {
	pendingRead
	startedAt time.Duration
	// commit is the last entry that any replica may have committed at startedAt. A voter counts only once it has stored
	// and applied that entry.
	commit uint64
	// appliedBy lists the followers that have reported an applied index of at least commit.
	appliedBy []*follower
}

// RequestRedundancyCheck asks the leader, which must be known, whether the group has a healthy quorum without this
// host. If it has, id appears in ConfirmedRedundancy. There is no negative answer.
func (r *Replica) RequestRedundancyCheck(id wire.AttemptID) {
	if r.leadership != nil {
		r.startRedundancyCheck(nil, id)
	} else {
		SendToLeader(r, wire.LaneControl, wire.RedundancyRequest{ID: id})
	}
}

// startRedundancyCheck keeps an earlier check of requester, so that retries cannot keep replacing it on a slow link.
func (r *Replica) startRedundancyCheck(requester *follower, id wire.AttemptID) {
	l := r.leadership
	if !slices.ContainsFunc(l.checks, func(check redundancyCheck) bool { return check.requester == requester }) {
		r.startRound()
		l.checks = append(l.checks, redundancyCheck{
			pendingRead: pendingRead{requester: requester, id: id, round: l.reads.round}, startedAt: r.environment.Now,
			commit: max(r.commit, l.reads.exposed),
		})
	}
}

// recordApplied passes the applied index of f to the waiting checks.
func (r *Replica) recordApplied(f *follower, applied uint64) {
	f.applied = applied
	for i := range r.leadership.checks {
		if check := &r.leadership.checks[i]; applied >= check.commit && !slices.Contains(check.appliedBy, f) {
			check.appliedBy = append(check.appliedBy, f)
		}
	}
}

// flushRedundancyChecks answers the checks that have passed, and drops those that are an election timeout old.
func (r *Replica) flushRedundancyChecks() {
	e := r.environment
	l := r.leadership
	l.checks = slices.DeleteFunc(l.checks, func(check redundancyCheck) bool {
		switch f := check.requester; {
		case !r.hasCheckPassed(&check):
			return e.Now-check.startedAt >= e.ElectionTimeout
		case f != nil:
			SendTo(r, f.link, f.replica, wire.LaneControl, wire.RedundancyResponse{ID: check.id})
		default:
			r.confirmedRedundancy = check.id
		}
		return true
	})
}

func (r *Replica) hasCheckPassed(check *redundancyCheck) bool {
	excluded := r.environment.Host
	if check.requester != nil {
		excluded = check.requester.link.Host
	}
	return hasQuorum(r.membership, func(voter wire.Member) bool {
		match, _ := r.GetProgress(voter.Host)
		hasApplied := voter == r.getSelf() && r.applied >= check.commit ||
			slices.Contains(check.appliedBy, r.leadership.findVoter(voter))
		return voter.Host != excluded && r.isHealthyVoter(voter) && r.getAnsweredRound(voter) >= check.round &&
			match >= check.commit && hasApplied
	})
}
