package catalogstate

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// HostSet holds host ids as ascending, separate ranges, so that its size does not grow with consecutive ids.
// It is immutable.
type HostSet []HostRange

// HostRange holds the first and the last id of a range.
type HostRange [2]wire.HostID

// NewHostSet returns the set of hosts, which may be in any order and have duplicates.
func NewHostSet(hosts []wire.HostID) HostSet {
	ranges := make([]HostRange, len(hosts))
	for i, host := range hosts {
		ranges[i] = HostRange{host, host}
	}
	return MergeRanges(ranges)
}

// MergeRanges returns the union of lists.
func MergeRanges(lists ...[]HostRange) (merged HostSet) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(x, y HostRange) int { return cmp.Compare(x[0], y[0]) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next[0]-1 <= merged[last][1] {
			merged[last][1] = max(merged[last][1], next[1])
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// ListHosts returns the hosts in ascending order.
func (s HostSet) ListHosts() (hosts []wire.HostID) {
	for _, r := range s {
		for offset := range r[1] - r[0] + 1 {
			hosts = append(hosts, r[0]+offset)
		}
	}
	return hosts
}

func (r HostRange) countHosts() int { return int(r[1]-r[0]) + 1 }

// CountHosts returns the number of hosts.
func (s HostSet) CountHosts() (count int) {
	for _, r := range s {
		count += r.countHosts()
	}
	return count
}

// HasHost reports whether s contains host.
func (s HostSet) HasHost(host wire.HostID) bool {
	i, _ := slices.BinarySearchFunc(s, host, func(r HostRange, host wire.HostID) int { return cmp.Compare(r[1], host) })
	return i < len(s) && s[i][0] <= host
}

// FindRank returns the number of lower ids than host.
func (s HostSet) FindRank(host wire.HostID) (rank int, isListed bool) {
	for _, r := range s {
		if r[0] <= host && host <= r[1] {
			return rank + int(host-r[0]), true
		}
		rank += r.countHosts()
	}
	return 0, false
}

// GetHost is the inverse of FindRank. It returns zero if s has too few hosts.
func (s HostSet) GetHost(rank int) wire.HostID {
	for _, r := range s {
		if rank < r.countHosts() {
			return r[0] + wire.HostID(rank)
		}
		rank -= r.countHosts()
	}
	return 0
}

// Subtract returns the hosts of s that removed lacks.
func (s HostSet) Subtract(removed HostSet) (rest HostSet) {
	for _, r := range s {
		for len(removed) > 0 && removed[0][1] < r[1] {
			if next := removed[0]; next[1] >= r[0] {
				if next[0] > r[0] {
					rest = append(rest, HostRange{r[0], next[0] - 1})
				}
				r[0] = next[1] + 1
			}
			removed = removed[1:]
		}
		if len(removed) > 0 {
			r[1] = min(r[1], removed[0][0]-1)
		}
		if r[0] <= r[1] {
			rest = append(rest, r)
		}
	}
	return rest
}

// MaxContactCount bounds the hosts that one host asks at its start, so that connections do not grow with the square of
// the cluster's size.
const MaxContactCount = 32

// SelectContacts returns the contacts of self among hosts, which ascend. See ListContacts.
func SelectContacts(hosts []wire.HostID, self wire.HostID) (contacts []wire.HostID) {
	next, isListed := slices.BinarySearch(hosts, self)
	lowerHosts, otherCount := hosts[:next], len(hosts)
	if isListed {
		next++
		otherCount--
	}
	if otherCount <= MaxContactCount {
		return slices.Concat(lowerHosts, hosts[next:])
	}
	for distance := 1; distance <= otherCount; distance *= 2 {
		contacts = append(contacts, hosts[(next+distance-1)%len(hosts)])
	}
	return SortHosts(append(contacts, hosts[(next+otherCount-1)%len(hosts)]))
}
