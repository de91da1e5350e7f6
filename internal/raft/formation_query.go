package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A query asks at most maxQueriedHosts hosts. If the address book has more, at most maxUnlinkedHosts of them are hosts
// that this one would not contact otherwise.
const maxQueriedHosts, maxUnlinkedHosts = 32, 8

// query asks the hosts outside the initial voters whether the group exists. Empty initial voters cannot tell the first
// start from the loss of their disks, so a query precedes every campaign that would form the group.
// See journal/formation.md.
type query struct {
	startedAt            time.Duration // zero if no query is in progress
	refreshedAt          time.Duration // when the hosts in answered were last asked
	answered, unanswered []*Link
	// isExhaustive says that the address book has other hosts, and that each is an initial voter or is asked.
	isExhaustive bool
}

// advanceQuery starts or continues the query, and reports whether it allows a campaign.
func (r *Replica) advanceQuery() bool {
	e, q := r.environment, &r.formation.query
	if q.startedAt == 0 {
		q.startedAt, q.refreshedAt = e.Now, e.Now
	}
	// The address book and the links may have changed since the last call.
	q.unanswered, q.isExhaustive = r.selectQueriedHosts()
	q.unanswered = slices.DeleteFunc(q.unanswered, func(link *Link) bool { return slices.Contains(q.answered, link) })
	if r.isQueryComplete() {
		// A campaign that fails asks again: the hosts that were silent may be reachable by then.
		*q = query{}
		return true
	}
	r.sendProbes(q.unanswered)
	if e.Now-q.refreshedAt >= 10*e.ElectionTimeout {
		// The group may move to these hosts while the query is blocked.
		r.sendProbes(q.answered)
		q.refreshedAt = e.Now
	}
	r.timer.deadline = e.Now + e.GetHeartbeatInterval()
	if r.isQueryOverdue() {
		r.timer.deadline = e.Now + e.ElectionTimeout/2
	}
	return false
}

func (r *Replica) isQueryComplete() bool {
	e, q := r.environment, &r.formation.query
	if len(q.unanswered) == 0 {
		// Members that are not asked get time to contact this host.
		return q.isExhaustive || e.Now-q.startedAt >= e.ElectionTimeout/2
	}
	// An existing group that has kept a majority of its disks, and has not shrunk, is on more hosts than may be silent.
	return r.isQueryOverdue() && len(q.unanswered) <= r.formation.getMaxSilentCount()
}

func (r *Replica) isQueryOverdue() bool {
	startedAt := r.formation.query.startedAt
	return startedAt != 0 && r.environment.Now-startedAt >= r.environment.ElectionTimeout
}

func (f *formation) getMaxSilentCount() int { return len(f.voters) / 2 }

// recordQueryAnswer notes that the host of from does not hold the group.
func (r *Replica) recordQueryAnswer(from *Link) {
	q := &r.formation.query
	i := slices.Index(q.unanswered, from)
	if i < 0 {
		return
	}
	q.answered, q.unanswered = append(q.answered, from), slices.Delete(q.unanswered, i, i+1)
	if r.isQueryComplete() && r.following.leader == nil && r.timer.awaited == nil {
		r.timer.deadline = r.environment.Now
	}
}

// selectQueriedHosts returns the hosts of the address book that are not initial voters. From a large book it takes
// those that follow this host, which are nearly the same for all groups, then those that share a group with this host,
// and then any others that it has exchanged messages with. So the connections do not grow with the book.
func (r *Replica) selectQueriedHosts() (links []*Link, isExhaustive bool) {
	e, f := r.environment, &r.formation
	book, outsideCount := e.AddressBook, len(e.AddressBook)
	for _, voter := range f.voters {
		if e.hasAddress(voter.Host) {
			outsideCount--
		}
	}
	if !f.includes(e.Host) && e.hasAddress(e.Host) {
		outsideCount--
	}
	count := outsideCount
	if outsideCount > maxQueriedHosts {
		count = maxUnlinkedHosts
	}
	for i, _ := slices.BinarySearch(book, e.Host); len(links) < count; i++ {
		if host := book[i%len(book)]; !f.includes(host) && host != e.Host {
			links = append(links, e.GetLink(host))
		}
	}
	if count == outsideCount {
		return links, len(f.voters)+outsideCount > 1
	}
	for _, mustBeShared := range [...]bool{true, false} {
		for _, link := range e.Links {
			isShared := link.SharedAt != 0 && e.Now-link.SharedAt < e.ElectionTimeout
			if len(links) < maxQueriedHosts && isShared == mustBeShared && e.hasAddress(link.Host) &&
				!f.includes(link.Host) && !slices.Contains(links, link) {
				links = append(links, link)
			}
		}
	}
	return links, false
}

func (e *Environment) hasAddress(host wire.HostID) bool {
	_, isListed := slices.BinarySearch(e.AddressBook, host)
	return isListed
}

// ListSilentHosts returns, in ascending order, the hosts that have not answered the formation query, and how many of
// them must do so before the group can form.
func (r *Replica) ListSilentHosts() (hosts []wire.HostID, requiredCount int) {
	for _, link := range r.formation.query.unanswered {
		hosts = append(hosts, link.Host)
	}
	slices.Sort(hosts)
	return hosts, len(hosts) - r.formation.getMaxSilentCount()
}
