package catalog

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// hostSet holds host ids as ascending, separate ranges, so that its size does not grow with consecutive ids.
// It is immutable.
type hostSet []hostRange

// hostRange holds the first and the last id of a range.
type hostRange [2]wire.HostID

func newHostSet(hosts []wire.HostID) hostSet {
	ranges := make([]hostRange, len(hosts))
	for i, host := range hosts {
		ranges[i] = hostRange{host, host}
	}
	return mergeRanges(ranges)
}

// mergeRanges returns the union of lists.
func mergeRanges(lists ...[]hostRange) (merged hostSet) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(x, y hostRange) int { return cmp.Compare(x[0], y[0]) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next[0]-1 <= merged[last][1] {
			merged[last][1] = max(merged[last][1], next[1])
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (s hostSet) listHosts() (hosts []wire.HostID) {
	for _, r := range s {
		for offset := range r[1] - r[0] + 1 {
			hosts = append(hosts, r[0]+offset)
		}
	}
	return hosts
}

func (r hostRange) countHosts() int { return int(r[1]-r[0]) + 1 }

func (s hostSet) countHosts() (count int) {
	for _, r := range s {
		count += r.countHosts()
	}
	return count
}

func (s hostSet) hasHost(host wire.HostID) bool {
	i, _ := slices.BinarySearchFunc(s, host, func(r hostRange, host wire.HostID) int { return cmp.Compare(r[1], host) })
	return i < len(s) && s[i][0] <= host
}

// findRank returns the number of lower ids than host.
func (s hostSet) findRank(host wire.HostID) (rank int, isListed bool) {
	for _, r := range s {
		if r[0] <= host && host <= r[1] {
			return rank + int(host-r[0]), true
		}
		rank += r.countHosts()
	}
	return 0, false
}

// getHost is the inverse of findRank. It returns zero if s has too few hosts.
func (s hostSet) getHost(rank int) wire.HostID {
	for _, r := range s {
		if rank < r.countHosts() {
			return r[0] + wire.HostID(rank)
		}
		rank -= r.countHosts()
	}
	return 0
}

// subtract returns the hosts of s that removed lacks.
func (s hostSet) subtract(removed hostSet) (rest hostSet) {
	for _, r := range s {
		for len(removed) > 0 && removed[0][1] < r[1] {
			if next := removed[0]; next[1] >= r[0] {
				if next[0] > r[0] {
					rest = append(rest, hostRange{r[0], next[0] - 1})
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
